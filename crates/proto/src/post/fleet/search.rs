//! Finds the post that is nearest to a peer, from the posts' timings of its anchor alone.
//!
//! A few posts at a time try each peer, the likeliest first, and the nearest two go on timing it. A post
//! that has fallen silent, or that gets no answer, is never ruled out by that. So a peer can gain
//! nothing by hiding from one.

use std::time::Duration;

use evencast_types::{Instant, Roster};
use smallvec::SmallVec;

use super::FleetPlan;
use crate::post::PostNumber;
use crate::post::message::{Figure, Leg};
use crate::post::siblings::Geometry;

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
/// A leg inside a metro is no longer than this.
pub(super) const METRO_US: u32 = 1500;
/// A post keeps its place until another is nearer by this much.
const LOYALTY_US: u32 = 300;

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
    /// Most peers have a post near them, so a long leg is likely to be a neighbour's detour.
    pub is_dense: bool,
}

/// What the search knows of a post.
#[derive(Clone, Copy)]
pub(super) struct Prospect {
    pub number: PostNumber,
    pub is_linked: bool,
    pub is_fit: bool,
    pub is_joining: bool,
    /// Half the round trip from the owner.
    pub distance_us: Option<u32>,
}

#[derive(Clone, Copy, Default)]
struct Sighting {
    last_us: Option<u32>,
    /// The post has that figure now.
    is_current: bool,
    is_lopsided: bool,
    is_rough: bool,
    tries: u8,
}

#[derive(Default)]
pub(super) struct Search {
    /// By post number.
    sightings: Vec<Sighting>,
    /// Each with the time at which it gives way to another.
    scouts: SmallVec<[(PostNumber, Instant); SCOUTS]>,
    nearest: Nearest,
}

pub(super) struct Found {
    /// The nearest posts that are fit and have a figure, the best first.
    pub ready: Nearest,
    /// No post, fit or not, is likely to be nearer than this.
    pub nearest_us: u32,
}

impl Search {
    fn sighting(&self, post: PostNumber) -> Sighting {
        self.sightings.get(post.index()).copied().unwrap_or_default()
    }

    fn sighting_mut(&mut self, post: PostNumber) -> &mut Sighting {
        self.sightings.resize(self.sightings.len().max(post.index() + 1), Sighting::default());
        &mut self.sightings[post.index()]
    }

    /// A post that has lost its figure credits nothing, which is still best from the peer's own metro.
    pub fn figure_us(&self, post: PostNumber) -> Option<u32> {
        let Sighting { last_us, is_current, .. } = self.sighting(post);
        last_us.filter(|&us| is_current || us <= METRO_US)
    }

    pub fn set_figure(&mut self, post: PostNumber, figure: Figure) {
        let sighting = self.sighting_mut(post);
        sighting.is_current = figure.is_some();
        if let Some(Leg { us, is_lopsided, is_rough }) = figure {
            *sighting = Sighting { last_us: Some(us), is_lopsided, is_rough, ..*sighting };
        }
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

    /// The peer's anchor has changed, so what is only remembered may be of another place.
    pub fn begin_again(&mut self) {
        self.sightings.iter_mut().filter(|it| !it.is_current).for_each(|it| *it = Sighting::default());
    }

    pub fn stop(&mut self) {
        self.scouts.clear();
        self.nearest.clear();
    }

    pub fn timers(&self) -> impl Iterator<Item = PostNumber> {
        self.nearest.iter().copied().chain(self.scouts.iter().map(|(post, _)| *post))
    }

    pub fn is_under_way(&self) -> bool {
        self.scouts.iter().any(|(post, _)| self.sighting(*post).tries <= EAGER_TRIES)
    }

    pub fn is_sounding(&self) -> bool {
        self.nearest.iter().any(|&post| self.is_rough(post))
    }

    /// Whether `post` has yet to try the peer, though it may be nearer than `served_us`.
    pub fn awaits(&self, post: &Prospect, geometry: &Geometry, own_us: Option<u32>, served_us: u32) -> bool {
        let sighting = self.sighting(post.number);
        sighting.last_us.is_none()
            && sighting.tries < 2
            && guess_us(post, geometry, own_us, &self.bearings()) < served_us
    }

    /// The nearest posts that have timed the peer, each with its figure.
    fn bearings(&self) -> SmallVec<[(u32, PostNumber); 64]> {
        let seen =
            self.sightings.iter().zip(0..).filter_map(|(it, number)| Some((it.last_us?, PostNumber(number))));
        let mut bearings: SmallVec<_> = seen.collect();
        bearings.sort_unstable();
        bearings.truncate(BEARINGS);
        bearings
    }

    /// `own_us` is the owner's own figure, if that can place the peer.
    pub fn advance(&mut self, terms: &Terms<'_>, own_us: Option<u32>) -> Found {
        let Terms { posts, geometry, .. } = *terms;
        let loyalty_us = |post: PostNumber| match self.nearest.iter().position(|&near| near == post) {
            Some(place) => LOYALTY_US * place as u32 / 2,
            None => LOYALTY_US,
        };
        let rank = |post: &Prospect| {
            Some((self.sighting(post.number).last_us?.saturating_add(loyalty_us(post.number)), post.number))
        };
        let mut ranked: SmallVec<[_; 64]> = posts.iter().filter(|it| it.is_fit).filter_map(rank).collect();
        ranked.sort_unstable();
        let ranked = ranked.into_iter().map(|(_, post)| post);
        let ready = ranked.clone().filter(|&post| self.figure_us(post).is_some()).take(NEAREST).collect();
        self.nearest = ranked.take(NEAREST).collect();

        let bearings = self.bearings();
        let unseen = posts.iter().filter(|post| self.sighting(post.number).last_us.is_none());
        let guesses: SmallVec<[_; 64]> =
            unseen.map(|post| (guess_us(post, geometry, own_us, &bearings), post)).collect();
        let best_us =
            self.nearest.last().and_then(|&post| self.sighting(post).last_us).or(own_us).unwrap_or(0);
        let worth_trying = guesses
            .iter()
            .filter(|(us, post)| post.is_linked && *us <= best_us.saturating_add(WIDEST_MISS_US));
        self.send_scouts(terms, worth_trying.map(|(us, post)| (*us, post.number)));

        let seen = posts.iter().filter_map(|post| Some((self.sighting(post.number).last_us?, post)));
        let counted = seen.chain(guesses.iter().copied()).filter(|(_, post)| !post.is_joining);
        Found { ready, nearest_us: counted.map(|(us, _)| us).min().unwrap_or(u32::MAX) }
    }

    /// `candidates` come with their guesses.
    fn send_scouts(
        &mut self,
        terms: &Terms<'_>,
        candidates: impl Iterator<Item = (u32, PostNumber)> + Clone,
    ) {
        let (&Terms { now, patience, .. }, scouts) = (terms, timers(terms.is_searching) - NEAREST);
        self.scouts
            .retain(|(post, until)| now < *until && candidates.clone().any(|(_, other)| other == *post));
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
            self.scouts.push((next, now + patience));
        }
    }
}

/// How near a post that has not timed the peer may be. Its triangles with the hosts that have give twice
/// this, but routes do not always obey them.
fn guess_us(
    post: &Prospect,
    geometry: &Geometry,
    own_us: Option<u32>,
    bearings: &[(u32, PostNumber)],
) -> u32 {
    let by_posts = bearings
        .iter()
        .filter_map(|&(us, other)| Some(geometry.between_us(post.number, other)?.abs_diff(us)));
    by_posts.chain(post.distance_us.zip(own_us).map(|(us, own_us)| us.abs_diff(own_us))).max().unwrap_or(0)
        / 2
}
