//! Plans where a fleet's next posts should stand.
//!
//! Neighbours' providers often meet in another city, so a post serves its own site well and its metro only by luck.
//! The plan goes by the roster's sites and by the fleet's timings of their routers. No member's answer enters it.
//! A member can also fill its site's link, and so delay all that a post there sends to other sites. Those are better served
//! by a *twin*: a further post with the same city and upstreams, behind a border router that no member shares.
//! A site that is made to seem far draws one post to itself, and a site that hides draws none.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use evencast_types::{NodeId, PrefixNote, Roster};
use serde::{Deserialize, Serialize};

/// How far apart two sites are is judged from this many of the hosts that are nearest to one of them.
const BEARINGS: usize = 4;
/// Two sites that no host can tell apart are still taken to be this far from each other.
const LEAST_APART_US: u32 = 1000;
/// A leg inside one site.
const INSIDE_US: u32 = 500;
/// With no post at all, every leg counts as this long.
const NO_POST_US: u32 = 200_000;
/// A post among one site's members serves another site only if every other post is this much farther.
const EXPOSED_US: u32 = 800;
/// When posts are given up, a twin counts as saving each of its peers this much.
const TWINS_WORTH_US: u32 = 5000;

/// The handicap of a post at the `shared` site, which has members, for a peer at `site`.
pub(super) fn exposure_us(shared: Option<Ipv4Addr>, site: Option<Ipv4Addr>) -> u32 {
    if shared.is_some() && site.is_some() && shared != site { EXPOSED_US } else { 0 }
}

/// A site goes by its outermost listed router. Subnets that share it are served alike from outside.
pub fn site_name(note: &PrefixNote) -> Option<Ipv4Addr> {
    note.anchors.last().map(|anchor| anchor.address).or(note.last_router).or(note.gateway)
}

/// The members that the roster puts behind the same last router as `address`.
pub fn neighbours(roster: &Roster, address: Ipv4Addr) -> impl Iterator<Item = NodeId> {
    let own = roster.site_at(address).filter(|own| own.gateway.is_some());
    let is_shared = |(own, site): (&PrefixNote, &PrefixNote)| {
        own.prefix == site.prefix || (own.last_router.is_some() && own.last_router == site.last_router)
    };
    roster.ids().iter().copied().filter(move |&id| own.zip(roster.site(id)).is_some_and(is_shared))
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    pub router: Ipv4Addr,
    pub members: Vec<NodeId>,
    /// Half the round trip from the owner, and then from each of its posts, where that has been timed.
    pub legs_us: Vec<Option<u32>>,
}

/// What a node tells `evencast posts plan`, as JSON at `/sites`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteReport {
    pub sites: Vec<Site>,
    /// One member's name for each site.
    pub names: Vec<String>,
    pub posts: usize,
    /// In the order of each site's legs.
    pub post_names: Vec<String>,
    /// The site at which the roster lists each of them.
    pub post_sites: Vec<Option<Ipv4Addr>>,
    /// The longest leg that the fleet credits once it is dense.
    pub credit_us: u32,
}

impl Site {
    /// Groups members by their site's router. `leg_us` gives a member's timing from each of so many `hosts`, and a
    /// site's is the median of its members', so that one of them cannot move it.
    pub fn all(
        members: impl IntoIterator<Item = (NodeId, Ipv4Addr)>,
        hosts: usize,
        leg_us: impl Fn(usize, NodeId) -> Option<u32>,
    ) -> Vec<Self> {
        let mut by_router = BTreeMap::<_, Vec<_>>::new();
        members.into_iter().for_each(|(member, router)| by_router.entry(router).or_default().push(member));
        let site = |(router, members): (_, Vec<_>)| {
            let median = |host| {
                let mut legs: Vec<_> = members.iter().filter_map(|&member| leg_us(host, member)).collect();
                let middle = legs.len().checked_sub(1)? / 2;
                Some(*legs.select_nth_unstable(middle).1)
            };
            Self { router, legs_us: (0..hosts).map(median).collect(), members }
        };
        by_router.into_iter().map(site).collect()
    }

    pub fn is_timed(&self) -> bool {
        self.legs_us.iter().any(Option::is_some)
    }

    fn served_us(&self) -> u32 {
        self.legs_us.iter().skip(1).flatten().copied().fold(NO_POST_US, u32::min)
    }

    /// The hosts that are nearest to it, each with its timing.
    fn bearings(&self) -> Vec<(u32, usize)> {
        let mut hosts: Vec<_> =
            self.legs_us.iter().zip(0..).filter_map(|(us, host)| Some(((*us)?, host))).collect();
        hosts.sort_unstable();
        hosts.truncate(BEARINGS);
        hosts
    }
}

/// How well a fleet serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Reach {
    /// Members whose leg is longer than the fleet credits.
    pub late_members: usize,
    /// All but one member in a hundred have a leg no longer than this.
    pub p99_leg_us: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Step {
    /// A place in the list of sites.
    pub site: usize,
    /// With this post and all before it. Its legs to other sites are guesses, until it stands and has timed them.
    pub reach: Reach,
}

pub struct Siting<'a> {
    sites: &'a [Site],
    /// For each site, its leg from the nearest post. None if no host has timed it.
    legs_us: Vec<Option<u32>>,
    credit_us: u32,
}

impl<'a> Siting<'a> {
    /// The fleet credits a leg of up to `credit_us`.
    pub fn new(sites: &'a [Site], credit_us: u32) -> Self {
        let leg = |site: &Site| site.is_timed().then(|| site.served_us());
        Self { sites, legs_us: sites.iter().map(leg).collect(), credit_us }
    }

    /// How many posts to add to a fleet of this size before it is planned again. Smaller rounds do no better.
    pub fn round(posts: usize) -> usize {
        posts.max(2)
    }

    fn legs(&self) -> impl Iterator<Item = (usize, u32, usize)> {
        let timed = self.legs_us.iter().enumerate().filter_map(|(site, us)| Some((site, (*us)?)));
        timed.map(|(site, us)| (site, us, self.sites[site].members.len()))
    }

    pub fn reach(&self) -> Reach {
        let mut legs: Vec<_> =
            self.legs().flat_map(|(_, us, members)| std::iter::repeat_n(us, members)).collect();
        legs.sort_unstable_by(|a, b| b.cmp(a));
        Reach {
            late_members: legs.iter().take_while(|&&us| us > self.credit_us).count(),
            p99_leg_us: legs.get(legs.len() / 100).copied().unwrap_or(0),
        }
    }

    /// Up to `count` further posts, none at a site that `is_taken`. Each is the one that most lowers the sum of the
    /// members' squared legs.
    pub fn plan(&mut self, count: usize, is_taken: impl Fn(&Site) -> bool) -> Vec<Step> {
        let candidates = self.legs().map(|(site, ..)| site).filter(|&site| !is_taken(&self.sites[site]));
        let mut candidates: Vec<_> = candidates.map(|site| (site, self.guesses_from(site))).collect();
        let mut steps = Vec::new();
        while steps.len() < count {
            let gain = |guesses: &[u32]| -> u64 {
                self.legs()
                    .map(|(site, us, members)| (square(us) - square(us.min(guesses[site]))) * members as u64)
                    .sum()
            };
            let best =
                candidates.iter().enumerate().map(|(place, (_, guesses))| (gain(guesses), place)).max();
            let Some((1.., place)) = best else { break };
            let (site, guesses) = candidates.swap_remove(place);
            self.legs_us.iter_mut().zip(guesses).for_each(|(leg, guess)| *leg = leg.map(|us| us.min(guess)));
            steps.push(Step { site, reach: self.reach() });
        }
        steps
    }

    /// The legs that a post at `from` would have. A host's timings of two sites differ by no more than the way
    /// between them, so the largest difference at the nearest hosts is a guess at that way.
    fn guesses_from(&self, from: usize) -> Vec<u32> {
        let bearings = self.sites[from].bearings();
        let guess = |(place, to): (usize, &Site)| {
            let differences = bearings.iter().filter_map(|&(us, host)| Some(to.legs_us[host]?.abs_diff(us)));
            match differences.max() {
                _ if place == from => INSIDE_US,
                Some(us) => us.saturating_add(LEAST_APART_US),
                None => NO_POST_US,
            }
        };
        self.sites.iter().enumerate().map(guess).collect()
    }
}

/// The place in `sites` of each post's site, if that has members.
fn shared_sites(sites: &[Site], post_sites: &[Option<Ipv4Addr>]) -> Vec<Option<usize>> {
    post_sites.iter().map(|&at| sites.iter().position(|site| Some(site.router) == at)).collect()
}

/// A post that serves other sites from among the members of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exposed {
    /// Its place in the fleet, and its site's in the list.
    pub post: usize,
    pub site: usize,
    /// The members of those other sites.
    pub members: usize,
}

/// The posts that want a twin, with the one that serves most members of other sites first.
pub fn exposed(sites: &[Site], post_sites: &[Option<Ipv4Addr>]) -> Vec<Exposed> {
    let (shared, mut members) = (shared_sites(sites, post_sites), vec![0; post_sites.len()]);
    for site in sites {
        let handicap_us = |post: usize| exposure_us(shared[post].and(post_sites[post]), Some(site.router));
        let rank = |post: usize| Some((site.legs_us[1 + post]?.saturating_add(handicap_us(post)), post));
        if let Some((_, post)) =
            (0..post_sites.len()).filter_map(rank).min().filter(|it| handicap_us(it.1) > 0)
        {
            members[post] += site.members.len();
        }
    }
    let each = members.into_iter().enumerate().filter(|it| it.1 > 0);
    let mut all: Vec<_> =
        each.filter_map(|(post, members)| Some(Exposed { post, site: shared[post]?, members })).collect();
    all.sort_by_key(|it| std::cmp::Reverse(it.members));
    all
}

/// The posts to give up so that `kept` are left, by their places in the fleet, each with how the rest would serve. Unlike a
/// plan this needs no guess, so a fleet does best if it tries more posts than it keeps.
pub fn surplus(
    sites: &[Site],
    post_sites: &[Option<Ipv4Addr>],
    kept: usize,
    credit_us: u32,
) -> Vec<(usize, Reach)> {
    let shared = shared_sites(sites, post_sites);
    let (mut sites, mut given_up) = (sites.to_vec(), Vec::new());
    let mut hosts = Vec::from_iter(1..sites.first().map_or(0, |site| site.legs_us.len()));
    while hosts.len() > kept {
        let mut losses = vec![0; hosts.len()];
        for site in &sites {
            let legs =
                hosts.iter().enumerate().filter_map(|(place, &host)| Some((site.legs_us[host]?, place)));
            let Some((best_us, best)) = legs.clone().min() else { continue };
            let next_us = legs.clone().filter(|it| it.1 != best).map(|it| it.0).min().unwrap_or(NO_POST_US);
            losses[best] += square(next_us).saturating_sub(square(best_us)) * site.members.len() as u64;
            let near: Vec<_> =
                legs.filter(|it| it.0 < best_us.saturating_add(EXPOSED_US)).map(|it| it.1).collect();
            let is_safe = |&&place: &&usize| {
                let post = hosts[place] - 1;
                exposure_us(shared[post].and(post_sites[post]), Some(site.router)) == 0
            };
            if let [&only] = near.iter().filter(is_safe).collect::<Vec<_>>()[..]
                && near.len() > 1
                && shared[hosts[only] - 1].is_none()
            {
                losses[only] += square(TWINS_WORTH_US) * site.members.len() as u64;
            }
        }
        let host = hosts.remove((0..hosts.len()).min_by_key(|&place| losses[place]).expect("some are left"));
        sites.iter_mut().for_each(|site| site.legs_us[host] = site.legs_us[host].map(|_| NO_POST_US));
        given_up.push((host - 1, Siting::new(&sites, credit_us).reach()));
    }
    given_up
}

fn square(us: u32) -> u64 {
    u64::from(us).pow(2)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sites on a line, each as its place in ms and its members. The owner is at zero, and has one post there.
    fn line(sites: &[(u32, u16)], seems_ms: impl Fn(NodeId, u32) -> Option<u32>) -> Vec<Site> {
        let of_site = |(site, &(_, count)): (usize, &(u32, u16))| {
            (0..count).map(move |member| (NodeId(site as u16 * 100 + member), Ipv4Addr::from(site as u32)))
        };
        let leg_us = |_, member: NodeId| Some(seems_ms(member, sites[member.index() / 100].0)? * 1000 + 300);
        Site::all(sites.iter().enumerate().flat_map(of_site), 2, leg_us)
    }

    fn chosen(sites: &[Site], count: usize) -> Vec<usize> {
        Siting::new(sites, 1500).plan(count, |_| false).iter().map(|step| step.site).collect()
    }

    const SITES: [(u32, u16); 5] = [(0, 30), (40, 9), (44, 3), (100, 5), (10, 1)];

    #[test]
    fn each_post_goes_where_it_shortens_the_squared_legs_most_until_none_would() {
        let sites = line(&SITES, |_, ms| Some(ms));
        assert_eq!(chosen(&sites, 9), [2, 3, 1, 4]);
        let mut siting = Siting::new(&sites, 1500);
        assert_eq!(siting.reach(), Reach { late_members: 18, p99_leg_us: 100_300 });
        let late: Vec<_> = siting.plan(4, |_| false).iter().map(|step| step.reach.late_members).collect();
        assert_eq!(late, [15, 10, 1, 0]);
    }

    #[test]
    fn of_two_posts_that_stand_in_for_each_other_only_one_is_given_up() {
        // The posts stand at the first four sites, and one of them has not timed the rest.
        let site = |(place, &(ms, count)): (usize, &(u32, u16))| {
            let leg = |post: usize| (post != 3 || place == 3).then(|| SITES[post].0.abs_diff(ms) * 1000);
            let legs_us = [None].into_iter().chain((0..4).map(leg)).collect();
            Site { router: Ipv4Addr::from(ms), members: (0..count).map(NodeId).collect(), legs_us }
        };
        let given_up = surplus(
            &Vec::from_iter(SITES.iter().enumerate().map(site)),
            &[0, 40, 44, 100].map(|ms| Some(Ipv4Addr::from(ms))),
            2,
            1500,
        );
        assert!(given_up.iter().map(|(post, reach)| (*post, reach.late_members)).eq([(2, 4), (3, 9)]));
    }

    #[test]
    fn a_post_that_serves_other_sites_wants_a_twin_and_that_is_kept() {
        // The posts stand at the first two sites and the fourth. The last is a twin of the second.
        let sites = |posts: &[u32]| {
            let site = |&(ms, count): &(u32, u16)| {
                let legs_us =
                    [None].into_iter().chain(posts.iter().map(|it| Some(it.abs_diff(ms) * 100))).collect();
                Site { router: Ipv4Addr::from(ms), members: (0..count).map(NodeId).collect(), legs_us }
            };
            Vec::from_iter(SITES.iter().map(site))
        };
        let at = [0, 40, 100, 41].map(|ms| Some(Ipv4Addr::from(ms)));
        let [second, first] =
            [Exposed { post: 1, site: 1, members: 3 }, Exposed { post: 0, site: 0, members: 1 }];
        assert_eq!(exposed(&sites(&[0, 40, 100]), &at[..3]), [second, first]);
        let with_twin = sites(&[0, 40, 100, 40]);
        assert_eq!(exposed(&with_twin, &at), [first]);
        assert!(surplus(&with_twin, &at, 3, 1500).iter().all(|it| it.0 != 3));
    }

    #[test]
    fn a_minority_at_a_site_moves_nothing_and_a_whole_site_draws_one_post_at_most() {
        let minority =
            line(&SITES, |member, ms| Some(if member.0 % 100 < 4 && member.0 < 200 { 190 } else { ms }));
        assert_eq!(chosen(&minority, 9), [2, 3, 1, 4]);
        let far = line(&SITES, |member, ms| Some(if member.0 == 400 { 199 } else { ms }));
        assert_eq!(chosen(&far, 9).into_iter().filter(|&site| site != 4).collect::<Vec<_>>(), [3, 1, 2]);
        let hidden = line(&SITES, |member, ms| (member.0 != 400).then_some(ms));
        assert_eq!(chosen(&hidden, 9), [2, 3, 1]);
    }
}
