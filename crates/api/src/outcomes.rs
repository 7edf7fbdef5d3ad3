//! What the tape says of this node's own orders. [`Outcomes::of`] gives every outcome that a client is told. See
//! `journal/one-outcome.md`.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use evencast_replica::{Entry, ReadError};
use evencast_types::{Conditions, NodeId, Sequence};

use crate::blocks::Blocks;

/// A run is a stretch of orders with one outcome. What is forgotten is sought again, or is unknown.
const MOST_RUNS: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Confirmed,
    Expired,
    /// It may have had an expiry, and this node cannot read its block.
    Unknown,
}

/// Why there is no outcome yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// The disk has been read once. Ask again when others have had their turn.
    Turn,
    /// A node that is catching up knows that an order is final before it has the block.
    Block,
}

/// A way back through the tape, from its end. That is one entry or two, except for a retry.
#[derive(Default)]
pub struct Search {
    /// The order whose batch was last sought in the log.
    logged: Option<u64>,
    blocks: Range<u64>,
    /// This node's numbers in those blocks, if it has a batch there.
    orders: Option<Range<u64>>,
}

pub struct Outcomes<Tape = evencast_replica::Reader> {
    me: NodeId,
    log: evencast_store::Reader,
    tape: Tape,
    /// By the first number of each run, its end, and what its orders are once they are final.
    runs: BTreeMap<u64, (u64, Outcome)>,
    /// New orders with an expiry. Their blocks are read even if their clients have gone, since the tape may have
    /// retired those by the time of a retry.
    unjudged: VecDeque<u64>,
    search: Search,
    /// The last roster that restarted the tape.
    restart: Option<u32>,
}

impl<Tape: Blocks> Outcomes<Tape> {
    pub fn new(me: NodeId, log: evencast_store::Reader, tape: Tape) -> Self {
        let (runs, unjudged, search) = Default::default();
        Self { me, log, tape, runs, unjudged, search, restart: None }
    }

    /// A restart can give up blocks, and their orders may then get later places.
    pub fn follow_restarts(&mut self, last: Option<u32>) {
        if std::mem::replace(&mut self.restart, last) != last {
            self.runs.clear();
        }
    }

    /// The core has published an order with these conditions. Those of a later attempt count for nothing.
    pub fn handle_new(&mut self, sequence: u64, conditions: &Conditions) {
        match conditions {
            Conditions { expires: Some(_), writer: None } => self.unjudged.push_back(sequence),
            // Nobody asks after a writer's order, so it need not break a run.
            _ => self.note(sequence, Outcome::Confirmed),
        }
    }

    /// Reads one entry at most. True if there is more to do at once.
    pub fn take_turn(&mut self, confirmed: u64) -> bool {
        let (mut search, mut wait) = (std::mem::take(&mut self.search), None);
        while let Some(&sequence) = self.unjudged.front().filter(|&&it| it < confirmed && wait.is_none()) {
            match self.of(sequence, &mut search) {
                Ok(_) => drop(self.unjudged.pop_front()),
                Err(cause) => wait = Some(cause),
            }
        }
        if wait.is_some() {
            self.search = search;
        }
        while self.runs.len() > MOST_RUNS {
            self.runs.pop_first();
        }
        wait == Some(Wait::Turn)
    }

    /// The outcome of an order that is final.
    pub fn of(&mut self, sequence: u64, search: &mut Search) -> Result<Outcome, Wait> {
        if let Some(outcome) = self.known(sequence) {
            return Ok(outcome);
        }
        let is_new = self.unjudged.binary_search(&sequence).is_ok();
        if !is_new && search.logged.replace(sequence) != Some(sequence) {
            self.read_log(sequence);
            return Err(Wait::Turn);
        }
        let end = self.tape.end();
        let is_later = search.orders.as_ref().map(|it| sequence >= it.end);
        let is_earlier = search.orders.as_ref().is_none_or(|it| sequence < it.start);
        match search.blocks.start.checked_sub(1).filter(|_| is_earlier).map(|it| self.tape.entry(it)) {
            Some(Ok(entry)) => self.read_entry(&entry, search),
            Some(Err(ReadError::Unreadable(_))) => search.blocks.start -= 1,
            Some(Err(ReadError::NotYet)) if is_later == Some(false) || search.blocks.end == end => {
                return Err(Wait::Block);
            }
            _ if search.blocks.end > end || search.blocks.end < end && is_later != Some(false) => {
                (search.blocks, search.orders) = (end..end, None);
            }
            _ if is_later.unwrap_or(is_new || end == 0) => return Err(Wait::Block),
            _ => return Ok(Outcome::Unknown),
        }
        self.known(sequence).ok_or(Wait::Turn)
    }

    /// An order with no expiry counts in whatever block it is.
    fn read_log(&mut self, sequence: u64) {
        let Ok(Some(batch)) = self.log.batch_after(self.me, Sequence(sequence)) else { return };
        for order in batch.orders().filter(|it| it.conditions.expires.is_none()) {
            self.note(order.sequence.0, Outcome::Confirmed);
        }
    }

    fn read_entry(&mut self, entry: &Entry, search: &mut Search) {
        let me = self.me;
        for (block, batches) in entry.blocks() {
            search.blocks.start = search.blocks.start.min(block.number);
            for placed in batches.iter().filter(|it| it.batch.header().publisher == me) {
                let (first, end) = (placed.batch.header().first.0, placed.batch.header().end().0);
                let read = search.orders.get_or_insert(first..end);
                *read = read.start.min(first)..read.end.max(end);
                for order in placed.batch.orders() {
                    let has_expired = order.conditions.has_expired(placed.time);
                    self.note(
                        order.sequence.0,
                        if has_expired { Outcome::Expired } else { Outcome::Confirmed },
                    );
                }
            }
        }
    }

    fn known(&self, sequence: u64) -> Option<Outcome> {
        let (_, &(end, outcome)) = self.runs.range(..=sequence).next_back()?;
        (sequence < end).then_some(outcome)
    }

    fn note(&mut self, sequence: u64, outcome: Outcome) {
        let first = match self.runs.range(..=sequence).next_back() {
            Some((_, &(end, _))) if sequence < end => return,
            Some((&first, &run)) if run == (sequence, outcome) => first,
            _ => sequence,
        };
        let next = sequence + 1;
        let after = self.runs.extract_if(next..=next, |_, run| run.1 == outcome).next();
        self.runs.insert(first, after.map_or((next, outcome), |(_, run)| run));
    }
}

#[cfg(test)]
mod tests {
    use evencast_proto::batch::{Batch, Draft, Header, Place};
    use evencast_proto::{Production, SecretKey};
    use evencast_types::{OrderId, WallTime};

    use super::*;
    use crate::blocks::stand_in::Tape;

    const ME: NodeId = NodeId(1);
    const EXPIRY: WallTime = WallTime::from_nanos(1000);
    const LATE: WallTime = WallTime::from_nanos(1001);
    const EXPIRING: Conditions = Conditions { expires: Some(EXPIRY), writer: None };

    fn quote(sequence: u64) -> Batch {
        let (mut draft, first) = (Draft::default(), Sequence(sequence));
        draft.push_with(OrderId(sequence.into()), b"quote", &EXPIRING);
        let previous = Place { end: first, ..Place::default() };
        let header = Header { publisher: ME, previous, first, count: 0, instant: WallTime::ZERO };
        draft.sign::<Production>(header, &SecretKey::from_bytes([1; 32]), "test")
    }

    /// Its log has retired everything.
    fn started(tape: &Tape) -> Outcomes<&Tape> {
        Outcomes::new(ME, evencast_store::Reader::empty(ME), tape)
    }

    fn ask(outcomes: &mut Outcomes<&Tape>, search: &mut Search, sequence: u64) -> Result<Outcome, Wait> {
        (0..10_000).map(|_| outcomes.of(sequence, search)).find(|it| *it != Err(Wait::Turn)).unwrap()
    }

    #[test]
    fn every_retry_gets_the_tapes_word_in_whatever_order_they_come() {
        let tape = Tape::default();
        (0..500).for_each(|it| tape.push(if it % 3 == 0 { LATE } else { EXPIRY }, 0, &[quote(it)]));
        let (mut outcomes, mut search) = (started(&tape), Search::default());
        for sequence in (1..=500).map(|it| it * 317 % 500) {
            let expected = if sequence % 3 == 0 { Outcome::Expired } else { Outcome::Confirmed };
            assert_eq!(ask(&mut outcomes, &mut search, sequence), Ok(expected));
        }
    }

    #[test]
    fn an_order_that_has_left_the_log_and_the_tape_is_unknown_and_one_that_is_yet_to_come_waits() {
        let tape = Tape::default();
        (0..3).for_each(|it| tape.push(LATE, 0, &[quote(it)]));
        tape.first.set(1);
        let (mut outcomes, mut search) = (started(&tape), Search::default());
        assert_eq!(ask(&mut outcomes, &mut search, 0), Ok(Outcome::Unknown));
        assert_eq!(ask(&mut outcomes, &mut search, 3), Err(Wait::Block));
        tape.push(EXPIRY, 0, &[quote(3)]);
        assert_eq!(ask(&mut outcomes, &mut search, 3), Ok(Outcome::Confirmed));
    }

    #[test]
    fn an_order_is_judged_again_after_a_restart_of_the_tape() {
        let [old, new] = [EXPIRY, LATE].map(|time| {
            let tape = Tape::default();
            tape.push(time, 0, &[quote(0)]);
            tape
        });
        let mut outcomes = started(&old);
        assert_eq!(ask(&mut outcomes, &mut Search::default(), 0), Ok(Outcome::Confirmed));
        outcomes.tape = &new;
        outcomes.follow_restarts(Some(3));
        assert_eq!(ask(&mut outcomes, &mut Search::default(), 0), Ok(Outcome::Expired));
    }

    #[test]
    #[should_panic(expected = "open bug 74.9")]
    fn an_outcome_outlasts_both_its_block_and_a_start_of_the_node() {
        let tape = Tape::default();
        (0..2).for_each(|it| tape.push(EXPIRY, 0, &[quote(it)]));
        assert_eq!(ask(&mut started(&tape), &mut Search::default(), 0), Ok(Outcome::Confirmed));
        tape.first.set(1);
        assert_eq!(
            ask(&mut started(&tape), &mut Search::default(), 0),
            Ok(Outcome::Confirmed),
            "open bug 74.9"
        );
    }

    #[test]
    fn an_outcome_outlasts_its_block_though_no_client_waited_for_it() {
        let tape = Tape::default();
        let mut outcomes = started(&tape);
        for (sequence, time) in [(0, EXPIRY), (1, LATE)] {
            outcomes.handle_new(sequence, &EXPIRING);
            while outcomes.take_turn(sequence + 1) {}
            tape.push(time, 0, &[quote(sequence)]);
        }
        while outcomes.take_turn(2) {}
        tape.push(LATE, 0, &[]);
        tape.first.set(2);
        let told = [0, 1].map(|it| ask(&mut outcomes, &mut Search::default(), it));
        assert_eq!(told, [Ok(Outcome::Confirmed), Ok(Outcome::Expired)]);
    }
}
