//! How well a fleet serves.

use std::time::Duration;

use evencast_types::{Instant, NodeId};

use super::Fleet;
use super::outpost::Outpost;
use super::search::METRO_US;
use super::ward::Lateness;
use crate::context::Context;
use crate::crypto::Suite;
use crate::post::clock::micros;
use crate::post::status::is_many;
use crate::post::{Fitness, FleetStatus, PostStatus};

/// Colluders can make themselves late, so a fleet is degraded for that only past one peer in this many.
const DIM_PARTS: usize = 4;

impl<S: Suite> Fleet<S> {
    /// A post that is out is no fault while a spare stands beside it.
    pub(super) fn finds_fault(&self, now: Instant) -> bool {
        let has_spare = |out: &Outpost<S>| {
            let fit =
                self.posts.iter().filter(|it| it.standing == Fitness::Fit && !it.is_set_aside(self.is_dense));
            fit.filter(|post| post.number != out.number)
                .filter_map(|post| self.geometry.between_us(post.number, out.number))
                .any(|us| us <= METRO_US)
        };
        let is_at_fault = |post: &Outpost<S>| match post.serves() {
            true => post.is_impaired() || post.sends_late(),
            false => {
                let is_awaited = post.is_joining && post.is_replacement;
                (post.is_out(now) || is_awaited || post.is_set_aside(self.is_dense)) && !has_spare(post)
            }
        };
        self.posts.iter().any(is_at_fault) || (self.has_posts() && !self.clock.state().is_tight())
    }

    /// Some host cannot do its part. The owner sees that by itself, so no member can feign it. A post that only sends late
    /// does not count: its batches may have come late, and only further batches can clear it.
    pub(super) fn finds_ailment(&self) -> bool {
        let ails =
            |post: &Outpost<S>| !post.is_joining && (post.standing != Fitness::Fit || post.is_impaired());
        is_many(self.left_peers, self.wards.len()) || self.posts.iter().any(ails)
    }

    /// How many peers it does not serve on time over a short leg. Those that may only be hiding count while it ails.
    pub fn missed(&self) -> usize {
        let late = |causes: &[Lateness]| causes.iter().map(|&cause| self.late[cause as usize]).sum::<usize>();
        let far = late(&[Lateness::Far, Lateness::Lopsided, Lateness::Unlisted]).max(self.far_peers);
        let slow = self.posts.iter().filter(|post| post.is_impaired()).map(|post| post.peers);
        let unserved =
            if self.is_ailing { late(&[Lateness::Fault, Lateness::Rough, Lateness::Unreached]) } else { 0 };
        far + slow.sum::<usize>() + unserved + self.left_peers
    }

    pub fn serving_posts(&self) -> usize {
        self.posts.iter().filter(|post| post.serves()).count()
    }

    pub fn is_degraded(&self, context: &Context) -> bool {
        self.has_fault
            || is_many(
                self.late[Lateness::Fault as usize] + self.late[Lateness::Far as usize],
                context.peer_count(),
            )
            || is_many(self.late[Lateness::Rough as usize], context.peer_count())
            || self.late.iter().sum::<usize>() * DIM_PARTS > context.peer_count()
    }

    /// Whether `peer` is late because its leg is longer than the fleet credits.
    pub fn is_capped(&self, peer: NodeId) -> bool {
        let lateness = self.wards.get(peer.index()).and_then(|ward| ward.placing.lateness);
        matches!(lateness, Some(Lateness::Far | Lateness::Fault | Lateness::Lopsided | Lateness::Unlisted))
    }

    /// Whether the fleet itself bears out that `peer` is late: by what it credits, or by the echoes that its post hears,
    /// which no busy node delays.
    pub fn has_cause(&self, peer: NodeId) -> bool {
        self.wards.get(peer.index()).is_some_and(|ward| {
            ward.placing.lateness.is_some()
                || ward.placing.server.and_then(|post| ward.search.echo_us(post)).is_some()
        })
    }

    /// The post that serves `peer`, and what it credits.
    pub fn server(&self, peer: NodeId) -> Option<(&str, Duration)> {
        let placing = self.wards.get(peer.index())?.placing;
        let post = self.posts.iter().find(|post| Some(post.number) == placing.server)?;
        Some((
            &post.delegation.name,
            Duration::from_micros(placing.leg_us.min(placing.most_credit_us).into()),
        ))
    }

    pub fn held_us(&self) -> impl Iterator<Item = (std::net::SocketAddrV4, u32)> {
        self.posts.iter().filter_map(|post| Some((post.delegation.address, post.pulse?.held_us?)))
    }

    pub fn status(&self, context: &Context) -> FleetStatus {
        let known = || (0..).map(NodeId).zip(&self.wards).filter(|(peer, _)| context.is_up(*peer));
        let placings = || known().map(|(_, ward)| ward.placing);
        let posts = self.posts.iter().map(|post| {
            let served = || placings().filter(|placing| placing.server == Some(post.number));
            PostStatus {
                name: post.delegation.name.clone(),
                address: post.delegation.address,
                standing: post.standing,
                joining: post.is_joining,
                neighbour: post.neighbour.and_then(|id| Some(context.roster.member(id)?.name.clone())),
                is_set_aside: post.is_set_aside(self.is_dense),
                expires_s: post.delegation.expires.as_nanos() / 1_000_000_000,
                clock: post.pulse.map(|pulse| pulse.clock).unwrap_or_default(),
                clock_moved_us: post.moved_ns / 1000,
                queue_us: post.queue().map_or(0, micros),
                haul_us: post
                    .pulse
                    .map(|it| post.detoured_haul().and(it.detour_ns).unwrap_or(it.haul_ns) / 1000),
                held_us: post.pulse.and_then(|it| it.held_us),
                peers: post.peers,
                stands_in_for: served().filter(|placing| placing.is_stand_in).count(),
                longest_leg_us: served().map(|placing| placing.leg_us).max().unwrap_or(0),
            }
        });
        let served_by = |test: fn(&Outpost<S>) -> bool| -> usize {
            self.posts.iter().filter(|post| test(post)).map(|post| post.peers).sum()
        };
        let own_peers = placings().filter(|placing| placing.server.is_none()).count();
        FleetStatus {
            posts: posts.collect(),
            clock: self.clock.state(),
            own_peers,
            late_for_a_clock: served_by(Outpost::has_loose_clock)
                + if self.has_posts() && !self.clock.state().is_tight() { own_peers } else { 0 },
            late_for_a_queue: served_by(|post| post.queue().is_some()),
            late_for_a_slow_post: served_by(Outpost::sends_late),
            late_for_a_fault: self.late[Lateness::Fault as usize],
            late_as_unlisted: self.late[Lateness::Unlisted as usize],
            late_as_unreached: self.late[Lateness::Unreached as usize],
            late_as_lopsided: self.late[Lateness::Lopsided as usize],
            late_as_far: self.late[Lateness::Far as usize],
            late_as_rough: self.late[Lateness::Rough as usize],
            ..FleetStatus::default()
        }
    }
}
