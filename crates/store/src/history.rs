//! A batch's place in the venue's history, as far as the log can prove it. See `journal/ageing-by-history.md`.
//!
//! A node that catches up fetches all chains side by side, so what follows a batch in its log may be older than it. Only
//! a timed copy, or a later batch of the same chain, is known to be younger. That rests on no clock and on no peer's word.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut};
use evencast_proto::ID_MEMORY;
use evencast_proto::store::{Record, Unreadable};
use evencast_types::{Arrival, NodeId, Sequence};

use crate::ages::Ages;
use crate::directory::Directory;
use crate::entry::{Entry, Salt};
use crate::segment::Segment;
use crate::shared::Shared;

/// The writer may have to wait for a round of retention, so one reads no more segments than this.
const TALLIES_PER_ROUND: usize = 2;
/// A segment's young batches are copied to the log's end if they are at most one part in this many of it.
const CARRIED_PARTS: u64 = 8;
const MOST_CARRIED_BYTES: u64 = 4 << 20;

/// What a segment holds of one chain.
#[derive(Clone, Copy, Default)]
struct Share {
    bytes: u32,
    /// The part that extended the chain and came in no timed copy.
    fetched_bytes: u32,
}

#[derive(Default)]
struct Tally {
    /// The bytes of all batches that came in no timed copy, mends included.
    fetched_bytes: u64,
    shares: BTreeMap<NodeId, Share>,
}

/// What cannot be read is left out.
fn entries(segment: &Segment, mut unread: Range<u64>) -> impl Iterator<Item = Entry> {
    let next_run = move || {
        let run = (!unread.is_empty()).then(|| segment.scan(unread.clone()))?;
        unread.start = match &run {
            Ok(run) => run.last().map_or(unread.end, Entry::after),
            Err(skip) => skip.to,
        };
        Some(run.unwrap_or_default())
    };
    std::iter::from_fn(next_run).flatten()
}

impl Tally {
    fn of(segment: &Segment, span: Range<u64>) -> Self {
        let mut tally = Self::default();
        entries(segment, span).for_each(|entry| tally.add(&entry));
        tally
    }

    fn add(&mut self, entry: &Entry) {
        let Record::Batch { arrival, .. } = entry.record else { return };
        let (share, bytes) = (self.shares.entry(entry.publisher()).or_default(), entry.frame_bytes() as u32);
        share.bytes += bytes;
        if matches!(arrival, Arrival::Repaired | Arrival::Replayed) {
            self.fetched_bytes += u64::from(bytes);
            share.fetched_bytes += if entry.is_mend { 0 } else { bytes };
        }
    }
}

/// What may keep a segment that this disk has had for less than the least age.
#[derive(Clone, Copy)]
struct Youth {
    /// Most of it was at least so old when it was fetched, by its publishers' clocks. No more than [`ID_MEMORY`] counts.
    came_at: Duration,
    /// The same for all of it.
    all_came_at: Duration,
    /// The end of the node's own batches in it.
    own_end: Sequence,
}

impl Youth {
    fn of(segment: &Segment, span: Range<u64>, me: NodeId) -> Self {
        let (mut fetched, mut own_end) = (Vec::new(), Sequence::ZERO);
        let mut all_came_at = ID_MEMORY;
        for entry in entries(segment, span.clone()) {
            let Record::Batch { ref batch, arrived, arrival } = entry.record else { continue };
            let is_fetched = matches!(arrival, Arrival::Repaired | Arrival::Replayed);
            let age =
                if is_fetched { (arrived - batch.header().instant).min(ID_MEMORY) } else { Duration::ZERO };
            all_came_at = all_came_at.min(age);
            // A subscriber reads what was fetched for it only once all of that has come.
            fetched.extend((!entry.is_mend).then(|| (age, entry.frame_bytes() as u64)));
            if entry.publisher() == me {
                own_end = own_end.max(batch.header().end());
            }
        }
        fetched.sort_unstable();
        let mut old_bytes = 0;
        let median = fetched.into_iter().rfind(|(_, bytes)| {
            old_bytes += bytes;
            2 * old_bytes > span.end - span.start
        });
        Self { came_at: median.map_or(Duration::ZERO, |(age, _)| age), all_came_at, own_end }
    }
}

/// The segments that start before each of these positions may go.
pub struct Limits {
    /// If the log were in the order of the venue's history.
    pub usual: u64,
    /// Whatever they hold, since the log may grow no further.
    pub forced: u64,
    /// From here on they are under the least age, and stay unless they hold old orders that a catch-up has fetched.
    pub young: u64,
    /// The size of a segment, which is as exact as retention is.
    pub slack_bytes: u64,
    pub ages: Ages,
    pub least_age: Duration,
    /// How long even those stay, so that subscribers can read them.
    pub least_stay: Duration,
    /// Otherwise a few young orders do not keep a segment of old ones.
    pub is_roomy: bool,
}

#[derive(Default)]
pub struct History {
    /// By the start and the end of each closed segment.
    tallies: BTreeMap<(u64, u64), Tally>,
    /// The start of the segment whose young batches were last copied, and where the copies end.
    carried: Option<(u64, u64)>,
    /// The start of the last young segment that was read.
    judged: Option<(u64, Youth)>,
}

impl History {
    /// Returns the position before which segments may go, which is at most `until`. It reads the disk.
    pub fn release(&mut self, shared: &Shared, directory: &Directory, limits: &Limits, until: u64) -> u64 {
        let segments = shared.state.lock().segments.clone();
        let closed: Vec<_> = segments.windows(2).map(|it| (&it[0], (it[0].start, it[1].start))).collect();
        self.tallies.retain(|span, _| closed.binary_search_by_key(span, |it| it.1).is_ok());
        let unknown = closed.iter().rev().filter(|(_, span)| !self.tallies.contains_key(span));
        let unknown: Vec<_> = unknown.take(TALLIES_PER_ROUND).collect();
        self.tallies.extend(unknown.iter().map(|&&(it, span)| (span, Tally::of(it, span.0..span.1))));
        if !unknown.is_empty() {
            drop(directory.write_history(&self.encode(directory.salt)));
        }
        let me = shared.state.lock().index.own.me;
        for &(segment, (start, end)) in closed.iter().take_while(|(segment, _)| segment.start < until) {
            let (mut young, is_forced) = (self.young_chains(start..end, limits), start < limits.forced);
            // A retry is known by the node's own orders, so only its peers may say that those are old, and no clock.
            let mut needed = None;
            if start >= limits.young {
                let Some(own) = self.tallies.get(&(start, end)).map(|it| it.shares.get(&me).copied()) else {
                    return start;
                };
                let Youth { came_at, all_came_at, own_end } = self.youth_of(segment, start..end, me);
                let came_at = if limits.is_roomy { came_at.min(all_came_at) } else { came_at };
                let owed = limits.least_age.mul_f64((ID_MEMORY - came_at).div_duration_f64(ID_MEMORY));
                let owed = owed.max(limits.least_stay);
                if !owed.is_zero() && limits.ages.older_than(Instant::now(), owed) < end {
                    return start;
                }
                young.retain(|it| it.1 != me);
                young.extend(own.map(|it| (it.bytes.into(), me)));
                needed = (own_end > shared.state.lock().aged_at_peers).then_some(me);
            }
            if young.is_empty() {
                continue;
            }
            match self.carried.filter(|&(from, _)| from == start) {
                Some((_, copies_end)) if is_forced || copies_end <= shared.state.lock().durable_end => {}
                Some(_) => return start,
                None => {
                    self.carried = carry(shared, start..end, young, is_forced, needed).map(|it| (start, it));
                    match is_forced {
                        // A full disk takes no copy until this segment has gone.
                        true if self.carried.is_some() => return end.min(until),
                        true if needed.is_none() => {}
                        _ => return start,
                    }
                }
            }
        }
        until
    }

    fn youth_of(&mut self, segment: &Segment, span: Range<u64>, me: NodeId) -> Youth {
        self.judged.take_if(|(start, _)| *start != span.start);
        self.judged.get_or_insert_with(|| (span.start, Youth::of(segment, span, me))).1
    }

    /// The chains whose batches in `segment` have too little after them that is known to be younger, each with their size.
    fn young_chains(&self, segment: Range<u64>, limits: &Limits) -> Vec<(u64, NodeId)> {
        let Some(tally) = self.tallies.get(&(segment.start, segment.end)) else { return Vec::new() };
        let later = || self.tallies.range((segment.end, 0)..).map(|(_, tally)| tally);
        let fetched_bytes: u64 = later().map(|it| it.fetched_bytes).sum();
        let is_young = |publisher| {
            let own = later().filter_map(|it| it.shares.get(publisher)).map(|it| u64::from(it.fetched_bytes));
            segment.start + fetched_bytes.saturating_sub(own.sum::<u64>() + limits.slack_bytes)
                >= limits.usual
        };
        let young = tally.shares.iter().filter(|(publisher, _)| is_young(publisher));
        young.map(|(&publisher, share)| (share.bytes.into(), publisher)).collect()
    }

    fn encode(&self, salt: Salt) -> Vec<u8> {
        let mut out = Vec::new();
        for (&(start, end), Tally { fetched_bytes, shares }) in &self.tallies {
            [start, end, *fetched_bytes, shares.len() as u64].into_iter().for_each(|it| out.put_u64_le(it));
            for (publisher, share) in shares {
                out.put_u16_le(publisher.0);
                [share.bytes, share.fetched_bytes].into_iter().for_each(|it| out.put_u32_le(it));
            }
        }
        out.put_u32_le(salt.checksum(0, &out));
        out
    }

    pub fn decode(salt: Salt, bytes: &[u8]) -> Option<Self> {
        let (mut bytes, mut history) = (salt.checked(bytes)?, Self::default());
        while !bytes.is_empty() {
            let mut number = || bytes.try_get_u64_le().ok();
            let [start, end, fetched_bytes, count] = [number()?, number()?, number()?, number()?];
            let share = |_| {
                let publisher = NodeId(bytes.try_get_u16_le().ok()?);
                let mut size = || bytes.try_get_u32_le().ok();
                Some((publisher, Share { bytes: size()?, fetched_bytes: size()? }))
            };
            let shares = (0..count).map(share).collect::<Option<_>>()?;
            history.tallies.insert((start, end), Tally { fetched_bytes, shares });
        }
        Some(history)
    }
}

/// Copies the `young` chains' batches in `segment` to the log's end, and says where the copies end. None if they are too
/// many or cannot be read. If the segment must go anyway, it saves the smallest chains.
fn carry(
    shared: &Shared,
    segment: Range<u64>,
    mut young: Vec<(u64, NodeId)>,
    is_forced: bool,
    needed: Option<NodeId>,
) -> Option<u64> {
    let most_bytes = ((segment.end - segment.start) / CARRIED_PARTS).min(MOST_CARRIED_BYTES);
    young.sort_unstable_by_key(|&it| (Some(it.1) != needed, it));
    let (count, mut total_bytes) = (young.len(), 0);
    young.retain(|(bytes, _)| {
        total_bytes += bytes;
        total_bytes <= most_bytes
    });
    if young.is_empty() || young.len() < count && !is_forced {
        return None;
    }
    let (read_at, mut entries) = (shared.state.lock().end, Vec::new());
    for (_, publisher) in young {
        if gather(shared, publisher, &segment, &mut entries).is_err()
            && (!is_forced || Some(publisher) == needed)
        {
            return None;
        }
    }
    for entry in entries {
        let (state, publisher, end) = (shared.state.lock(), entry.publisher(), entry.header().end());
        // The core may have taken the chain back since it was read.
        let stands = state.index.jumps.over(publisher, end).is_none()
            && state.index.forks.get(&publisher).is_none_or(|fork| fork.position < read_at);
        if let (Record::Batch { batch, arrived, .. }, true) = (entry.record, stands) {
            let copy = Entry::mend(state.end, batch, arrived);
            shared.push(state, copy);
        }
    }
    Some(shared.state.lock().end)
}

/// Adds to `out` the batches of `publisher`'s chain that lie in `segment`, which is the oldest that still counts.
fn gather(
    shared: &Shared,
    publisher: NodeId,
    segment: &Range<u64>,
    out: &mut Vec<Entry>,
) -> Result<(), Unreadable> {
    let mut after = Sequence::ZERO;
    loop {
        let stretch = shared.standing_stretch(publisher, after)?;
        out.extend(stretch.iter().filter(|entry| segment.contains(&entry.position)).cloned());
        match stretch.last().filter(|last| last.is_mend || last.position < segment.end) {
            Some(last) => after = last.header().end(),
            None => return Ok(()),
        }
    }
}
