//! Finds the post that is nearest to a peer.
//!
//! The peer's echoes say at once which two posts are likeliest, and those time its anchor for good. Others try it a
//! few at a time. Only an anchor's timing rules a post out, so one that has fallen silent, or that gets no answer,
//! still counts as a rival. A peer can therefore gain nothing by hiding from a post, or by answering it late.
//!
//! Routes change, so an old figure rules nothing out for good. A post that may be nearer than the best, by the figures of
//! the moment, keeps taking turns to time the peer again.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::{Instant, Roster};
use smallvec::SmallVec;

use super::FleetPlan;
use crate::post::PostNumber;
use crate::post::message::{Figure, Leg};
use crate::post::siblings::Geometry;
use crate::post::siting::exposure_us;

/// The nearest post, and one to stand by.
const NEAREST: usize = 2;
/// While many peers are still to be placed. After that one will do, and those that serve have the budget.
const SCOUTS: usize = 3;
/// After so many, a post is taken to be unable to time the peer, and tries at its leisure.
const EAGER_TRIES: u8 = 3;
/// So many posts' timings place a peer.
const BEARINGS: usize = 4;
/// A post is tried in the end unless it seems this much farther than both that are kept.
const WIDEST_MISS_US: u32 = 15_000;
/// Hosts that differ by less than this are equally near.
pub(super) const TIE_US: u32 = 500;
/// A leg inside a metro is no longer than this.
pub(super) const METRO_US: u32 = 1500;
/// A post whose echo is no longer than this may serve before it has timed the anchor. It credits nothing. In a dense
/// fleet no post credits much, so the soonest echo is the best however long it is.
const CLOSE_ECHO_US: u32 = 5000;
/// A scout that has failed gets longer each time, up to this many times as long.
const MOST_PATIENCE: u8 = 8;
/// A post keeps its place until another is nearer by this much.
const LOYALTY_US: u32 = 300;
/// What is saved of a post that has yet to join, which makes no host a stand-in.
pub(super) const UNJOINED_US: u32 = u32::MAX;

/// So many posts share the budget at a peer's anchor.
pub(super) fn timers(is_searching: bool) -> usize {
    NEAREST + if is_searching { SCOUTS } else { 1 }
}

pub(super) type Nearest = SmallVec<[PostNumber; NEAREST]>;

/// What is the same for every peer.
pub(super) struct Terms<'a> {
    pub now: Instant,
    pub roster: &'a Roster,
    pub plan: &'a FleetPlan,
    pub posts: &'a [Prospect],
    pub geometry: &'a Geometry,
    /// How long a scout may take.
    pub patience: Duration,
    pub is_searching: bool,
    /// The queue in the owner's own link, by which its own copies are late.
    pub own_queue_us: u32,
    /// Most peers have a post near them, so a long leg is likely to be a neighbour's detour.
    pub is_dense: bool,
    /// It caps every credit for that, and not only because the search has yet to show otherwise.
    pub is_surely_dense: bool,
}

impl Terms<'_> {
    pub fn has_fleet(&self) -> bool {
        self.posts.iter().any(|post| post.counts)
    }
}

/// What the search knows of a post.
#[derive(Clone, Copy)]
pub(super) struct Prospect {
    pub number: PostNumber,
    pub is_linked: bool,
    pub is_fit: bool,
    /// One that does not count only times peers. It serves none, and makes no other host a stand-in.
    pub counts: bool,
    /// Half the round trip from the owner.
    pub distance_us: Option<u32>,
    /// The signed length from its subnet to its site's entrance, if it is listed.
    pub inside_us: Option<u32>,
    /// Its peers are this late, so another post may serve them better.
    pub queue_us: u32,
    /// The name of its site, if that has members.
    pub shared_site: Option<Ipv4Addr>,
}

#[derive(Clone, Copy, Default)]
struct Sighting {
    last_us: Option<u32>,
    /// The post has that figure now.
    is_current: bool,
    echo_us: Option<u32>,
    is_lopsided: bool,
    is_rough: bool,
    tries: u8,
    /// How near the post may have been before the search began. It counts until the post has timed the peer.
    recalled_us: Option<u32>,
}

impl Sighting {
    /// How near the post is, if the peer is honest. A flood can cut a trace short, and so make a far post seem near.
    fn seeming_us(self, is_dense: bool) -> Option<u32> {
        let untimed = || Some(self.close_echo_us(is_dense)?.saturating_add(METRO_US));
        self.last_us.map(|us| us.max(self.echo_us.unwrap_or(0))).or_else(untimed)
    }

    fn close_echo_us(self, is_dense: bool) -> Option<u32> {
        self.echo_us.filter(|&us| is_dense || us <= CLOSE_ECHO_US)
    }
}

#[derive(Default)]
pub(super) struct Search {
    /// By post number.
    sightings: Vec<Sighting>,
    /// Each with the time at which it gives way to another.
    scouts: SmallVec<[(PostNumber, Instant); SCOUTS]>,
    /// A post that is timing the peer again, in a scout's place, and since when.
    recheck: Option<(PostNumber, Instant)>,
    last_rechecked: Option<PostNumber>,
    nearest: Nearest,
    /// Even the posts that cannot be nearest time this peer, so that the next posts can be planned.
    pub is_bellwether: bool,
    /// The name of the peer's site.
    pub site: Option<Ipv4Addr>,
    /// Only such posts are left to try.
    is_at_leisure: bool,
    /// The fleet has been shown to be, and was at the last look.
    is_dense: bool,
}

pub(super) struct Found {
    /// The nearest posts that are fit and can serve, the best first.
    pub ready: Nearest,
    pub rivals: Rivals,
    /// The same for a post that no other site's members can delay. It is preferred to those that they can, and must not
    /// pass for their stand-in.
    pub rivals_of_a_twin: Rivals,
}

#[derive(Clone, Copy)]
pub(super) struct Rivals {
    /// No post, fit or not, is likely to be nearer than this.
    pub nearest_us: u32,
    /// The same if the peer's echoes are honest.
    pub seems_us: u32,
}

impl Search {
    fn sighting(&self, post: PostNumber) -> Sighting {
        self.sightings.get(post.index()).copied().unwrap_or_default()
    }

    fn sighting_mut(&mut self, post: PostNumber) -> &mut Sighting {
        self.sightings.resize(self.sightings.len().max(post.index() + 1), Sighting::default());
        &mut self.sightings[post.index()]
    }

    /// A post with no figure of the moment credits nothing, which is still best from the peer's own metro.
    pub fn figure_us(&self, post: PostNumber) -> Option<u32> {
        let sighting @ Sighting { last_us, is_current, .. } = self.sighting(post);
        last_us.filter(|&us| is_current || us <= METRO_US).or(sighting.close_echo_us(self.is_dense))
    }

    pub fn echo_us(&self, post: PostNumber) -> Option<u32> {
        self.sighting(post).echo_us
    }

    pub fn last_us(&self, post: PostNumber) -> Option<u32> {
        self.sighting(post).last_us
    }

    pub fn set_figure(&mut self, post: PostNumber, figure: Figure) {
        // A figure that is held low would make the server a stand-in at each recheck, so it counts only if it is plainly news.
        let is_news = |leg: &Leg| !leg.is_rough || Some(leg.us.saturating_mul(2)) < self.last_us(post);
        let leg = figure.leg.filter(|leg| is_news(leg) || self.recheck.is_none_or(|it| it.0 != post));
        let sighting = self.sighting_mut(post);
        (sighting.is_current, sighting.echo_us) = (leg.is_some(), figure.echo_us);
        if let Some(Leg { us, is_lopsided, is_rough }) = leg {
            *sighting = Sighting { last_us: Some(us), is_lopsided, is_rough, recalled_us: None, ..*sighting };
        }
    }

    pub fn recall(&mut self, post: PostNumber, us: u32) {
        self.sighting_mut(post).recalled_us = Some(us);
    }

    /// How near each of `posts` is, or may be.
    pub fn nearness_us(
        &self,
        posts: &[Prospect],
        geometry: &Geometry,
        own_us: Option<u32>,
    ) -> impl Iterator<Item = u32> {
        let bearings = self.bearings(|_, _| true);
        posts.iter().map(move |post| {
            let untimed = || self.untimed_us(post, self.guess_us(post, geometry, own_us, &bearings));
            self.last_us(post.number).unwrap_or_else(untimed)
        })
    }

    /// How near a rival with no figure may be. What is recalled never keeps a post from trying the peer.
    fn untimed_us(&self, post: &Prospect, guess_us: u32) -> u32 {
        let recalled_us = self.sighting(post.number).recalled_us;
        recalled_us.filter(|&us| us != UNJOINED_US || !post.is_linked).unwrap_or(0).max(guess_us)
    }

    pub fn is_timed_by(&self, post: PostNumber) -> bool {
        self.sighting(post).is_current
    }

    /// The fit posts that the peer answers soonest.
    pub fn closest(&self, posts: &[Prospect]) -> Nearest {
        let echo = |post: &Prospect| Some((self.sighting(post.number).echo_us? / LOYALTY_US, post.number));
        let mut ranked: SmallVec<[_; 64]> =
            posts.iter().filter(|post| post.is_fit).filter_map(echo).collect();
        ranked.sort_unstable();
        ranked.into_iter().map(|(_, post)| post).take(NEAREST).collect()
    }

    /// Whether the post credits the peer less than it will.
    pub fn is_rough(&self, post: PostNumber) -> bool {
        let Sighting { is_current, is_rough, .. } = self.sighting(post);
        is_rough || !is_current
    }

    pub fn is_lopsided(&self, post: PostNumber) -> bool {
        self.sighting(post).is_lopsided
    }

    pub fn forget(&mut self, post: PostNumber) {
        *self.sighting_mut(post) = Sighting::default();
    }

    /// The peer is now timed in another way, so every post must try it again. Unless it `has_moved` to another address, a post
    /// that cannot is no nearer than it was.
    pub fn begin_again(&mut self, has_moved: bool) {
        self.sightings.iter_mut().filter(|it| !it.is_current).for_each(|it| {
            let recalled_us = it.last_us.or(it.recalled_us).filter(|_| !has_moved);
            *it = Sighting { echo_us: it.echo_us, recalled_us, ..Sighting::default() }
        });
    }

    pub fn stop(&mut self) {
        self.scouts.clear();
        self.recheck = None;
        self.nearest.clear();
    }

    pub fn timers(&self) -> impl Iterator<Item = PostNumber> {
        self.nearest.iter().copied().chain(self.scouts.iter().chain(&self.recheck).map(|(post, _)| *post))
    }

    pub fn is_under_way(&self) -> bool {
        !self.is_at_leisure && self.scouts.iter().any(|(post, _)| self.sighting(*post).tries <= EAGER_TRIES)
    }

    pub fn is_sounding(&self) -> bool {
        self.nearest.iter().any(|&post| self.is_rough(post))
    }

    /// Whether `post` has yet to try the peer, though it may be nearer than `served_us`.
    pub fn awaits(&self, post: &Prospect, geometry: &Geometry, own_us: Option<u32>, served_us: u32) -> bool {
        let sighting = self.sighting(post.number);
        sighting.last_us.is_none()
            && sighting.tries < 2
            && self.guess_us(post, geometry, own_us, &self.bearings(|_, _| true)) < served_us
    }

    /// The nearest posts that have timed the peer, each with its figure, of those that `count`.
    fn bearings(&self, counts: impl Fn(PostNumber, Sighting) -> bool) -> SmallVec<[(u32, PostNumber); 64]> {
        let seen =
            self.sightings.iter().zip(0..).filter_map(|(it, number)| Some((it.last_us?, PostNumber(number))));
        let mut bearings: SmallVec<_> = seen.filter(|&(_, post)| counts(post, self.sighting(post))).collect();
        bearings.sort_unstable();
        bearings.truncate(BEARINGS);
        bearings
    }

    /// `own_us` is the owner's own figure, if that can place the peer.
    pub fn advance(&mut self, terms: &Terms<'_>, own_us: Option<u32>) -> Found {
        let Terms { posts, geometry, .. } = *terms;
        self.is_dense = terms.is_surely_dense;
        let loyalty_us = |post: PostNumber| match self.nearest.iter().position(|&near| near == post) {
            Some(place) => LOYALTY_US * place as u32 / 2,
            None => LOYALTY_US,
        };
        let rank = |post: &Prospect| {
            let handicap_us = (loyalty_us(post.number) + exposure_us(post.shared_site, self.site))
                .saturating_add(post.queue_us);
            Some((
                self.sighting(post.number).seeming_us(self.is_dense)?.saturating_add(handicap_us),
                post.number,
            ))
        };
        let mut ranked: SmallVec<[_; 64]> = posts.iter().filter(|it| it.is_fit).filter_map(rank).collect();
        ranked.sort_unstable();
        let ranked = ranked.into_iter().map(|(_, post)| post);
        let ready = ranked.clone().filter(|&post| self.figure_us(post).is_some()).take(NEAREST).collect();
        self.nearest = ranked.take(NEAREST).collect();

        let bearings = self.bearings(|_, _| true);
        let unseen = posts.iter().filter(|post| self.sighting(post.number).last_us.is_none());
        let guesses: SmallVec<[_; 64]> =
            unseen.map(|post| (self.guess_us(post, geometry, own_us, &bearings), post)).collect();
        // With nothing else to go by, as for a peer behind a queue, the post that it answers soonest tries first.
        let soonest_us = || self.sighting(*self.closest(posts).first()?).echo_us;
        let [first_us, best_us] = [self.nearest.first(), self.nearest.last()].map(|post| {
            post.and_then(|&post| self.sighting(post).seeming_us(self.is_dense))
                .or(own_us)
                .or_else(soonest_us)
                .unwrap_or(0)
        });
        // A post whose echo is longer is tried only to show that it is no rival.
        let is_likely = |&&(us, post): &&(u32, &Prospect)| match self.sighting(post.number).echo_us {
            Some(echo_us) => echo_us <= best_us || us.saturating_add(TIE_US) < first_us,
            None => us <= best_us.saturating_add(WIDEST_MISS_US),
        };
        let idle = guesses.iter().filter(|(_, post)| post.is_linked && !self.nearest.contains(&post.number));
        let is_eager = |post: &Prospect| self.sighting(post.number).tries <= EAGER_TRIES;
        let is_at_leisure = !idle.clone().filter(is_likely).any(|(_, post)| is_eager(post));
        let worth_trying = idle.filter(|it| (is_at_leisure && self.is_bellwether) || is_likely(it));
        let worth_trying: SmallVec<[_; 64]> = worth_trying.map(|(us, post)| (*us, post.number)).collect();
        self.is_at_leisure = is_at_leisure;
        self.scouts.retain(|(post, until)| terms.now < *until && worth_trying.iter().any(|it| it.1 == *post));
        self.recheck(terms, (own_us, first_us), !worth_trying.is_empty());
        self.send_scouts(terms, worth_trying.iter().copied());

        let seen = posts.iter().filter_map(|post| Some((self.sighting(post.number).last_us?, post)));
        let untimed = guesses.iter().map(|&(us, post)| (self.untimed_us(post, us), post));
        let counted = seen.chain(untimed).filter(|(_, post)| post.counts);
        let mut found = [Rivals { nearest_us: u32::MAX, seems_us: u32::MAX }; 2];
        for (us, post) in counted {
            let by_echo = us.max(self.sighting(post.number).echo_us.unwrap_or(0));
            for (rivals, handicap_us) in found.iter_mut().zip([0, exposure_us(post.shared_site, self.site)]) {
                rivals.nearest_us = rivals.nearest_us.min(us.saturating_add(handicap_us));
                rivals.seems_us = rivals.seems_us.min(by_echo.saturating_add(handicap_us));
            }
        }
        Found { ready, rivals: found[0], rivals_of_a_twin: found[1] }
    }

    /// Gives the next turn to a post whose old figure the others' no longer bear out. Such turns alternate with those of
    /// any scouts that wait.
    fn recheck(&mut self, terms: &Terms<'_>, (own_us, first_us): (Option<u32>, u32), do_scouts_wait: bool) {
        if let Some((post, since)) = self.recheck {
            let turns = if self.is_timed_by(post) { 1 } else { EAGER_TRIES };
            if terms.now < since + terms.patience * turns.into() && !self.nearest.contains(&post) {
                return;
            }
            self.recheck = None;
            if do_scouts_wait {
                return;
            }
        }
        let to_beat_us = first_us.min(own_us.unwrap_or(u32::MAX)).saturating_sub(METRO_US);
        if to_beat_us == 0 || !self.is_at_leisure || self.scouts.len() >= timers(terms.is_searching) - NEAREST
        {
            return;
        }
        let may_be_nearer = |post: &&Prospect| {
            let others = || self.bearings(|other, it| it.is_current && other != post.number);
            post.is_linked
                && !self.nearest.contains(&post.number)
                && self.last_us(post.number).is_some()
                && self.guess_us(post, terms.geometry, own_us, &others()) < to_beat_us
        };
        let rivals = terms.posts.iter().filter(may_be_nearer).map(|post| post.number);
        if let Some(next) = rivals.min_by_key(|&post| (Some(post) <= self.last_rechecked, post)) {
            (self.recheck, self.last_rechecked) = (Some((next, terms.now)), Some(next));
        }
    }

    /// `candidates` come with their guesses.
    fn send_scouts(
        &mut self,
        terms: &Terms<'_>,
        candidates: impl Iterator<Item = (u32, PostNumber)> + Clone,
    ) {
        let &Terms { now, patience, .. } = terms;
        let scouts = timers(terms.is_searching) - NEAREST - usize::from(self.recheck.is_some());
        self.scouts.truncate(scouts);
        while self.scouts.len() < scouts {
            let idle =
                candidates.clone().filter(|(_, post)| self.scouts.iter().all(|(scout, _)| scout != post));
            // A likely post that is slow, as one with many peers is, must not wait behind all the others.
            let place =
                |&(us, post): &(u32, _)| u64::from(us + METRO_US) << self.sighting(post).tries.min(24);
            let Some((_, next)) = idle.min_by_key(place) else { break };
            let sighting = self.sighting_mut(next);
            sighting.tries = sighting.tries.saturating_add(1);
            let until = now + patience * sighting.tries.min(MOST_PATIENCE).into();
            self.scouts.push((next, until));
        }
    }

    /// How near a post that has not timed the peer may be. Its triangles with the hosts that have give twice
    /// this, but routes do not always obey them.
    fn guess_us(
        &self,
        post: &Prospect,
        geometry: &Geometry,
        own_us: Option<u32>,
        bearings: &[(u32, PostNumber)],
    ) -> u32 {
        let by_posts = bearings
            .iter()
            .filter_map(|&(us, other)| Some(geometry.between_us(post.number, other)?.abs_diff(us)));
        let by_owner = post.distance_us.zip(own_us).map(|(us, own_us)| us.abs_diff(own_us));
        by_posts.chain(by_owner).max().unwrap_or(0) / 2
    }
}

#[cfg(test)]
mod tests {
    use evencast_types::{Member, NodeId, PublicKey, Rules};

    use super::*;

    /// A queue on the peer's way out adds 15 ms to every echo, and a finding against its site cuts every figure short.
    #[test]
    fn a_dense_fleet_serves_a_peer_from_the_post_that_hears_it_soonest_though_far_ones_timed_it_first() {
        let (keys, address) = (vec![PublicKey([1; 32])], "192.0.2.1:7400".parse().unwrap());
        let member = Member { id: NodeId(0), name: "a".into(), keys, address, gateway: None };
        let roster = Roster::new("test".into(), [7; 32], Rules::default(), vec![member], Vec::new()).unwrap();
        let posts = [0, 1, 2].map(|number| Prospect {
            shared_site: None,
            number: PostNumber(number),
            is_linked: true,
            is_fit: true,
            counts: true,
            distance_us: None,
            inside_us: None,
            queue_us: 0,
        });
        let first_choice = |is_dense| {
            let (mut search, leg) =
                (Search::default(), Some(Leg { us: 750, is_lopsided: false, is_rough: false }));
            for (post, (leg, echo_us)) in posts.iter().zip([(leg, 25_000), (leg, 50_000), (None, 16_000)]) {
                search.set_figure(post.number, Figure { leg, echo_us: Some(echo_us) });
            }
            let terms = Terms {
                now: Instant::ZERO,
                roster: &roster,
                plan: &FleetPlan::default(),
                posts: &posts,
                geometry: &Geometry::default(),
                patience: Duration::from_secs(5),
                is_searching: false,
                own_queue_us: 0,
                is_dense,
                is_surely_dense: is_dense,
            };
            search.advance(&terms, None).ready[0].0
        };
        assert_eq!([true, false].map(first_choice), [2, 0]);
    }
}
