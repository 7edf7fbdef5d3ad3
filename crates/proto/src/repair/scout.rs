//! A peer in another city whose digests this node follows.
//!
//! A publisher that dies has sent its last batches to far peers only, so whole cities lack them, feeders and all.
//! Pings find that out in a second or two. A few members of each city follow a scout, and so find out in the time that
//! its word takes to come. See journal/last-orders.md.

use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::Rng;

use crate::context::Context;
use crate::relay::locality::METRO_RTT;
use crate::wire::PAGE_HEADS;

/// About so many members of each city have one.
const PER_CITY: f64 = 4.0;
/// A scout that is dead or silent is not judged, but only replaced after this long.
const TERM: Duration = Duration::from_secs(8);
/// In a smaller venue, pings compare every chain about as soon.
const FEWEST_PEERS: usize = 2 * PAGE_HEADS;

#[derive(Default)]
pub(super) struct Scout {
    pub peer: Option<NodeId>,
    until: Instant,
}

impl Scout {
    pub fn review(&mut self, now: Instant, context: &mut Context) {
        if context.peer_count() < FEWEST_PEERS || !context.lag.is_zero() {
            *self = Self::default();
        } else if now >= self.until {
            let (up, all) = (context.peers.iter().filter(|it| it.up).count(), context.peer_count());
            // While sessions are still being made, it is drawn again at each review.
            let term = if 2 * up > all || context.has_greeted { TERM } else { Duration::ZERO };
            *self = Self { peer: draw(context), until: now + term };
        }
    }
}

/// Each doubling of the rank by distance is as likely, so that news has both short ways and long ones.
fn draw(context: &mut Context) -> Option<NodeId> {
    let up = context.roster.ids().iter().filter(|&&id| context.is_up(id));
    let mut peers: Vec<_> = up.map(|&id| (context.rtt(id), id)).collect();
    let city = peers.iter().filter(|&&(rtt, _)| rtt <= METRO_RTT).count();
    let (nearest, all) = ((city + 1) as f64, (peers.len() + 1) as f64);
    if city == peers.len() || !context.rng.random_bool((PER_CITY / nearest).min(1.0)) {
        return None;
    }
    let rank = (nearest * (all / nearest).powf(context.rng.random())) as usize;
    let place = (rank - 1).min(peers.len() - 1);
    Some(peers.select_nth_unstable(place).1.1)
}
