//! What a sender does with its watchers' words. Nothing here adds to a credit.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::look::SLIGHT;
use super::lot::Wardens;
use super::own_route::OwnRoute;
use super::tally::Shortfall;
use super::telling::is_close;
use super::word::{ANY_DISTANCE, Left, Page, Parting, Shown, Word};
use crate::gauge::Census;
use crate::listed::Listed;
use crate::listed::credit::Evidence;
use crate::listed::places::{Key, Place};
use crate::listed::scouts::NEWS;
use crate::listed::walk::is_local;
use crate::{Cause, Micros};

/// A lead has room for this many of the hops that watchers were timing.
const STATIONS_IN_A_LEAD: usize = 8;
/// A gateway that has missed more probes than this is silent by nature.
const MOST_LOST: u8 = 3;
/// Other members may hear of a finding this much later.
const NEWS_TRAVELS: Duration = Duration::from_secs(2);

/// What watchers have shown of one place.
#[derive(Default)]
pub(in crate::listed) struct Finding {
    /// None at a post, and for a place that has no gateway.
    pub(super) lot: Option<Ipv4Addr>,
    /// The number of the roster that brought it into that lot while this node ran. No word from before that is about it.
    pub(super) listed_since: Option<u32>,
    /// None in a small venue.
    pub(super) wardens: Option<Wardens>,
    /// How much of the round trip that its anchor would earn it has never been seen. None until any of it has.
    pub(super) unseen_part: Option<Micros>,
    /// Until then, what its watchers find has most likely been so since before its route was first seen.
    pub(super) is_new_until: Instant,
    /// This node has had a look of its own since the place's facts last changed.
    pub(super) is_watched: bool,
    /// Whether most watchers or wardens have the route in sight, and whether this node has.
    pub(super) is_seen: bool,
    sight: Sight,
    has_been_confirmed: bool,
    /// Most of its watchers have once agreed on its route.
    is_counted: bool,
    pub(super) has_lapsed: bool,
    /// Few places have any.
    faults: Option<Box<Faults>>,
}

/// What this node has seen of the route for itself.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Sight {
    #[default]
    Unseen,
    /// It is pressing on for its own hop before the gateway, which no other watcher can find for it.
    Seeking,
    Seen,
}

#[derive(Default)]
struct Faults {
    told: Option<Shortfall>,
    /// What this node has plainly seen for itself.
    own: Option<Left>,
    /// The router that stands before the gateway in place of an anchor, which is timed as a cap.
    hop: Option<Key>,
    delay: Micros,
    own_route: OwnRoute,
}

/// What an owner tells its post of a peer.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Lead(Option<Shortfall>, Micros, Option<Parting>);

impl Finding {
    /// Whether the route to the place has been seen, or else been given up, so that no hidden shortening is credited.
    pub fn is_confirmed(&self) -> bool {
        self.lot.is_none() || self.sight == Sight::Seen || (self.is_seen && self.sight == Sight::Unseen)
    }

    pub(super) fn told(&self) -> Option<&Shortfall> {
        self.faults.as_ref()?.told.as_ref()
    }

    pub(super) fn own(&self) -> Option<Left> {
        self.faults.as_ref()?.own
    }

    pub(super) fn hop(&self) -> Option<Key> {
        self.faults.as_ref()?.hop
    }

    pub(super) fn delay(&self) -> Micros {
        self.faults.as_ref().map_or(Micros::ZERO, |it| it.delay)
    }

    /// A slow ECMP branch can only shrink a figure, so the larger of this node's own and its watchers' counts.
    fn shortfall(&self) -> Option<(Micros, Shown)> {
        let faults = self.faults.as_ref()?;
        let told = faults.told.as_ref().map(|it| (it.nearer, it.evidence));
        let both = || faults.own.map(|it| (it.nearer, it.evidence)).into_iter().chain(told);
        let evidence = both().map(|it| it.1).min_by_key(|it| !matches!(it, Shown::Hop(_)));
        both().map(|it| it.0).max().zip(evidence)
    }

    fn nearer(&self) -> Option<Micros> {
        self.shortfall().map(|it| it.0).max(self.unseen_part.filter(|&it| it > Micros::ZERO))
    }

    /// Whether its watchers cannot tell how near the place has come, so that only a last hop earns it anything.
    fn is_adrift(&self) -> bool {
        self.nearer() >= Some(ANY_DISTANCE)
    }

    /// The route may have grown, so the gateway's earlier round trips must not cap it.
    pub fn outdate_gateway(&mut self) {
        if let Some(route) = self.own_route_mut() {
            route.outdate();
        }
    }

    pub fn has_lapsed(&self) -> bool {
        self.has_lapsed
    }

    pub fn has_shortfall(&self) -> bool {
        self.shortfall().is_some()
    }

    /// Whether watchers hold a shortfall or a delay against it.
    pub fn has_faults(&self) -> bool {
        self.faults.is_some()
    }

    /// In a large venue, whether its watchers have yet to agree on anything.
    pub fn is_pending(&self) -> bool {
        self.wardens.is_some() && !self.is_counted
    }

    /// Why the place's credit may be wrong.
    pub fn doubt(&self) -> Option<Cause> {
        let unseen = if self.has_been_confirmed { Cause::AnchorSilent } else { Cause::Waiting };
        if self.has_lapsed { Some(Cause::Silent) } else { (!self.is_confirmed()).then_some(unseen) }
    }

    pub fn has_left_its_anchor(&self) -> bool {
        self.shortfall().is_some_and(|(nearer, evidence)| nearer > NEWS && evidence != Shown::Lapsed)
    }

    pub(super) fn own_route(&self) -> Option<&OwnRoute> {
        self.faults.as_ref().filter(|it| it.delay > Micros::ZERO).map(|it| &it.own_route)
    }

    pub(super) fn own_route_mut(&mut self) -> Option<&mut OwnRoute> {
        self.faults.as_mut().filter(|it| it.delay > Micros::ZERO).map(|it| &mut it.own_route)
    }
}

impl Place {
    /// What its gateway's round trip leaves it, less the delay that its watchers find there.
    fn cap_by_delay(&self, census: &Census) -> Option<Micros> {
        let (route, last_link) = (self.finding.own_route()?, self.facts.last_link);
        match self.anchor() {
            None if self.way.is_some_and(|way| way.is_last) => None,
            Some(_) if !self.finding.has_shortfall() => route.cap(last_link),
            _ => route.by_gateway(last_link, census),
        }
    }
}

impl Listed {
    /// How much of the round trip that the place's anchor would earn it has not been seen.
    pub(in crate::listed) fn shortfall_from_anchor(&self, place: &Place) -> Micros {
        let nearer = place.finding.nearer().filter(|_| place.anchor().is_some());
        nearer.unwrap_or_default().max(Micros::ZERO)
    }

    /// Takes off what the watchers have not seen of the route.
    pub(in crate::listed) fn heed_finding(&self, place: &Place, evidence: Evidence) -> Evidence {
        if !place.finding.has_faults() && place.finding.nearer().is_none() {
            return evidence;
        }
        let is_hop_timed = place.finding.hop().is_some_and(|hop| self.stations[&hop].gauge.is_some());
        let by_delay = place.cap_by_delay(&self.census).filter(|_| !is_hop_timed);
        let cap = evidence.cap.into_iter().chain(by_delay.map(|it| it + self.silent_detour(place))).min();
        if place.anchor().is_none() {
            return Evidence { cap, ..evidence };
        }
        // The watchers' figures are for their own routes. One lost echo to the gateway must not leave the whole credit.
        if place.cap().is_none() && place.misses <= MOST_LOST && !is_hop_timed && !place.finding.has_lapsed {
            return Evidence { cap: Some(Micros::ZERO), ..evidence };
        }
        let found = self.found_distance(place, evidence).map(|it| it - evidence.length);
        Evidence { router: found.map_or(evidence.router, |it| it.min(evidence.router)), cap, ..evidence }
    }

    /// Watchers count the silent routers before an anchor as delay. A route from behind that anchor passes none of them.
    fn silent_detour(&self, place: &Place) -> Micros {
        match place.finding.shortfall().filter(|_| place.anchor().is_some() && !place.finding.is_adrift()) {
            Some((nearer, Shown::Lapsed)) if self.local_length(place).is_some() => {
                (nearer - place.length_before_last_link()).max(Micros::ZERO)
            }
            _ => Micros::ZERO,
        }
    }

    /// What a shortfall leaves of the round trip to the place.
    fn found_distance(&self, place: &Place, evidence: Evidence) -> Option<Micros> {
        let timed = |key: Key| match place.finding.has_left_its_anchor() {
            true => self.stations[&key].least_round_trip(&self.census),
            false => self.stations[&key].round_trip(&self.census),
        };
        let (last_link, is_local) = (place.facts.last_link, self.local_length(place).is_some());
        // Wherever a site nearby has gone, its copies cross this host's access link, and its own last link.
        let least = if is_local { evidence.router + last_link } else { last_link };
        let by_hop = place.finding.hop().and_then(timed).map(|hop| hop + last_link);
        if place.finding.is_adrift() {
            // One reply may have been held.
            let is_sure = |hop: Key| self.stations[&hop].gauge.is_some_and(|it| it.is_borne_out());
            let by_hop = by_hop.filter(|_| place.finding.hop().is_some_and(is_sure));
            return by_hop.or(Some(least));
        }
        let by_figure = || match place.finding.nearer()? {
            // The rest of the shortfall lies before the anchor.
            nearer if is_local => Some(
                (evidence.router + evidence.length - nearer.min(place.length_before_last_link())).max(least),
            ),
            nearer => Some(timed(place.anchor()?.address)? - place.facts.slow_hop + evidence.length - nearer),
        };
        // The hop has had few samples, so where the two agree the lower is the better.
        let by_figure = by_figure().filter(|&figure| by_hop.is_none_or(|hop| hop < figure + Micros::NOISE));
        by_hop.into_iter().chain(by_figure).min()
    }

    /// The round trip to this host's own router. A neighbour that loads the gateway makes that seem longer, and only
    /// watchers can tell, since the link delays none of their probes.
    pub(in crate::listed) fn proven_access(&self) -> Micros {
        if self.watch.home.delay == Micros::ZERO { self.uplink.access() } else { Micros::ZERO }
    }

    pub(super) fn is_starting_at(&self, key: Key) -> bool {
        let finding = &self.places[&key].finding;
        let is_new = finding.unseen_part.is_none() || self.now < finding.is_new_until;
        !self.has_started || !finding.has_been_confirmed || finding.is_pending() || is_new
    }

    /// The round trip that the member keeps of its place's `credit`.
    pub(in crate::listed) fn unless_astray(&self, id: NodeId, place: &Place, credit: Micros) -> Micros {
        match self.peers[id.index()].astray {
            Some(Parting::Above) => Micros::ZERO,
            Some(Parting::AtLastRouter) => (credit - place.facts.last_link).max(Micros::ZERO),
            None => credit,
        }
    }

    pub(in crate::listed) fn handle_page(&mut self, from: NodeId, page: Page) {
        let Some(lot) = self.watch.lots.get_mut(&page.lot).filter(|_| page.first <= page.last) else {
            return;
        };
        let Some(seat) = lot.tally.seat_of(from) else { return };
        let place_of = |id: NodeId| self.peers.get(id.index())?.place;
        let is_its = |key: Key| self.places[&key].finding.lot == Some(page.lot);
        let is_sound = |word: Word| !matches!(word, Word::Left(Left { evidence: Shown::Hop(hop), .. }) if hop.is_multicast());
        let home = Some(&mut self.watch.home).filter(|it| it.lot == Some(page.lot));
        let is_in_lot = |id| {
            place_of(id).map_or_else(|| home.as_ref().is_some_and(|it| it.members.contains(&id)), is_its)
        };
        let (changed, affects_all) = lot.tally.file(seat, &page, |id, word| is_in_lot(id) && is_sound(word));
        let is_news = affects_all || !changed.is_empty();
        if let Some(home) = home.filter(|_| is_news) {
            home.delay = lot.tally.on(&home.members).delay().unwrap_or(home.delay);
        }
        let mut places = match affects_all {
            true => lot.places.clone(),
            false => changed.iter().filter_map(|it| place_of(it.0)).collect(),
        };
        places.dedup();
        for key in places {
            self.count_words(key);
        }
        let Some(nth) = self.watch.duties.iter().position(|duty| duty.lot == page.lot) else { return };
        let is_accusation = |it: &&(NodeId, Word)| matches!(it.1, Word::Astray(_) | Word::Split(_));
        for &(id, _) in page.words.iter().filter(is_accusation) {
            self.heed_accusers(id);
        }
        if is_news {
            self.count_accusations(nth);
        }
        self.review_news(nth);
        self.plan_watch();
    }

    /// Brings the place's finding into line with what its watchers say.
    pub(super) fn count_words(&mut self, key: Key) {
        let place = &self.places[&key];
        let Some(tally) = place.finding.lot.map(|lot| &self.watch.lots[&lot].tally) else { return };
        let voices = tally.on(&place.members);
        let is_seen = voices.is_seen(place.finding.wardens).unwrap_or(place.finding.is_seen);
        let (told, delay) = (voices.shortfall(), voices.delay().unwrap_or(place.finding.delay()));
        let is_whole = place.finding.unseen_part == Some(Micros::ZERO);
        let unseen_part = if is_whole { None } else { voices.unseen_part(place.finding.wardens) };
        // A node that has just joined has no earlier count to go by, and in doubt a credit goes low.
        let is_counted = place.finding.is_counted || told.is_some();
        let is_first = !is_counted && (place.finding.wardens.is_some() || !place.finding.has_been_confirmed);
        let first = || voices.shortfall_by_a_third().filter(|_| is_first);
        let told = told.unwrap_or_else(|| first().or_else(|| place.finding.told().cloned()));
        let is_in_doubt = |id: &NodeId| voices.accuse() || self.watch.once_astray.contains(id);
        let accused: SmallVec<[NodeId; 8]> = place.members.iter().copied().filter(is_in_doubt).collect();
        self.place(key).finding.is_counted = is_counted;
        for id in accused {
            self.count_accusers(id);
        }
        self.take_count(key, told, delay);
        self.take_sight(key, unseen_part);
        self.set_sight(key, |finding| finding.is_seen = is_seen);
    }

    pub(super) fn count_accusers(&mut self, id: NodeId) {
        let peer = self.peers[id.index()];
        let lot = peer.place.and_then(|key| self.places[&key].finding.lot);
        let told = lot.and_then(|lot| self.watch.lots[&lot].tally.parting(id)).unwrap_or(peer.told_astray);
        let astray = told.max(self.proven_parting(id));
        if astray != peer.astray {
            self.watch.once_astray.insert(id);
            (self.revision, self.watch.is_news_until) = (self.revision + 1, self.now + NEWS_TRAVELS);
        }
        (self.peers[id.index()].told_astray, self.peers[id.index()].astray) = (told, astray);
    }

    fn set_sight(&mut self, key: Key, set: impl FnOnce(&mut Finding)) {
        let place = self.place(key);
        let was_confirmed = place.finding.is_confirmed();
        set(&mut place.finding);
        let is_confirmed = place.finding.is_confirmed();
        place.finding.has_been_confirmed |= is_confirmed;
        if is_confirmed == was_confirmed {
            return;
        }
        if is_confirmed && !place.finding.has_shortfall() {
            place.caps_until = u32::MAX;
        }
        let (members, count) = (place.members.len(), self.watch.unconfirmed);
        self.watch.unconfirmed = if is_confirmed { count.saturating_sub(members) } else { count + members };
        self.review_with_siblings(key);
    }

    fn review_with_siblings(&mut self, key: Key) {
        let place = &self.places[&key];
        let is_nearer = |station: &Key| {
            self.stations[station].floor().zip(place.cap()).is_some_and(|it| it.1 < it.0 + place.length())
        };
        match place.station.filter(|it| place.other_subnets > 0 || is_nearer(it)) {
            Some(station) => self.review_places(station),
            None => self.review_place(key),
        }
    }

    pub(super) fn take_count(&mut self, key: Key, told: Option<Shortfall>, delay: Micros) {
        let finding = &mut self.place(key).finding;
        let is_same = |(a, b): (&Shortfall, &Shortfall)| {
            a.evidence == b.evidence && is_close(a.nearer, b.nearer) && a.stations == b.stations
        };
        let is_news = finding
            .told()
            .zip(told.as_ref())
            .map_or(finding.told().is_some() != told.is_some(), |it| !is_same(it));
        let has_new_delay = !is_close(finding.delay(), delay);
        if !is_news && !has_new_delay {
            return;
        }
        let faults = finding.faults.get_or_insert_default();
        let has_grown = delay > faults.delay + Micros::NOISE;
        if delay == Micros::ZERO {
            faults.own_route = OwnRoute::default();
        }
        faults.delay = delay;
        let known = faults
            .told
            .as_ref()
            .filter(|it| it.nearer > SLIGHT)
            .map(|it| it.stations.clone())
            .unwrap_or_default();
        faults.told = told.clone();
        if has_grown && self.pace.is_busy() {
            self.hasten_gateway(key, self.pace.urgent_spread());
        }
        // At a start, the queue has most likely stood since before the gateway was first timed.
        if has_grown && self.is_starting_at(key) {
            // A post hears no watchers, and so never knows a route to have been seen.
            if self.me.is_some() || !self.has_started {
                self.place(key).finding.faults.get_or_insert_default().own_route.is_new = true;
            }
            if let Some(rtt) = self.places[&key].gateway.get() {
                self.sample_gateway(key, rtt);
            }
        }
        // A hop is dropped once for each finding, since this node's own route may well pass it still.
        told.into_iter().for_each(|it| {
            self.drop_if_timed(key, it.stations.iter().filter(|it| !known.contains(it)), it.nearer)
        });
        self.follow_finding(key);
    }

    /// What this node's own look at the place has shown.
    pub(super) fn take_own_look(&mut self, key: Key, sight: Sight, own: Option<Left>) {
        let place = self.place(key);
        if let Some(left) = own.filter(|_| place.anchor().is_none() && place.way.is_some()) {
            return self.drop_if_timed(key, [&left.station], left.nearer);
        }
        // A look that has seen nothing yet takes nothing back.
        if own.is_some() || sight != Sight::Unseen {
            self.take_own_shortfall(key, own);
        }
        self.set_sight(key, |finding| finding.sight = sight);
    }

    pub(super) fn take_own_shortfall(&mut self, key: Key, own: Option<Left>) {
        let finding = &mut self.place(key).finding;
        if finding.own() != own {
            finding.faults.get_or_insert_default().own = own;
            own.into_iter().for_each(|it| self.drop_if_timed(key, [&it.station], it.nearer));
            self.follow_finding(key);
        }
    }

    /// For a place that is timed by this node's own trace, or whose anchors have all fallen silent.
    fn drop_if_timed<'a>(&mut self, key: Key, stations: impl IntoIterator<Item = &'a Key>, nearer: Micros) {
        let place = &self.places[&key];
        let is_timed = |&station: &Key| match place.way {
            Some(way) => way.hop == station,
            None => place.facts.anchors.iter().any(|it| it.address == station),
        };
        if place.anchor().is_none() && nearer > SLIGHT && stations.into_iter().any(is_timed) {
            self.note_former_hop(key, None);
            self.drop_hop(key, nearer);
        }
    }

    /// Times the hop that a finding names, and no other.
    fn follow_finding(&mut self, key: Key) {
        let place = self.place(key);
        let named = match place.finding.shortfall().filter(|_| !place.facts.anchors.is_empty()) {
            Some((_, Shown::Hop(hop))) if !is_local(hop) || is_local(key) => Some(hop),
            _ => None,
        };
        match place.finding.shortfall().filter(|_| place.anchor().is_some()) {
            Some((nearer, Shown::Parted | Shown::Lapsed)) if nearer > NEWS && place.misses > 0 => {
                place.fall.note(place.standing.credit)
            }
            None if place.anchor().is_some() => place.fall = Default::default(),
            _ => {}
        }
        if place.finding.has_shortfall() {
            place.caps_until = 0;
        }
        let old = std::mem::replace(&mut place.finding.faults.get_or_insert_default().hop, named);
        place.finding.faults.take_if(|it| it.told.is_none() && it.own.is_none() && it.delay == Micros::ZERO);
        let has_lapsed = place
            .finding
            .shortfall()
            .is_some_and(|(nearer, evidence)| nearer > NEWS && evidence == Shown::Lapsed);
        if std::mem::replace(&mut place.finding.has_lapsed, has_lapsed) != has_lapsed {
            let (members, count) = (place.members.len(), self.watch.lapsed);
            self.watch.lapsed = if has_lapsed { count + members } else { count.saturating_sub(members) };
        }
        let place = &self.places[&key];
        if place.first_subnet.is_some() && place.finding.has_faults() && place.cap().is_none() {
            self.hasten_gateway(key, self.pace.joiner_spread());
        }
        if old != named {
            if let Some(hop) = named {
                self.open_station(hop).capped.push(key);
                self.hasten_station(hop, self.pace.joiner_spread());
            }
            old.into_iter().for_each(|hop| self.leave_station(hop, key, |station| &mut station.capped));
        }
        self.review_with_siblings(key);
    }

    /// The place is about to go.
    pub(in crate::listed) fn forget_finding(&mut self, key: Key) {
        let hop = self.place(key).finding.faults.take().and_then(|it| it.hop);
        hop.into_iter().for_each(|hop| self.leave_station(hop, key, |station| &mut station.capped));
    }

    /// A post hears no watchers, so its owner passes their findings on.
    pub(in crate::listed) fn lead_to(&self, id: NodeId) -> Vec<u8> {
        let peer = self.peers.get(id.index()).copied().unwrap_or_default();
        let Some(finding) = peer.place.map(|key| &self.places[&key].finding) else { return Vec::new() };
        let own = finding.own().map(Shortfall::from);
        let mut lead = Lead(finding.told().cloned().or(own), finding.delay(), peer.astray);
        lead.0.iter_mut().for_each(|it| it.nearer = it.nearer.max(finding.unseen_part.unwrap_or_default()));
        lead.0.iter_mut().for_each(|it| it.stations.truncate(STATIONS_IN_A_LEAD));
        if lead == Lead::default() {
            Vec::new()
        } else {
            postcard::to_stdvec(&lead).expect("a lead is plain data")
        }
    }

    pub(in crate::listed) fn follow_lead(&mut self, id: NodeId, lead: &[u8]) {
        let Some(key) = self.peers.get(id.index()).and_then(|peer| peer.place) else { return };
        let Lead(told, delay, astray) = postcard::from_bytes(lead).unwrap_or_default();
        self.revision += u64::from(std::mem::replace(&mut self.peers[id.index()].astray, astray) != astray);
        self.take_count(key, told, delay);
    }
}
