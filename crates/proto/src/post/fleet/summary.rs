//! How well a fleet serves, and where another post would help.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_distance::Estimator;
use evencast_types::NodeId;

use super::Fleet;
use super::search::METRO_US;
use super::seat::Lateness;
use crate::context::Context;
use crate::crypto::Suite;
use crate::post::clock::micros;
use crate::post::status::is_many;
use crate::post::{FleetStatus, Gap, PostStatus};

/// Colluders can make themselves late, so a fleet is degraded for that only past one peer in this many.
const DIM_PARTS: usize = 4;
const GAPS: usize = 5;

impl<S: Suite> Fleet<S> {
    pub fn is_degraded(&self, context: &Context) -> bool {
        self.late[Lateness::Fault as usize] > 0
            || is_many(self.late[Lateness::Rough as usize], context.peer_count())
            || self.late.iter().sum::<usize>() * DIM_PARTS > context.peer_count()
    }

    /// The post that serves `peer`, and what it credits.
    pub fn server(&self, peer: NodeId) -> Option<(&str, Duration)> {
        let placing = self.seats.get(peer.index())?.placing;
        let post = self.posts.iter().find(|post| Some(post.number) == placing.server)?;
        Some((
            &post.delegation.name,
            Duration::from_micros(placing.leg_us.min(placing.most_credit_us).into()),
        ))
    }

    pub fn status(&self, context: &Context, estimator: &dyn Estimator) -> FleetStatus {
        let seated = || (0..).map(NodeId).zip(&self.seats).filter(|(peer, _)| context.is_up(*peer));
        let placings = || seated().map(|(_, seat)| seat.placing);
        let posts = self.posts.iter().map(|post| {
            let served = || placings().filter(|placing| placing.server == Some(post.number));
            PostStatus {
                name: post.delegation.name.clone(),
                address: post.delegation.address,
                standing: post.standing,
                joining: post.is_joining,
                expires_s: post.delegation.expires.as_nanos() / 1_000_000_000,
                clock: post.pulse.map(|pulse| pulse.clock).unwrap_or_default(),
                haul_us: post
                    .detoured_haul()
                    .map(|it| micros(it).into())
                    .or(post.pulse.map(|pulse| pulse.haul_ns / 1000)),
                peers: post.peers,
                stands_in_for: served().filter(|placing| placing.is_stand_in).count(),
                longest_leg_us: served().map(|placing| placing.leg_us).max().unwrap_or(0),
            }
        });
        let leg_us = |peer: NodeId| match self.seats.get(peer.index()).map(|seat| seat.placing) {
            Some(placing) if placing.server.is_some() => placing.leg_us,
            _ => estimator.one_way(peer).map_or(0, micros),
        };
        FleetStatus {
            posts: posts.collect(),
            clock: self.clock.state(),
            own_peers: placings().filter(|placing| placing.server.is_none()).count(),
            late_for_a_fault: self.late[Lateness::Fault as usize],
            late_as_unlisted: self.late[Lateness::Unlisted as usize],
            late_as_unreached: self.late[Lateness::Unreached as usize],
            late_as_lopsided: self.late[Lateness::Lopsided as usize],
            late_as_far: self.late[Lateness::Far as usize],
            late_as_rough: self.late[Lateness::Rough as usize],
            gaps: gaps(context, context.roster.ids().iter().map(|&peer| (peer, leg_us(peer)))),
            ..FleetStatus::default()
        }
    }
}

/// The localities whose peers have the most leg between them. Peers name their own, so this only advises.
fn gaps(context: &Context, legs_us: impl Iterator<Item = (NodeId, u32)>) -> Vec<Gap> {
    let mut by_locality = BTreeMap::<NodeId, (NodeId, usize, u64)>::new();
    for (peer, leg_us) in legs_us {
        let last_link = context.roster.note_on(peer).and_then(|note| note.last_link).unwrap_or_default();
        if u128::from(leg_us) > u128::from(METRO_US) + last_link.as_micros() {
            let locality = context.peers[peer.index()].locality.unwrap_or(peer);
            let (_, peers, sum_us) = by_locality.entry(locality).or_insert((peer, 0, 0));
            (*peers, *sum_us) = (*peers + 1, *sum_us + u64::from(leg_us));
        }
    }
    let mut places: Vec<_> = by_locality.into_values().collect();
    places.sort_by_key(|(.., sum_us)| std::cmp::Reverse(*sum_us));
    let gap = |(near, peers, sum_us): (NodeId, usize, u64)| {
        let name = context.roster.member(near)?.name.clone();
        Some(Gap { near, name, peers, mean_leg_us: (sum_us / peers as u64) as u32 })
    };
    places.into_iter().filter_map(gap).take(GAPS).collect()
}
