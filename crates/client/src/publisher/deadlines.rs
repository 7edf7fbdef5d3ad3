//! Puts a moment of this host's into the node's time, by what the node says alone. The two clocks need not agree.

use std::time::Duration;

use evencast_types::WallTime;
use tokio::time::Instant;

use crate::{Event, Message, Request};

/// This host's clock is taken to gain at most one part in so many on the node's.
const DRIFT: u32 = 1000;
/// A smaller doubt is not worth a question.
const MOMENT: Duration = Duration::from_millis(1);

/// What one connection has said of the time.
#[derive(Default)]
pub struct NodeTime {
    deadlines: Option<Deadlines>,
    skew_ns: i64,
}

impl NodeTime {
    pub fn handle_message(&mut self, now: Instant, message: &Message) {
        match *message {
            Message::Event(Event::Heartbeat { time }) => {
                self.deadlines = Some(Deadlines::after_heartbeat(self.deadlines, now, time));
            }
            Message::Time { time, .. } => self.deadlines.iter_mut().for_each(|it| it.handle_time(now, time)),
            Message::Skew { skew_ns } => self.skew_ns = skew_ns,
            _ => {}
        }
    }

    /// `None` until the connection's first heartbeat.
    pub fn read(&mut self, wall: WallTime, now: Instant, send: &mut impl FnMut(Request)) -> Option<Clock> {
        let deadlines = self.deadlines.as_mut()?;
        if deadlines.ask(now) {
            send(Request::AskTime { asked: wall });
        }
        Some(Clock { deadlines: *deadlines, skew_ns: self.skew_ns })
    }
}

pub struct Clock {
    deadlines: Deadlines,
    skew_ns: i64,
}

impl Clock {
    /// By the connection's steady clock, as deadlines go.
    pub fn at_node(&self, moment: Instant) -> WallTime {
        self.deadlines.at_node(moment)
    }

    /// By the venue's clock, as expiries go.
    pub fn at_venue(&self, moment: Instant) -> WallTime {
        WallTime::from_nanos(self.at_node(moment).as_nanos().saturating_add_signed(self.skew_ns))
    }
}

/// It errs early, since a heartbeat is read only after it was written.
#[derive(Clone, Copy)]
struct Deadlines {
    heard: Instant,
    /// The node's clock had reached this at `heard`.
    reached: WallTime,
    last_beat: WallTime,
    /// The last heartbeat said less than those before it. It may have waited, or the node's clock may have been slowed.
    is_in_doubt: bool,
    /// When the open question left.
    asked: Option<Instant>,
    /// An answer has shown that it was slowed, and every heartbeat since has raised the doubt again.
    is_slowed: bool,
}

impl Deadlines {
    pub fn after_heartbeat(known: Option<Self>, now: Instant, time: WallTime) -> Self {
        let reckoned = known.filter(|it| it.last_beat <= time).map_or(time, |it| it.at_node(now));
        let is_in_doubt = reckoned - time > MOMENT;
        Self {
            heard: now,
            reached: reckoned.max(time),
            last_beat: time,
            is_in_doubt,
            asked: known.and_then(|it| it.asked),
            is_slowed: is_in_doubt && known.is_some_and(|it| it.is_slowed),
        }
    }

    /// True if the node is to be asked the time now.
    pub fn ask(&mut self, now: Instant) -> bool {
        let asks = self.asked.is_none() && std::mem::take(&mut self.is_in_doubt);
        self.asked = self.asked.or(asks.then_some(now));
        asks
    }

    /// An answer may have waited too, but it cannot have been written before it was asked for.
    pub fn handle_time(&mut self, now: Instant, time: WallTime) {
        let Some(asked) = self.asked.take() else { return };
        let reckoned = self.at_node(now);
        self.is_slowed |= reckoned > time + (now - asked);
        (self.heard, self.reached) = (now, if self.is_slowed { time } else { reckoned.max(time) });
    }

    pub fn at_node(self, moment: Instant) -> WallTime {
        let wait = moment - self.heard;
        self.reached + (wait - wait / DRIFT) - (self.heard - moment)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_outlasts_a_late_heartbeat_and_follows_a_step_of_the_nodes_clock() {
        let (start, seconds) = (Instant::now(), Duration::from_secs);
        let mut known = None;
        for (local_s, node_s, due_s) in [(0, 500, 520), (9, 501, 520), (10, 900, 910), (11, 100, 109)] {
            let deadlines =
                Deadlines::after_heartbeat(known, start + seconds(local_s), WallTime::ZERO + seconds(node_s));
            let early_ns =
                (WallTime::ZERO + seconds(due_s)).nanos_after(deadlines.at_node(start + seconds(20)));
            assert!((0..=20_000_000).contains(&early_ns), "{local_s}: {early_ns}");
            known = Some(deadlines);
        }
    }

    fn after_heartbeats(start: Instant, beats_ms: &[(u64, u64)]) -> Deadlines {
        let ms = Duration::from_millis;
        let hear = |known, &(local_ms, node_ms): &(u64, u64)| {
            Some(Deadlines::after_heartbeat(known, start + ms(local_ms), WallTime::ZERO + ms(node_ms)))
        };
        beats_ms.iter().fold(None, hear).unwrap()
    }

    #[test]
    fn a_clock_that_is_set_back_a_little_is_followed_after_one_question() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        assert!(!after_heartbeats(start, &[(0, 0), (500, 500)]).ask(start + ms(500)));
        let mut deadlines = after_heartbeats(start, &[(0, 0), (500, 100)]);
        assert_eq!([(); 2].map(|()| deadlines.ask(start + ms(500))), [true, false]);
        deadlines.handle_time(start + ms(500), WallTime::ZERO + ms(100));
        assert_eq!(deadlines.at_node(start + ms(500)), WallTime::ZERO + ms(100));
    }

    #[test]
    fn the_way_to_a_far_node_hides_the_slowing_of_its_clock_only_at_first() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut deadlines = after_heartbeats(start, &[(0, 0)]);
        for (local_ms, node_ms) in (1..=10).map(|beat| (500 * beat, 480 * beat)) {
            deadlines = Deadlines::after_heartbeat(
                Some(deadlines),
                start + ms(local_ms),
                WallTime::ZERO + ms(node_ms),
            );
            assert!(deadlines.ask(start + ms(local_ms)));
            deadlines.handle_time(start + ms(local_ms + 100), WallTime::ZERO + ms(node_ms + 96));
        }
        assert_eq!(deadlines.at_node(start + ms(5100)), WallTime::ZERO + ms(4896));
    }

    #[test]
    fn heartbeats_and_answers_that_waited_for_a_stall_shorten_no_deadline() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        for beats in [[(0, 0), (1400, 500), (1400, 1000)], [(0, 0), (900, 500), (1400, 1000)]] {
            let mut deadlines = after_heartbeats(start, &beats);
            assert!(deadlines.at_node(start + ms(1400)) > WallTime::ZERO + ms(1398));
            assert!(deadlines.ask(start + ms(1400)));
            deadlines.handle_time(start + ms(1900), WallTime::ZERO + ms(1400));
            assert!(deadlines.at_node(start + ms(1900)) > WallTime::ZERO + ms(1898));
            deadlines =
                Deadlines::after_heartbeat(Some(deadlines), start + ms(1900), WallTime::ZERO + ms(1500));
            assert!(deadlines.ask(start + ms(1900)));
            deadlines.handle_time(start + ms(2400), WallTime::ZERO + ms(1900));
            assert!(deadlines.at_node(start + ms(2400)) > WallTime::ZERO + ms(2397));
        }
    }
}
