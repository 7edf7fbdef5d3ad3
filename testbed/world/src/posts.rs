//! The fleets of posts that the busiest honest publishers rent.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_netmodel::{Change, CityId, HostId, Role, RouterId};
use evencast_proto::crypto::SecretKey;
use evencast_proto::post::siting::{Site, Siting, exposed, site_name, surplus};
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
    /// Its city's, with a number for a further post there.
    pub name: String,
    pub city: CityId,
    /// It has a router of its own behind this one.
    pub entrance: RouterId,
    /// It is seated behind a new border router beside that one.
    is_twin: bool,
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

    /// With posts or without.
    pub fn has_lenders(&self) -> bool {
        self.options.borrow || !self.lenders.is_empty()
    }

    /// The lenders that side with the colluders.
    pub fn traitors(&self) -> Vec<NodeId> {
        self.lenders.iter().copied().chain(self.owners()).take(self.options.traitors).collect()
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
        let borrows = (borrow || !owners.contains(&owner)) && !self.colludes[owner.index()];
        let plan = FleetPlan {
            posts: own.map(delegation).collect(),
            lends: borrow,
            trusts_venue: borrows && !self.lenders.is_empty(),
            lenders: owners
                .iter()
                .filter(|&&it| borrow && borrows && it != owner)
                .map(|it| self.names[it.index()].clone())
                .collect(),
            ..FleetPlan::default()
        };
        let given = |ms: Option<f64>| ms.map(|ms| Duration::from_secs_f64(ms / 1e3));
        let unlisted_credit = given(self.options.unlisted_credit).unwrap_or(plan.unlisted_credit);
        FleetPlan { unlisted_credit, dense_credit: given(self.options.dense_credit), ..plan }
    }

    /// The bound that every time source gives, if the options make clocks poor.
    pub fn clock_bound(&self) -> Option<Duration> {
        self.options.clock_error.map(|ms| Duration::from_secs_f64(ms / 1e3))
    }

    /// How far ahead the wall clock of a post, an owner or a borrower runs. None for any other host.
    pub fn kept_clock_error_ns(&self, host: HostId) -> Option<i64> {
        let is_of_fleet = |post: &PostSeat| post.host == host || HostId::from(post.owner) == host;
        (self.has_lenders() || self.posts.iter().any(is_of_fleet)).then(|| {
            let mut rng = rng_for(self.seed, &format!("clock {}", host.0));
            let (radius, angle) = (1.0 - rng.random::<f64>(), std::f64::consts::TAU * rng.random::<f64>());
            if let Some(bound) = self.clock_bound() {
                return ((2.0 * radius - 1.0) * bound.as_nanos() as f64) as i64;
            }
            let (deviation_ns, most_ns) = CLOCK_ERROR_NS;
            ((-2.0 * radius.ln()).sqrt() * angle.cos() * deviation_ns).clamp(-most_ns, most_ns) as i64
        })
    }

    /// Chooses the owners and their sites. The posts get their hosts once every joiner has one.
    pub(crate) fn plan_posts(&mut self) {
        let mut owners: Vec<_> = self.ids().filter(|node| !self.colludes[node.index()]).collect();
        owners.sort_by(|a, b| self.shares[b.index()].total_cmp(&self.shares[a.index()]));
        if self.options.posts == 0 {
            return;
        }
        let roster = self.roster();
        // Where the roster lists no site, the owner's survey finds the member's router.
        let router = |id: NodeId| {
            let found = || self.network.host(id.into()).router.0.into();
            (id, roster.site(id).and_then(site_name).unwrap_or_else(found))
        };
        let members: Vec<_> = roster.ids().iter().copied().map(router).collect();
        for owner in owners.into_iter().take(OWNERS) {
            let ((entrances, mut twins), first) = (self.sites_for(owner, &members), self.posts.len());
            twins.retain(|&it| self.network.router(it).role == Role::Border);
            twins.truncate(self.options.twin_posts.into());
            let members_at =
                |at: &RouterId| self.ids().filter(|&id| self.network.site_entrance(id.into()) == *at).count();
            let mut spares = entrances.clone();
            spares.sort_by_cached_key(|entrance| std::cmp::Reverse(members_at(entrance)));
            spares.truncate(self.options.spare_posts.into());
            let inside = entrances.into_iter().chain(spares).map(|it| (it, false));
            for (entrance, is_twin) in inside.chain(twins.into_iter().map(|it| (it, true))) {
                let city = self.network.router(entrance).city;
                let name = match self.posts[first..].iter().filter(|post| post.city == city).count() {
                    0 => self.network.city_name(city).to_owned(),
                    others => format!("{} {}", self.network.city_name(city), others + 1),
                };
                self.posts.push(PostSeat { owner, name, city, entrance, is_twin, host: HostId::default() });
            }
        }
    }

    pub(crate) fn seat_posts(&mut self) {
        for post in &mut self.posts {
            if post.is_twin {
                post.entrance = self.network.add_twin(post.entrance);
            }
            post.host = self.network.add_seat_behind(post.entrance);
        }
        for event in &mut self.events {
            if let Action::Post { post, fault: PostFault::Loss(loss) } = event.action {
                event.action = Action::Network(Change::HostLoss { host: self.posts[post].host, loss });
            }
        }
    }

    /// Follows the product's plan, in rounds. The plan is given what the owner and the posts that it has rented so
    /// far would time: half of each round trip to a member's router. Returns the sites, and those of them that want a twin.
    fn sites_for(&self, owner: NodeId, members: &[(NodeId, Ipv4Addr)]) -> (Vec<RouterId>, Vec<RouterId>) {
        let (mut network, mut hosts) = (self.network.clone(), vec![HostId::from(owner)]);
        let (mut timings_us, mut taken, mut entrances) = (Vec::<Vec<u32>>::new(), Vec::new(), Vec::new());
        loop {
            let time = |&host: &HostId| {
                self.ids().map(|id| (network.last_router_ns(host, id.into()) / 1000) as u32).collect()
            };
            timings_us.extend(hosts[timings_us.len()..].iter().map(time));
            let mut sites = Site::all(members.iter().copied(), hosts.len(), |host, id| {
                Some(timings_us[host][id.index()])
            });
            let round = Siting::round(taken.len())
                .min(usize::from(self.options.posts.max(self.options.tried_posts)) - taken.len());
            let steps = Siting::new(&sites, 0).plan(round, |site| taken.contains(&Some(site.router)));
            if steps.is_empty() {
                let spare = surplus(&sites, &taken, self.options.posts.into(), 0);
                for site in &mut sites {
                    spare.iter().for_each(|it| site.legs_us[1 + it.0] = None);
                }
                let twins = exposed(&sites, &taken).iter().map(|it| entrances[it.post]).collect();
                let kept =
                    entrances.into_iter().zip(0..).filter(|(_, post)| spare.iter().all(|it| it.0 != *post));
                return (kept.map(|(entrance, _)| entrance).collect(), twins);
            }
            for site in steps.iter().map(|step| &sites[step.site]) {
                let entrance = network.site_entrance(site.members[0].into());
                hosts.push(network.add_seat_behind(entrance));
                taken.push(Some(site.router));
                entrances.push(entrance);
            }
        }
    }
}
