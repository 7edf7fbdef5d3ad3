//! The surveys that this node makes as a watcher, and their pace.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Cause, Estimator, Listed, Micros, NOTICEABLE, Verdict};
use evencast_types::Instant;
use rand::Rng;

use super::lot::{Lot, Stage, Ward, lot_of};
use super::{Discovery, Purpose};
use crate::note::Word;
use crate::survey::{Inquiry, Outcome, Plan};
use crate::{Claim, Proof};

/// With waits for rate limits and silent hops.
const SLOWEST_SURVEY: Duration = Duration::from_secs(30);
/// In a tiny venue every route passes the same few routers, so more at once would only wait for each other.
const MOST_RUNNING: [usize; 2] = [24, 4];
/// A subnet may have been renumbered.
const REVIEW: Duration = Duration::from_secs(3600);
/// The least time between two surveys of one member.
const RETRY: Duration = Duration::from_secs(20);
/// A liar can drag out a survey, so the tracker holds back for only the first of these in any span of the second.
const HUSH: (Duration, Duration) = (Duration::from_secs(25), Duration::from_secs(50));
const TIME_TO_REFILL: Duration = Duration::from_secs(2);
/// On each side of a lot, in order of address.
const STRANGERS: usize = 2;

pub(super) struct Running {
    id: u32,
    pub inquiry: Inquiry,
    pub wake: Instant,
}

impl Running {
    pub fn target(&self) -> Ipv4Addr {
        *self.inquiry.plan().target.ip()
    }
}

impl Discovery {
    /// How long one seat has for its surveys of so many lots. What limits it is the router before the last, which gets
    /// 4 to 15 probes from each survey and may lead to a few dozen lots. The backbone's load grows with all of them.
    pub(super) fn turn_for(lots: usize, members: usize) -> Duration {
        // Where members crowd into a few lots, those crowd behind a few routers.
        let lots = lots.max((members / 3).min(lots * 4)) as u32;
        Duration::from_millis(300) + Duration::from_millis(20) * lots.min(200)
    }

    /// Watchers survey one after another, and each only if those before it have not settled the member.
    fn turn_at(&self, lot: &Lot, nth: usize) -> Instant {
        let (ward, crew) = (&lot.wards[nth], self.quorum.crew());
        let Some(seat) = lot.own_seat else {
            return ward.opened_at
                + Duration::from_millis(300).mul_f64(self.peers_up.len() as f64 * lot.luck);
        };
        // Everyone watches every lot of a tiny venue, in the same order, so each member's turns begin at another seat.
        let seat = if self.is_tiny() { (seat + ward.id.index() * crew) % lot.watchers.len() } else { seat };
        // The later seats are seldom needed, so they wait to hear, and then follow each other closely.
        let turns = if seat < crew { seat as f64 } else { (seat + crew) as f64 / 2.0 };
        let pause = if seat < crew { Duration::ZERO } else { Duration::from_secs(2) };
        ward.opened_at + pause + self.turn.mul_f64(turns + lot.luck)
    }

    /// From a ward's opening until every watcher has had its turn.
    pub(super) fn patience(&self) -> Duration {
        self.turn * 21 + SLOWEST_SURVEY
    }

    /// The survey that this node owes the ward, with the outcome that it is to press on from.
    fn owed(&self, lot: &Lot, nth: usize) -> Option<Option<Outcome>> {
        let ward = Some(&lot.wards[nth]).filter(|it| it.id != self.me)?;
        let crew = self.quorum.crew() as u32;
        let Some(own) = lot.claim(self.me, ward.address) else {
            let is_needed = match ward.stage {
                Stage::Open => {
                    let is_hidden = |it: &Ward| {
                        it.stage == Stage::Open
                            && lot
                                .claim(self.me, it.address)
                                .is_some_and(|it| it.gap.is_some_and(|it| it.hides_anchor))
                    };
                    self.is_tiny()
                        || self.now > ward.opened_at + self.patience()
                        || !lot.wards[..nth].iter().any(is_hidden)
                }
                Stage::Unwatched => true,
                Stage::Hidden => {
                    !self.quorum.will_be_met(ward.done, ward.cut_short | ward.reserves, 2 + ward.relief())
                        && (!ward.has_anchor || self.pressed.contains(&ward.address))
                }
                Stage::Settled => ward.is_wanted,
            };
            // While this node's own surveys drag on, so do those of the watchers before it.
            let is_spare = !self.is_tiny() && lot.own_seat > Some(crew as usize + 1);
            let waits = is_spare && self.running.iter().filter(|it| !it.inquiry.is_pressing()).count() >= 2;
            return (is_needed && !waits && self.now >= self.turn_at(lot, nth)).then_some(None);
        };
        if let Some(gap) = own.gap.filter(|_| ward.stage == Stage::Hidden) {
            let ahead = match (gap.hides_anchor, ward.has_anchor) {
                (false, false) => return None,
                (true, true) => ward.reserves & ((1 << lot.own_seat?) - 1) | ward.cut_short,
                _ => ward.cut_short & ((1 << lot.own_seat?) - 1),
            };
            let is_needed = self.pressed.contains(&ward.address)
                && !self.quorum.will_be_met(ward.done, ahead, 1 + ward.relief());
            return is_needed.then(|| ward.outcome.as_deref().copied());
        }
        let is_outvoted = !own.is_through()
            && ward.finding.as_ref().is_some_and(|it| it.is_close && it.proof != Proof::Nothing);
        (self.now >= ward.review_at && !is_outvoted).then_some(None)
    }

    pub(super) fn begin_surveys(&mut self) {
        let mut running = std::mem::take(&mut self.running);
        running.retain(|it| match self.lots[&lot_of(it.target())].claim(self.me, it.target()) {
            _ if it.inquiry.is_pressing() => self.pressed.contains(&it.target()),
            None => self.ward_at(it.target()).is_some_and(|it| it.stage != Stage::Settled || it.is_wanted),
            Some(_) => self.ward_at(it.target()).is_some_and(|it| it.review_at <= self.now),
        });
        self.running = running;
        let mut due = Vec::new();
        for lot in self.lots.values() {
            let is_own = |&nth: &usize| lot.own_seat.is_some() || lot.wards[nth].stage == Stage::Unwatched;
            let owed = (0..if self.is_tiny() {
                lot.wards.len()
            } else {
                lot.unblocked(self.now - self.patience() * 2)
            })
                .filter(is_own)
                .filter_map(|nth| Some((nth, self.owed(lot, nth)?)));
            let owed = owed.take(if self.is_tiny() { usize::MAX } else { 1 });
            due.extend(owed.map(|(nth, gap)| (self.turn_at(lot, nth), lot.wards[nth].address, gap)));
        }
        due.sort_by_key(|it| it.0);
        if !self.hush_tracker(!due.is_empty()) {
            due.retain(|it| it.2.is_some());
        }
        for (_, address, gap) in due {
            // One survey may cover the rest of its lot. But all of a tiny venue's subnets may lie in one.
            let clashes = |it: &Running| match self.is_tiny() {
                true => it.target() == address,
                false => lot_of(it.target()) == lot_of(address),
            };
            let calm = self.running.iter().filter(|it| !it.inquiry.is_pressing()).count();
            if (gap.is_some() || calm < MOST_RUNNING[usize::from(self.is_tiny())])
                && !self.running.iter().any(clashes)
            {
                self.begin(address, gap);
            }
        }
        self.ended.clear();
        if self.running.is_empty() && self.census.open == 0 {
            self.limits.rest();
        }
        self.share_pressure();
    }

    /// False while routers have yet to earn back the errors that the tracker has used, which are many in a tiny venue.
    fn hush_tracker(&mut self, is_any_due: bool) -> bool {
        let is_coming = |lot: &Lot| {
            lot.own_seat.is_some()
                && lot.wards.iter().any(|it| it.stage == Stage::Open && self.now < it.opened_at + HUSH.0)
        };
        let is_wanted = self.census.has_found_most
            && (is_any_due || !self.running.is_empty() || self.lots.values().any(is_coming));
        if is_wanted && self.hushed_at.is_none_or(|at| self.now >= at + HUSH.1) {
            self.hushed_at = Some(self.now);
        }
        let hushed = self.hushed_at.map_or(Duration::MAX, |at| self.now - at);
        self.need_errors = is_wanted && hushed < HUSH.0;
        if !is_wanted && hushed < HUSH.0 / 2 {
            self.hushed_at = None;
        }
        hushed >= TIME_TO_REFILL || !self.is_tiny()
    }

    fn begin(&mut self, address: Ipv4Addr, earlier: Option<Outcome>) {
        let wards = &self.lots[&lot_of(address)].wards;
        let Some(id) = wards.iter().find(|it| it.address == address && it.id != self.me).map(|it| it.id)
        else {
            return;
        };
        let Some(member) = self.roster.member(id) else { return };
        let below = self.lots.range(..lot_of(address)).rev().take(STRANGERS);
        let above = self.lots.range(lot_of(address)..).skip(1).take(STRANGERS);
        let mut strangers: Vec<_> = below.chain(above).map(|it| it.1.wards[0].address).collect();
        strangers.sort_by_key(|it| it.to_bits() ^ address.to_bits());
        let pin = self.roster.note_on(id).filter(|note| note.pinned);
        let plan = Plan {
            target: member.address,
            is_thorough: self.is_tiny() || self.lots[&lot_of(address)].own_seat.is_none(),
            source: *self.source.ip(),
            own_subnet: self.link.subnet,
            claimed_gateway: member.gateway,
            pinned: pin.map(|note| note.prefix.trunc()),
            last_link: pin.and_then(|note| note.last_link).map(Micros::there_and_back),
            neighbours: wards.iter().map(|it| it.address).filter(|&other| other > address).collect(),
            strangers,
            dice: self.rng.random(),
            defences: self.defences,
        };
        let mut inquiry = match earlier {
            Some(earlier) => Inquiry::through(earlier, plan, self.now),
            None => Inquiry::new(plan, self.now),
        };
        let is_before = |it: &mut Running| (lot_of(address)..address).contains(&it.target());
        self.ended.extract_if(.., is_before).for_each(|earlier| inquiry.inherit(earlier.inquiry));
        self.limits.forget_old(self.now);
        self.surveys += 1;
        if earlier.is_some() {
            self.tell_of_pressing(address, None);
        }
        self.running.push(Running { id: self.surveys, inquiry, wake: self.now });
    }

    pub(super) fn handle_survey(&mut self, survey: u32, query: Query, heard: Option<Heard>) {
        if let Some(running) = self.running.iter_mut().find(|it| it.id == survey) {
            running.inquiry.handle_answer(self.now, query, heard, &mut self.limits);
            running.wake = self.now;
        }
    }

    pub(super) fn advance_surveys(&mut self) {
        let now = self.now;
        while let Some(nth) = self.running.iter().position(|it| it.wake <= now) {
            let running = &mut self.running[nth];
            let (id, target) = (running.id, running.target());
            let send = |query, patience| self.prober.send(now, query, patience, Purpose::Survey(id));
            if let Some(outcome) = running.inquiry.advance(now, &mut self.limits, send) {
                self.ended.push(self.running.remove(nth));
                self.finish(target, outcome);
                continue;
            }
            running.wake = running.inquiry.poll_timeout();
            if let Some(router) = running.inquiry.leak() {
                self.tell_of_pressing(target, Some(router));
            }
        }
    }

    fn tell_of_pressing(&mut self, target: Ipv4Addr, leak: Option<Ipv4Addr>) {
        let words = self.lots[&lot_of(target)].words.iter();
        let Some(&(_, mut word)) = words.rev().find(|it| it.0 == self.me && it.1.covers(target)) else {
            return;
        };
        if let Some(gap) = word.claim.gap.as_mut().filter(|it| (it.is_pressing, it.leak) != (true, leak)) {
            (gap.is_pressing, gap.leak) = (true, leak);
            self.say(word);
        }
    }

    fn finish(&mut self, first: Ipv4Addr, outcome @ Outcome { claim, last, .. }: Outcome) {
        let age = self.ward_at(first).map_or(Duration::ZERO, |it| self.now - it.opened_at);
        let wait = match claim.proof {
            Proof::Blind(_) | Proof::OnLink if claim.rise == Micros::ZERO => REVIEW,
            // The routers may have been short of errors, or this host may have stalled.
            Proof::Blind(_) | Proof::OnLink | Proof::Upstream(_) => {
                (age / 2).clamp(RETRY.max(self.turn * 60), REVIEW)
            }
            Proof::Nothing if claim.gap.is_some() => RETRY * 3 + self.turn * 30,
            Proof::Nothing => RETRY.max(self.turn * 30),
        };
        let (word, review_at) =
            (Word { first, last, claim }, self.now + wait.mul_f64(self.rng.random_range(0.7..1.3)));
        let lot = self.lots.get_mut(&lot_of(first)).expect("a survey ends with its member");
        lot.wards
            .iter_mut()
            .filter(|it| word.covers(it.address))
            .for_each(|it| (it.review_at, it.surveyed_at, it.credit_us) = (review_at, self.now, None));
        lot.wards
            .iter_mut()
            .filter(|it| word.covers(it.address))
            .for_each(|it| it.outcome = claim.gap.map(|_| Box::new(outcome)));
        // A flood cannot undo a proof.
        let undoes = |old: &Claim| match (old.gap, claim.gap) {
            (None, None) => old.blind().is_some() && claim.blind().is_none(),
            (None, Some(_)) => old.proof != Proof::Nothing,
            (Some(_), _) => false,
        };
        if !lot.claim(self.me, first).is_some_and(undoes) {
            self.say(word);
        }
        self.review_at = self.now;
    }

    /// A member is surveyed again if its route has left its anchor, or has changed where a rise is held against it.
    pub(super) fn heed_tracker(&mut self, listed: &Listed) {
        for lot in self.lots.values_mut().filter(|it| it.own_seat.is_some()) {
            for ward in lot.wards.iter_mut().filter(|it| it.review_at != Instant::NEVER) {
                let Verdict { one_way_us, cause, .. } = listed.verdict(ward.id);
                ward.credit_us = ward.credit_us.or(one_way_us);
                let has_moved =
                    ward.credit_us.zip(one_way_us).is_some_and(|it| it.0 > it.1 + NOTICEABLE.0 as u64);
                let is_steep = self.sites.site(ward.id).is_some_and(|it| it.slow_hop.is_some());
                if cause == Some(Cause::AnchorLeft) || (is_steep && has_moved) {
                    let rest = (ward.surveyed_at - ward.opened_at).min(REVIEW) / 4;
                    let soonest = self.now.max(ward.surveyed_at + rest);
                    ward.review_at = ward.review_at.min(soonest + (self.turn * 3).mul_f64(lot.luck));
                }
            }
        }
    }

    /// The roster has changed.
    pub(super) fn end_stale_surveys(&mut self) {
        let is_kept = |it: &Running| {
            let mut wards = self.lots.get(&lot_of(it.target())).into_iter().flat_map(|lot| &lot.wards);
            wards.any(|ward| ward.address == it.target() && ward.opened_at < self.now)
        };
        self.running.retain(is_kept);
    }
}
