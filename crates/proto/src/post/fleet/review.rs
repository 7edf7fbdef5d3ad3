//! Looks at each peer in turn, and sooner when something has changed, and tells the posts what follows.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_distance::Estimator;
use evencast_types::{Instant, NodeId};

use super::search::{Nearest, Search, Terms};
use super::ward::{Placing, Ward};
use super::{Fallback, Fleet, TICK};
use crate::context::Context;
use crate::crypto::Suite;
use crate::post::Fitness;
use crate::post::clock::micros;
use crate::post::message::{Duty, Leg, Serve};
use crate::post::status::is_many;

const LAP: Duration = Duration::from_secs(1);
/// The owner's figure falls short if its session takes twice as long, and this much more.
const SHORTFALL_US: u32 = 10_000;
const REVIEWS_PER_TURN: usize = 48;
/// A scout gives way after this many probes' time, and this long.
const PATIENCE: (f64, Duration) = (4.0, Duration::from_secs(5));

impl<S: Suite> Fleet<S> {
    pub(super) fn go_on_with_lap(&mut self, now: Instant, context: &Context) {
        let step = (self.wards.len() * TICK.as_millis() as usize).div_ceil(LAP.as_millis() as usize);
        let end = self.wards.len().min(self.lap + step);
        (self.lap..end).for_each(|index| self.stir(now, NodeId(index as u16)));
        self.lap = if end < self.wards.len() { end } else { 0 };
        if self.lap != 0 {
            return;
        }
        self.review_sites(context);
        self.plan_detours(now);
        let holds_for_many = |test: fn(&Search) -> bool| {
            is_many(self.wards.iter().filter(|ward| test(&ward.search)).count(), self.wards.len())
        };
        (self.is_searching, self.is_sounding) =
            (holds_for_many(Search::is_under_way), holds_for_many(Search::is_sounding));
        self.judge_density(context);
        let mut has_joined = false;
        for post in self.posts.iter_mut().filter(|post| post.is_joining && post.standing == Fitness::Fit) {
            let prospect = post.prospect(self.is_dense);
            let awaits = |ward: &Ward| {
                ward.is_timed
                    && ward.search.awaits(&prospect, &self.geometry, ward.bearing_us(), ward.placing.leg_us)
            };
            // It waits a lap more, in which its peers come to hear it.
            post.joins_at =
                if self.wards.iter().any(awaits) { Instant::NEVER } else { post.joins_at.min(now + LAP) };
            post.is_joining = now < post.joins_at;
            has_joined |= !post.is_joining;
        }
        if has_joined {
            self.stir_all(now, context);
        }
    }

    pub(super) fn review_some(&mut self, now: Instant, context: &mut Context, estimator: &dyn Estimator) {
        let prospects: Vec<_> = self.posts.iter().map(|post| post.prospect(self.is_dense)).collect();
        let patience = Duration::try_from_secs_f64(PATIENCE.0 / self.probes_per_s).unwrap_or_default();
        let roster = context.roster.clone();
        let (plan, geometry) = (std::mem::take(&mut self.plan), std::mem::take(&mut self.geometry));
        let terms = Terms {
            now,
            roster: &roster,
            plan: &plan,
            is_dense: self.is_dense,
            is_surely_dense: self.is_dense && self.was_dense && plan.fallback == Fallback::Late,
            is_searching: self.is_searching,
            own_queue_us: micros(self.own_queue),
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
        let is_timed = lead.is_some();
        let mut neighbours = Nearest::new();
        if is_up && !is_timed {
            neighbours = self.wards[peer.index()].search.closest(terms.posts);
            if neighbours.is_empty() {
                neighbours = self.neighbours(context, peer);
            }
        }
        let ward = &mut self.wards[peer.index()];
        let address = terms.roster.member(peer).map(|it| *it.address.ip());
        if lead.is_some() && (&ward.lead, ward.address) != (&lead, address) {
            ward.search.begin_again(ward.address.is_some() && ward.address != address);
            (ward.lead, ward.address) = (lead, address);
        }
        (ward.is_timed, ward.own_us) = (is_timed, own_us);
        let session_us = context.peers[peer.index()].rtt().map(|rtt| micros(rtt / 2));
        ward.shortfall_us =
            session_us.filter(|&way_us| own_us.is_some_and(|us| way_us > 2 * us + SHORTFALL_US));
        if is_timed {
            let own = own_us.map(|us| Leg { us, is_lopsided: estimator.is_lopsided(peer), is_rough: false });
            return ward.place(terms, peer, own, &mut self.rng);
        }
        let placing = ward.place_beside(terms, neighbours, &mut self.rng);
        if terms.has_fleet() { placing } else { Placing { most_credit_us: u32::MAX, ..placing } }
    }

    /// The posts of most of those who name the same locality as `peer`, and are about as far from here.
    fn neighbours(&self, context: &Context, peer: NodeId) -> Nearest {
        let known = &context.peers[peer.index()];
        let near = if known.guest.reach_us > 0 { known.guest.host } else { peer };
        let locality = context.peers.get(near.index()).and_then(|it| it.locality);
        let distance_us = micros(context.rtt(peer) / 2);
        let mut votes = BTreeMap::<&Nearest, usize>::new();
        for (ward, other) in self.wards.iter().zip(&context.peers) {
            let fits = |own_us: u32| own_us.abs_diff(distance_us) <= distance_us / 4 + 5000;
            if locality.is_some() && other.locality == locality && ward.own_us.is_some_and(fits) {
                *votes.entry(&ward.ready).or_default() += 1;
            }
        }
        votes.into_iter().max_by_key(|(_, count)| *count).map(|(posts, _)| posts.clone()).unwrap_or_default()
    }

    /// Keeps the counts, and the owner's own audience, in step with a peer's new placing.
    fn settle(&mut self, now: Instant, context: &mut Context, peer: NodeId, placing: Placing) {
        let ward = &mut self.wards[peer.index()];
        let old = std::mem::replace(&mut ward.placing, placing);
        old.lateness.iter().for_each(|&cause| self.late[cause as usize] -= 1);
        placing.lateness.iter().for_each(|&cause| self.late[cause as usize] += 1);
        if old.server != placing.server {
            ward.since = now;
            for post in &mut self.posts {
                post.peers += usize::from(Some(post.number) == placing.server);
                post.peers -= usize::from(Some(post.number) == old.server);
            }
        }
        context.set_most_credit(peer, placing.server.is_none().then_some(placing.most_credit_us));
        context.peers[peer.index()].post_landing_us = self.landing_us(context, peer);
    }

    /// The part of a post's way to `peer` that it does not credit.
    fn landing_us(&self, context: &Context, peer: NodeId) -> Option<u32> {
        let ward = &self.wards[peer.index()];
        let (post, Placing { leg_us, most_credit_us, .. }) = (self.post(ward.placing.server?)?, ward.placing);
        let without_echo_us = || {
            let own_way_us = micros(context.peers[peer.index()].rtt()? / 2);
            Some(match ward.own_us.filter(|_| ward.search.is_timed_by(post.number)) {
                // Both have timed the same router, and what lies behind it is in both ways.
                Some(own_us) => leg_us.saturating_add(own_way_us.saturating_sub(own_us)),
                // No way is taken to be longer than the one through the owner.
                None => own_way_us.saturating_add(post.distance_us?),
            })
        };
        let way_us = ward.search.echo_us(post.number).or_else(without_echo_us)?;
        Some(way_us.max(leg_us) - leg_us.min(most_credit_us))
    }

    fn tell(&mut self, now: Instant, context: &mut Context, peer: NodeId) {
        let ward = &mut self.wards[peer.index()];
        if !self.posts.is_empty() && context.is_up(peer) {
            ward.grants.announce(now);
        }
        if let Some(frame) = ward.grants.poll_frame(now) {
            context.send(peer, &frame);
        }
        let before = std::mem::take(&mut ward.involved);
        ward.involved = ward.search.timers().chain(ward.grants.posts()).collect();
        let known = &context.peers[peer.index()];
        for post in &mut self.posts {
            let is_involved = ward.involved.contains(&post.number);
            let Some(channel) =
                post.channel.as_mut().filter(|_| is_involved || before.contains(&post.number))
            else {
                continue;
            };
            let grant = ward.grants.get(post.number);
            let serve = Serve {
                most_credit_us: ward.placing.most_credit_us,
                locality: known.locality,
                guest: (known.guest.host, known.guest.reach_us),
                bypasses: ward.bypasses,
            };
            let duty = Duty {
                lead: ward.lead.clone().filter(|_| is_involved && ward.is_timed),
                key: grant.map(|grant| grant.key),
                knock: grant.is_some_and(|grant| !grant.is_heard),
                serve: (ward.placing.server == Some(post.number)).then_some(serve),
            };
            channel.table.set(peer, duty);
        }
    }
}
