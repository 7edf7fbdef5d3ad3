//! When a batch or a share leaves for a post. Whoever hosts a post can read what it holds, so each gets it
//! only just before it must send.

use std::time::Duration;

use evencast_types::{Instant, NodeId};

use crate::crypto::Suite;
use crate::publish::burst::{BODY_GRACE, Burst, BurstId, Departure, Links, Payload};
use crate::publish::calendar::{slot_at_or_after, slot_start};
use crate::publish::planner::Planner;
use crate::session::seal::sealed_bytes;

/// For a datagram to leave, for its jitter, and for the post to check and book it. Every order waits for this.
pub(crate) const SLACK: Duration = Duration::from_millis(2);
/// A post gets this much more where there is time to spare, so that a short stall makes no metro late.
const CUSHION: Duration = Duration::from_millis(5);
/// For a burst to reach the sending threads.
const NOTICE: Duration = Duration::from_micros(100);

/// When to feed a host that `needs` so long before `instant`.
pub(crate) fn time(instant: Instant, needs: Duration) -> Instant {
    instant - (needs + SLACK + CUSHION)
}

/// One datagram for one post.
pub(crate) struct Feeding {
    pub at: Instant,
    /// Places in the burst's links and payloads.
    pub post: usize,
    pub payload: usize,
}

/// Those that are due already leave at once, the most overdue first.
pub(crate) fn book<S: Suite>(
    (now, instant): (Instant, Instant),
    me: NodeId,
    planner: &mut Planner,
    links: Links<S>,
    payloads: Vec<Payload>,
    mut feedings: Vec<Feeding>,
) -> Option<Burst<S>> {
    let load = planner.costs.load(sealed_bytes(payloads.first()?.frames.len()));
    let mut slot = slot_at_or_after(now + NOTICE);
    let departure = |Feeding { at, post, payload }| {
        slot = planner.calendar.book_body(slot.max(slot_at_or_after(at)), load);
        let (peer, payload) = (NodeId(post as u16), payload as u16);
        Departure {
            at: slot_start(slot),
            peer,
            payload,
            timed: false,
            slack_us: BODY_GRACE.as_micros() as u16,
        }
    };
    feedings.sort_by_key(|feeding| feeding.at);
    let departures: Vec<_> = feedings.into_iter().map(departure).collect();
    planner.link_use.add(now, Duration::from_nanos(load.link_ns.into()) * departures.len() as u32);
    (!departures.is_empty()).then(|| Burst {
        departures,
        payloads,
        ..Burst::empty(BurstId::HAUL, instant, me, links)
    })
}
