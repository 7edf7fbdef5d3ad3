//! Answers to operators' queries.

use std::collections::VecDeque;
use std::net::SocketAddrV4;
use std::time::Duration;

use evencast_api::{Link, Query};
use evencast_proto::fairness::Reach;
use evencast_proto::fairness::Standing;
use evencast_proto::{Core, Health, LONGEST_RATION_WAIT, PeerInfo, Production, WireCosts};
use evencast_store::Log;
use evencast_types::{Instant, NodeId, Roster};

use crate::dispatch::Dispatch;
use crate::metrics;
use crate::presence::Presence;
use crate::shared::Shared;
use crate::status::{FairnessReport, PeerStatus, PublisherStanding, Recent, SocketCounters, Status, Totals};
use crate::tape::{Tape, TapeStatus};

const SAMPLE_PERIOD: Duration = Duration::from_millis(100);
/// Beyond its hold, this covers an order's wait for its batch, the disk and the calendar.
pub const HOLD_MARGIN: Duration = Duration::from_millis(100);
const RECENT: Duration = Duration::from_secs(10);

pub struct View<'a> {
    pub now: Instant,
    pub me: NodeId,
    pub roster: &'a Roster,
    pub core: &'a Core<Production, Log>,
    pub dispatch: &'a Dispatch,
    pub shared: &'a Shared,
    pub tape: &'a Tape,
    pub sockets: &'a SocketCounters,
    pub presence: &'a Presence,
    pub health: Health,
    pub connections: usize,
    pub subscribers: usize,
}

impl View<'_> {
    /// The core says only that a peer has been up. The second value is whether its path is too narrow.
    fn peer(&self, id: NodeId) -> Option<(PeerInfo, bool)> {
        let (info, reach) = (self.core.peer(id)?, self.presence.reach(id));
        let is_narrow = info.up && reach == Reach::Narrow;
        let up = info.up && reach == Reach::Whole;
        Some((PeerInfo { up, other_wire: info.other_wire.filter(|_| !up), ..info }, is_narrow))
    }
}

/// Samples wait here until every order that they could have counted has had its instant.
#[derive(Default)]
pub struct Embargo<T> {
    held: VecDeque<(Instant, T)>,
    released: T,
}

impl<T> Embargo<T> {
    pub fn hold(&mut self, until: Instant, sample: T) {
        self.held.push_back((until, sample));
    }

    pub fn latest(&mut self, now: Instant) -> &T {
        while let Some((_, sample)) = self.held.pop_front_if(|(until, _)| *until <= now) {
            self.released = sample;
        }
        &self.released
    }
}

/// Whatever in a status can move for an order before its instant.
#[derive(Default)]
struct Sample {
    totals: Totals,
    /// They are learnt from the copies to far peers, which leave first.
    costs: Option<WireCosts>,
    /// It allows for the delays of this node's latest notices.
    hold: Duration,
    /// Received and sent. The clerks pass batches on while those are held.
    tape_bytes: [u64; 2],
    /// By each post's address, how early it had its latest batch.
    posts_held_us: Vec<(SocketAddrV4, u32)>,
}

/// How long after a node has heard of an order, from a trader or a peer, that may have its instant. A batch that
/// closes a few milliseconds late misses its auction, and waits for the next.
fn longest_lead(roster: &Roster, hold: Duration) -> Duration {
    roster.rules().max_delay.max(hold + LONGEST_RATION_WAIT) + 2 * roster.tape().auction + HOLD_MARGIN
}

pub struct Reporter {
    started: Instant,
    next_sample: Instant,
    samples: Embargo<Sample>,
    /// The totals at the starts of the last two spans of `RECENT`, and when this span ends.
    earlier: [Totals; 2],
    span_end: Instant,
}

impl Reporter {
    pub fn new(now: Instant) -> Self {
        Self {
            started: now,
            next_sample: now,
            samples: Embargo::default(),
            earlier: Default::default(),
            span_end: now,
        }
    }

    /// Cheap unless a sample is due. It asks for no wake-up of its own.
    pub fn sample(&mut self, view: &View<'_>, link: &Link) {
        if view.now < self.next_sample {
            return;
        }
        self.next_sample = view.now + SAMPLE_PERIOD;
        let (sender, lateness) = view.dispatch.outgoing().sender.counters();
        let dropped = view.shared.wire.socket.dropped().unwrap_or(0).wrapping_add(view.tape.dropped());
        let totals = Totals {
            protocol: view.core.counters().clone(),
            sender,
            sending_threads: view.dispatch.outgoing().sender.threads(),
            lateness,
            sockets: SocketCounters { datagrams_dropped_by_kernel: dropped.into(), ..view.sockets.clone() },
            log: view.core.store().reader().stats(),
            api: link.counters(),
            usage: Some(link.usage()),
        };
        let latest = &self.samples.latest(view.now).totals;
        if view.now >= self.span_end {
            self.earlier = [std::mem::take(&mut self.earlier[1]), latest.clone()];
            self.span_end = view.now + RECENT;
        }
        let sample = Sample {
            totals,
            costs: Some(view.dispatch.outgoing().sender.costs()),
            hold: view.core.hold(),
            tape_bytes: view.tape.bytes(),
            posts_held_us: view.core.posts_held_us().collect(),
        };
        self.samples.hold(view.now + longest_lead(view.roster, sample.hold), sample);
    }

    pub fn answer(&mut self, view: &View<'_>, query: Query) -> String {
        match query {
            Query::Status => serde_json::to_string(&self.status(view)),
            Query::Peers => serde_json::to_string(&peers(view)),
            Query::Fairness => serde_json::to_string(&fairness(view)),
            Query::Sites => serde_json::to_string(&view.core.sites()),
            Query::Metrics => return metrics::render(&self.status(view)),
        }
        .expect("these types have only string keys")
    }

    fn status(&mut self, view: &View<'_>) -> Status {
        let View { now, me, roster, core, .. } = *view;
        let peers = || roster.ids().iter().copied().filter(|&id| id != me);
        let estimates = || peers().filter_map(|id| core.estimator().one_way(id));
        let sample = self.samples.latest(now);
        let ([bytes_received, bytes_sent], mut fleet) = (sample.tape_bytes, core.fleet());
        for post in &mut fleet.posts {
            post.held_us = sample.posts_held_us.iter().find(|it| it.0 == post.address).map(|it| it.1);
        }
        Status {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            release: Some(view.core.release()),
            wire: Some(view.core.wire()),
            venue: roster.name().to_owned(),
            node: me,
            name: roster.member(me).map(|member| member.name.clone()),
            uptime_s: (now - self.started).as_secs(),
            health: view.health,
            claim: core.claim(),
            degraded_because: core.reasons().map(|reason| reason.to_string()).collect(),
            serves_peers_late: core.serves_peers_late(),
            spread: core.spread(),
            fetching: Some(core.is_fetching()),
            members_barred: roster
                .ids()
                .iter()
                .filter(|&&id| core.peer(id).is_some_and(|it| it.barred))
                .count(),
            served: core.estimator().verdict(me),
            arrivals: core.fairness(now),
            members: roster.ids().len(),
            members_surveyed: roster
                .ids()
                .iter()
                .filter(|&&id| evencast_estimator::is_surveyed(roster, id))
                .count(),
            // A removed node's sessions are dead, though no echo has yet shown that.
            peers_up: peers()
                .filter_map(|id| view.peer(id))
                .filter(|(info, _)| info.up && roster.member(me).is_some())
                .count(),
            peers_narrow: peers().filter_map(|id| view.peer(id)).filter(|&(_, is_narrow)| is_narrow).count(),
            peers_on_other_wire: peers().filter_map(|id| view.peer(id)?.0.other_wire).count(),
            peers_estimated: estimates().count(),
            farthest_one_way_us: estimates().max().unwrap_or_default().as_micros() as u64,
            roster_number: view.shared.roster_number.load().as_deref().copied(),
            roster_passed_on: view.shared.roster_passed_on.load().as_deref().copied(),
            moved_to: view.shared.moved_to.load().as_deref().copied(),
            roster_alarm: view.shared.roster_alarm.load().as_deref().cloned(),
            roster_error: view.shared.roster_error.load().as_deref().cloned(),
            tokens_digest: view.shared.tokens_digest.load().as_deref().cloned(),
            config_error: view.shared.config_error.load().as_deref().cloned(),
            certificate_expiry_s: view.shared.certificate_expiry_s.load().as_deref().copied(),
            tape: TapeStatus { bytes_received, bytes_sent, ..view.tape.status(sample.hold) },
            oldest: **view.shared.oldest.load(),
            fleet,
            posts_error: view.shared.posts_error.load().as_deref().cloned(),
            costs: sample.costs.unwrap_or_else(|| view.dispatch.outgoing().sender.costs()),
            connections: view.connections,
            subscribers: view.subscribers,
            recent: Recent::between(&self.earlier[0], &sample.totals),
            totals: sample.totals.clone(),
        }
    }
}

fn fairness(&View { now, me, roster, core, .. }: &View<'_>) -> FairnessReport {
    let name = |id: NodeId| roster.member(id).map_or_else(|| id.to_string(), |member| member.name.clone());
    let named = |standing: Standing| PublisherStanding { name: name(standing.publisher), standing };
    let publishers = core.standings(now).into_iter().map(named).collect();
    FairnessReport {
        venue: roster.name().to_owned(),
        node: me,
        name: name(me),
        summary: core.fairness(now),
        publishers,
    }
}

fn peers(view: &View<'_>) -> Vec<PeerStatus> {
    let peers = view.roster.members().filter(|member| member.id != view.me);
    peers
        .filter_map(|member| {
            let (info, narrow) = view.peer(member.id)?;
            Some(PeerStatus {
                id: member.id,
                name: member.name.clone(),
                address: member.address,
                info,
                narrow,
                post: view
                    .core
                    .post_for(member.id)
                    .map(|(name, credit)| (name.to_owned(), credit.as_micros() as u64)),
                verdict: view.core.verdict(member.id),
            })
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sample_shows_only_once_its_hold_has_ended() {
        let mut embargo = Embargo::default();
        for (until, sample) in [(10, 1), (20, 2), (30, 3)] {
            embargo.hold(Instant::from_nanos(until), sample);
        }
        assert_eq!([9, 10, 19, 35, 99].map(|now| *embargo.latest(Instant::from_nanos(now))), [0, 1, 1, 3, 3]);
    }
}
