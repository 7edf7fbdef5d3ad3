//! Looks in the log for the first attempt of a retry, since the core may have forgotten it.
//!
//! The core is asked first, and may find the order but not publish it. If it does not know it, the retry is refused as
//! `catching_up`, and one search begins for all such retries. A later attempt gets what that search has found.

use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use evencast_store::Reader;
use evencast_types::{NodeId, OrderId, Refusal, Sequence};
use rustc_hash::FxHashMap;

use crate::mail::Answer;

/// Longer than a trader waits before it asks again.
const FINDING_LIFE: Duration = Duration::from_secs(100);
/// As many as one connection may have open. Any more are sought later.
const MAX_RETRIES: usize = 1 << 17;
/// About a millisecond of work, between the turns of the clients.
const BYTES_PER_TURN: usize = 64 * 1024;

/// What the log says of an order that the core does not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    Pending,
    Published(Sequence),
    /// A writer has used its id.
    Writers,
    Absent,
}

struct Retry {
    bytes: blake3::Hash,
    /// When it came, and later when its search ended.
    since: Instant,
    finding: Finding,
}

struct Search {
    /// It goes backwards, and has read all that follows this.
    end: Sequence,
    sought: FxHashMap<OrderId, blake3::Hash>,
}

pub struct OldOrders {
    log: Reader,
    me: NodeId,
    retries: FxHashMap<OrderId, Retry>,
    is_search_wanted: bool,
    search: Option<Search>,
}

impl OldOrders {
    pub fn new(log: Reader, me: NodeId) -> Self {
        Self { log, me, retries: FxHashMap::default(), is_search_wanted: false, search: None }
    }

    /// Until the node `has_opened` its epoch, its chain may still be fetched or cut back.
    pub fn look_up(&mut self, now: Instant, has_opened: bool, id: OrderId, order: &[u8]) -> Finding {
        if !has_opened {
            return if self.log.has_chain(self.me) { Finding::Pending } else { Finding::Absent };
        }
        let bytes = blake3::hash(order);
        match self.retries.get(&id) {
            Some(retry) if retry.bytes == bytes => return retry.finding,
            None if self.retries.len() >= MAX_RETRIES => {}
            _ => drop(self.retries.insert(id, Retry { bytes, since: now, finding: Finding::Pending })),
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
            self.search = Some(Search { end: Sequence::MAX, sought });
        }
        let Some(Search { end, sought }) = &mut self.search else { return false };
        let mut tell = |id, bytes, finding| {
            if let Some(retry) = self.retries.get_mut(&id).filter(|retry| retry.bytes == bytes) {
                (retry.since, retry.finding) = (now, finding);
            }
        };
        let (mut read_bytes, mut has_more) = (0, false);
        let read = self.log.read_back(self.me, *end, &mut |batch| {
            // What lies before a gap may have been abandoned in it.
            let stands = || self.log.jump_over(self.me, batch.header().end()).is_none();
            for order in batch.orders() {
                let is_writers = order.conditions.writer.is_some();
                if let Some(&bytes) = sought
                    .get(&order.id)
                    .filter(|it| is_writers || **it == blake3::hash(order.bytes) && stands())
                {
                    tell(
                        order.id,
                        bytes,
                        if is_writers { Finding::Writers } else { Finding::Published(order.sequence) },
                    );
                    sought.remove(&order.id);
                }
            }
            (*end, read_bytes) = (batch.header().previous.end, read_bytes + batch.bytes().len());
            // A gap ends a visit too, so the log's start is known only by a visit that shows nothing.
            has_more = *end > Sequence::ZERO;
            if read_bytes >= BYTES_PER_TURN { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        // What cannot be read may hold the order, so the search waits there.
        if !sought.is_empty() && (has_more || read.is_err()) {
            return has_more && read.is_ok();
        }
        sought.iter().for_each(|(&id, &bytes)| tell(id, bytes, Finding::Absent));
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
    use evencast_types::{Arrival, WallTime};

    use super::*;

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
        let look_up = |old: &mut OldOrders| [0, 1, 7].map(|id| old.look_up(now, true, OrderId(id), b"order"));
        look_up(&mut old);
        old.is_search_wanted = true;
        while old.take_turn(now) {}
        assert_eq!(look_up(&mut old), [Finding::Published(Sequence(0)), Finding::Absent, Finding::Absent]);

        // A search that takes long still counts, but not for an order that was published meanwhile.
        let later = now + 10 * FINDING_LIFE;
        let look_up =
            |old: &mut OldOrders, now| [8, 9].map(|id| old.look_up(now, true, OrderId(id), b"order"));
        look_up(&mut old, now);
        let sought = old.retries.iter().map(|(&id, retry)| (id, retry.bytes)).collect();
        old.search = Some(Search { end: Sequence::MAX, sought });
        old.handle_answer(&Answer {
            ending: crate::acks::Ending::Confirmed,
            connection: 0,
            id: OrderId(9),
            outcome: Ok(101),
        });
        old.handle_tick(later);
        old.look_up(later, true, OrderId(9), b"order");
        while old.take_turn(later) {}
        old.handle_tick(later);
        assert_eq!(look_up(&mut old, later), [Finding::Absent, Finding::Pending]);
    }
}
