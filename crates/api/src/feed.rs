//! From log records and a cursor to a subscriber's events. Pure.

use evencast_client::{Event, Order, Positions};
use evencast_proto::MAX_UNCONFIRMED;
use evencast_proto::batch::{Batch, Header};
use evencast_proto::fork::{Fork, ForkKind};
use evencast_proto::jumps::Jump;
use evencast_proto::store::{Record, Refused, Unreadable};
use evencast_types::{Arrival, NodeId, Sequence, WallTime};
use rustc_hash::{FxHashMap, FxHashSet};

/// The node's side of one subscription. The client's [`Cursor`](evencast_client::Cursor) reaches the
/// same positions from the events alone.
#[derive(Clone, Debug, Default)]
pub struct Feed {
    next: FxHashMap<NodeId, u64>,
    /// Where the last epoch begins that this feed has led its subscriber into.
    epochs: FxHashMap<NodeId, u64>,
    /// The publishers whose last batch in the replay was of an epoch that has been given up.
    astray: FxHashSet<NodeId>,
    /// Where the subscriber stood at each restart that this feed has told, and that has not been given up since.
    jumped_from: FxHashMap<NodeId, Vec<u64>>,
    /// Where a subscription from now began. It lacks no order before that, whatever stands again.
    began_at: Positions,
    diverged: Option<NodeId>,
}

impl Feed {
    pub fn new(positions: Positions) -> Self {
        Self { next: positions.into_iter().collect(), ..Self::default() }
    }

    /// For a subscriber that wants no order before `positions`.
    pub(crate) fn from_now(positions: Positions) -> Self {
        Self { began_at: positions.clone(), ..Self::new(positions) }
    }

    /// The publisher for whom the subscriber's position does not say which orders it lacks. It is shown no more then.
    pub fn diverged(&self) -> Option<NodeId> {
        self.diverged
    }

    pub fn position(&self, publisher: NodeId) -> u64 {
        self.next.get(&publisher).copied().unwrap_or(0)
    }

    pub fn positions(&self) -> Positions {
        self.next.iter().map(|(&publisher, &next)| (publisher, next)).collect()
    }

    pub(crate) fn publishers(&self) -> Vec<NodeId> {
        self.next.keys().copied().collect()
    }

    /// A record that was appended while the subscriber was there.
    pub fn step(&mut self, record: &Record, mut emit: impl FnMut(Event)) {
        if let Some((publisher, end)) = record.closes().filter(|_| self.diverged.is_none()) {
            self.skip(publisher, end.0, &mut emit);
        }
        self.read(record, None, emit);
    }

    /// Moves past a batch whose events would be all its [`orders`] and nothing else. False for any other.
    pub(crate) fn pass_whole(&mut self, header: &Header) -> bool {
        let position = self.next.entry(header.publisher).or_default();
        let is_whole = *position == header.first.0 && !header.is_opening();
        if is_whole {
            *position = header.end().0;
        }
        is_whole
    }

    /// The chain has gone back from `refused`, and now ends at `end`. The subscriber may have been away then, or have come
    /// onto that branch by another feed. True if it is taken back.
    pub(crate) fn check_refused(
        &mut self,
        publisher: NodeId,
        (refused, end): (Refused, Sequence),
        emit: impl FnOnce(Event),
    ) -> bool {
        let next = Sequence(self.position(publisher));
        let is_stranded = next > end && (refused.first..=refused.end).contains(&next);
        if is_stranded {
            self.take_back(publisher, refused.after.0, emit);
        }
        is_stranded
    }

    /// The orders up to `to` are past retention.
    pub(crate) fn skip(&mut self, publisher: NodeId, to: u64, emit: impl FnOnce(Event)) {
        let from = self.position(publisher);
        if from < to {
            self.next.insert(publisher, to);
            emit(Event::Gap { publisher, from, to });
        }
    }

    pub(crate) fn take_back(&mut self, publisher: NodeId, from: u64, emit: impl FnOnce(Event)) {
        let to = self.next.insert(publisher, from).unwrap_or(0);
        self.forget_jumps(publisher, from);
        emit(Event::Abandoned { publisher, from, to });
    }

    /// The chain that the record extends or closes, and the end that it goes on from.
    pub(crate) fn follows(record: &Record) -> Option<(NodeId, Sequence)> {
        match record {
            Record::Batch { batch, .. } => Some((batch.header().publisher, batch.header().previous.end)),
            _ => record.closes(),
        }
    }

    /// Call it before each record. If a gap lies before it, the gap may hold the opening that gave up the subscriber's
    /// last orders.
    pub fn check_gap(
        &mut self,
        record: &Record,
        jump_over: impl FnOnce(NodeId, Sequence) -> Option<Jump>,
        emit: impl FnMut(Event),
    ) {
        if let Some((publisher, end)) = Self::follows(record).filter(|_| self.diverged.is_none())
            && let next = Sequence(self.position(publisher))
            && next < end
            && let Some(jump) = jump_over(publisher, next).filter(|jump| jump.to <= end)
        {
            self.next.insert(publisher, jump.from.0);
            self.abandon(publisher, jump.from.0, next.0, emit);
        }
    }

    /// A record from before the subscription began: its orders are marked as replayed.
    ///
    /// An epoch that was later given up whole is left out, since its opening would withdraw orders that stand
    /// again, and may be confirmed. `batch_after` is the first batch past an end, in a chain as it now is.
    pub fn replay(
        &mut self,
        record: &Record,
        mut batch_after: impl FnMut(NodeId, Sequence) -> Option<Batch>,
        emit: impl FnMut(Event),
    ) {
        if self
            .sift(std::slice::from_ref(record), |publisher, end| Ok(batch_after(publisher, end)))
            .is_ok_and(|it| it[0])
        {
            self.replay_sifted(record, emit);
        }
    }

    /// Which of these records a replay shows. It does all the reading, and changes nothing if that fails.
    pub(crate) fn sift(
        &mut self,
        records: &[Record],
        mut batch_after: impl FnMut(NodeId, Sequence) -> Result<Option<Batch>, Unreadable>,
    ) -> Result<Vec<bool>, Unreadable> {
        let (mut astray, mut are_shown) = (self.astray.clone(), vec![true; records.len()]);
        for (record, is_shown) in records.iter().zip(&mut are_shown) {
            if let Record::Batch { batch, .. } = record
                && let header = batch.header()
                && (astray.remove(&header.publisher) || header.is_opening())
                && batch_after(header.publisher, header.end() - 1)?
                    .is_none_or(|it| it.header().previous.end < header.end() && it.hash() != batch.hash())
            {
                astray.insert(header.publisher);
                *is_shown = false;
            }
        }
        self.astray = astray;
        Ok(are_shown)
    }

    pub(crate) fn replay_sifted(&mut self, record: &Record, emit: impl FnMut(Event)) {
        self.read(record, Some(Arrival::Replayed), emit);
    }

    fn read(&mut self, record: &Record, label: Option<Arrival>, emit: impl FnMut(Event)) {
        match record {
            _ if self.diverged.is_some() => {}
            Record::Signed(_) | Record::Word(_) => {}
            &Record::Rewind { publisher, to, refused } => {
                self.check_refused(publisher, (refused, to.end), emit);
            }
            Record::Batch { batch, arrived, arrival } => {
                self.read_batch(batch, *arrived, label.unwrap_or(*arrival), emit);
            }
            Record::Fork { fork, rewind_to } => self.read_fork(fork, *rewind_to, emit),
        }
    }

    fn read_batch(
        &mut self,
        batch: &Batch,
        arrived: WallTime,
        arrival: Arrival,
        mut emit: impl FnMut(Event),
    ) {
        let header = batch.header();
        let (publisher, previous_end) = (header.publisher, header.previous.end.0);
        let position = self.next.entry(publisher).or_default();
        let next = *position;
        if header.end().0 <= next {
            return;
        }
        *position = header.end().0;
        if next < previous_end {
            emit(Event::Gap { publisher, from: next, to: previous_end });
        }
        if previous_end < next && next < header.first.0 {
            self.abandon(publisher, previous_end, next, &mut emit);
            if self.diverged.is_some() {
                return;
            }
        }
        if header.is_opening() && next < header.first.0 {
            self.jumped_from.entry(publisher).or_default().push(previous_end);
            self.epochs.insert(publisher, header.first.0);
            emit(Event::Restart { publisher, next: header.first.0 });
        }
        orders(batch, arrived, arrival)
            .skip_while(|order| order.sequence < next)
            .map(Event::Order)
            .for_each(emit);
    }

    fn read_fork(&mut self, fork: &Fork, rewind_to: Option<Sequence>, mut emit: impl FnMut(Event)) {
        let publisher = fork.publisher();
        let mut proof = Vec::new();
        fork.encode(&mut proof);
        emit(Event::Fork {
            publisher,
            equivocated: fork.kind() == ForkKind::Equivocated,
            proof: proof.into(),
        });

        // A subscriber that has come from another node, or that reads this record a second time, may
        // already be on the surviving chain. Moving it back would show it the same orders twice. So only
        // a position that has followed the lost epoch, and that the surviving chain jumps over, goes back.
        let (next, [lost, survivor]) = (self.position(publisher), fork.receipts().map(|it| it.header));
        let is_stranded = if rewind_to == Some(survivor.previous.end) {
            // Release 0.3.0 wrote this when it left the branch that it had followed, for one with lower numbers.
            // A position that is far past it may be in a later epoch of the true chain, unless this feed led there.
            let has_followed = self.epochs.remove(&publisher).is_some_and(|first| first >= survivor.first.0);
            next >= survivor.first.0
                && (has_followed || Sequence(next).since(survivor.end()) <= MAX_UNCONFIRMED)
        } else {
            (lost.end()..survivor.first).contains(&Sequence(next))
        };
        if let Some(Sequence(from)) = rewind_to.filter(|end| is_stranded && end.0 < next) {
            self.take_back(publisher, from, emit);
        }
    }

    fn abandon(&mut self, publisher: NodeId, from: u64, to: u64, emit: impl FnOnce(Event)) {
        emit(Event::Abandoned { publisher, from, to });
        // A subscriber that is not known to have come as far as `from` in its own epoch followed a lost one, and that
        // may have passed over orders which stand again. Only it can know which, and it then subscribes anew.
        let reached = self.forget_jumps(publisher, from).unwrap_or(to);
        if reached - from > MAX_UNCONFIRMED && from > self.began_at.get(&publisher).copied().unwrap_or(0) {
            self.diverged = Some(publisher);
        }
    }

    /// Drops the jumps that began at `from` or later, and returns where the first of them began.
    fn forget_jumps(&mut self, publisher: NodeId, from: u64) -> Option<u64> {
        self.jumped_from.get_mut(&publisher)?.extract_if(.., |start| *start >= from).min()
    }
}

pub(crate) fn orders(batch: &Batch, arrived: WallTime, arrival: Arrival) -> impl Iterator<Item = Order> {
    let Header { publisher, instant, .. } = *batch.header();
    let hash = batch.hash().into();
    // When a node that was away got an order says nothing of that order.
    let judged_at = if arrival == Arrival::Replayed { instant } else { instant.max(arrived) };
    batch.orders().map(move |order| Order {
        publisher,
        sequence: order.sequence.0,
        id: order.id,
        instant,
        arrived,
        arrival,
        batch: Some(hash),
        repeat: false,
        expired: order.conditions.has_expired(judged_at),
        firm: None,
        other_firms: Vec::new(),
        conditions: order.conditions,
        bytes: batch.bytes().slice_ref(order.bytes),
    })
}
