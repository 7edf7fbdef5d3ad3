//! Puts each finding into the roster's terms, so that the tracker can time it as a listed site.

use std::cmp::Reverse;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use evencast_distance::{Cause, Micros, Verdict};
use evencast_types::{Anchor, NodeId, PrefixNote};
use ipnet::Ipv4Net;
use rustc_hash::FxHashMap;

use super::Discovery;
use super::count::{Finding, tally};
use super::lot::{Lot, Stage, Ward};
use super::routes::{Inquest, Question};
use crate::defence::Defence;
use crate::{Door, Proof, Shortfall};

/// Where one member in this many lies just behind a long link, most such members are honest, and making them all late
/// would cost the venue more than a slow router can win.
const COMMON_RISES: usize = 3;

impl Discovery {
    /// The sets of anchors whose nearest some lot's watchers have shown not to be slow, by each of their addresses.
    pub(super) fn cleared_anchors(&self) -> FxHashMap<Ipv4Addr, &[Ipv4Addr]> {
        let findings = self.wards().filter_map(|it| it.finding.as_ref().filter(|_| !it.is_provisional));
        let is_cleared = |it: &&Finding| {
            it.rise == Micros::ZERO
                && matches!(it.proof, Proof::Blind(_) | Proof::Upstream(Shortfall::Flooded))
        };
        let mut sets: Vec<_> = findings.filter(is_cleared).map(|it| &it.anchors[..]).collect();
        sets.sort_by_key(|it| std::cmp::Reverse(it.len()));
        sets.into_iter().flat_map(|set| set.iter().map(move |&it| (it, set))).collect()
    }

    fn subnet(&self, ward: &Ward) -> Option<Ipv4Net> {
        let implied = || Ipv4Net::new(ward.address, ward.finding.as_ref()?.hints.prefix_len?).ok();
        self.roster
            .note_on(ward.id)
            .filter(|it| it.pinned)
            .map(|it| it.prefix)
            .or_else(implied)
            .map(|it| it.trunc())
    }

    /// A long link and a queue that the member holds in it draw the same replies, so only the venue can vouch for one.
    fn last_link(&self, ward: &Ward, finding: &Finding) -> Option<Duration> {
        let is_capped = finding.proof.blind().is_some_and(|it| it.door != Door::Swallowed);
        let allowed = Some(self.roster.rules().max_last_link).filter(|it| is_capped && !it.is_zero());
        self.roster.note_on(ward.id).filter(|it| it.pinned)?.last_link.or(allowed)
    }

    /// With no rise and no last router.
    fn site(&self, ward: &Ward) -> Option<PrefixNote> {
        let finding = ward.finding.as_ref()?;
        let (blind, last_link) = (finding.proof.blind().or(finding.hints.end), self.last_link(ward, finding));
        let is_past = |(question, inquest): (&Question, &Inquest)| {
            inquest.answer.is_some()
                && matches!(*question, Question::IsPast(parent, _) if finding.anchors.contains(&parent))
        };
        let anchors = match finding.proof.blind() {
            // Each sender's own route is the better guide, and all of a tiny venue can press on along theirs.
            Some(blind) if self.is_tiny() && blind.door != Door::Swallowed => Vec::new(),
            Some(_) if ward.id != self.me && self.inquests.iter().any(is_past) => Vec::new(),
            _ if finding.is_close || ward.id == self.me => finding.anchors.to_vec(),
            _ if let Some(own) = self.own_anchor(ward) => finding
                .anchors
                .iter()
                .copied()
                .chain(Some(own).filter(|it| !finding.anchors.contains(it)))
                .collect(),
            _ => self.answer(self.question(ward)?).map(|_| finding.anchors.to_vec())?,
        };
        // The tracker knows a broadcast address by its prefix.
        let is_its = |net: &Ipv4Net| {
            blind.is_none_or(|it| (it.door == Door::Swallowed) == (it.address == net.broadcast()))
        };
        let holding = std::iter::successors(Some(Ipv4Net::from(ward.address)), Ipv4Net::supernet);
        let prefix = self.subnet(ward).into_iter().chain(holding).find(is_its)?;
        let anchor = |address| Anchor { address, length: last_link.unwrap_or_default() };
        let (gateway, anchors) = (blind.map(|it| it.address), anchors.into_iter().map(anchor).collect());
        // No sender is credited by its own trace to an address that is not proven blind.
        let pinned = finding.proof.blind().is_some() || ward.id == self.me;
        Some(PrefixNote { pinned, last_link, gateway, anchors, ..PrefixNote::on(prefix) })
            .filter(|it| it.is_site() && (pinned || !it.anchors.is_empty()))
    }

    /// Whether no router lies between this node and the member, for all that it can tell. That can only make it late.
    fn is_on_link(&self, lot: &Lot, ward: &Ward) -> bool {
        let own = lot.claim(self.me, ward.address);
        let is_in_subnet = self.link.subnet.is_some_and(|it| it.contains(&ward.address));
        let says_so = own.is_some_and(|it| it.proof == Proof::OnLink && it.hints.parent.is_none());
        match &ward.finding {
            _ if ward.address == *self.source.ip() => true,
            // A router may answer ARP for the far parts of a wide subnet.
            Some(finding) if finding.proof.blind().is_some() => says_so,
            finding => {
                says_so || is_in_subnet || finding.as_ref().is_some_and(|it| it.proof == Proof::OnLink)
            }
        }
    }

    /// This node's own site lists the router with members on its way out, as a roster would.
    fn behind_border(&self, own: Arc<PrefixNote>, sites: &[Option<Arc<PrefixNote>>]) -> Arc<PrefixNote> {
        let anchors = self.border().and_then(|(parent, depth)| {
            let is_tenant = |it: &&Ward| {
                it.depth == Some(depth)
                    && it.finding.as_ref().is_some_and(|it| it.hints.parent == Some(parent))
            };
            let router = sites[self.wards().find(is_tenant)?.id.index()].as_ref()?.last_router?;
            let length = (self.answer(Question::IsPast(parent, depth))? - Micros::NOISE).one_way();
            Some(vec![Anchor { address: router, length }, Anchor::beside(parent)])
        });
        anchors.map_or(own.clone(), |anchors| Arc::new(PrefixNote { anchors, ..(*own).clone() }))
    }

    pub(super) fn list_sites(&mut self) {
        self.lots.values_mut().flat_map(|it| &mut it.wards).for_each(|it| it.is_unlisted_news = false);
        // A flood can feign a rise, and hide that a router is the last.
        let is_sure = |ward: &Ward| {
            !(ward.is_provisional && ward.stage == Stage::Hidden)
                && ward.finding.as_ref().is_some_and(|it| it.proof != Proof::Upstream(Shortfall::Flooded))
        };
        let steep = self
            .wards()
            .filter(|it| is_sure(it) && it.finding.as_ref().is_some_and(|it| it.rise > Micros::ZERO));
        let credits_rises =
            steep.count() * COMMON_RISES >= self.roster.ids().len() || !self.defences.has(Defence::Rise);
        let (cleared, mut sites) = (self.cleared_anchors(), vec![None; self.roster.id_limit()]);
        let named = tally(self.wards().flat_map(|it| it.finding.as_ref()?.anchors.first().copied()));
        let (mut routers, mut previous) = (FxHashMap::default(), None::<Arc<PrefixNote>>);
        let wards = || self.lots.values().flat_map(|lot| lot.wards.iter().map(move |ward| (lot, ward)));
        let (mut gateways, is_proven) = (FxHashMap::default(), |it: &&Ward| {
            it.finding.as_ref().is_some_and(|it| it.proof.blind().is_some())
        });
        for ward in self.wards().filter(is_proven).chain(self.wards().filter(|it| !is_proven(it))) {
            let Some((mut site, finding)) = self.site(ward).zip(ward.finding.as_ref()) else { continue };
            let caps = site
                .anchors
                .iter()
                .find_map(|it| cleared.get(&it.address))
                .filter(|_| finding.rise > Micros::ZERO);
            for &address in
                caps.into_iter().flat_map(|it| it.iter()).filter(|it| !finding.anchors.contains(it))
            {
                site.anchors.push(Anchor { address, ..site.anchors[0] });
            }
            // Sites share the tracker's watchers, and so a budget, if their first anchors are the same.
            site.anchors.sort_by_key(|it| Reverse((named.get(&it.address), it.address)));
            let is_alone =
                finding.anchors.first().and_then(|it| cleared.get(it)).is_some_and(|it| it.len() == 1);
            let is_cleared = (credits_rises && is_sure(ward)) || caps.is_some() || is_alone;
            let short = self.question(ward).and_then(|it| self.answer(it));
            let uncredited =
                short.filter(|&it| it > Micros::NOISE).max(Some(finding.rise).filter(|_| !is_cleared));
            site.slow_hop = uncredited.map(Micros::whole).filter(|it| !it.is_zero());
            // A host can answer in any router's name. So a last router goes by the first subnet behind it and its parent.
            let name = site.gateway.unwrap_or(ward.address);
            let router = finding.hints.parent.zip(finding.hints.router);
            site.last_router =
                router.map(|it| *routers.entry(it).or_insert(name)).or(site.gateway.filter(|_| site.pinned));
            // The tracker times all behind one gateway alike, and a member can spoil its own finding.
            let facts = (site.anchors.clone(), site.slow_hop);
            site.gateway
                .take_if(|it| *gateways.entry(*it).or_insert_with(|| facts.clone()) != facts && !site.pinned);
            previous = previous.filter(|it| **it == site).or_else(|| Some(Arc::new(site)));
            sites[ward.id.index()] = previous.clone();
        }
        let bare = PrefixNote { pinned: true, ..PrefixNote::on((*self.source.ip()).into()) };
        let listed = self.roster.site(self.me).cloned().map(Arc::new);
        if let Some(own) = sites.get(self.me.index()).cloned().flatten() {
            sites[self.me.index()] = Some(self.behind_border(own, &sites));
        }
        let own = listed.or_else(|| sites.get(self.me.index())?.clone()).unwrap_or_else(|| Arc::new(bare));
        let is_beside = |it: &Arc<PrefixNote>| {
            it.prefix == own.prefix || (it.last_router.is_some() && it.last_router == own.last_router)
        };
        let neighbours = wards().filter(|(lot, ward)| {
            ward.id != self.me
                && (self.is_on_link(lot, ward) || sites[ward.id.index()].as_ref().is_some_and(is_beside))
        });
        let neighbours: Vec<_> = neighbours.map(|it| it.1.id).collect();
        // With no gateway to ask, a member behind this node's own anchor may be behind its own router too.
        let may_be_beside = |site: &Arc<PrefixNote>| {
            let is_placed = site.pinned
                || site.gateway.is_some_and(|it| it != site.prefix.broadcast())
                || (site.last_router.is_some() && own.last_router.is_some());
            !is_placed
                && site.anchors.iter().any(|it| own.anchors.iter().any(|own| own.address == it.address))
        };
        let is_flooded = |it: &&Ward| {
            it.finding.as_ref().is_some_and(|it| it.proof == Proof::Upstream(Shortfall::Flooded))
        };
        let unplaced = self.wards().filter(is_flooded).map(|it| it.id);
        let unplaced: Vec<_> =
            unplaced.filter(|id| sites[id.index()].as_ref().is_some_and(may_be_beside)).collect();
        let on_loopback = self.roster.members().filter(|it| it.address.ip().is_loopback()).map(|it| it.id);
        for id in neighbours
            .iter()
            .copied()
            .chain(unplaced)
            .chain(on_loopback)
            .chain([self.me])
            .filter(|&id| self.roster.needs_survey(id))
        {
            if !sites[id.index()].as_ref().is_some_and(is_beside) {
                sites[id.index()] = Some(own.clone());
            }
        }
        self.link.set_neighbours(neighbours.into_iter());
        if self.is_new_roster
            || (0..).zip(&sites).any(|(id, site)| self.sites.found_site(NodeId(id)) != site.as_deref())
        {
            self.sites = match sites.iter().any(Option::is_some) {
                true => Arc::new((*self.roster).clone().with_sites(sites)),
                false => self.roster.clone(),
            };
        }
        self.is_new_roster = false;
    }

    /// Adds what the member's watchers have found to what the tracker has `timed`.
    pub fn explain(&self, id: NodeId, timed: Verdict) -> Verdict {
        let Some(ward) = self.ward(id) else {
            return Verdict { evidence: Proof::OnLink.evidence(), ..timed };
        };
        let (finding, site) = (ward.finding.as_ref(), self.sites.found_site(id));
        let found = Verdict {
            subnet: self.subnet(ward),
            gateway: finding
                .and_then(|it| it.proof.blind())
                .filter(|it| it.door != Door::Swallowed)
                .map(|it| it.address),
            last_router: finding.and_then(|it| it.hints.router),
            ..timed
        };
        if self.link.is_neighbour(id) {
            let cause = self.link.answers_from_afar(id).then_some(Cause::Hidden).or(found.cause);
            return Verdict { evidence: Proof::OnLink.evidence(), anchor: None, cause, ..found };
        }
        let Some(finding) = finding else {
            let cause = Some(Cause::Waiting).filter(|_| id != self.me);
            return Verdict { evidence: "its survey has not ended".into(), cause, ..found };
        };
        let vouched = Micros::there_and_back(site.and_then(|it| it.last_link).unwrap_or_default());
        let by_watchers = finding.proof.cause(finding.hints.goes_on, finding.rest.map(|rest| rest - vouched));
        let is_measured = id != self.me && found.gateway.is_some() && !finding.hints.goes_on;
        let cause = match found.cause {
            _ if site.is_none_or(|it| !it.is_site()) && finding.proof != Proof::OnLink => Some(Cause::Hidden),
            Some(Cause::Waiting) => found.cause,
            _ if site.is_some_and(|it| it.slow_hop.is_some()) => {
                Some(if ward.stage == Stage::Hidden { Cause::Silent } else { Cause::Steep })
            }
            cause if is_measured => cause,
            cause => cause.or(by_watchers),
        };
        let last_link_us = found
            .last_link_us
            .filter(|_| is_measured)
            .or(finding.rest.map(|it| it.one_way().as_micros() as u64));
        Verdict {
            anchor: found.anchor.or(finding.hints.parent),
            evidence: finding.proof.evidence(),
            cause,
            last_link_us,
            ..found
        }
    }
}
