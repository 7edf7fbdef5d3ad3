//! Bounds the work that one peer can cause. Each pays in time, at several times what the work takes, and waits once it
//! has paid for more time than has passed.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_types::{Instant, NodeId, WallTime};

/// A peer may be so far ahead.
const BURST: Duration = Duration::from_secs(2);
const ERRANDS_BURST: Duration = Duration::from_millis(100);
/// No work keeps a peer waiting for longer, since an honest leader may look like a stranger to a clerk that is behind.
const LONGEST_WAIT: Duration = Duration::from_secs(8);
/// A false message costs so much. It does not bar its sender, since an honest clerk can look false to one whose roster or
/// tape is older, and may be needed for a quorum.
const PENALTY: Duration = Duration::from_millis(500);

pub mod price {
    use std::time::Duration;

    /// An honest peer needs a tenth of what this allows.
    pub const MESSAGE: Duration = Duration::from_micros(500);
    /// A short message takes few bytes for each row. An honest leader in a burst pays a fifth of its time.
    pub const ROW: Duration = Duration::from_micros(1);
    /// A proposal costs so many times more if its sender neither leads nor is about to.
    pub const STRANGER: u32 = 32;
    /// A short message's rows are paid for so many times again, if its writer never says what they were.
    pub const UNANSWERED: u32 = 8;
    /// For each row that a peer asks for, and each batch that it gives.
    pub const WANTED: Duration = Duration::from_micros(8);
    pub const BATCH: Duration = Duration::from_micros(15);
    /// Certificates are mostly signatures.
    pub const CERTIFICATE_BYTE: Duration = Duration::from_micros(1);
    pub const PROPOSAL_BYTE: Duration = Duration::from_nanos(20);
    /// Another look for a row, by its place and by its print.
    pub const LOOKS: [Duration; 2] = [Duration::from_nanos(500), Duration::from_micros(10)];
    /// For each batch that is fetched on one clerk's word.
    pub const FETCHING_AHEAD: Duration = Duration::from_micros(500);
    /// An honest publisher has a batch each 3 ms, and may give notice twice.
    pub const NOTICE: Duration = Duration::from_micros(100);

    /// A peer that sends at the link's full pace pays about half of its time.
    pub fn of_note(bytes: usize, pieces: usize) -> Duration {
        Duration::from_nanos((20_000 + 30 * bytes + 10_000 * pieces) as u64)
    }
}

/// Work that only saves time. It is left undone for a peer that has had its share, whose notes are still read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Errand {
    FetchingAhead,
    LookingForReports,
    LookingForProposals,
}

/// When each peer will have paid for what it has caused so far.
#[derive(Default)]
pub struct Gate {
    notes: BTreeMap<NodeId, Instant>,
    errands: BTreeMap<(NodeId, Errand), Instant>,
    /// By id, when the last notice came, and what was then owed. A clerk may read many seconds of them at once, and the
    /// venue's time may be set back.
    notices: Vec<(WallTime, Duration)>,
}

impl Gate {
    pub fn is_open(&self, from: NodeId, now: Instant) -> bool {
        self.notes.get(&from).is_none_or(|&paid| paid <= now + BURST)
    }

    pub fn charge(&mut self, from: NodeId, price: Duration, now: Instant) {
        self.add(from, price, LONGEST_WAIT, now);
    }

    pub fn penalize(&mut self, from: NodeId, now: Instant) {
        self.add(from, PENALTY, PENALTY, now);
    }

    fn add(&mut self, from: NodeId, price: Duration, longest_wait: Duration, now: Instant) {
        let paid = self.notes.entry(from).or_default();
        *paid = ((*paid).max(now) + price).min(now + BURST + longest_wait).max(*paid);
    }

    pub fn allows(&self, peer: NodeId, errand: Errand, now: Instant) -> bool {
        self.errands.get(&(peer, errand)).is_none_or(|&paid| paid <= now + ERRANDS_BURST)
    }

    pub fn charge_errand(&mut self, peer: NodeId, errand: Errand, price: Duration, now: Instant) {
        let paid = self.errands.entry((peer, errand)).or_default();
        *paid = (*paid).max(now) + price;
    }

    /// False if the publisher has sent too many. It gains nothing by that which it would not by leaving the notice out.
    pub fn admits_notice(&mut self, publisher: NodeId, arrived: WallTime) -> bool {
        self.notices.resize(self.notices.len().max(publisher.index() + 1), Default::default());
        let (last, owed) = &mut self.notices[publisher.index()];
        let is_set_back = *last - arrived > BURST;
        *owed = if is_set_back { Duration::ZERO } else { owed.saturating_sub(arrived - *last) };
        *last = arrived;
        let is_admitted = *owed <= BURST;
        *owed += price::NOTICE * u32::from(is_admitted);
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_or_a_run_of_false_messages_costs_only_its_sender_and_not_for_long() {
        let (mut gate, start) = (Gate::default(), Instant::ZERO);
        let mut heard = |id, pay: fn(&mut Gate, NodeId, Instant)| {
            std::iter::from_fn(|| gate.is_open(id, start).then(|| pay(&mut gate, id, start))).count()
        };
        let charge = |gate: &mut Gate, id, now| gate.charge(id, price::MESSAGE, now);
        assert_eq!([heard(NodeId(1), charge), heard(NodeId(2), Gate::penalize)], [4001, 5]);
        assert!(!gate.is_open(NodeId(2), start + PENALTY / 2));
        assert!(gate.is_open(NodeId(1), start + PENALTY) && gate.is_open(NodeId(2), start + PENALTY));
    }

    #[test]
    fn a_flood_of_notices_costs_only_its_publisher_and_not_after_the_time_is_set_back() {
        let (mut gate, start) = (Gate::default(), WallTime::from_nanos(1 << 60));
        assert_eq!((0..100_000).filter(|_| gate.admits_notice(NodeId(1), start)).count(), 20_001);
        assert!(gate.admits_notice(NodeId(2), start));
        assert!(gate.admits_notice(NodeId(1), start - Duration::from_secs(60)));
    }

    #[test]
    fn no_honest_notice_is_dropped_however_far_the_time_is_set_back() {
        for seconds in 0..6 {
            let (mut gate, start) = (Gate::default(), WallTime::from_nanos(1 << 60));
            assert!(gate.admits_notice(NodeId(1), start));
            assert!(gate.admits_notice(NodeId(1), start - Duration::from_secs(seconds)), "{seconds} s");
        }
    }
}
