//! Looks in the log for the first attempt of a retry, since the core may have forgotten it.
//!
//! The core is asked first, and may find the order but not publish it. If it does not know it, the retry is refused as
//! `catching_up`, and one search begins for all such retries. A later attempt gets what that search has found.

use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use evencast_client::made_at;
use evencast_proto::{ID_MEMORY, RETRY_MEMORY};
use evencast_store::Reader;
use evencast_types::{NodeId, OrderId, Refusal, Sequence, WallTime};
use rustc_hash::FxHashMap;

use crate::mail::Answer;

/// Longer than a trader waits before it asks again.
const FINDING_LIFE: Duration = Duration::from_secs(100);
/// As many as one connection may have open. Any more are sought later.
const MAX_RETRIES: usize = 1 << 17;
/// About a millisecond of work, between the turns of the clients.
const BYTES_PER_TURN: usize = 64 * 1024;
/// The libraries see to a client's clock that is further ahead than this.
const CLOCK_LEAD: Duration = Duration::from_secs(1);

/// What the log says of an order that the core does not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Pending,
    Published(Sequence),
    /// A writer has used its id.
    Writers,
    Absent,
    /// It is not in the log, but it may have been in a part that is gone, or have gone to another node.
    Unsure,
}

/// What a retry says of its first attempt.
#[derive(Clone, Copy)]
pub struct FirstAttempt {
    /// How long ago it was at most.
    pub age: Option<Duration>,
    pub node: Option<NodeId>,
}

struct Retry {
    bytes: blake3::Hash,
    /// When it came, and later when its search ended.
    since: Instant,
    finding: Finding,
    /// If it is absent, it has not been published from this time on. The core's memory shows that, or else the log.
    absent_since: WallTime,
}

struct Search {
    /// It goes backwards, and has read all that follows this.
    end: Sequence,
    sought: FxHashMap<OrderId, blake3::Hash>,
    /// It has read every batch from this instant on.
    whole_since: WallTime,
    has_met_a_gap: bool,
}

impl Search {
    fn new(sought: FxHashMap<OrderId, blake3::Hash>) -> Self {
        Self { end: Sequence::MAX, sought, whole_since: WallTime::ZERO, has_met_a_gap: false }
    }
}

pub struct OldOrders {
    log: Reader,
    me: NodeId,
    retries: FxHashMap<OrderId, Retry>,
    /// Until the node has opened its epoch, its chain may still be fetched or cut back.
    opened: Option<Instant>,
    is_search_wanted: bool,
    search: Option<Search>,
}

impl OldOrders {
    pub fn new(log: Reader, me: NodeId) -> Self {
        Self { log, me, retries: FxHashMap::default(), opened: None, is_search_wanted: false, search: None }
    }

    pub fn handle_open(&mut self, now: Instant) {
        self.opened.get_or_insert(now);
    }

    /// No node can rule out that another holds the first attempt, which it may have sent to nobody yet. So a retry
    /// is absent only at the node that it names.
    pub fn look_up(
        &mut self,
        clocks: (Instant, WallTime),
        id: OrderId,
        order: &[u8],
        FirstAttempt { age, node }: FirstAttempt,
    ) -> Finding {
        let is_here = node == Some(self.me);
        // The core knows every order that is so young, so a resend after a lost connection waits for no search.
        if is_here && age.is_some_and(|it| it + CLOCK_LEAD < ID_MEMORY) {
            return Finding::Absent;
        }
        match self.look_up_in_log(clocks, id, order, age) {
            Finding::Absent if !is_here => Finding::Unsure,
            finding => finding,
        }
    }

    /// A retry whose age neither `age` nor its id tells may be as old as the venue.
    fn look_up_in_log(
        &mut self,
        (now, wall): (Instant, WallTime),
        id: OrderId,
        order: &[u8],
        age: Option<Duration>,
    ) -> Finding {
        let Some(opened) = self.opened else {
            return if self.log.has_chain(self.me) { Finding::Pending } else { Finding::Absent };
        };
        let bytes = blake3::hash(order);
        // As it opened, the core learnt the ids in the log, which may have had no more than its least.
        let memory = RETRY_MEMORY.min(ID_MEMORY + (now - opened));
        let first_sent = made_at(id).into_iter().chain(age.map(|it| wall - it)).min();
        let first_sent = first_sent.map_or(WallTime::ZERO, |it| it - CLOCK_LEAD);
        match self.retries.get(&id) {
            Some(retry) if retry.bytes == bytes => {
                let is_unsure = retry.finding == Finding::Absent && first_sent < retry.absent_since;
                return if is_unsure { Finding::Unsure } else { retry.finding };
            }
            None if self.retries.len() >= MAX_RETRIES => {}
            _ => drop(self.retries.insert(
                id,
                Retry { bytes, since: now, finding: Finding::Pending, absent_since: wall - memory },
            )),
        }
        Finding::Pending
    }

    pub fn handle_answer(&mut self, &Answer { id, outcome, .. }: &Answer) {
        match (self.retries.get(&id).map(|it| it.finding), outcome) {
            // A search does not see what is published after its start, and the core may forget that before it ends.
            (Some(Finding::Pending | Finding::Absent), Ok(_)) => {
                self.retries.remove(&id);
                if let Some(search) = &mut self.search {
                    search.sought.remove(&id);
                }
            }
            (Some(Finding::Pending), Err(Refusal::CatchingUp)) => self.is_search_wanted = true,
            _ => {}
        }
    }

    pub fn handle_tick(&mut self, now: Instant) {
        let is_sought = |id| self.search.as_ref().is_some_and(|search| search.sought.contains_key(&id));
        self.retries.retain(|&id, retry| now - retry.since < FINDING_LIFE || is_sought(id));
    }

    /// Does a bounded amount of work. True if there is more to do at once.
    pub fn take_turn(&mut self, now: Instant) -> bool {
        if self.search.is_none() && std::mem::take(&mut self.is_search_wanted) {
            let pending = self.retries.iter().filter(|(_, retry)| retry.finding == Finding::Pending);
            let sought = pending.map(|(&id, retry)| (id, retry.bytes)).collect();
            self.search = Some(Search::new(sought));
        }
        let Some(Search { end, sought, whole_since, has_met_a_gap }) = &mut self.search else { return false };
        let mut tell = |id, bytes, finding, whole_since: WallTime| {
            if let Some(retry) = self.retries.get_mut(&id).filter(|retry| retry.bytes == bytes) {
                (retry.since, retry.finding) = (now, finding);
                retry.absent_since = retry.absent_since.min(whole_since);
            }
        };
        let (mut read_bytes, mut has_more) = (0, false);
        let read = self.log.read_back(self.me, *end, &mut |batch| {
            // What lies before a gap may have been abandoned in it.
            let stands = || !self.log.may_be_stray(self.me, batch.header().end());
            for order in batch.orders() {
                let is_writers = order.conditions.writer.is_some();
                if let Some(&bytes) = sought
                    .get(&order.id)
                    .filter(|it| is_writers || **it == blake3::hash(order.bytes) && stands())
                {
                    let finding =
                        if is_writers { Finding::Writers } else { Finding::Published(order.sequence) };
                    tell(order.id, bytes, finding, *whole_since);
                    sought.remove(&order.id);
                }
            }
            let header = batch.header();
            *has_met_a_gap |= ![Sequence::MAX, header.end()].contains(end);
            if !*has_met_a_gap {
                *whole_since =
                    if header.previous.end == Sequence::ZERO { WallTime::ZERO } else { header.instant };
            }
            (*end, read_bytes) = (header.previous.end, read_bytes + batch.bytes().len());
            // A gap ends a visit too, so the log's start is known only by a visit that shows nothing.
            has_more = *end > Sequence::ZERO;
            if read_bytes >= BYTES_PER_TURN { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        // What cannot be read may hold the order, so the search waits there.
        if !sought.is_empty() && (has_more || read.is_err()) {
            return has_more && read.is_ok();
        }
        for (&id, &bytes) in &*sought {
            tell(id, bytes, Finding::Absent, *whole_since);
        }
        self.search = None;
        self.is_search_wanted
    }
}

#[cfg(test)]
mod tests {
    use evencast_proto::batch::{Draft, Header, Place};
    use evencast_proto::jumps::Jump;
    use evencast_proto::{Production, Record, SecretKey, Store, Word};
    use evencast_store::{Log, Options};
    use evencast_types::Arrival;

    use super::*;

    /// Of a batch every 10 s, the first attempt is as old as number 5. It takes the batches that are kept, that
    /// attempt's age as the node opens, and its age at the retry.
    fn finding(id: OrderId, kept: &[u64], at_opening: u64, at_retry: u64) -> Finding {
        finding_if(true, id, kept, at_opening, at_retry)
    }

    fn finding_if(says_age: bool, id: OrderId, kept: &[u64], at_opening: u64, at_retry: u64) -> Finding {
        let (me, opened, seconds) = (NodeId(0), Instant::now(), Duration::from_secs);
        let made = made_at(id).unwrap_or(WallTime::ZERO + seconds(1000));
        let dir = tempfile::tempdir().unwrap();
        let options =
            Options { dir: dir.path().into(), venue: "venue".into(), node: me, retention_bytes: 1 << 30 };
        let mut log = Log::open(options, |_| ()).unwrap();
        for &number in kept {
            let (mut draft, first) = (Draft::default(), Sequence(number));
            draft.push(OrderId(number.into()), b"other");
            let (previous, instant) = (Place { end: first, ..Place::default() }, made + seconds(10 * number));
            let header = Header { publisher: me, previous, first, count: 0, instant: instant - seconds(50) };
            let batch = draft.sign::<Production>(header, &SecretKey::from_bytes([1; 32]), "venue");
            log.append(Record::Batch { batch, arrived: WallTime::ZERO, arrival: Arrival::OnTime });
        }
        let (mut old, now) = (OldOrders::new(log.reader(), me), opened + seconds(at_retry - at_opening));
        old.handle_open(opened);
        let age = (says_age && made_at(id).is_none()).then_some(seconds(at_retry));
        old.look_up_in_log((now, made + seconds(at_retry)), id, b"buy", age);
        old.is_search_wanted = true;
        while old.take_turn(now) {}
        old.look_up_in_log((now, made + seconds(at_retry)), id, b"buy", age)
    }

    #[test]
    fn a_retry_is_absent_only_if_the_log_or_the_core_covers_all_the_time_since_its_id_was_made() {
        let id = evencast_client::Submission::new("").id();
        assert_eq!(finding(id, &[8, 9], 115, 116), Finding::Unsure);
        assert_eq!(finding(id, &[0, 1, 8, 9], 115, 116), Finding::Unsure);
        assert_eq!(finding(id, &[4, 5, 6, 7, 8, 9], 115, 116), Finding::Absent);
        assert_eq!(finding(id, &[8, 9], 80, 140), Finding::Absent);
        assert_eq!(finding(id, &[8, 9], 0, 170), Finding::Unsure);
    }

    #[test]
    fn a_traders_own_id_is_as_old_as_its_retry_says() {
        assert_eq!(finding(OrderId(99), &[8, 9], 115, 116), Finding::Unsure);
        assert_eq!(finding(OrderId(99), &[1, 2, 3, 4, 5, 6, 7, 8, 9], 115, 116), Finding::Absent);
        assert_eq!(finding(OrderId(99), &[8, 9], 80, 140), Finding::Absent);
    }

    #[test]
    fn a_late_retry_under_a_traders_own_id_is_not_published_again_once_the_first_is_past_retention() {
        for says_age in [false, true] {
            assert_eq!(finding_if(says_age, OrderId(99), &[8, 9], 0, 170), Finding::Unsure);
        }
    }

    #[test]
    fn a_retry_of_unknown_age_is_absent_only_from_a_log_that_has_retired_nothing() {
        assert_eq!(finding_if(false, OrderId(99), &[1, 2, 3, 4, 5, 6, 7, 8, 9], 0, 170), Finding::Unsure);
        assert_eq!(finding_if(false, OrderId(99), &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9], 0, 170), Finding::Absent);
    }

    #[test]
    fn a_search_goes_on_past_a_gap_and_takes_no_abandoned_order_for_published() {
        let (dir, me, now) = (tempfile::tempdir().unwrap(), NodeId(0), Instant::now());
        let options =
            Options { dir: dir.path().into(), venue: "venue".into(), node: me, retention_bytes: 1 << 30 };
        let mut log = Log::open(options, |_| ()).unwrap();
        for number in [0, 1, 100] {
            if number == 100 {
                let missed = Jump { from: Sequence(1), to: Sequence(50) };
                log.append(Record::Word(Word { publisher: me, missed, ..Word::default() }));
            }
            let (mut draft, first) = (Draft::default(), Sequence(number));
            draft.push(OrderId(number.into()), b"order");
            let previous = Place { end: first, ..Place::default() };
            let header = Header { publisher: me, previous, first, count: 0, instant: WallTime::ZERO };
            let batch = draft.sign::<Production>(header, &SecretKey::from_bytes([1; 32]), "venue");
            log.append(Record::Batch { batch, arrived: WallTime::ZERO, arrival: Arrival::OnTime });
        }
        let mut old = OldOrders::new(log.reader(), me);
        old.handle_open(now);
        let look_up = |old: &mut OldOrders| {
            [0, 1, 7].map(|id| old.look_up_in_log((now, WallTime::ZERO), OrderId(id), b"order", None))
        };
        look_up(&mut old);
        old.is_search_wanted = true;
        while old.take_turn(now) {}
        assert_eq!(look_up(&mut old), [Finding::Published(Sequence(0)), Finding::Absent, Finding::Absent]);

        // A search that takes long still counts, but not for an order that was published meanwhile.
        let later = now + 10 * FINDING_LIFE;
        let look_up = |old: &mut OldOrders, now| {
            [8, 9].map(|id| old.look_up_in_log((now, WallTime::ZERO), OrderId(id), b"order", None))
        };
        look_up(&mut old, now);
        let sought = old.retries.iter().map(|(&id, retry)| (id, retry.bytes)).collect();
        old.search = Some(Search::new(sought));
        old.handle_answer(&Answer {
            is_new: true,
            has_said_retry: true,
            may_repeat: None,
            conditions: Default::default(),
            connection: 0,
            id: OrderId(9),
            outcome: Ok(101),
        });
        old.handle_tick(later);
        old.look_up_in_log((later, WallTime::ZERO), OrderId(9), b"order", None);
        while old.take_turn(later) {}
        old.handle_tick(later);
        assert_eq!(look_up(&mut old, later), [Finding::Absent, Finding::Pending]);
    }
}
