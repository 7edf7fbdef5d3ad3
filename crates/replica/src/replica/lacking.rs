//! What a replica does about a brief that does not expand: it waits for the stream, fetches patches, or fetches the entry.

use std::sync::Arc;
use std::time::Duration;

use evencast_batch::Suite;
use evencast_tape::{Ledger, Rejection};
use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashSet;

use super::{Replica, Stream};
use crate::scouting::{MOST_LACKED, lacks_most};
use crate::vetting::{Signers, VettedBrief};

/// How long the stream has to bring a final batch, before the tape fetches it too.
pub(super) const STREAM_PATIENCE: Duration = Duration::from_millis(100);
/// The same, once it is fetching it. It covers a round trip around the world.
const FETCH_PATIENCE: Duration = Duration::from_millis(500);
const LOOK_AGAIN: Duration = Duration::from_millis(10);
/// For this long after the node has come into touch, its stream is taken to be fetching what it missed. No member can
/// bring that about.
const REPLAYS_FOR: Duration = Duration::from_secs(30);
/// Such a stream is left to it for as long as each patience brings so many of an entry's batches, and this part of
/// what it lacked.
const LEAST_GAIN: usize = 16;

/// The next entry's wait for the stream.
pub(super) struct Lacking {
    since: Instant,
    count_at: Instant,
    /// When the stream last gained on it, and how many batches it then lacked.
    gained: (Instant, Option<usize>),
}

/// What the stream has of a brief's places.
struct Census {
    /// How many it lacks, and may yet bring.
    awaited: usize,
    lacks_most: bool,
    /// Some are of members whose batches it no longer takes.
    has_barred: bool,
}

impl<S: Suite> Replica<S> {
    /// `unread` are the briefs of the next entry that have come, and who gave each.
    pub(super) fn handle_unread(
        &mut self,
        now: Instant,
        unread: &[(NodeId, Arc<VettedBrief>)],
        signers: Signers<'_>,
        stream: &impl Stream,
    ) {
        match unread.first() {
            Some((peer, brief)) => self.wait_or_fetch(now, *peer, brief, signers, stream),
            None => self.lacking = None,
        }
        let offers = Vec::from_iter(unread.iter().map(|it| it.0));
        let (peers, tape) = ((&offers[..], &mut self.follower), (&self.ledger, signers));
        if let Err((peer, Rejection::Uncertified)) =
            self.patcher.advance::<S>(now, peers, tape, stream, &mut self.out)
        {
            self.follower.shun(now, peer);
        }
    }

    fn wait_or_fetch(
        &mut self,
        now: Instant,
        peer: NodeId,
        brief: &Arc<VettedBrief>,
        signers: Signers<'_>,
        stream: &impl Stream,
    ) {
        // A joiner lacks whole entries, and a stream that is behind may have the batches in its queue.
        if self.is_caught_up
            && stream.has_room()
            && self.scouting.look::<S>(peer, &mut self.follower, (&self.ledger, signers), stream)
                == Err(Rejection::Uncertified)
        {
            self.follower.shun(now, peer);
        }
        let blank = Lacking { since: now, count_at: now + LOOK_AGAIN, gained: (now, None) };
        let lacking = self.lacking.get_or_insert(blank);
        if now >= self.read_again_at {
            self.read_again_at = now + LOOK_AGAIN.max((now - lacking.since) / 4).min(STREAM_PATIENCE);
        }
        if now < lacking.count_at {
            return;
        }
        let census = Census::of(brief, &self.ledger, stream);
        let is_replaying = now < stream.in_touch().start + REPLAYS_FOR;
        let before = *lacking.gained.1.get_or_insert(census.awaited);
        if is_replaying && census.awaited + LEAST_GAIN.max(before / LEAST_GAIN) <= before {
            lacking.gained = (now, Some(census.awaited));
        }
        let is_fetching = is_replaying || self.scouting.has_sought(self.ledger.blocks());
        let overdue_at = lacking.gained.0 + if is_fetching { FETCH_PATIENCE } else { STREAM_PATIENCE };
        lacking.count_at =
            (now + STREAM_PATIENCE).min(if now < overdue_at { overdue_at } else { Instant::NEVER });
        let is_overdue = now >= overdue_at && stream.has_room();
        // With nothing awaited, the stream has another version of some batch.
        let is_disputed = census.awaited == 0 || census.has_barred;
        let is_patching = !census.lacks_most && (is_disputed || is_overdue) && self.patcher.need(now);
        if is_overdue && !is_patching {
            self.foresight.is_needed = true;
            self.kept_brief = Some((Arc::clone(brief), peer, now + STREAM_PATIENCE));
            self.follower.want_batches(now, &mut self.out);
        }
    }
}

impl Census {
    fn of(brief: &VettedBrief, ledger: &Ledger, stream: &impl Stream) -> Self {
        // One that is too long to read can only be fetched whole.
        let Some((brief, carried)) = brief.decode() else {
            return Self { awaited: 1, lacks_most: true, has_barred: false };
        };
        let given = FxHashSet::from_iter(carried.iter().map(|it| (it.header().publisher, it.header().end())));
        let places = brief.walk(&mut Default::default(), ledger.cut());
        let (barred, others): (Vec<&_>, Vec<_>) =
            places.iter().filter(|it| !given.contains(it)).partition(|it| stream.is_barred(it.0));
        let awaited =
            others.iter().filter(|it| stream.batch_ending(it.0, it.1).is_none()).take(MOST_LACKED).count();
        Self { awaited, lacks_most: lacks_most(awaited, places.len()), has_barred: !barred.is_empty() }
    }
}
