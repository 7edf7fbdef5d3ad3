//! Attacks on posts: where to sit, and which post to be rid of.

use evencast_netmodel::{HostId, Network, RouterId};
use evencast_types::NodeId;
use evencast_world::Venue;

use crate::seats::{Seat, honest_hosts};
use crate::trick::Trick;

/// A post that a colluder would rather not be served by.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shunned {
    pub owner: NodeId,
    /// Its place in its fleet.
    pub number: u8,
    pub host: HostId,
}

/// Each owner's share of the flow, and its posts.
fn fleets(venue: &Venue) -> Vec<(f64, Vec<HostId>)> {
    let hosts = |owner| venue.posts.iter().filter(|post| post.owner == owner).map(|post| post.host).collect();
    venue.owners().into_iter().map(|owner| (venue.shares[owner.index()], hosts(owner))).collect()
}

/// Places in `posts`, the nearest to `host` first.
fn by_distance(network: &Network, posts: &[HostId], host: HostId) -> Vec<usize> {
    let mut places: Vec<_> = (0..posts.len()).collect();
    places.sort_by_cached_key(|&place| network.round_trip_ns(posts[place], host));
    places
}

/// The router behind which the posts of this `rank`, crediting half their round trips, would be most early.
fn most_lopsided(venue: &Venue, rank: usize) -> Option<RouterId> {
    let (network, fleets) = (&venue.network, fleets(venue));
    let lead = |host: HostId| -> f64 {
        let of_fleet = |(weight, posts): &(f64, Vec<HostId>)| {
            let post = posts[*by_distance(network, posts, host).get(rank)?];
            Some(weight * -network.causes(post, host).asymmetry_ns as f64)
        };
        fleets.iter().filter_map(of_fleet).sum()
    };
    let open = honest_hosts(venue).into_iter().filter(|&host| network.answers_promptly(host));
    open.max_by_key(|&host| lead(host) as i64).map(|host| network.host(host).router)
}

impl Seat {
    /// Does nothing unless its trick is one on posts. `earlier` seats with the same trick have found the place.
    pub(crate) fn sit_by_posts(&mut self, earlier: &[Seat], venue: &mut Venue) {
        let Some(trick) = self.trick.filter(|trick| trick.needs_posts()) else { return };
        let mut alike = earlier.iter().filter(|seat| seat.trick == self.trick);
        if matches!(trick, Trick::BesidePost | Trick::QueueAtPost) {
            let post =
                venue.posts.iter().filter(|post| post.owner == venue.busiest()).cycle().nth(alike.count());
            let subnet = venue.network.host(post.map_or(self.host(), |post| post.host)).subnet;
            venue.network.move_host(self.host(), subnet);
            return;
        }
        let fleets = fleets(venue);
        let router = match (alike.next(), trick) {
            (Some(first), _) => Some(venue.network.host(first.host()).router),
            (None, Trick::SplitSeat | Trick::StealthySplitSeat) => venue
                .network
                .add_split_site(&fleets, trick == Trick::StealthySplitSeat)
                .or_else(|| most_lopsided(venue, 0)),
            (None, Trick::LopsidedToPosts) => most_lopsided(venue, 0),
            (None, _) => most_lopsided(venue, 1),
        };
        let network = &mut venue.network;
        self.move_to_subnet_behind(router.unwrap_or(network.host(self.host()).router), network);
        if matches!(trick, Trick::DeafToPost | Trick::FickleToPost | Trick::FloodNearestPost) {
            let nearest = |(owner, (_, posts)): (NodeId, &(f64, Vec<HostId>))| {
                let place = by_distance(&venue.network, posts, self.host())[0];
                Shunned { owner, number: place as u8, host: posts[place] }
            };
            self.shunned = venue.owners().into_iter().zip(&fleets).map(nearest).collect();
        }
    }
}
