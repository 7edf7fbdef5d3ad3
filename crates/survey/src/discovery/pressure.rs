//! Which hidden members' watchers press on through silence, and how they share each router's budget.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::time::Duration;

use super::Discovery;
use super::count::tally;
use super::lot::{Lot, Stage, Ward, lot_of};
use crate::Claim;
use crate::survey::Pressure;

/// Probes a second from all who press on at one silent hop: while nothing has leaked, once something has for other
/// members, once it has for theirs, and once it has for all.
const POOLS: [f64; 4] = [40.0, 70.0, 200.0, 250.0];
/// Until replies show which they are, at most this many lots are taken to lie behind one hop.
const LOTS_AT_A_HOP: usize = 32;
const LOTS_AT_A_LAST_ROUTER: usize = 4;
/// A city has an anchor for about this many of the venue's members, and may have the second number in any venue.
const ANCHORS_IN_A_CITY: (usize, usize) = (100, 3);
/// A flood that lets one probe in a hundred through stops this many in a row once in 3,000 times.
const TRIES: usize = 800;
/// One more watcher presses on each time that the others could have sent this many probes.
const RELIEF: f64 = 300.0;

/// The members that have the same may be hidden by the same router.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Silence {
    At(Ipv4Addr),
    Past { router: Option<Ipv4Addr>, has_anchor: bool, has_leaked: bool },
}

impl Lot {
    fn claims_on(&self, ward: &Ward) -> impl Iterator<Item = &Claim> {
        self.words.iter().filter(|it| it.1.covers(ward.address)).map(|it| &it.1.claim)
    }

    fn count_pressing(&self, ward: &Ward) -> usize {
        self.claims_on(ward).filter(|it| it.gap.is_some_and(|it| it.is_pressing)).count()
    }

    /// A router has several addresses, so it goes by the one for which the venue has most `leaks`.
    fn silence(&self, ward: &Ward, leaks: &BTreeMap<Ipv4Addr, usize>) -> Silence {
        let Ward { has_anchor, has_leaked, cut_short, .. } = *ward;
        let named =
            self.claims_on(ward).filter_map(Claim::leak).filter_map(|it| Some((*leaks.get(&it)?, it)));
        if let Some((2.., router)) = named.max().filter(|_| !has_anchor) {
            return Silence::At(router);
        }
        let afters = tally(self.claims_on(ward).filter_map(|it| it.gap?.after));
        let after = afters.into_iter().find(|it| it.1 * 2 > cut_short.count_ones() as usize);
        Silence::Past { router: after.map(|it| it.0), has_anchor, has_leaked: has_leaked && has_anchor }
    }
}

impl Ward {
    /// How many more watchers press on than a quorum takes. Colluders may only say that they do, or lie afterwards.
    pub(super) fn relief(&self) -> usize {
        (self.pressed_for / RELIEF) as usize
    }
}

impl Discovery {
    /// The hidden members whose watchers press on now: one in each lot, and one for each anchor that only has to be shown
    /// prompt, since that will hold for all behind it.
    pub(super) fn choose_pressed(&mut self) {
        if self.wards().all(|it| it.stage != Stage::Hidden) {
            return self.pressed.clear();
        }
        let mut taken: BTreeSet<_> = self.cleared_anchors().into_keys().collect();
        let mut is_next = |ward: &&Ward| {
            let anchors = ward.finding.as_ref().filter(|_| ward.has_anchor).map_or(&[][..], |it| &it.anchors);
            let is_next = ward.stage == Stage::Hidden && !anchors.iter().any(|it| taken.contains(it));
            taken.extend(anchors.iter().filter(|_| is_next));
            is_next
        };
        // All watchers must come to choose alike, so the member that is furthest on comes first.
        let progress =
            |lot: &Lot, ward: &Ward| Reverse(lot.count_pressing(ward) + ward.done.count_ones() as usize);
        let wards = self.lots.values().flat_map(|lot| lot.wards.iter().map(move |ward| (lot, ward)));
        let mut hidden: Vec<_> = wards.filter(|it| it.1.stage == Stage::Hidden).collect();
        hidden.sort_by_cached_key(|&(lot, ward)| {
            (ward.finding.is_some(), ward.has_anchor != ward.finding.is_some(), progress(lot, ward))
        });
        let mut lots = BTreeSet::new();
        hidden.retain(|(_, it)| {
            !lots.contains(&lot_of(it.address)) && is_next(it) && lots.insert(lot_of(it.address))
        });
        let mut pressed: Vec<_> = hidden.iter().map(|it| it.1.address).collect();
        pressed.sort();
        self.pressed = pressed;
    }

    pub(super) fn share_pressure(&mut self) {
        let elapsed = self.now - std::mem::replace(&mut self.pressed_at, self.now);
        let lots = self
            .lots
            .values()
            .filter(|lot| !self.pressed.is_empty() && lot.wards.iter().any(|it| it.has_leaked));
        let leaks = tally(lots.flat_map(|it| &it.words).filter_map(|it| it.1.claim.leak()));
        let pressed = self.pressed.iter().filter_map(|&it| self.ward_at(it));
        let silences: Vec<_> =
            pressed.map(|it| (it.address, self.lots[&lot_of(it.address)].silence(it, &leaks))).collect();
        let sharers = tally(silences.iter().map(|it| it.1));
        let placed = silences.iter().filter(|it| matches!(it.1, Silence::At(_)));
        let words = placed.flat_map(|it| &self.lots[&lot_of(it.0)].words);
        self.flooded = tally(words.filter_map(|it| it.1.claim.leak())).into_keys().collect();
        let is_any_leaky = !silences.is_empty() && self.wards().any(|it| it.has_leaked);
        let are_all_placed = sharers.keys().all(|it| !matches!(it, Silence::Past { has_anchor: false, .. }));
        let anchors = (self.roster.ids().len() / ANCHORS_IN_A_CITY.0).max(ANCHORS_IN_A_CITY.1);
        for (target, silence) in silences {
            let (lot, crew) =
                (self.lots.get_mut(&lot_of(target)).expect("it has a ward"), self.quorum.least() + 1);
            let Some(nth) = lot.own_seat.and(lot.wards.iter().position(|it| it.address == target)) else {
                continue;
            };
            let (most, is_leaky) = match silence {
                Silence::At(_) => (usize::MAX, true),
                Silence::Past { has_anchor: true, has_leaked, .. } => (anchors, has_leaked),
                Silence::Past { .. } => (LOTS_AT_A_HOP, false),
            };
            let has_leaked = lot.wards[nth].has_leaked;
            let pool = POOLS
                [usize::from(is_any_leaky) + usize::from(is_leaky) + usize::from(is_leaky && are_all_placed)];
            // Colluders may name a false router.
            let lots =
                sharers[&silence].min(most).max(self.pressed.len().min(if is_any_leaky { 3 } else { 1 }));
            // Word of a watcher that has begun takes a while to get round.
            let pressing = lot.count_pressing(&lot.wards[nth]);
            let expected = crew.saturating_sub(lot.wards[nth].done.count_ones() as usize).max(2);
            let gaps = [lots, LOTS_AT_A_LAST_ROUTER]
                .map(|it| Duration::from_secs_f64((pressing.max(expected) * it) as f64 / pool));
            let pressure = Pressure { gaps, tries: if has_leaked { TRIES } else { TRIES / crew } as u16 };
            lot.wards[nth].pressed_for += elapsed.div_duration_f64(gaps[0]);
            self.running
                .iter_mut()
                .filter(|it| it.target() == target)
                .for_each(|it| it.inquiry.set_pressure(pressure));
        }
    }
}
