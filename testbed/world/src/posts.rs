//! The fleets of posts that the busiest honest publishers rent.

use std::time::Duration;

use evencast_netmodel::{Change, CityId, HostId};
use evencast_proto::crypto::SecretKey;
use evencast_proto::post::{Delegation, FleetPlan};
use evencast_types::{NodeId, WallTime};
use rand::Rng;

use crate::timeline::{Action, PostFault};
use crate::venue::Venue;
use crate::{derive, rng_for};

const OWNERS: usize = 5;
/// The standard deviation of a kept clock's error, and the most that it is.
const CLOCK_ERROR_NS: (f64, f64) = (100_000.0, 400_000.0);

#[derive(Clone, Debug)]
pub struct PostSeat {
    pub owner: NodeId,
    /// Its city's, with a number for a second post there.
    pub name: String,
    pub city: CityId,
    /// Posts' hosts follow those of all members, in the order of [`Venue::posts`].
    pub host: HostId,
}

impl PostSeat {
    /// What the test network calls it. No roster has this id.
    pub fn id(&self) -> NodeId {
        NodeId(self.host.0 as u16)
    }
}

impl Venue {
    /// The place in [`Self::posts`] of the post with this id.
    pub fn post_at(&self, id: NodeId) -> Option<usize> {
        id.index().checked_sub(self.colludes.len()).filter(|&post| post < self.posts.len())
    }

    /// The member that a host sends for: a post's owner, or else the host itself.
    pub fn principal(&self, id: NodeId) -> NodeId {
        self.post_at(id).map_or(id, |post| self.posts[post].owner)
    }

    /// The members that have posts, in order of id.
    pub fn owners(&self) -> Vec<NodeId> {
        let mut owners: Vec<_> = self.posts.iter().map(|post| post.owner).collect();
        owners.sort_unstable();
        owners.dedup();
        owners
    }

    /// Anyone who knows the seed has this key, so it is for tests only.
    pub fn post_secret(&self, post: usize) -> SecretKey {
        SecretKey::from_bytes(derive(self.seed, &format!("post key {post}")))
    }

    /// `owner`'s lenders, or its posts but for those whose places in [`Self::posts`] are `revoked`.
    pub fn fleet_of(&self, owner: NodeId, revoked: &[usize]) -> FleetPlan {
        let own =
            self.posts.iter().enumerate().filter(|(place, it)| it.owner == owner && !revoked.contains(place));
        let delegation = |(place, post): (usize, &PostSeat)| Delegation {
            name: post.name.clone(),
            key: self.post_secret(place).public(),
            address: self.network.host(post.host).socket(),
            expires: WallTime::NEVER,
        };
        let (owners, borrow) = (self.owners(), self.options.borrow);
        let borrows = borrow && !owners.contains(&owner) && !self.colludes[owner.index()];
        let plan = FleetPlan {
            posts: own.map(delegation).collect(),
            lends: borrow,
            lenders: owners.iter().filter(|_| borrows).map(|it| self.names[it.index()].clone()).collect(),
            ..FleetPlan::default()
        };
        let given = |ms: Option<f64>, usual| ms.map_or(usual, |ms| Duration::from_secs_f64(ms / 1e3));
        let unlisted_credit = given(self.options.unlisted_credit, plan.unlisted_credit);
        FleetPlan {
            unlisted_credit,
            dense_credit: given(self.options.dense_credit, plan.dense_credit),
            ..plan
        }
    }

    /// How far ahead the wall clock of a post, an owner or a borrower runs. None for any other host.
    pub fn kept_clock_error_ns(&self, host: HostId) -> Option<i64> {
        let is_of_fleet = |post: &PostSeat| post.host == host || HostId::from(post.owner) == host;
        (self.options.borrow || self.posts.iter().any(is_of_fleet)).then(|| {
            let mut rng = rng_for(self.seed, &format!("clock {}", host.0));
            let (radius, angle) = (1.0 - rng.random::<f64>(), std::f64::consts::TAU * rng.random::<f64>());
            let (deviation_ns, most_ns) = CLOCK_ERROR_NS;
            ((-2.0 * radius.ln()).sqrt() * angle.cos() * deviation_ns).clamp(-most_ns, most_ns) as i64
        })
    }

    /// Chooses the owners and their metros. The posts get their hosts once every joiner has one.
    pub(crate) fn plan_posts(&mut self) {
        let mut owners: Vec<_> = self.ids().filter(|node| !self.colludes[node.index()]).collect();
        owners.sort_by(|a, b| self.shares[b.index()].total_cmp(&self.shares[a.index()]));
        let metros = self.metros(self.options.posts.into());
        let spares = metros.iter().take(self.options.spare_posts.into()).map(|&city| (city, " 2"));
        let seats: Vec<_> = metros.iter().map(|&city| (city, "")).chain(spares).collect();
        for owner in owners.into_iter().take(OWNERS) {
            for &(city, suffix) in &seats {
                let name = format!("{}{suffix}", self.network.city_name(city));
                self.posts.push(PostSeat { owner, name, city, host: HostId::default() });
            }
        }
    }

    pub(crate) fn seat_posts(&mut self) {
        for post in &mut self.posts {
            post.host = self.network.add_seat(post.city);
        }
        for event in &mut self.events {
            if let Action::Post { post, fault: PostFault::Loss(loss) } = event.action {
                event.action = Action::Network(Change::HostLoss { host: self.posts[post].host, loss });
            }
        }
    }

    /// Up to `count` of the members' cities. Each is the one that most shortens the mean way to a member.
    fn metros(&self, count: usize) -> Vec<CityId> {
        let (map, mut free) = (self.network.map(), self.cities());
        let mut members: Vec<_> =
            self.ids().map(|node| (self.network.city_of(node.into()), u32::MAX)).collect();
        let way_ns = |from: CityId, to: CityId| if from == to { 0 } else { map.one_way_ns(from, to) };
        let mut chosen = Vec::new();
        while chosen.len() < count && !free.is_empty() {
            let total_ns = |place: &usize| -> u64 {
                members.iter().map(|&(city, ns)| u64::from(way_ns(free[*place], city).min(ns))).sum()
            };
            let best = free.remove((0..free.len()).min_by_key(total_ns).expect("a city is free"));
            members.iter_mut().for_each(|(city, ns)| *ns = way_ns(best, *city).min(*ns));
            chosen.push(best);
        }
        chosen
    }
}
