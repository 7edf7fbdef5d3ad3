//! Chooses which posts get the haul through a sibling. Every order waits for the slowest, and a provider's
//! way there can be tens of milliseconds longer than one through another post.

use std::time::Duration;

use evencast_types::Instant;
use rand::Rng;

use super::Fleet;
use super::outpost::{Detour, Outpost};
use crate::crypto::Suite;
use crate::post::PostNumber;
use crate::post::detour::{Detours, Onward};

/// A detour is tried only if it may bring every order this much sooner.
const WORTHWHILE: Duration = Duration::from_millis(3);
/// For a post to pass a haul on.
const PASSING: Duration = Duration::from_millis(1);
/// By then a detour has been timed.
const TRIAL: Duration = Duration::from_secs(2);
const MOST_ONWARD: usize = 8;

impl<S: Suite> Fleet<S> {
    pub(super) fn detours_of(&self, post: &Outpost<S>) -> Detours {
        let onward = |other: &Outpost<S>| {
            let key = other.detour.filter(|it| it.via == post.number)?.key;
            Some(Onward { number: other.number, address: other.delegation.address, key })
        };
        Detours {
            inward: post.detour.map(|it| it.key),
            onward: self.posts.iter().filter_map(onward).collect(),
        }
    }

    /// The quickest sibling to pass the haul to `post`, and the lead that `post` would then need.
    fn best_detour(&self, post: &Outpost<S>) -> Option<(Duration, PostNumber)> {
        let siblings = self.posts.iter().filter(|it| it.serves() && it.detour.is_none());
        let through = |via: &Outpost<S>| {
            let leg = Duration::from_micros(self.geometry.one_way_us(via.number, post.number)?.into());
            Some((via.straight_haul() + PASSING + leg + post.own_lead(), via.number))
        };
        siblings.filter(|it| it.number != post.number).filter_map(through).min()
    }

    /// A detour ends with its sibling's service.
    pub(super) fn end_broken_detours(&mut self) {
        let serving: Vec<_> = self.posts.iter().filter(|it| it.serves()).map(|it| it.number).collect();
        for post in &mut self.posts {
            post.detour.take_if(|it| !serving.contains(&it.via) || !serving.contains(&post.number));
        }
    }

    /// A detour that ends is replaced only at the next call, once its post has forgotten its timings.
    pub(super) fn plan_detours(&mut self, now: Instant) {
        let straight = |post: &Outpost<S>| post.straight_haul() + post.own_lead();
        let best = |post: &Outpost<S>| self.best_detour(post).filter(|_| post.serves());
        let bests: Vec<_> = self.posts.iter().map(best).collect();
        let least = |(post, best): (&Outpost<S>, &Option<(Duration, _)>)| {
            post.serves().then(|| best.map_or(straight(post), |best| best.0.min(straight(post))))
        };
        let floor = self.posts.iter().zip(&bests).filter_map(least).max().unwrap_or_default();
        for (place, best) in bests.into_iter().enumerate() {
            let post = &self.posts[place];
            let has_room = |&(_, via): &(_, PostNumber)| {
                let mut vias = self.posts.iter().filter(|it| it.number == via && it.detour.is_none());
                vias.any(|via| self.detours_of(via).onward.len() < MOST_ONWARD)
            };
            self.posts[place].detour = match post.detour {
                Some(detour) if now < detour.since + TRIAL => Some(detour),
                Some(detour) => {
                    let holds = post.detoured_haul().is_some()
                        && post.lead() < floor + WORTHWHILE
                        && straight(post) > floor;
                    holds.then_some(detour)
                }
                None if straight(post) > floor + WORTHWHILE && self.detours_of(post).onward.is_empty() => {
                    best.filter(has_room).map(|(_, via)| Detour { via, key: self.rng.random(), since: now })
                }
                None => None,
            };
        }
    }
}
