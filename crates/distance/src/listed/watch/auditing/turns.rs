//! Gives the audits at a desk their turns, and their answers.

use std::cmp::Reverse;

use evencast_types::NodeId;
use rand::Rng;

use super::{HUSH_LASTS, MOST_ASIDE, Open, SPARE_WAIT};
use crate::Micros;
use crate::listed::note::Note;
use crate::listed::pools;
use crate::listed::scouts::NEWS;
use crate::listed::watch::audit::Ruling;
use crate::listed::watch::lane::{Crew, ERRORS};
use crate::listed::watch::{Errand, Job, Level};
use crate::listed::{Listed, PATIENCE, Task};
use crate::probe::{Heard, Query};

impl Listed {
    /// The open audit whose turn it is. One that needs a few probes never waits for one that needs hundreds.
    fn next_audit(&mut self, level: Level, at: (usize, usize)) -> Option<usize> {
        let (now, desk) = (self.now, self.desk(level, at));
        let ready =
            desk.open.iter().enumerate().filter(|it| it.1.ready_at() <= now && !it.1.audit.is_pressing());
        if let Some((nth, _)) = ready.min_by_key(|it| !it.1.is_keen()) {
            return Some(nth);
        }
        if let Some(member) = desk.has_room(now).then(|| self.next_ward(level, at)).flatten() {
            let Some(audit) = self.begin_audit(level, member) else {
                self.end_audit(level, at, member, None);
                return None;
            };
            let site = self.peers[member.index()].place?;
            // In a large venue, a flood and false reports can keep a member waiting for minutes at its own router.
            if level == Level::Last || (level == Level::Before && !self.pace.is_small()) {
                let echo = Query::echo(*self.roster.member(member)?.address.ip());
                self.send(echo, Task::Watch(Errand { site, job: Job::Member(member) }));
            }
            let ((nth, index), ward) = self.find_ward(member)?;
            let ward = &self.watch.duties[nth].sites[index].wards[ward];
            let (is_keen, is_of_gateway) = (self.is_keen_on(ward), ward.is_gateways_turn_at(level));
            let desk = self.desk(level, at);
            desk.serial = desk.serial.wrapping_add(1);
            desk.open.push(Open {
                member,
                site,
                serial: desk.serial,
                audit,
                before: desk.lane.silences,
                probes: 0,
                is_keen,
                is_of_gateway,
                has_sound_control: false,
                aside: None,
            });
            return Some(desk.open.len() - 1);
        }
        // Until something leaks, the looks need every turn to tell a flood from a router that is mute.
        let duty = self.watch.duties.get(at.0).filter(|_| level == Level::Before);
        if duty.is_some_and(|it| {
            it.is_pressing()
                && !it.desk.lane.is_flooded(now)
                && it.sites.iter().any(|it| it.look.next_at() <= now)
        }) {
            return None;
        }
        let open = self.desk(level, at).open.iter().enumerate();
        let pressing: Vec<_> =
            open.filter(|it| it.1.audit.is_pressing()).map(|it| (it.0, it.1.member)).collect();
        let suspicion = |id| {
            let ((nth, site), ward) = self.find_ward(id)?;
            let duty = &self.watch.duties[nth];
            Some(self.suspicion(duty, &duty.sites[site].wards[ward]))
        };
        pressing.into_iter().min_by_key(|it| Reverse(suspicion(it.1))).map(|it| it.0)
    }

    fn audit_crew(&self, level: Level, (nth, site): (usize, usize)) -> Crew {
        match level {
            Level::Upper => Crew {
                seats: 1,
                has_quorum: false,
                tellers: 1,
                share: 0.1,
                sites: 1,
                is_tiny: false,
                pools: pools::WATCH,
                is_front: false,
                may_surge: false,
            },
            Level::Before => self.crew(&self.watch.duties[nth], level),
            Level::Last => self.crew_at_router((nth, site), 1.0),
        }
    }

    /// Sends the next probe of the audit at that desk, if one is due.
    pub(in crate::listed::watch) fn take_audit_turn(
        &mut self,
        level: Level,
        nth: usize,
        site: usize,
    ) -> bool {
        let (now, at) = (self.now, (nth, site));
        if now < self.desk(level, at).lane.free_at() {
            return false;
        }
        let Some(next) = self.next_audit(level, at) else { return false };
        let (crew, jitter, dice) =
            (self.audit_crew(level, at), self.rng.random_range(0.8..1.2), self.rng.random());
        // A tiny venue's senders use up the errors of the higher hops, so there one audit waits for another.
        let is_roomy = level == Level::Upper && !self.pace.is_tiny();
        let desk = self.desk(level, at);
        let aside = || desk.open.iter().filter(|it| it.aside.is_some());
        let hop = |it: &Open| (it.site, it.audit.depth);
        let has_room = is_roomy && aside().count() < MOST_ASIDE;
        let sharers = aside().filter(|it| hop(it) == hop(&desk.open[next])).count().max(1);
        let open = &mut desk.open[next];
        if open.aside.is_some() || (has_room && open.audit.has_a_lead()) {
            open.aside = Some(now);
        }
        let (query, member, serial) = (open.audit.take_turn(dice), open.member, open.serial);
        open.probes += 1;
        // The member's own probes end at another router.
        if open.aside.is_some() && !open.audit.is_for_member(query) {
            open.aside = Some(now + ERRORS.1 * sharers as u32);
        }
        match level == Level::Before && open.is_keen() && (desk.lane.is_flooded(now) || open.is_of_gateway) {
            true => desk.lane.take_in_haste(now, crew, jitter),
            false => desk.lane.take(now, crew, jitter),
        }
        let Some(((nth, site), _)) = self.find_ward(member) else {
            self.desk(level, at).open.remove(next);
            return false;
        };
        let site = &self.watch.duties[nth].sites[site];
        let patience =
            site.look.gateway.get().map_or(PATIENCE, |rtt| (rtt.whole() + SPARE_WAIT).min(PATIENCE));
        self.prober.send(
            now,
            query,
            patience,
            Task::Watch(Errand { site: site.key, job: Job::Audit(level, serial) }),
        );
        true
    }

    /// Whether a reply may have come from the site's own router, with or without the queue that its gateway last met.
    fn is_as_far_as_gateway(&self, (nth, site): (usize, usize), rtt: Micros) -> bool {
        let site = &self.watch.duties[nth].sites[site];
        let (credit, slack) = (self.places[&site.key].standing.credit, NEWS + self.census.widest(rtt));
        (site.look.gateway.get().zip(credit))
            .is_none_or(|(gateway, credit)| (gateway.min(credit) - slack..=gateway + slack).contains(&rtt))
    }

    pub(in crate::listed::watch) fn handle_audit(
        &mut self,
        level: Level,
        serial: u16,
        at: (usize, usize),
        query: Query,
        heard: Option<Heard>,
    ) {
        let (now, crew) = (self.now, self.audit_crew(level, at));
        let is_at_site =
            level != Level::Last || heard.is_some_and(|it| self.is_as_far_as_gateway(at, it.rtt));
        let desk = self.desk(level, at);
        let Some(open) = desk.open.iter_mut().find(|it| it.serial == serial) else { return };
        open.has_sound_control |= is_at_site && !open.audit.is_for_member(query);
        // A router that was given up as mute has answered after all. In a tiny venue it was more likely short of errors.
        let is_revived = !crew.is_tiny
            && now < desk.presses_at
            && heard.is_some_and(|it| it.expired())
            && !open.audit.is_for_member(query);
        let (has_leaked, was_flooded) =
            (open.audit.handle(query, heard) || is_revived, desk.lane.is_flooded(now));
        match heard {
            Some(_) if open.aside.is_some() => {}
            Some(_) => (open.before, ()) = (desk.lane.silences, desk.lane.count_error(now)),
            // The member's own side may have nothing to leak.
            None if open.audit.is_pressing() && level == Level::Last && !open.audit.is_for_member(query) => {
                desk.lane.silences.count(crew)
            }
            None => {}
        }
        // Both sides are tried, and the member's may take longer than a look would.
        let used = desk.lane.patience_used(now, crew, open.audit.silences / 3, open.before);
        let is_spent = open.audit.is_pressing()
            && (used >= 1.0 || (!desk.lane.is_flooded(now) && open.audit.silences > 200));
        let ruling = match open.audit.ruling() {
            // It is the controls that have moved.
            Some((Ruling::Astray { .. }, _))
                if open.audit.has_heard_a_control() && !open.has_sound_control =>
            {
                Some((Ruling::Unknown, true))
            }
            ruling => ruling.or(is_spent.then_some((Ruling::Unknown, true))),
        };
        let (member, depth, parting, has_pressed) =
            (open.member, open.audit.depth, open.audit.parting, open.audit.is_pressing());
        let (is_hushed, is_of_gateway) = (open.audit.has_shown_silence(), open.is_of_gateway);
        if has_leaked && level == Level::Last && desk.lane.count_leak(now) {
            self.tell_fellows(at.0, Note::Leak { site: member, is_last: true });
        }
        if has_leaked && level == Level::Last && !was_flooded {
            self.watch.duties[at.0].sites[at.1].press_again();
        }
        let hushed = self.watch.duties[at.0].sites[at.1].hushed.get_mut(level as usize);
        hushed.filter(|_| is_hushed).into_iter().for_each(|it| *it = (depth, now + HUSH_LASTS));
        if let Some((ruling, is_over)) = ruling {
            let ruling = self.weigh_split(member, depth, ruling);
            self.take_ruling(member, level, (depth, parting), ruling);
            if is_of_gateway && matches!(ruling, Ruling::Astray { .. }) {
                self.convict_subnet(member);
            }
            // A proof adds nothing to what most watchers have found.
            let is_upheld = matches!(ruling, Ruling::Astray { .. })
                && self.peers[member.index()].told_astray >= Some(parting);
            if is_over || is_upheld {
                self.end_audit(level, at, member, Some((depth, ruling, has_pressed)));
            }
        }
        let sites = self.watch.duties.iter().flat_map(|duty| &duty.sites).map(|site| &site.desk);
        let desks = sites.chain(self.watch.duties.iter().map(|duty| &duty.desk)).chain([&self.watch.upper]);
        let mut open = desks.flat_map(|desk| &desk.open);
        let mut wards = self.watch.duties.iter().flat_map(|duty| &duty.sites).flat_map(|site| &site.wards);
        self.watch.has_a_lead = open
            .clone()
            .any(|it| it.audit.has_a_lead() && self.peers[it.member.index()].astray.is_none())
            || wards.any(|it| {
                self.is_half_found(it) || it.astray.map(|it| it.parting) > self.peers[it.id.index()].astray
            });
        self.watch.has_grave_audit = self.pace.is_small()
            && open.any(|it| it.audit.is_grave() && self.peers[it.member.index()].astray.is_none());
    }

    /// Another watcher has had an answer through a flood.
    pub(in crate::listed) fn handle_leak(&mut self, from: NodeId, id: NodeId, is_last: bool) {
        let Some((at, _)) = self.find_ward(id) else { return };
        if self.watch.lots[&self.watch.duties[at.0].lot].tally.seat_of(from).is_some() {
            let (now, site) = (self.now, &mut self.watch.duties[at.0].sites[at.1]);
            if is_last && !site.desk.lane.is_flooded(now) {
                site.press_again();
            }
            self.desk(if is_last { Level::Last } else { Level::Before }, at).lane.hear_of_leak(now, from);
            self.share_leak(from, self.watch.duties[at.0].presses_past().filter(|_| !is_last));
        }
    }
}
