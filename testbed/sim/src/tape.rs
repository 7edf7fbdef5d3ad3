//! The tape as the simulated nodes meet it: its blocks, the venue-wide hold, and the notices that go to the clerks.

use std::time::Duration;

use evencast_ideal::{Observed, Tape, Venue};
use evencast_netmodel::mix;
use evencast_proto::Core;
use evencast_proto::crypto::Suite;
use evencast_replica::Claims;
use evencast_types::{Instant, NodeId, Roster};

use crate::disk::Disk;
use crate::simulation::Simulation;

/// The tape moves between steps, so often.
pub(crate) const TURN_NS: u64 = 50_000_000;

/// Every node takes every opening, so the founders of a large venue are spared their first.
pub(crate) fn skips_first_openings(venue: &evencast_world::Venue) -> bool {
    venue.founders > 500
}

impl<S: Suite> Venue for Simulation<S> {
    type Suite = S;
    type Store = Disk;

    fn roster(&self) -> &Roster {
        &self.roster
    }

    fn core(&self, node: NodeId) -> Option<&Core<S, Disk>> {
        self.core(node).filter(|_| self.is_running(node))
    }

    fn passes(&self, from: NodeId, to: NodeId) -> bool {
        let key = mix(self.now_ns().wrapping_sub(self.world.origin_ns), TURN_NS);
        self.world.network.carry(from.into(), to.into(), key).is_some()
    }

    /// No more clerks are false than the tape bears. Otherwise no node could start, and a run would measure nothing.
    fn colludes(&self, node: NodeId) -> bool {
        let clerks = self.roster.clerks();
        let colluding = clerks.iter().filter(|&&it| self.colludes(it));
        colluding.take(clerks.len().saturating_sub(1) / 3).any(|&it| it == node)
    }

    fn observe(&mut self, clerk: NodeId) -> Observed {
        let now = self.clocks(clerk).wall;
        self.change_host(clerk, |host, _| {
            let core = &mut host.process_mut().expect("it is running").core;
            let news = std::iter::from_fn(|| core.poll_tape()).collect();
            Observed {
                now,
                news,
                handed_over: core.store_mut().for_clerk.replace(Vec::new()).unwrap_or_default(),
            }
        })
    }
}

impl<S: Suite> Simulation<S> {
    pub fn tape(&self) -> &Tape {
        self.tape.as_ref().expect("it is away only during its own turn")
    }

    pub(crate) fn turn_tape(&mut self) {
        let mut tape = self.tape.take().expect("no turn is under way");
        let now = Instant::from_nanos(self.now_ns());
        let has_news = if let Some(mut clerks) = self.real_clerks.take() {
            let voters = clerks.step(self, &mut tape);
            self.real_clerks = Some(clerks);
            tape.spread(now, self, &voters)
        } else {
            tape.step(now, self)
        };
        if has_news {
            self.change_hosts(|host, step| {
                for news in tape.news_for(host.machine.id()) {
                    host.with_process(step, |process, machine| {
                        process.core.handle_final(machine.core_now(), news)
                    });
                }
            });
        }
        self.tape = Some(tape);
    }

    /// Reckons the venue's reach as a clerk does, and gives it to every node at once.
    pub fn agree_tape_terms(&mut self) {
        let mut claims = Claims::default();
        for node in self.nodes() {
            let reach = self.change_host(node, |host, _| host.process_mut().map(|it| it.core.own_reach()));
            reach.into_iter().for_each(|reach| claims.handle_claim(node, reach));
        }
        self.reach = Some(claims.venue_reach(&self.roster));
        self.hand_out_tape_terms();
    }

    pub(crate) fn hand_out_tape_terms(&mut self) {
        let Some(reach) = self.reach else { return };
        self.change_hosts(|host, _| host.process_mut().into_iter().for_each(|it| hold(&mut it.core, reach)));
    }
}

pub(crate) fn hold<S: Suite>(core: &mut Core<S, Disk>, reach: Duration) {
    core.set_tape_terms(core.roster().clerks().to_vec(), reach);
}
