//! Looks at each peer in turn, and sooner when something has changed, and tells the posts what follows.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_distance::Estimator;
use evencast_types::{Instant, NodeId};

use super::search::{Nearest, Search, Terms};
use super::seat::{Placing, Seat};
use super::{Fleet, TICK};
use crate::context::Context;
use crate::crypto::Suite;
use crate::post::Standing;
use crate::post::clock::micros;
use crate::post::message::{Duty, Leg, Serve};
use crate::post::status::is_many;

const LAP: Duration = Duration::from_secs(1);
/// A fleet becomes dense above the second share of peers with a host near them, and stays so above the
/// first. Colluders are too few to span the two.
const DENSE_PERCENT: (usize, usize) = (64, 80);
/// The owner's figure falls short if its session takes twice as long, and this much more.
const SHORTFALL_US: u32 = 10_000;
const REVIEWS_PER_TURN: usize = 48;
/// A scout gives way after this many probes' time, and this long.
const PATIENCE: (f64, Duration) = (4.0, Duration::from_secs(5));

impl<S: Suite> Fleet<S> {
    pub(super) fn go_on_with_lap(&mut self, now: Instant, context: &Context) {
        let step = (self.seats.len() * TICK.as_millis() as usize).div_ceil(LAP.as_millis() as usize);
        let end = self.seats.len().min(self.lap + step);
        (self.lap..end).for_each(|index| self.stir(now, NodeId(index as u16)));
        self.lap = if end < self.seats.len() { end } else { 0 };
        if self.lap != 0 {
            return;
        }
        self.plan_detours(now);
        let holds_for_many = |test: fn(&Search) -> bool| {
            is_many(self.seats.iter().filter(|seat| test(&seat.search)).count(), self.seats.len())
        };
        (self.is_searching, self.is_sounding) =
            (holds_for_many(Search::is_under_way), holds_for_many(Search::is_sounding));
        let placed = || self.seats.iter().filter(|seat| seat.own_us.is_some());
        let least_percent = if self.is_dense { DENSE_PERCENT.0 } else { DENSE_PERCENT.1 };
        self.is_dense = self.posts.iter().any(|post| !post.is_joining)
            && placed().filter(|seat| seat.placing.is_near).count() * 100 > placed().count() * least_percent;
        let mut has_joined = false;
        for post in self.posts.iter_mut().filter(|post| post.is_joining && post.standing == Standing::Fit) {
            let prospect = post.prospect();
            let awaits = |seat: &Seat| {
                seat.own_us.is_some()
                    && seat.search.awaits(&prospect, &self.geometry, seat.bearing_us(), seat.placing.leg_us)
            };
            // It waits a lap more, in which its peers come to hear it.
            post.joins_at =
                if self.seats.iter().any(awaits) { Instant::NEVER } else { post.joins_at.min(now + LAP) };
            post.is_joining = now < post.joins_at;
            has_joined |= !post.is_joining;
        }
        if has_joined {
            self.stir_all(now, context);
        }
    }

    pub(super) fn review_some(&mut self, now: Instant, context: &mut Context, estimator: &dyn Estimator) {
        let prospects: Vec<_> = self.posts.iter().map(|post| post.prospect()).collect();
        let patience = Duration::try_from_secs_f64(PATIENCE.0 / self.probes_per_s).unwrap_or_default();
        let roster = context.roster.clone();
        let (plan, geometry) = (std::mem::take(&mut self.plan), std::mem::take(&mut self.geometry));
        let terms = Terms {
            now,
            roster: &roster,
            plan: &plan,
            is_dense: self.is_dense,
            is_searching: self.is_searching,
            posts: &prospects,
            geometry: &geometry,
            patience: patience + PATIENCE.1,
        };
        for _ in 0..REVIEWS_PER_TURN {
            let Some(peer) = self.stirred.pop_first() else { break };
            let placing = self.place(&terms, context, estimator, peer);
            self.settle(now, context, peer, placing);
            self.tell(now, context, peer);
        }
        (self.plan, self.geometry) = (plan, geometry);
    }

    fn place(
        &mut self,
        terms: &Terms<'_>,
        context: &Context,
        estimator: &dyn Estimator,
        peer: NodeId,
    ) -> Placing {
        let is_up = context.is_up(peer) && !terms.posts.is_empty();
        let lead = is_up.then(|| estimator.lead(peer)).flatten();
        let own_us = estimator.one_way(peer).map(micros).filter(|&us| us > 0 && lead.is_some());
        let neighbours =
            if own_us.is_none() && is_up { self.neighbours(context, peer) } else { Nearest::new() };
        let seat = &mut self.seats[peer.index()];
        if lead.is_some() && seat.lead != lead {
            seat.search.begin_again();
            seat.lead = lead;
        }
        seat.own_us = own_us;
        seat.falls_short = own_us
            .zip(context.peers[peer.index()].rtt())
            .is_some_and(|(us, rtt)| micros(rtt / 2) > 2 * us + SHORTFALL_US);
        match own_us {
            Some(us) => seat.place(
                terms,
                peer,
                Leg { us, is_lopsided: estimator.is_lopsided(peer), is_rough: false },
                &mut self.rng,
            ),
            None if terms.posts.iter().any(|post| !post.is_joining) => {
                seat.place_beside(terms, neighbours, &mut self.rng)
            }
            None => {
                Placing { most_credit_us: u32::MAX, ..seat.place_beside(terms, neighbours, &mut self.rng) }
            }
        }
    }

    /// The posts of most of those who name the same locality as `peer`, and are about as far from here.
    fn neighbours(&self, context: &Context, peer: NodeId) -> Nearest {
        let known = &context.peers[peer.index()];
        let near = if known.guest.reach_us > 0 { known.guest.host } else { peer };
        let locality = context.peers.get(near.index()).and_then(|it| it.locality);
        let distance_us = micros(context.rtt(peer) / 2);
        let mut votes = BTreeMap::<&Nearest, usize>::new();
        for (seat, other) in self.seats.iter().zip(&context.peers) {
            let fits = |own_us: u32| own_us.abs_diff(distance_us) <= distance_us / 4 + 5000;
            if locality.is_some() && other.locality == locality && seat.own_us.is_some_and(fits) {
                *votes.entry(&seat.ready).or_default() += 1;
            }
        }
        votes.into_iter().max_by_key(|(_, count)| *count).map(|(posts, _)| posts.clone()).unwrap_or_default()
    }

    /// Keeps the counts, and the owner's own audience, in step with a peer's new placing.
    fn settle(&mut self, now: Instant, context: &mut Context, peer: NodeId, placing: Placing) {
        let seat = &mut self.seats[peer.index()];
        let old = std::mem::replace(&mut seat.placing, placing);
        old.lateness.iter().for_each(|&cause| self.late[cause as usize] -= 1);
        placing.lateness.iter().for_each(|&cause| self.late[cause as usize] += 1);
        if old.server != placing.server {
            seat.since = now;
            for post in &mut self.posts {
                post.peers += usize::from(Some(post.number) == placing.server);
                post.peers -= usize::from(Some(post.number) == old.server);
            }
        }
        context.set_most_credit(peer, placing.server.is_none().then_some(placing.most_credit_us));
    }

    fn tell(&mut self, now: Instant, context: &mut Context, peer: NodeId) {
        let seat = &mut self.seats[peer.index()];
        if !self.posts.is_empty() && context.is_up(peer) {
            seat.grants.announce(now);
        }
        if let Some(frame) = seat.grants.poll_frame(now) {
            context.send(peer, &frame);
        }
        let before = std::mem::take(&mut seat.involved);
        seat.involved = seat.search.timers().chain(seat.grants.posts()).collect();
        let known = &context.peers[peer.index()];
        for post in &mut self.posts {
            let is_involved = seat.involved.contains(&post.number);
            let Some(link) = post.link.as_mut().filter(|_| is_involved || before.contains(&post.number))
            else {
                continue;
            };
            let grant = seat.grants.get(post.number);
            let serve = Serve {
                most_credit_us: seat.placing.most_credit_us,
                locality: known.locality,
                guest: (known.guest.host, known.guest.reach_us),
                bypasses: seat.bypasses,
            };
            let duty = Duty {
                lead: seat.lead.clone().filter(|_| is_involved && seat.own_us.is_some()),
                key: grant.map(|grant| grant.key),
                knock: grant.is_some_and(|grant| !grant.is_heard),
                serve: (seat.placing.server == Some(post.number)).then_some(serve),
            };
            link.table.set(peer, duty);
        }
    }
}
