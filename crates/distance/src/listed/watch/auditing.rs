//! Which members a watcher audits, at which hops, and when.
//!
//! It compares the last two hops of each in turn. A host that has moved nearer can forge those, so it also tries a
//! higher hop now and then, and all of them once it or another watcher has seen a difference.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::Rng;
use rand::seq::SliceRandom;

use super::audit::{Audit, Ruling, control_addresses};
use super::lane::{Crew, Lane, Silences};
use super::lot::SEATS;
use super::tally::Seats;
use super::word::Parting;
use super::{Errand, Job, Level, Site};
use crate::Ttl;
use crate::listed::note::Note;
use crate::listed::places::Key;
use crate::listed::{Listed, PATIENCE, Task};
use crate::probe::{Heard, Query};

/// Between two audits of one member at its last router, in a small venue and a large one.
const GAPS: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(40)];
/// After an audit that has pressed on through silence, the next ones do not for this long.
const AFTER_SILENCE: Duration = Duration::from_secs(300);
/// A member that is astray is audited again after this long, and is cleared by so many audits in a row.
const AGAIN: Duration = Duration::from_secs(120);
const TO_CLEAR: u8 = 5;
/// Probes a second from the whole venue at higher hops: unprompted, and at most. They end at hundreds of routers.
const UPPER_POOLS: [f64; 2] = [120.0, 480.0];
/// One watcher sends no more than one of those in this time.
const UPPER_GAPS: [Duration; 2] = [Duration::from_millis(800), Duration::from_millis(400)];
/// The routes to two cities have mostly parted by this hop, and a large venue's watchers share those before it.
const FIRST_COMPARED: Ttl = Ttl(5);
pub(super) const DOUBT_LASTS: Duration = Duration::from_secs(600);
/// A probe is awaited this long past the gateway's round trip, since a member that has moved may be as much farther.
const SPARE_WAIT: Duration = Duration::from_millis(350);

/// One budget, and the audit that is using it.
#[derive(Default)]
pub(super) struct Desk {
    pub lane: Lane,
    open: Option<Open>,
    serial: u8,
    presses_at: Instant,
    /// The most unprompted audits that any member has had at it.
    screenings: u32,
    /// No audit begins until the last one is paid for, and none that is unprompted until later still.
    begin_at: [Instant; 2],
}

struct Open {
    member: NodeId,
    audit: Audit,
    /// The lane's count of silences when it began.
    before: Silences,
    probes: u32,
}

/// A member of a site that this node watches.
pub(super) struct Ward {
    pub id: NodeId,
    address: Ipv4Addr,
    /// By level. At the higher hops only prompted audits have a time.
    due: [Instant; 3],
    /// The routers at which it has been found in place, at the last two hops.
    known: [Option<Ipv4Addr>; 2],
    pub astray: Option<Astray>,
    /// The watchers whose word it has been audited for, and the next higher hop of that audit.
    heeded: Seats,
    climb: Option<Ttl>,
    is_suspect: bool,
    presses_at: Instant,
    /// Its unprompted audits at the higher hops.
    screenings: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Astray {
    pub parting: Parting,
    pub is_proven: bool,
    /// Where that was seen, and how many audits have since found it in place there.
    depth: Ttl,
    clears: u8,
}

impl Desk {
    /// When it can next send a probe for an audit of one of these sites.
    pub fn due<'a>(&self, level: Level, sites: impl Iterator<Item = &'a Site>) -> Instant {
        let next = match &self.open {
            Some(open) if open.audit.is_ready() => Some(Instant::ZERO),
            Some(_) => None,
            None => {
                let wards = sites.filter(|site| site.has_hop(level)).flat_map(|site| &site.wards);
                wards.map(|ward| self.begins(level, ward)).min()
            }
        };
        next.map_or(Instant::NEVER, |next| next.max(self.lane.free_at()))
    }

    fn begins(&self, level: Level, ward: &Ward) -> Instant {
        let due = ward.due[level as usize];
        if level == Level::Upper { due.max(self.begin_at[1]).min(self.begin_at[0]) } else { due }
    }
}

impl Site {
    /// The first hop is the watcher's own router.
    fn has_hop(&self, level: Level) -> bool {
        self.look.last().is_some_and(|last| last > Ttl::FIRST + level as u8)
    }
}

impl Ward {
    fn suspect(&mut self) {
        if self.astray.is_none_or(|it| it.parting < Parting::Above) {
            (self.due, self.known, self.climb, self.is_suspect) = ([Instant::ZERO; 3], [None; 2], None, true);
        }
    }
}

impl Listed {
    /// One whose address has changed starts afresh.
    pub(super) fn list_wards(&mut self, site: &mut Site) {
        let mut old = std::mem::take(&mut site.wards);
        for id in self.places[&site.key].members.clone() {
            let address = *self.roster.member(id).expect("a place has only members").address.ip();
            let kept = old.extract_if(.., |it| (it.id, it.address) == (id, address)).next();
            let gap = GAPS[usize::from(!self.pace.is_small())].mul_f64(self.rng.random());
            let due = [self.now + gap / 2, self.now + gap * self.rarity(site.key), Instant::NEVER];
            let (astray, climb) = (None, None);
            let screenings = self.watch.upper.screenings;
            site.wards.push(kept.unwrap_or(Ward {
                id,
                address,
                due,
                known: [None; 2],
                astray,
                heeded: 0,
                climb,
                is_suspect: false,
                presses_at: Instant::ZERO,
                screenings,
            }));
        }
    }

    /// How many audits at the last router there are to one at the hop before, which more members share.
    fn rarity(&self, key: Key) -> u32 {
        if self.places[&key].facts.anchors.is_empty() && !self.pace.is_small() {
            9
        } else if self.pace.is_tiny() {
            6
        } else {
            3
        }
    }

    fn desk(&mut self, level: Level, (nth, site): (usize, usize)) -> &mut Desk {
        match level {
            Level::Last => &mut self.watch.duties[nth].sites[site].desk,
            Level::Before => &mut self.watch.duties[nth].desk,
            Level::Upper => &mut self.watch.upper,
        }
    }

    /// The numbers of the member's duty, site and ward.
    fn find_ward(&self, id: NodeId) -> Option<((usize, usize), usize)> {
        let (nth, site) = self.watch.find(self.peers.get(id.index())?.place?)?;
        Some(((nth, site), self.watch.duties[nth].sites[site].wards.iter().position(|it| it.id == id)?))
    }

    /// The member whose audit may begin at this desk: the most overdue, and of those the most accused.
    fn next_ward(&mut self, level: Level, at: (usize, usize)) -> Option<NodeId> {
        let (dice, watch) = (self.rng.random::<u16>(), &self.watch);
        let (desk, duties, sites) = match level {
            Level::Last => (&watch.duties[at.0].sites[at.1].desk, at.0..at.0 + 1, at.1..at.1 + 1),
            Level::Before => (&watch.duties[at.0].desk, at.0..at.0 + 1, 0..usize::MAX),
            Level::Upper => (&watch.upper, 0..watch.duties.len(), 0..usize::MAX),
        };
        let wards = watch.duties[duties].iter().flat_map(|duty| {
            let sites =
                duty.sites.iter().take(sites.end).skip(sites.start).filter(|site| site.has_hop(level));
            sites.flat_map(|site| &site.wards).map(move |ward| (duty, ward))
        });
        let next = wards.filter(|it| desk.begins(level, it.1) <= self.now).min_by_key(|(duty, ward)| {
            let accusers =
                watch.lots[&duty.lot].tally.accusers(ward.id, Parting::AtLastRouter) & !duty.doubted.0;
            let due = Some(ward.due[level as usize]).filter(|&due| due <= self.now);
            let accusers = if due.is_some() { accusers.count_zeros() } else { 0 };
            (
                due.unwrap_or(Instant::NEVER),
                accusers,
                ward.climb.is_none(),
                ward.screenings,
                (ward.id.0 ^ dice).wrapping_mul(40_503),
            )
        });
        next.map(|it| it.1.id)
    }

    fn first_compared(&self, last: Ttl) -> Ttl {
        if self.pace.is_small() { Ttl(2) } else { FIRST_COMPARED.min(last - 2) }
    }

    /// From one higher hop of a prompted audit to the next. A large venue can afford only about three.
    fn stride(&self, last: Ttl) -> u8 {
        if self.pace.is_small() { 1 } else { (last.hops_past(FIRST_COMPARED) / 3).max(1) }
    }

    fn begin_audit(&mut self, level: Level, id: NodeId) -> Option<Audit> {
        let ((nth, site), ward) = self.find_ward(id)?;
        let (site, note) = (&self.watch.duties[nth].sites[site], self.roster.site(id)?);
        let (ward, last, gateway) = (&site.wards[ward], site.look.last()?, note.gateway?);
        let stride = self.stride(last);
        let (first, is_due) = (self.first_compared(last), ward.due[level as usize] <= self.now);
        let depth = match (level, ward.astray) {
            (Level::Upper, Some(astray)) if astray.depth + 1 < last && is_due => astray.depth,
            (Level::Upper, _) if is_due => {
                ward.climb.unwrap_or(first + self.rng.random_range(0..stride)).min(last - 2)
            }
            // There the two routes have mostly parted, and the member's has yet to reach its host.
            (Level::Upper, _) if ward.screenings % 2 == 0 => {
                (FIRST_COMPARED + self.rng.random_range(0..3)).min(last - 2)
            }
            (Level::Upper, _) => Ttl(self.rng.random_range(first.0..=last.0 - 2)),
            _ => last - level as u8,
        };
        let others: Vec<_> = site.wards.iter().map(|it| it.address).collect();
        let mut controls = control_addresses(ward.address, &others, note.prefix, gateway);
        controls.shuffle(&mut self.rng);
        controls.retain(|&it| it != gateway);
        if level != Level::Last {
            // Probes for a subnet's first and last addresses are routed as any other, up to its own router.
            let ends = [note.prefix.network(), note.prefix.broadcast()];
            controls.extend(
                ends.into_iter().filter(|it| controls.len() < 4 && *it != ward.address).collect::<Vec<_>>(),
            );
            controls.insert(0, gateway);
        }
        let listed = note.last_router.filter(|_| level == Level::Last);
        let known = ward.known.get(level as usize).copied().flatten().into_iter().chain(listed).collect();
        let parting = if level == Level::Last { Parting::AtLastRouter } else { Parting::Above };
        let member = self.roster.member(id).filter(|_| !controls.is_empty())?.address;
        let mut audit = Audit::new(member, (depth, parting), controls, known);
        // Short of a gateway that answers nothing, the silent router may be one that many sites share.
        audit.may_press = site.look.has_reached_gateway()
            && level != Level::Upper
            && (ward.is_suspect
                || (level == Level::Last && self.now >= site.desk.presses_at.max(ward.presses_at)));
        Some(audit)
    }

    fn audit_crew(&self, level: Level, nth: usize) -> Crew {
        match level {
            Level::Upper => {
                Crew { seats: 1, quorum: 1, has_quorum: false, tellers: 1, share: 0.1, is_tiny: false }
            }
            _ => self.crew(&self.watch.duties[nth], level),
        }
    }

    /// Sends the next probe of the audit at that desk, if one is due.
    pub(super) fn take_audit_turn(&mut self, level: Level, nth: usize, site: usize) -> bool {
        let (now, at) = (self.now, (nth, site));
        if now < self.desk(level, at).lane.free_at() {
            return false;
        }
        if self.desk(level, at).open.is_none() {
            let Some(member) = self.next_ward(level, at) else { return false };
            let Some(audit) = self.begin_audit(level, member) else {
                self.end_audit(level, at, member, None);
                return false;
            };
            let desk = self.desk(level, at);
            desk.serial = desk.serial.wrapping_add(1);
            desk.open = Some(Open { member, audit, before: desk.lane.silences, probes: 0 });
        }
        let (crew, jitter, dice) =
            (self.audit_crew(level, nth), self.rng.random_range(0.8..1.2), self.rng.random());
        let desk = self.desk(level, at);
        let Some(open) = desk.open.as_mut().filter(|it| it.audit.is_ready()) else { return false };
        let (query, member, serial) = (open.audit.take_turn(dice), open.member, desk.serial);
        open.probes += 1;
        desk.lane.take(now, crew, open.audit.is_pressing(), jitter);
        let Some(((nth, site), _)) = self.find_ward(member) else {
            self.desk(level, at).open = None;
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

    pub(super) fn handle_audit(
        &mut self,
        level: Level,
        serial: u8,
        at: Option<(usize, usize)>,
        query: Query,
        heard: Option<Heard>,
    ) {
        let Some(at) = at else {
            // The site has gone from the roster, and its audit with it.
            let is_its = |desk: &&mut Desk| desk.serial == serial && level != Level::Last;
            let desks =
                self.watch.duties.iter_mut().map(|duty| &mut duty.desk).chain([&mut self.watch.upper]);
            return desks.filter(is_its).for_each(|desk| desk.open = None);
        };
        let (now, crew) = (self.now, self.audit_crew(level, at.0));
        let desk = self.desk(level, at);
        let Some(open) = desk.open.as_mut().filter(|_| desk.serial == serial) else { return };
        let has_leaked = open.audit.handle(query, heard);
        match heard {
            Some(_) => (open.before, ()) = (desk.lane.silences, desk.lane.count_error(now)),
            None if open.audit.is_pressing() && level == Level::Last => desk.lane.silences.count(crew),
            None => {}
        }
        // Both sides are tried, and the member's may take longer than a look would.
        let used = desk.lane.patience_used(now, crew, open.audit.silences / 3, open.before);
        let is_spent = open.audit.is_pressing()
            && (used >= 1.0 || (!desk.lane.is_flooded(now) && open.audit.silences > 200));
        let ruling = open.audit.ruling().or(is_spent.then_some((Ruling::Unknown, true)));
        let (member, depth, parting, has_pressed) =
            (open.member, open.audit.depth, open.audit.parting, open.audit.is_pressing());
        if has_leaked && level == Level::Last && desk.lane.count_leak(now) {
            self.tell_fellows(at.0, Note::Leak { site: member, is_last: true });
        }
        if let Some((ruling, is_over)) = ruling {
            self.take_ruling(member, level, (depth, parting), ruling);
            if is_over {
                self.end_audit(level, at, member, Some((depth, ruling, has_pressed)));
            }
        }
        let sites = self.watch.duties.iter().flat_map(|duty| &duty.sites).map(|site| &site.desk);
        let desks = sites.chain(self.watch.duties.iter().map(|duty| &duty.desk)).chain([&self.watch.upper]);
        let mut open = desks.filter_map(|desk| desk.open.as_ref());
        let mut wards = self.watch.duties.iter().flat_map(|duty| &duty.sites).flat_map(|site| &site.wards);
        self.watch.has_a_lead =
            open.clone().any(|it| it.audit.has_a_lead() && self.peers[it.member.index()].astray.is_none())
                || wards.any(|it| it.astray.map(|it| it.parting) > self.peers[it.id.index()].astray);
        self.watch.has_grave_audit = self.pace.is_small()
            && open.any(|it| it.audit.is_grave() && self.peers[it.member.index()].astray.is_none());
    }

    fn take_ruling(&mut self, id: NodeId, level: Level, (depth, parting): (Ttl, Parting), ruling: Ruling) {
        let Some(((nth, site), ward)) = self.find_ward(id) else { return };
        let ward = &mut self.watch.duties[nth].sites[site].wards[ward];
        match (ruling, &mut ward.astray) {
            (Ruling::Astray { .. }, Some(astray)) if astray.parting > parting => {}
            (Ruling::Astray { is_proven }, astray) => {
                let was_proven = astray.is_some_and(|it| it.parting == parting && it.is_proven);
                let old =
                    astray.replace(Astray { parting, is_proven: is_proven || was_proven, depth, clears: 0 });
                if old.is_none() {
                    ward.suspect();
                }
            }
            (Ruling::InPlace(_), Some(astray)) if astray.depth == depth => {
                astray.clears += 1;
                ward.astray.take_if(|it| it.clears >= TO_CLEAR);
            }
            (Ruling::InPlace(router), _) if level != Level::Upper => ward.known[level as usize] = router,
            _ => {}
        }
        self.count_accusers(id);
        self.review_words(nth);
    }

    /// Frees the desk, and sets the member's next turn at it.
    fn end_audit(&mut self, level: Level, at: (usize, usize), id: NodeId, end: Option<(Ttl, Ruling, bool)>) {
        let (now, members) = (self.now, self.pace.members as f64);
        let gap = GAPS[usize::from(!self.pace.is_small())].mul_f64(self.rng.random_range(0.5..1.5));
        let desk = self.desk(level, at);
        let probes = desk.open.take().map_or(1, |open| open.probes);
        // What a finding cost is not owed, so that it keeps no other audit waiting. No colluder can make it cheap.
        let owed = if matches!(end, Some((_, Ruling::Astray { .. }, _))) { 2 } else { probes };
        // In a tiny venue every member is watched by all, and the higher hops are short of errors.
        let owed = [if members < SEATS as f64 { owed * 3 } else { owed }, owed];
        desk.begin_at = [0, 1].map(|it| {
            now + Duration::from_secs_f64(members / UPPER_POOLS[it]).max(UPPER_GAPS[it]) * owed[it]
        });
        let Some(((nth, site), ward)) = self.find_ward(id) else { return };
        let last = self.watch.duties[nth].sites[site].look.last().unwrap_or_default();
        let stride = self.stride(last);
        let rarity = self.rarity(self.watch.duties[nth].sites[site].key);
        let duty = &mut self.watch.duties[nth];
        if level == Level::Last && matches!(end, Some((_, Ruling::Unknown, true))) {
            // The router would be as silent for its other members, so their audits do not press on.
            duty.sites[site].desk.presses_at = now + AFTER_SILENCE;
        }
        let ward = &mut duty.sites[site].wards[ward];
        let was_due = ward.due[level as usize] <= now;
        ward.due[level as usize] = match (end, ward.astray) {
            (Some((depth, ..)), Some(astray)) if astray.depth == depth => {
                now + if astray.clears > 0 { gap / 4 } else { AGAIN }
            }
            (_, Some(Astray { parting: Parting::Above, .. })) if level != Level::Upper => now + AFTER_SILENCE,
            (_, Some(Astray { parting: Parting::Above, .. })) if was_due => Instant::NEVER,
            _ if level == Level::Upper && !was_due => ward.due[level as usize],
            (Some((depth, ..)), _) if level == Level::Upper && depth + stride + 1 < last => {
                ward.climb = Some(depth + stride);
                Instant::ZERO
            }
            (_, astray) if level == Level::Upper => {
                let in_vain = if astray.is_none() { ward.heeded } else { 0 };
                duty.doubted = (duty.doubted.0 | in_vain, now + DOUBT_LASTS);
                ward.climb = None;
                Instant::NEVER
            }
            (None, _) => now + AFTER_SILENCE,
            _ => now + gap * if level == Level::Last { 1 } else { rarity },
        };
        ward.is_suspect &= level != Level::Before;
        if matches!(end, Some((_, _, true))) {
            ward.presses_at = now + AFTER_SILENCE;
        }
        ward.screenings += u32::from(level == Level::Upper && !was_due);
        self.watch.upper.screenings = self.watch.upper.screenings.max(ward.screenings);
        // The other audits that only those watchers have asked for are called off.
        let is_idle =
            |it: &&mut Ward| it.astray.is_none() && it.heeded & !duty.doubted.0 == 0 && it.climb.is_none();
        for ward in duty.sites.iter_mut().flat_map(|site| &mut site.wards).filter(is_idle) {
            let is_prompted =
                std::mem::replace(&mut ward.due[Level::Upper as usize], Instant::NEVER) == Instant::ZERO;
            ward.is_suspect &= !is_prompted;
        }
    }

    /// Another watcher may have accused the member. Its word prompts one audit, and none for a while if that is in vain.
    pub(super) fn heed_accusers(&mut self, id: NodeId) {
        let Some(((nth, site), ward)) = self.find_ward(id) else { return };
        let duty = &mut self.watch.duties[nth];
        if self.now >= duty.doubted.1 && duty.doubted.0 != 0 {
            duty.doubted.0 = 0;
            duty.sites.iter_mut().flat_map(|site| &mut site.wards).for_each(|ward| ward.heeded = 0);
        }
        let tally = &self.watch.lots[&duty.lot].tally;
        let own: Seats = self.me.and_then(|me| tally.seat_of(me)).map_or(0, |seat| 1 << seat);
        let ward = &mut duty.sites[site].wards[ward];
        let fresh = tally.accusers(id, Parting::AtLastRouter) & !own & !duty.doubted.0 & !ward.heeded;
        ward.heeded |= fresh;
        if fresh != 0 && ward.due[Level::Upper as usize] != Instant::ZERO {
            ward.suspect();
        }
    }

    /// What this node has proved of the member, if a third of the watchers agree. A host can forge its route for the rest.
    pub(super) fn proven_parting(&self, id: NodeId) -> Option<Parting> {
        let ((nth, site), ward) = self.find_ward(id)?;
        let duty = &self.watch.duties[nth];
        let (tally, astray) = (&self.watch.lots[&duty.lot].tally, duty.sites[site].wards[ward].astray?);
        let accusers = tally.accusers(id, astray.parting).count_ones() as usize;
        (astray.is_proven && accusers * 3 >= tally.watchers.len()).then_some(astray.parting)
    }

    /// Another watcher has had an answer through a flood.
    pub(in crate::listed) fn handle_leak(&mut self, from: NodeId, id: NodeId, is_last: bool) {
        let Some((at, _)) = self.find_ward(id) else { return };
        if self.watch.lots[&self.watch.duties[at.0].lot].tally.seat_of(from).is_some() {
            let now = self.now;
            self.desk(if is_last { Level::Last } else { Level::Before }, at).lane.hear_of_leak(now, from);
            self.share_leak(from, self.watch.duties[at.0].presses_past().filter(|_| !is_last));
        }
    }
}
