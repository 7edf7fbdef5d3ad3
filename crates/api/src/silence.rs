//! Notices a publisher that has stopped. Nodes send each other no heartbeats, so each publisher is
//! held against its own habit. The node keeps the habits, so they do not depend on when a subscriber came.

use std::time::{Duration, Instant};

use evencast_client::Event;
use evencast_proto::store::Record;
use evencast_store::{Reader, Tail};
use evencast_types::{NodeId, Sequence, WallTime};
use rustc_hash::FxHashMap;

use crate::tape::VenueClock;

/// Random arrivals leave a pause of this many mean pauses about once in nine million.
const USUAL_PAUSES: u32 = 16;
const SHORTEST_SILENCE: Duration = Duration::from_secs(1);
const LONGEST_SILENCE: Duration = Duration::from_secs(60);
const FIRST_USUAL_PAUSE: Duration = Duration::from_millis(250);
/// Between ticks, the log is read in pieces of this size, so that no piece holds up a trader for long.
const PIECE_BYTES: u64 = 16 * 1024;

/// Follows the log.
pub struct Listener {
    log: Reader,
    clock: VenueClock,
    tail: Tail,
    records: Vec<Record>,
    last_turn: Instant,
    pub habits: Habits,
    pub meter: crate::usage::Meter,
}

impl Listener {
    pub fn new(log: Reader, clock: VenueClock, now: Instant) -> Self {
        let ((ends, tail), mut habits) = (log.tail(), Habits::default());
        let has_orders = |(publisher, _): &(NodeId, Sequence)| {
            log.last(*publisher).is_some_and(|it| it.header().count > 0)
        };
        ends.into_iter().filter(has_orders).for_each(|(publisher, end)| habits.skip_to(publisher, end, now));
        Self {
            log,
            clock,
            tail,
            records: Vec::new(),
            last_turn: now,
            habits,
            meter: crate::usage::Meter::new(now),
        }
    }

    pub fn listen(&mut self, now: Instant, is_tick: bool) {
        let absence = now - std::mem::replace(&mut self.last_turn, now);
        if absence > 2 * crate::server::TICK {
            self.habits.excuse(absence);
        }
        while self.tail.behind_bytes() > if is_tick { 0 } else { PIECE_BYTES } {
            // A habit is not worth a wait for the disk.
            if !self.tail.is_in_memory() || self.tail.read(&mut self.records).is_err() {
                let ends;
                (ends, self.tail) = self.log.tail();
                return ends
                    .into_iter()
                    .for_each(|(publisher, end)| self.habits.skip_to(publisher, end, now));
            }
            let wall = (self.clock)().wall;
            for record in self.records.drain(..) {
                let Record::Batch { batch, arrived, arrival } = record else { continue };
                let header = batch.header();
                if header.count > 0 {
                    self.meter.count(&batch, arrival, wall);
                    // It was appended since the last tick, whatever the clock has done.
                    let heard = now.checked_sub((wall - arrived).min(crate::server::TICK)).unwrap_or(now);
                    self.habits.hear(header.publisher, header.end(), header.instant, heard);
                }
            }
        }
    }
}

#[derive(Default)]
pub struct Habits(FxHashMap<NodeId, Habit>);

struct Habit {
    end: Sequence,
    heard: Instant,
    /// Of the last batch. Pauses go by instants, since batches that this node has missed come all at once.
    instant: Option<WallTime>,
    /// Unknown until a batch has been heard.
    usual_pause: Option<Duration>,
}

/// Where each publisher's chain ended when one subscriber was last told that it is silent.
pub type Told = FxHashMap<NodeId, Sequence>;

impl Habits {
    fn hear(&mut self, publisher: NodeId, end: Sequence, instant: WallTime, now: Instant) {
        let usual_pause = self.0.get(&publisher).and_then(|habit| {
            let pause = habit.instant.map_or(now - habit.heard, |last| instant - last);
            Some((habit.usual_pause? * 7 + pause.min(LONGEST_SILENCE)) / 8)
        });
        let usual_pause = usual_pause.or(Some(FIRST_USUAL_PAUSE));
        self.0.insert(publisher, Habit { end, heard: now, instant: Some(instant), usual_pause });
    }

    /// This node was stopped for so long, and may have yet to read what came meanwhile.
    fn excuse(&mut self, absence: Duration) {
        self.0.values_mut().for_each(|habit| habit.heard += absence);
    }

    /// Its chain has reached `end`, at times that are not known.
    fn skip_to(&mut self, publisher: NodeId, end: Sequence, now: Instant) {
        let habit =
            self.0.entry(publisher).or_insert(Habit { end, heard: now, instant: None, usual_pause: None });
        if std::mem::replace(&mut habit.end, end) != end {
            (habit.heard, habit.instant) = (now, None);
        }
    }

    /// Tells a subscriber of each silence once.
    pub fn poll(&self, now: Instant, told: &mut Told, mut emit: impl FnMut(Event)) {
        for (&publisher, habit) in &self.0 {
            let limit = habit.usual_pause.map_or(LONGEST_SILENCE, |pause| pause * USUAL_PAUSES);
            let quiet = now - habit.heard;
            if quiet >= limit.clamp(SHORTEST_SILENCE, LONGEST_SILENCE)
                && told.insert(publisher, habit.end) != Some(habit.end)
            {
                emit(Event::Silent { publisher, quiet_ms: quiet.as_millis().try_into().unwrap_or(u32::MAX) });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn instant(ms: u64) -> WallTime {
        WallTime::from_nanos(ms * 1_000_000)
    }

    #[test]
    fn a_publisher_is_not_blamed_for_the_time_that_this_node_was_away() {
        let (start, mut habits) = (Instant::now(), Habits::default());
        (0..100).for_each(|turn| habits.hear(NodeId(1), Sequence(turn), instant(turn * 2_000), start));
        habits.excuse(Duration::from_secs(100));
        let is_silent = |seconds| {
            let mut is_told = false;
            habits.poll(start + Duration::from_secs(seconds), &mut Told::default(), |_| is_told = true);
            is_told
        };
        assert_eq!([131, 133].map(is_silent), [false, true]);
    }

    #[test]
    fn a_busy_publisher_is_missed_sooner_than_an_idle_one_and_each_only_once() {
        let (start, mut habits, mut once) = (Instant::now(), Habits::default(), Told::default());
        let at = |ms| start + Duration::from_millis(ms);
        (0..=100).for_each(|turn| {
            habits.hear(NodeId(1), Sequence(turn), instant(turn * 10), at(99_000 + turn * 10))
        });
        (0..=100)
            .for_each(|turn| habits.hear(NodeId(2), Sequence(turn), instant(turn * 1_000), at(turn * 1_000)));
        habits.skip_to(NodeId(3), Sequence(5), at(100_000));
        let mut told = Vec::new();
        (100_000..200_000)
            .step_by(500)
            .for_each(|ms| habits.poll(at(ms), &mut once, |event| told.push(event)));
        let silent = |id, quiet_ms| Event::Silent { publisher: NodeId(id), quiet_ms };
        assert_eq!(told, [silent(1, 1_000), silent(2, 16_000), silent(3, 60_000)]);
    }
}
