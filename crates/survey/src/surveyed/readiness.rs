//! When a node takes orders, and when it may say that it is fair.

use std::time::Duration;

use evencast_distance::Readiness;
use evencast_distance::liars::liars_among;
use evencast_distance::listed::uplink::{BURST, DROPS};
use evencast_types::Instant;

use super::Surveyed;
use crate::PANEL_SIZE;
use crate::panel::Panels;
use crate::track::Progress;

/// From each time after its start on, a node stops waiting for this share of its peers, so that a few
/// awkward routers cannot keep it out for ever. Those peers are late, never early.
const STRAGGLERS: [(Duration, f64); 3] =
    [(Duration::from_secs(45), 0.002), (Duration::from_secs(150), 0.005), (LONG_START, 0.01)];
const LONG_START: Duration = Duration::from_secs(5 * 60);
/// A liar can drag out surveys. So after this long, in a venue of a few dozen and in any other, a node takes
/// orders without the peers that it waits for, and says that it is degraded.
const LAST_CALLS: [Duration; 2] = [Duration::from_secs(75), Duration::from_secs(9 * 60)];
const COLLUDING: f64 = 0.2;
/// Any member can hide its own path, so a few that are unproven are reported one by one, and degrade no node.
const FAIR_DESPITE: f64 = 0.05;
/// With this share unproven, about half the honest peers would be late. This node's firewall drops ICMP, or
/// colluders have silenced many routers.
const BLIND_SHARE: f64 = 0.4;
/// A node that has started is blind again only if it has had no answer to any probe for this long. A flood of the
/// routers near its peers, which must not stop the venue, leaves it those near itself.
const DEAF_AFTER: Duration = Duration::from_secs(5);

impl Surveyed {
    /// Returns when it will next change if nothing else does.
    pub(super) fn review_readiness(&mut self, now: Instant) -> Option<Instant> {
        let standings = &self.tracker.standings;
        // Shares are of the whole venue, or one unlisted member could keep a listed venue from starting.
        let peers = self.roster.ids().len().saturating_sub(1);
        let share = |progress| standings.count(progress) as f64 / peers.max(1) as f64;
        let [waiting, unsounded, unproven] =
            [Progress::Waiting, Progress::Unsounded, Progress::Unproven].map(share);
        // Only a peer's own slow answers show a tunnel, so as many as may be lying show nothing.
        let from_afar = standings.count(Progress::Tunnelled).saturating_sub(liars_among(peers + 1));
        let tunnelled = from_afar as f64 / peers.max(1) as f64;
        let beyond_reach = tunnelled + share(Progress::Parted);
        let is_contradicted = standings.count(Progress::Contradicted) > 0;
        let unsettled_until = standings.unsettled_until(peers).filter(|&until| until > now);

        let age = now - self.started;
        let stragglers = STRAGGLERS.iter().rfind(|it| age >= it.0).map_or(0.0, |it| it.1);
        let is_tiny = peers < PANEL_SIZE;
        let is_surveying =
            age < STRAGGLERS[1].0 && self.panels.as_ref().is_some_and(Panels::await_own_surveys);
        let last_call = self.started + LAST_CALLS[usize::from(!is_tiny)];
        let is_overdue = now >= last_call;
        let guessed = self.panels.as_ref().map_or(0, |it| it.count_guessed_on_link(tunnelled > FAIR_DESPITE));
        let (is_guessing, guessed) = (!self.budget.fair && guessed > 0, guessed as f64 / peers.max(1) as f64);
        let has_surveyed = !is_guessing && (!is_surveying || unproven <= stragglers);
        let may_start = unproven < BLIND_SHARE && (has_surveyed || is_overdue);
        // A large venue takes many slow sweeps to learn its branches. Until then they only make peers late.
        let may_start_early = match is_overdue {
            // One flooded router can hide all of a few dozen members, and must not stop the venue.
            true if is_tiny => self.prober.hears_routers,
            true => may_start && waiting <= COLLUDING,
            false => may_start && age >= LONG_START && waiting <= stragglers,
        };
        if !self.budget.fair && may_start && waiting + unsounded <= stragglers {
            (self.budget.fair, self.tracker.standings.is_trusted) = (true, true);
            self.panels.iter_mut().for_each(|panels| panels.fair = true);
            self.retime(now);
            self.tracker.scatter_turns(now);
        }
        let standings = &self.tracker.standings;
        // Only then can the count change the verdict, and it takes a walk.
        let newcomers = match self.budget.fair && waiting + unproven + beyond_reach > FAIR_DESPITE {
            true => standings.count_newcomers() as f64 / peers as f64,
            false => 0.0,
        };
        let is_deaf = self.unanswered.is_some_and(|(first, last)| last - first >= DEAF_AFTER);
        let is_blind = is_deaf && unproven + newcomers >= BLIND_SHARE;
        let doubts = [
            (is_contradicted, "what is measured contradicts the roster"),
            (tunnelled > FAIR_DESPITE, "tunnels hide the routers on the way to its peers"),
            (unproven + beyond_reach > FAIR_DESPITE, "the distances of too many peers cannot be proven"),
            (
                unproven + beyond_reach + newcomers + unsounded + guessed > FAIR_DESPITE,
                "too many of its peers have yet to be timed",
            ),
            (
                self.tracker.uplink.delays_every_copy,
                "its uplink has grown or holds a queue; if it has grown, restart the node",
            ),
            (self.tracker.uplink.drops(now), DROPS),
            (self.budget.lent == 0.0 && self.tracker.uplink.is_in_doubt(now), BURST),
            (unsettled_until.is_some(), "routes have just changed"),
            (
                !self.budget.fair || self.panels.as_ref().is_some_and(Panels::are_hunting),
                "its survey has not ended",
            ),
        ];
        self.trouble = doubts.into_iter().find_map(|(holds, trouble)| holds.then_some(trouble));
        self.readiness = match self.readiness {
            _ if self.trouble.is_none() => Readiness::Fair,
            _ if is_blind && self.budget.fair => Readiness::Surveying,
            Readiness::Surveying if !self.budget.fair && !may_start_early => Readiness::Surveying,
            _ => Readiness::Degraded,
        };
        // A node that waits for its peers may have no probe due, and then nothing else wakes it.
        let call = (self.readiness == Readiness::Surveying && !is_overdue).then_some(last_call);
        unsettled_until.into_iter().chain(call).min()
    }
}
