//! Finds the post that is nearest to a peer, from the posts' timings of its anchor alone.
//!
//! A few posts at a time try each peer, the likeliest first, and the nearest two go on timing it. A post
//! that has fallen silent, or that gets no answer, is never ruled out by that. So a peer can gain
//! nothing by hiding from one.

use std::time::Duration;

use evencast_types::Instant;
use smallvec::SmallVec;

use crate::post::PostNumber;

/// The nearest post, and one to stand by.
const KEEPERS: usize = 2;
const SCOUTS: usize = 3;
/// So many posts share the budget at a peer's anchor.
pub(super) const TIMERS: usize = KEEPERS + SCOUTS;
/// A leg inside a metro is no longer than this.
pub(super) const METRO_US: u32 = 1500;
/// A post keeps its place until another is nearer by this much.
const LOYALTY_US: u32 = 300;

pub(super) type Keepers = SmallVec<[PostNumber; KEEPERS]>;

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
    tries: u8,
}

#[derive(Default)]
pub(super) struct Search {
    /// By post number.
    sightings: Vec<Sighting>,
    /// Each with the time at which it gives way to another.
    scouts: SmallVec<[(PostNumber, Instant); SCOUTS]>,
    keepers: Keepers,
}

pub(super) struct Found {
    /// The nearest posts that are fit and have a figure, the best first.
    pub ready: Keepers,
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

    pub fn set_figure(&mut self, post: PostNumber, figure_us: Option<u32>) {
        let sighting = self.sighting_mut(post);
        (sighting.last_us, sighting.is_current) = (figure_us.or(sighting.last_us), figure_us.is_some());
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
        self.keepers.clear();
    }

    pub fn timers(&self) -> impl Iterator<Item = PostNumber> {
        self.keepers.iter().copied().chain(self.scouts.iter().map(|(post, _)| *post))
    }

    pub fn is_under_way(&self) -> bool {
        self.scouts.iter().any(|(post, _)| self.sighting(*post).tries == 1)
            || self.keepers.iter().any(|&post| !self.sighting(post).is_current)
    }

    /// Whether `post` has yet to try the peer, though it may be nearer than `served_us`.
    pub fn awaits(&self, post: &Prospect, own_us: u32, served_us: u32) -> bool {
        let sighting = self.sighting(post.number);
        sighting.last_us.is_none() && sighting.tries < 2 && guess_us(post, own_us) < served_us
    }

    /// `own_us` is the owner's own figure, and `patience` how long a scout may take.
    pub fn advance(&mut self, now: Instant, posts: &[Prospect], own_us: u32, patience: Duration) -> Found {
        let loyalty_us = |post: PostNumber| match self.keepers.iter().position(|&keeper| keeper == post) {
            Some(place) => LOYALTY_US * place as u32 / 2,
            None => LOYALTY_US,
        };
        let rank = |post: &Prospect| {
            Some((self.sighting(post.number).last_us?.saturating_add(loyalty_us(post.number)), post.number))
        };
        let mut ranked: SmallVec<[_; 64]> = posts.iter().filter(|it| it.is_fit).filter_map(rank).collect();
        ranked.sort_unstable();
        let ranked = ranked.into_iter().map(|(_, post)| post);
        let ready = ranked.clone().filter(|&post| self.figure_us(post).is_some()).take(KEEPERS).collect();
        self.keepers = ranked.take(KEEPERS).collect();

        let sightings = &self.sightings;
        let is_unseen = |post: PostNumber| sightings.get(post.index()).is_none_or(|it| it.last_us.is_none());
        let can_scout = |post: PostNumber| posts.iter().any(|it| it.number == post && it.is_linked);
        self.scouts.retain(|(post, until)| now < *until && is_unseen(*post) && can_scout(*post));
        while self.scouts.len() < SCOUTS {
            let untried = posts.iter().filter(|post| {
                post.is_linked
                    && self.sighting(post.number).last_us.is_none()
                    && self.scouts.iter().all(|(scout, _)| *scout != post.number)
            });
            let Some(next) =
                untried.min_by_key(|post| (self.sighting(post.number).tries, guess_us(post, own_us)))
            else {
                break;
            };
            let sighting = self.sighting_mut(next.number);
            sighting.tries = sighting.tries.saturating_add(1);
            self.scouts.push((next.number, now + patience));
        }

        let bound_us = |post: &Prospect| self.sighting(post.number).last_us.unwrap_or(guess_us(post, own_us));
        let nearest_us = posts.iter().filter(|post| !post.is_joining).map(bound_us).min().unwrap_or(u32::MAX);
        Found { ready, nearest_us }
    }
}

/// How near a post that has not timed the peer may be. The triangle with the owner gives twice this,
/// but routes do not always obey it.
fn guess_us(post: &Prospect, own_us: u32) -> u32 {
    post.distance_us.map_or(0, |distance_us| distance_us.abs_diff(own_us) / 2)
}
