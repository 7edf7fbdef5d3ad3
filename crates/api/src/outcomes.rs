//! What the tape says of this node's own orders. [`Outcomes::of`] gives every outcome that a client is told. See
//! `journal/one-outcome.md`.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{ControlFlow, Range};
use std::time::Instant;

use evencast_proto::RETRY_MEMORY;
use evencast_replica::{Entry, ReadError};
use evencast_types::{Conditions, NodeId, Sequence, WallTime};
use serde::{Deserialize, Serialize};

use crate::blocks::Blocks;
use crate::kept_outcomes::Kept;
use crate::scans::Scans;

/// A run is a stretch of orders with one outcome. What is forgotten is sought again, or is unknown.
const MOST_RUNS: usize = 1 << 20;
const BATCHES_PER_TURN: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// A node that is catching up knows that an order is final before it has the block. Or its file is being read.
    Block,
    /// The same, but it has the block of a later order, which need not wait.
    Hole,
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

/// A way back through this node's orders, for those whose blocks came before its start, or out of turn.
struct Review {
    end: Sequence,
    /// No retry asks after an earlier instant.
    since: Option<WallTime>,
    search: Search,
}

impl Review {
    fn new() -> Self {
        Self { end: Sequence::MAX, since: None, search: Search::default() }
    }
}

pub struct Outcomes<Tape = evencast_replica::Reader> {
    me: NodeId,
    log: evencast_store::Reader,
    tape: Tape,
    scans: Option<Scans>,
    /// By the first number of each run, its end, and what its orders are once they are final.
    runs: BTreeMap<u64, (u64, Outcome)>,
    /// New orders with an expiry. Their blocks are read even if their clients have gone, since the tape may have
    /// retired those by the time of a retry.
    unjudged: VecDeque<u64>,
    search: Search,
    /// The last roster that restarted the tape.
    restart: Option<u32>,
    review: Option<Review>,
    /// The lowest number of an order with an expiry that has been judged since the last call of `keep`.
    judged_from: Option<u64>,
    /// That number at each earlier call, for as long as a retry may come.
    lately_judged: VecDeque<(Instant, u64)>,
    /// Since the runs were last written.
    has_changed: bool,
}

impl<Tape: Blocks> Outcomes<Tape> {
    pub fn new(me: NodeId, log: evencast_store::Reader, tape: Tape, Kept { restart, runs }: Kept) -> Self {
        let (unjudged, search, lately_judged) = Default::default();
        let review = Some(Review::new());
        let (judged_from, runs) = (runs.first().map(|it| it.0), runs.into_iter().collect());
        Self {
            me,
            log,
            tape,
            scans: None,
            runs,
            unjudged,
            search,
            restart,
            review,
            judged_from,
            lately_judged,
            has_changed: false,
        }
    }

    /// A search then waits while another thread reads a file through.
    pub fn scanning_by(self, scans: Scans) -> Self {
        Self { scans: Some(scans), ..self }
    }

    /// Whether a block may be retired while its orders can still be retried.
    fn is_tape_short(&self) -> bool {
        let (start, end) = (self.tape.start(), self.tape.end());
        let least_span = evencast_tape::slot::LENGTH.as_millis() * u128::from(end.saturating_sub(start));
        start > 0 && least_span < RETRY_MEMORY.as_millis()
    }

    /// Passes on what should outlast a restart, if that has changed. `write` says whether it has taken it.
    pub fn keep(&mut self, now: Instant, write: impl FnOnce(Kept) -> bool) {
        self.has_changed |= self.judged_from.is_some();
        self.lately_judged.extend(self.judged_from.take().map(|it| (now, it)));
        while self.lately_judged.pop_front_if(|it| now - it.0 > RETRY_MEMORY).is_some() {}
        if self.has_changed
            && self.is_tape_short()
            && let Some(from) = self.lately_judged.iter().map(|it| it.1).min()
        {
            let first = self.runs.range(..=from).next_back().map_or(from, |it| *it.0);
            let runs = self.runs.range(first..).map(|(&first, &run)| (first, run)).collect();
            self.has_changed = !write(Kept { restart: self.restart, runs });
        }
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

    /// Reads two entries at most. True if there is more to do at once.
    pub fn take_turn(&mut self, confirmed: u64) -> bool {
        let (mut search, mut wait) = (std::mem::take(&mut self.search), None);
        while let Some(&sequence) = self.unjudged.front().filter(|&&it| it < confirmed && wait.is_none()) {
            match self.of(sequence, &mut search) {
                Ok(_) => drop(self.unjudged.pop_front()),
                Err(Wait::Hole) => {
                    self.unjudged.pop_front();
                    self.review = Some(Review::new());
                }
                Err(cause) => wait = Some(cause),
            }
        }
        if wait.is_some() {
            self.search = search;
        }
        while self.runs.len() > MOST_RUNS {
            self.runs.pop_first();
        }
        let is_reviewing = confirmed > 0 && self.review.is_some() && self.is_tape_short();
        is_reviewing && self.review(confirmed) == Err(Wait::Turn) || wait == Some(Wait::Turn)
    }

    fn review(&mut self, confirmed: u64) -> Result<(), Wait> {
        let Some(mut review) = self.review.take() else { return Ok(()) };
        let (mut sought, mut batches) = (None, 0);
        // What cannot be read is left to the retry's own search.
        let _ = self.log.read_back(self.me, review.end, &mut |batch| {
            let header = batch.header();
            if header.instant < *review.since.get_or_insert(header.instant - RETRY_MEMORY) {
                return ControlFlow::Break(());
            }
            let expiring = batch.orders().filter(|it| it.conditions.expires.is_some());
            sought = expiring.map(|it| it.sequence.0).find(|&it| self.known(it).is_none());
            if sought.is_none() {
                (review.end, batches) = (header.previous.end, batches + 1);
            }
            if sought.is_none() && batches < BATCHES_PER_TURN {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        });
        let wait = match sought
            .map(|it| if it < confirmed { self.of(it, &mut review.search) } else { Err(Wait::Block) })
        {
            Some(Ok(Outcome::Unknown)) => return Ok(()),
            None if batches == 0 => return Ok(()),
            Some(Err(wait)) => wait,
            _ => Wait::Turn,
        };
        self.review = Some(review);
        Err(wait)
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
        let mut read = |number| match &mut self.scans {
            Some(scans) => scans.entry(number).ok_or(Wait::Block),
            None => Ok(self.tape.entry(number)),
        };
        match search.blocks.start.checked_sub(1).filter(|_| is_earlier).map(&mut read).transpose()? {
            Some(Ok(entry)) => self.read_entry(&entry, search),
            Some(Err(ReadError::Unreadable(_))) => search.blocks.start -= 1,
            Some(Err(ReadError::NotYet)) if is_later == Some(false) => return Err(Wait::Hole),
            Some(Err(ReadError::NotYet)) if search.blocks.end == end => {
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

    /// An order with no expiry counts in whatever block it is. One from before the tape, when openings had orders, may be in none.
    fn read_log(&mut self, sequence: u64) {
        if self.log.opening_before(self.me, Sequence(sequence)).is_some_and(|it| it.header.count > 0) {
            return;
        }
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
                    if order.conditions.expires.is_some() && self.known(order.sequence.0).is_none() {
                        self.judged_from = Some(order.sequence.0.min(self.judged_from.unwrap_or(u64::MAX)));
                    }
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
    use evencast_proto::{Production, Record, SecretKey, Store};
    use evencast_store::{Log, Options};
    use evencast_types::{Arrival, OrderId};

    use super::*;
    use crate::blocks::stand_in::Tape;
    use crate::kept_file::KeptFile;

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
        Outcomes::new(ME, evencast_store::Reader::empty(ME), tape, Kept::default())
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
    fn an_order_whose_block_is_awaited_holds_up_no_later_one() {
        use evencast_client::Message::{Confirmed, Expired};

        use crate::acks::{Acks, Awaited, Watermarks};

        let (tape, mut acks) = (Tape::default(), Acks::default());
        let mut outcomes = started(&tape);
        for (sequence, conditions) in (0..).zip([EXPIRING, Conditions::NONE, EXPIRING]) {
            outcomes.handle_new(sequence, &conditions);
            acks.expect(Awaited { sequence, id: OrderId(7), is_new: true, is_a_writers: false });
            tape.push(if sequence == 0 { LATE } else { EXPIRY }, 0, &[quote(sequence)]);
        }
        let mut told = |awaited| {
            let (marks, mut told) = (Watermarks { accepted: 3, confirmed: 3 }, Vec::new());
            tape.awaited.set(awaited);
            while outcomes.take_turn(3) | acks.release(marks, &mut outcomes, |it| told.push(it)) {}
            told.retain(|it| matches!(it, Confirmed { .. } | Expired { .. }));
            told
        };
        assert_eq!(told(Some(0)), [1, 2].map(|sequence| Confirmed { id: OrderId(7), sequence }));
        assert_eq!(told(None), [Expired { id: OrderId(7), sequence: 0 }]);
    }

    #[test]
    fn an_order_from_before_the_tape_that_is_in_no_block_is_not_called_confirmed() {
        let (tape, dir) = (Tape::default(), tempfile::tempdir().unwrap());
        let options =
            Options { dir: dir.path().into(), venue: "test".into(), node: ME, retention_bytes: 1 << 30 };
        let (mut log, mut previous) = (Log::open(options, |_| ()).unwrap(), Place::default());
        let [_, opening] = [(1 << 20, 1), (2 << 20, 0)].map(|(first, orders)| {
            let mut draft = Draft::default();
            (0..orders).for_each(|id| draft.push(OrderId(id), b"buy"));
            let header =
                Header { publisher: ME, previous, first: Sequence(first), count: 0, instant: WallTime::ZERO };
            let batch = draft.sign::<Production>(header, &SecretKey::from_bytes([1; 32]), "test");
            log.append(Record::Batch {
                batch: batch.clone(),
                arrived: WallTime::ZERO,
                arrival: Arrival::OnTime,
            });
            previous = batch.receipt().place();
            batch
        });
        tape.push(EXPIRY, 0, &[opening]);
        let mut outcomes = Outcomes::new(ME, log.reader(), &tape, Kept::default());
        assert_eq!(ask(&mut outcomes, &mut Search::default(), 1 << 20), Ok(Outcome::Unknown));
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
    fn an_outcome_outlasts_both_its_block_and_a_start_of_the_node() {
        let (tape, dir) = (Tape::default(), tempfile::tempdir().unwrap());
        let (path, mut outcomes) = (dir.path().join("outcomes"), started(&tape));
        for (sequence, time) in [(0, EXPIRY), (1, LATE), (2, EXPIRY)] {
            outcomes.handle_new(sequence, &EXPIRING);
            tape.push(time, 0, &[quote(sequence)]);
            while outcomes.take_turn(sequence + 1) {}
            outcomes.keep(Instant::now(), |_| panic!("the tape has retired nothing"));
        }
        tape.first.set(2);
        outcomes.keep(Instant::now(), |_| false);
        outcomes.keep(Instant::now(), |kept| kept.write(&path).is_ok());
        let told = |restart| {
            let kept = Kept::read(&path).unwrap_or_default();
            let mut outcomes = Outcomes::new(ME, evencast_store::Reader::empty(ME), &tape, kept);
            outcomes.follow_restarts(restart);
            [0, 1].map(|it| ask(&mut outcomes, &mut Search::default(), it))
        };
        assert_eq!(told(None), [Ok(Outcome::Confirmed), Ok(Outcome::Expired)]);
        assert_eq!(told(Some(3)), [Ok(Outcome::Unknown); 2]);
        std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("Expired", "Confirmed"))
            .unwrap();
        assert_eq!(told(None), [Ok(Outcome::Unknown); 2]);
    }

    #[test]
    fn an_outcome_is_never_guessed_once_its_block_and_the_nodes_disk_are_gone() {
        let tape = Tape::default();
        (0..2).for_each(|it| tape.push(EXPIRY, 0, &[quote(it)]));
        tape.first.set(1);
        assert_eq!(ask(&mut started(&tape), &mut Search::default(), 0), Ok(Outcome::Unknown));
    }

    #[test]
    fn orders_that_were_placed_while_the_node_was_down_are_judged_before_their_blocks_go() {
        let (tape, dir) = (Tape::default(), tempfile::tempdir().unwrap());
        let options =
            Options { dir: dir.path().into(), venue: "test".into(), node: ME, retention_bytes: 1 << 30 };
        let mut log = Log::open(options, |_| ()).unwrap();
        for it in 0..200 {
            log.append(Record::Batch { batch: quote(it), arrived: WallTime::ZERO, arrival: Arrival::OnTime });
            tape.push(if it == 2 { LATE } else { EXPIRY }, 0, &[quote(it)]);
        }
        tape.first.set(1);
        let mut outcomes = Outcomes::new(ME, log.reader(), &tape, Kept::default());
        while outcomes.take_turn(200) {}
        tape.first.set(199);
        let told = [1, 2].map(|it| ask(&mut outcomes, &mut Search::default(), it));
        assert_eq!(told, [Ok(Outcome::Confirmed), Ok(Outcome::Expired)]);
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
