//! Sends an audit's probes, at a pace that routers can answer.

use std::hash::BuildHasher;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use ipnet::Ipv4Net;
use rustc_hash::FxBuildHasher;

use super::audit::{ERROR_GAP, Turn};
use super::scouts::NEWS;
use super::ways::Target;
use super::{Listed, PATIENCE, Task};
use crate::Ttl;
use crate::probe::{Heard, Query};

/// A probe is awaited this long past the gateway's round trip, since a member that has moved may be as much farther.
const SPARE_WAIT: Duration = Duration::from_millis(350);
/// A moved control may answer at once while the others are flooded, so each flow gets this many tries before the next.
const TRIES_AT_A_FLOW: u16 = 128;
const ERRORS_AT_ONCE: u32 = 6;
/// Up to this depth, the ways to most members pass the same routers.
const SHARED_HOPS: Ttl = Ttl(6);
/// Controls lie in a block of this length, if the subnet is as wide.
const AROUND: u8 = 27;

/// The addresses that controls go to. They lie around the gateway, which is the last part of a subnet that could be
/// routed away, and if there is room not beside the member's. None is another member's, which may have moved too.
pub(super) fn control_addresses(
    member: Ipv4Addr,
    others: &[Ipv4Addr],
    prefix: Ipv4Net,
    gateway: Ipv4Addr,
) -> Vec<Ipv4Addr> {
    let beside = if prefix.prefix_len() <= AROUND { 3 } else { 0 };
    let around = Ipv4Net::new_assert(gateway, prefix.prefix_len().max(AROUND)).trunc();
    let is_usable = |it: &Ipv4Addr| {
        *it != gateway && !others.contains(it) && (it.to_bits() ^ member.to_bits()) >> beside != 0
    };
    let usable: Vec<_> = around.hosts().filter(is_usable).collect();
    if usable.is_empty() { vec![gateway] } else { usable }
}

impl Listed {
    pub(super) fn take_audit_turns(&mut self) {
        let now = self.now;
        while let Some((id, turn)) =
            self.screening.turns().filter(|it| it.1.due <= now).min_by_key(|it| it.1.due)
        {
            if self.take_audit_turn(id, turn).is_none() {
                self.end_audit(id);
            }
        }
    }

    /// When the turn's router will have an error to spare. Tries through a flood do not wait for one.
    fn spend_error(&mut self, turn: Turn, gateway: Ipv4Addr) -> Instant {
        if self.prober.is_backed_up() {
            return self.now + ERROR_GAP / 8;
        }
        if turn.misses > 0 {
            return self.now;
        }
        self.screening.spent.retain(|_, until| *until > self.now);
        let router = (turn.depth, Some(gateway).filter(|_| turn.depth > SHARED_HOPS));
        let spent = self.screening.spent.entry(router).or_insert(self.now);
        let at = *spent + ERROR_GAP - ERROR_GAP * ERRORS_AT_ONCE;
        if at <= self.now {
            *spent += ERROR_GAP;
        }
        at
    }

    /// `None` if the roster no longer lists the member's gateway.
    fn take_audit_turn(&mut self, id: NodeId, turn: Turn) -> Option<()> {
        let (member, site) = (self.roster.member(id)?.address, self.roster.site(id)?);
        let (prefix, gateway) = (site.prefix, site.gateway?);
        let (at, is_among_branches) = (self.spend_error(turn, gateway), self.routers_show_branches());
        let audit = self.screening.audits.get_mut(&id)?;
        if at > self.now {
            audit.put_off(turn, at);
            return Some(());
        }
        let place = self.places.get(&self.peers[id.index()].place?)?;
        // A flow is kept until it is answered, or a router that is short of errors would leave only the other branches
        // in the sample. After the first, one whose branch is silent makes way for the next.
        let nth = if turn.answered == 0 { 0 } else { turn.answered + turn.misses / TRIES_AT_A_FLOW };
        let to = match turn.target {
            Target::Member => *member.ip(),
            Target::Gateway => gateway,
            Target::Control => {
                let others = place.members.iter().filter_map(|&other| self.roster.member(other));
                let others: Vec<_> = others.map(|other| *other.address.ip()).collect();
                let controls = control_addresses(*member.ip(), &others, prefix, gateway);
                audit.controls = controls.len();
                controls[(usize::from(self.secret as u16) + usize::from(nth)) % controls.len()]
            }
        };
        // The member's own port passes any filter that its orders do. Each way's first flow is the same in every audit,
        // so that looking again gives chance no second try at a difference. The other flows try other branches.
        let query = match turn.target == Target::Member || turn.answered == 0 {
            true => Query::udp(SocketAddrV4::new(to, member.port())),
            false => {
                Query::closed_port(to, (FxBuildHasher.hash_one((self.secret, audit.began, nth)) >> 32) as u8)
            }
        };
        let rtt = place.gateway.get();
        (audit.gateway_rtt, audit.is_among_branches) = (rtt, is_among_branches);
        audit.slack = NEWS + self.census.widest(rtt.unwrap_or_default());
        audit.take(self.now, turn);
        let patience = rtt.map_or(PATIENCE, |rtt| rtt.whole() + SPARE_WAIT).min(PATIENCE);
        self.prober.send(self.now, query.at(turn.depth), patience, Task::Audit(id, turn.target, audit.began));
        Some(())
    }

    pub(super) fn handle_audit(
        &mut self,
        (id, target, began): (NodeId, Target, Instant),
        query: Query,
        heard: Option<Heard>,
    ) {
        if let Some(audit) = self.screening.audits.get_mut(&id).filter(|audit| audit.began == began) {
            audit.handle(query.ttl, target, heard);
            self.review_audit(id);
        }
        let place = self.peers[id.index()].place.filter(|&key| key == *query.to.ip() && self.pace.is_tiny());
        if let Some(key) = place.filter(|_| heard.is_some_and(|it| it.arrived())) {
            self.handle_gateway_flow(key, query, heard);
        }
    }
}
