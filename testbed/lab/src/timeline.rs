//! Plays a scenario's events on a lab, in real time.

use std::collections::VecDeque;

use evencast_types::NodeId;
use evencast_world::{Action, Disk, Event};

use crate::lab::Lab;

enum Step {
    Act(Action),
    BackUp(NodeId),
}

pub struct Timeline {
    steps: VecDeque<(u64, Step)>,
}

impl Timeline {
    /// The events' times count from `start_ns` on the lab's clock. A disk that is to be rolled back is
    /// copied that long before its node goes down.
    pub fn new(events: &[Event], start_ns: u64) -> Self {
        let mut steps = Vec::new();
        for (index, event) in events.iter().enumerate() {
            if let Action::Restart { node, disk: Disk::RolledBack { by_ns } } = event.action {
                let went_down = events[..index].iter().rev().find_map(|earlier| match earlier.action {
                    Action::Kill(killed) if killed == node => Some(earlier.at_ns),
                    Action::Restart { node: restarted, .. } if restarted == node => Some(event.at_ns),
                    _ => None,
                });
                let at_ns = went_down.unwrap_or(event.at_ns).saturating_sub(by_ns);
                steps.push((start_ns + at_ns, Step::BackUp(node)));
            }
            steps.push((start_ns + event.at_ns, Step::Act(event.action.clone())));
        }
        steps.sort_by_key(|(at_ns, _)| *at_ns);
        Self { steps: steps.into() }
    }

    /// Plays the steps due up to `until_ns`, each at its time, and returns then. `done` hears of each
    /// action, with the time at which it began.
    pub fn play(
        &mut self,
        lab: &mut Lab,
        until_ns: u64,
        mut done: impl FnMut(u64, Action),
    ) -> anyhow::Result<()> {
        let clock = lab.clock();
        while let Some((at_ns, step)) = self.steps.pop_front_if(|(at_ns, _)| *at_ns <= until_ns) {
            clock.sleep_until(at_ns);
            match step {
                Step::BackUp(node) if lab.hosted.has(node) => lab.back_up_disk(node)?,
                Step::BackUp(_) => {}
                Step::Act(action) => {
                    let began_ns = clock.now_ns();
                    lab.apply(&action)?;
                    done(began_ns, action);
                }
            }
        }
        clock.sleep_until(until_ns);
        Ok(())
    }
}
