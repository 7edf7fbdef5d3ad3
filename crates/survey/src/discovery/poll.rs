//! Where the claims on one member leave it, and whose surveys are still needed.

use evencast_distance::Micros;
use evencast_types::{NodeId, Roster};

use super::count::{Count, Finding, Quorum, Seats};
use super::lot::{Stage, Ward};
use crate::{Claim, Proof};

pub(super) struct Rules<'a> {
    pub me: NodeId,
    pub roster: &'a Roster,
    pub quorum: &'a Quorum,
    /// A third of the venue has not been heard from.
    pub many_are_down: bool,
    /// Floods hide so many members that any finding will do for now.
    pub is_hurried: bool,
}

pub(super) struct Poll<'a> {
    pub all: Count<'a>,
    /// This node's own claim, whether or not it is a watcher.
    pub own: Option<&'a Claim>,
    pub seats: usize,
    pub is_overdue: bool,
    pub rules: &'a Rules<'a>,
}

impl Poll<'_> {
    fn are_most(&self, seats: Seats) -> bool {
        seats.count_ones() as usize * 4 >= (self.seats - 1) * 3
    }

    fn finding(&self, ward: &Ward, seats: Seats) -> Option<(Finding, bool)> {
        let pin = self.rules.roster.note_on(ward.id).filter(|it| it.pinned);
        self.all.among(seats).finding(pin.map(|it| it.prefix.broadcast()))
    }

    /// Sets the ward's stage, and returns what senders may go by.
    pub fn judge(&self, ward: &mut Ward) -> Option<Finding> {
        let Self { all, rules, is_overdue, .. } = self;
        let (spoken, whole) = (all.seats(|_| true), all.seats(|it| it.gap.is_none()));
        let gaps = spoken & !whole;
        let are_many = (self.are_most(spoken) || *is_overdue) && gaps.count_ones() * 4 > spoken.count_ones();
        let is_hidden = gaps != 0 && (ward.stage == Stage::Hidden || are_many || rules.quorum.is_met(gaps));
        let on_link = all.seats(|it| it.proof == Proof::OnLink && it.hints.parent.is_none()).count_ones();
        // A liar behind a sender's own router can fool its survey, so that is the last resort.
        let is_unwatched = on_link as usize * 2 > self.seats
            || (*is_overdue && (rules.many_are_down || self.seats == rules.roster.ids().len()));
        let had_anchor = ward.has_anchor;
        (ward.done, ward.cut_short, ward.reserves, ward.has_anchor) = (spoken, 0, 0, false);
        let (stage, finding) = match self.finding(ward, whole) {
            Some((finding, is_firm)) if is_firm || self.are_most(whole) => (Stage::Settled, Some(finding)),
            plain if is_hidden => self.judge_hidden(ward, plain.map(|it| it.0)),
            Some((finding, _)) if ward.stage == Stage::Settled => (Stage::Settled, Some(finding)),
            Some((finding, _)) if *is_overdue || self.are_most(spoken) => (Stage::Open, Some(finding)),
            None if is_unwatched => (Stage::Unwatched, None),
            None if self.are_most(whole) && *is_overdue => {
                (Stage::Settled, Some(Finding::from(&Claim::bare(Proof::Nothing))))
            }
            _ => (Stage::Open, None),
        };
        ward.stage = stage;
        if ward.has_anchor != had_anchor {
            ward.pressed_for = 0.0;
        }
        // Through a flood, its own survey at least shows how far the route goes before that.
        let is_sound = ward.outcome.as_ref().is_none_or(|it| it.gets_past_own_router());
        finding.or_else(|| {
            self.own.filter(|_| is_unwatched && (is_sound || stage == Stage::Unwatched)).map(Finding::from)
        })
    }

    /// `plain` is the finding of those that have no gap left.
    fn judge_hidden(&self, ward: &mut Ward, plain: Option<Finding>) -> (Stage, Option<Finding>) {
        let Self { all, rules, .. } = self;
        let (spoken, whole) = (all.seats(|_| true), all.seats(|it| it.gap.is_none()));
        let anchored = all.seats(|it| it.gap.is_none_or(|it| !it.hides_anchor));
        let found = anchored & all.seats(Claim::is_through);
        let cleared = found & whole & all.seats(|it| it.rise == Micros::ZERO);
        ward.has_leaked |= cleared != 0 || all.seats(|it| it.leak().is_some()) != 0;
        // Senders credit the nearest anchor, so a bare quorum that names several may include one that a liar has chosen.
        let is_solid = |finding: &Finding, ended: Seats| {
            finding.anchors.len() == 1 || self.are_most(ended) || (self.is_overdue && ended == spoken)
        };
        if let Some((finding, _)) = self.finding(ward, cleared).filter(|it| is_solid(&it.0, whole)) {
            return (Stage::Settled, Some(finding));
        }
        // Nothing gets through, or the rise is real.
        let outweigh = |failed: Seats, through: Seats| {
            rules.quorum.is_met_with_spares(failed) && failed.count_ones() > 4 * through.count_ones()
        };
        if plain.is_some() && (outweigh(whole & !found, found) || outweigh(whole & found & !cleared, cleared))
        {
            return (Stage::Settled, plain);
        }
        let finding = self.finding(ward, found).map(|it| it.0);
        ward.has_anchor = spoken == anchored
            || finding.as_ref().is_some_and(|it| rules.is_hurried || is_solid(it, anchored));
        (ward.done, ward.cut_short, ward.reserves) = match (ward.has_anchor, &finding) {
            (true, _) => (all.among(cleared).agreeing(), anchored & !whole, spoken & !anchored),
            (false, Some(_)) => (all.among(found).agreeing(), spoken & !anchored, 0),
            (false, None) => (found, spoken & !anchored, 0),
        };
        (Stage::Hidden, finding)
    }
}
