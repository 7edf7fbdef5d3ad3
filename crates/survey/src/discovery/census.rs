//! How many members have yet to be found, and whether the node may start or say that it is fair without them.

use std::time::Duration;

use evencast_distance::liars::liars_among;

use super::Discovery;
use super::lot::{Lot, Stage, Ward, lot_of};

/// A node starts without this share of its peers once most watchers have had their turns, without the second once
/// all have, and without the third after half as long again. Those peers are late, never early.
const STRAGGLERS: [f64; 3] = [0.005, 0.02, 0.2];
/// A liar can drag out surveys. So after this long, in a tiny venue and in any other, a node starts without them.
const LAST_CALLS: [Duration; 2] = [Duration::from_secs(70), Duration::from_secs(300)];
/// From the last turn that most members need until its words have got round.
const LAST_WORDS: Duration = Duration::from_secs(12);
const FAIR_DESPITE: f64 = 0.05;
/// With this share unproven, this node's firewall drops ICMP, or colluders have silenced many routers.
const BLIND_SHARE: f64 = 0.4;

#[derive(Clone, Copy, Default)]
pub(crate) struct Census {
    /// The members on whom more words are to come.
    pub(super) open: usize,
    pub are_many: bool,
    pub has_found_most: bool,
    pub holds_start: bool,
    pub gives_up: bool,
    /// Watchers are pressing on through a flood, or through what may be one.
    pub is_pressing: bool,
    pub trouble: Option<&'static str>,
}

impl Discovery {
    pub(super) fn take_census(&mut self) {
        let members = self.roster.ids().len();
        // Shares are of the whole venue, or one unlisted member could keep a listed venue from starting.
        let share = |count: usize| count as f64 / members.saturating_sub(1).max(1) as f64;
        // Any member can hide its own route or answer late, so as many as may be lying show nothing.
        let is_too_many = |count: usize| share(count.saturating_sub(liars_among(members))) > FAIR_DESPITE;
        let has_tunnels = is_too_many(self.link.count_afar());
        let unblocked = |lot: &Lot| {
            if self.is_tiny() { lot.wards.len() } else { lot.unblocked(self.now - self.patience() * 2) }
        };
        let peers =
            || self.lots.values().flat_map(|lot| &lot.wards[..unblocked(lot)]).filter(|it| it.id != self.me);
        let blocked =
            self.lots.values().flat_map(|lot| &lot.wards[unblocked(lot)..]).filter(|it| it.finding.is_none());
        let is_in_time = |ward: &Ward| self.now < ward.opened_at + self.patience();
        let is_waiting = |ward: &&Ward| match self.link.is_neighbour(ward.id) {
            false if ward.is_unlisted_news => true,
            _ if ward.finding.is_some() => {
                let question = self.question(ward);
                question.is_some_and(|it| {
                    self.inquests.get(&it).is_none_or(|it| it.answer.is_none() && it.rounds < 2)
                })
            }
            // Only the netmask may have put it on this link.
            true => is_in_time(ward) && (has_tunnels || lot_of(ward.address) != lot_of(*self.source.ip())),
            false => ward.stage != Stage::Hidden,
        };
        let waiting = peers().filter(is_waiting).count();
        let unfound = peers().filter(|it| it.finding.is_none() && it.stage != Stage::Hidden).count();
        let unproven = peers()
            .filter(|it| it.finding.is_some() && !is_waiting(it) && self.sites.site(it.id).is_none())
            .count();
        let is_short = |ward: &&Ward| {
            ward.stage == Stage::Hidden && self.sites.site(ward.id).is_none_or(|it| it.slow_hop.is_some())
        };
        let hidden = peers().filter(is_short).count() + blocked.count();

        let age = self.now - self.began;
        let stragglers = match age {
            _ if age >= self.patience() * 3 / 2 && !self.is_tiny() => STRAGGLERS[2],
            _ if age >= self.patience() => STRAGGLERS[1],
            _ if age >= self.turn * 14 => STRAGGLERS[0],
            _ => 0.0,
        };
        let holds_start = match age >= LAST_CALLS[usize::from(!self.is_tiny())] {
            // One flooded router can hide all of a few dozen members, and must not stop the venue.
            true if self.is_tiny() && self.prober.hears_routers => false,
            true => share(waiting + unproven) >= BLIND_SHARE,
            false => {
                let is_surveying = self.is_tiny() && hidden + unproven > 0 && !self.running.is_empty();
                share(waiting) > stragglers || share(unproven) >= BLIND_SHARE || is_surveying
            }
        };
        let doubts = [
            (has_tunnels, "tunnels hide the routers on the way to its peers"),
            (is_too_many(unproven), "the distances of too many peers cannot be proven"),
            (share(waiting) > FAIR_DESPITE, "the sites of too many peers have yet to be found"),
            (share(hidden) > FAIR_DESPITE, "floods hide the routers on the way to its peers"),
        ];
        self.census = Census {
            open: self.wards().filter(|it| it.stage != Stage::Settled).count(),
            are_many: self.wards().count() * 2 > members,
            has_found_most: self.census.has_found_most
                || !holds_start
                || (!self.is_tiny()
                    && share(unfound)
                        < if age < self.turn * 14 + LAST_WORDS { STRAGGLERS[1] } else { BLIND_SHARE }),
            holds_start: self.census.holds_start && (holds_start || !self.link.has_greeted_all()),
            gives_up: self.is_tiny() && age >= LAST_CALLS[0] && self.prober.hears_routers,
            is_pressing: !self.pressed.is_empty(),
            trouble: doubts.into_iter().find_map(|(holds, trouble)| holds.then_some(trouble)),
        };
    }
}
