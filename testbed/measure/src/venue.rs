//! What the measures take from the model and the timeline, alike for both drivers.

use std::time::Duration;

use evencast_netmodel::{Change, Network};
use evencast_types::{Instant, NodeId};
use evencast_world::{Action, Venue};

use crate::estimates::EstimateErrors;
use crate::input::{Peer, Phase, Plan, Truth, Upset};
use crate::meter::Meter;
use crate::report::Report;

/// When a node has "finished joining" is fixed here, by the product's own targets, so that no node's
/// account of itself decides whether it is measured.
const TIME_TO_JOIN: Duration = Duration::from_secs(180);
const TIME_TO_RETURN: Duration = Duration::from_secs(5);

impl Truth for Network {
    fn one_way(&self, from: NodeId, to: NodeId) -> Duration {
        Duration::from_nanos(self.one_way_ns(from.into(), to.into()))
    }

    fn copy(&self, from: NodeId, to: NodeId, key: u64) -> Option<Duration> {
        self.carry(from.into(), to.into(), key).map(|trip| Duration::from_nanos(trip.delay_ns))
    }

    fn is_behind_queue(&self, node: NodeId) -> bool {
        self.has_queue_before(node.into())
    }
}

const BUSY_SHARE: f64 = 0.01;
const NOTICEABLE_LINK: Duration = Duration::from_micros(500);

impl Plan {
    /// `origin` is when the venue's timeline starts.
    pub fn of(venue: &Venue, origin: Instant, keep_leads: bool) -> Self {
        let network = &venue.network;
        let roster = venue.roster();
        let is_late_by_its_link = |node: NodeId| {
            let link =
                Duration::from_nanos(network.router(network.host(node.into()).router).uplink_ns.into());
            let note = roster.note_on(node);
            link > note.and_then(|note| note.last_link).unwrap_or_default() + NOTICEABLE_LINK
                && note.is_none_or(|note| note.anchors.is_empty())
        };
        let obstacle = |node: NodeId| {
            let of_router = network.obstacle(node.into()).map(|obstacle| obstacle.name());
            of_router
                .or_else(|| is_late_by_its_link(node).then_some("long last link that is not vouched for"))
        };
        let at = |since_ns| origin + Duration::from_nanos(since_ns);
        let mut upsets = vec![Vec::new(); network.hosts().len()];
        let mut outward_ns: Vec<_> = network.host_ids().map(|host| network.outward_queue_ns(host)).collect();
        let mut inward: Vec<_> = network.host_ids().map(|host| network.has_queue_before(host)).collect();
        for event in &venue.events {
            let Action::Network(change) = &event.action else { continue };
            let upset = Upset { at: at(event.at_ns), is_queue: matches!(change, Change::Queue { .. }) };
            for host in network.hosts_upset_by(change) {
                upsets[host.index()].push(upset);
                if let Change::Queue { up_ns, down_ns, .. } = *change {
                    inward[host.index()] |= down_ns > 0;
                    outward_ns[host.index()] = outward_ns[host.index()].max(up_ns);
                }
            }
        }
        let peer = |node: NodeId| Peer {
            barred: roster.member(node).is_some() && roster.bars(node),
            busy: venue.shares.get(node.index()).is_some_and(|&share| share >= BUSY_SHARE),
            shares_queue: network.is_behind_a_queue(node.into())
                || upsets[node.index()].iter().any(|it| it.is_queue),
            has_inward_queue: inward[node.index()],
            outward_queue: Duration::from_nanos(outward_ns[node.index()].into()),
            upsets: upsets[node.index()].clone(),
            city: network.city_name(network.city_of(node.into())).into(),
            is_untimed: false,
            colluder: venue.colludes[node.index()],
            access: Duration::from_nanos(network.host(node.into()).access_ns.into()),
            obstacle: obstacle(node).map(String::from),
            prompt: network.answers_promptly(node.into()),
        };
        let phase = |phase: &evencast_world::Phase| Phase {
            name: phase.name.clone(),
            span: at(phase.from_ns)..at(phase.to_ns),
        };
        let fleet =
            |owner| venue.posts.iter().filter(|post| post.owner == owner).map(|post| post.id()).collect();
        let borrows =
            |&node: &NodeId| venue.has_lenders() && (venue.lenders.is_empty() || peer(node).shares_queue);
        Self {
            peers: venue.ids().map(peer).collect(),
            span: origin..at(venue.duration_ns),
            phases: venue.phases.iter().map(phase).collect(),
            expected_orders: venue.orders.len() as u64,
            keep_leads,
            borrowers: venue.ids().filter(borrows).collect(),
            fleets: venue.owners().into_iter().map(|owner| (owner, fleet(owner))).collect(),
        }
    }
}

impl Meter {
    /// Those who join later start out absent.
    pub fn for_venue(plan: Plan, venue: &Venue) -> Self {
        let mut meter = Self::new(plan);
        venue.ids().skip(venue.founders).for_each(|joiner| meter.leave(joiner, Instant::ZERO));
        meter
    }

    /// Tell it each action of the timeline, in order. A node behind a partition is still up, and counts.
    pub fn apply(&mut self, action: &Action, at: Instant) {
        match *action {
            Action::Leave(node)
            | Action::Kill(node)
            | Action::Pause(node)
            | Action::DiskFull { node, full: true } => self.leave(node, at),
            Action::Restart { node, .. } | Action::Resume(node) | Action::DiskFull { node, full: false } => {
                self.leave(node, at);
                self.come_back(node, at + TIME_TO_RETURN);
            }
            Action::Join(node) => self.come_back(node, at + TIME_TO_JOIN),
            Action::Network(
                Change::Route { .. } | Change::MoveSubnet { .. } | Change::MoveAddress { .. },
            ) => self.routes_changed(),
            Action::Network(_) | Action::Attack(_) | Action::ClockStep { .. } | Action::Post { .. } => {}
        }
    }
}

impl EstimateErrors {
    /// `peer` describes `to`.
    pub fn add_in(
        &mut self,
        network: &Network,
        from: NodeId,
        to: NodeId,
        peer: &Peer,
        estimate: Option<Duration>,
    ) {
        let (from, to) = (from.into(), to.into());
        let round_trip = Duration::from_nanos(2 * network.last_router_ns(from, to));
        self.add(peer, estimate, round_trip, Duration::from_nanos(network.oracle_ns(from, to)));
    }
}

impl Report {
    /// Adds the options and the network's values to the parameters.
    pub fn describe(&mut self, venue: &Venue) {
        self.parameters.extend(venue.parameters().into_iter().map(|(name, value)| (name, value.into())));
    }
}
