//! Which members a watcher audits, at which hops, and when.
//!
//! It compares the last two hops of each in turn. A host that has moved nearer can forge those, so it also tries a
//! higher hop now and then, and all of them once it or another watcher has seen a difference.

mod suspects;
mod turns;

use std::cmp::Reverse;
use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rand::Rng;
use rand::seq::SliceRandom;

use self::suspects::{CONTESTED, ONE_VOTE};
use super::audit::{Audit, Ruling, control_addresses};
use super::lane::{Lane, Silences};
use super::lot::SEATS;
use super::tally::Seats;
use super::word::{Parting, Split};
use super::{Level, Site, Watch};
use crate::Ttl;
use crate::listed::Listed;
use crate::listed::places::Key;

/// Between two audits of one member at its last router, in a small venue and a large one.
const GAPS: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(40)];
/// After an audit that has pressed on through silence, the next ones do not for this long.
const AFTER_SILENCE: Duration = Duration::from_secs(300);
/// A member that is astray is audited again after this long, and is cleared by so many audits in a row.
const AGAIN: Duration = Duration::from_secs(120);
const TO_CLEAR: u8 = 5;
/// A new watcher has this long to find for itself a member that others have found astray. It audits that one first.
const INHERITANCE_LASTS: Duration = Duration::from_secs(300);
/// Probes a second from the whole venue at higher hops: unprompted, and at most. They end at hundreds of routers.
const UPPER_POOLS: [f64; 2] = [120.0, 480.0];
/// One watcher sends no more than one of those in this time.
const UPPER_GAPS: [Duration; 2] = [Duration::from_millis(800), Duration::from_millis(400)];
/// The routes to two cities have mostly parted by this hop, and a large venue's watchers share those before it.
const FIRST_COMPARED: Ttl = Ttl(5);
/// A subnet's silence at one hop stands for this long in the audits of its other members.
const HUSH_LASTS: Duration = Duration::from_secs(30);
/// Behind a flood most of an audit's time is spent waiting, so this many that do not press on share a desk.
const ABREAST: usize = 6;
/// A conviction at a higher hop takes half a minute, at one error a second. So many go on beside the desk's other audits.
const MOST_ASIDE: usize = 3;
/// An audit can miss a true move, so a watcher is doubted only if it accuses more than this many that seem in place.
const MOST_UNPROVEN: u16 = 4;
pub(super) const DOUBT_LASTS: Duration = Duration::from_secs(600);
/// A probe is awaited this long past the gateway's round trip, since a member that has moved may be as much farther.
const SPARE_WAIT: Duration = Duration::from_millis(350);

/// One budget, and the audits that are using it.
#[derive(Default)]
pub(super) struct Desk {
    pub lane: Lane,
    open: Vec<Open>,
    serial: u16,
    presses_at: Instant,
    /// The most unprompted audits that any member has had at it.
    screenings: u32,
    /// No audit begins until the last one is paid for, and none that is unprompted until later still.
    begin_at: [Instant; 2],
    /// Its last audit was prompted, and found nothing.
    was_misled: bool,
}

struct Open {
    member: NodeId,
    site: Key,
    serial: u16,
    audit: Audit,
    /// The lane's count of silences when it began.
    before: Silences,
    probes: u32,
    /// This node has grounds of its own for it.
    is_keen: bool,
    /// It compares the gateway of the member's subnet with the one that is watched.
    is_of_gateway: bool,
    /// A control has expired about as far away as the gateway is.
    has_sound_control: bool,
    /// It has a lead at a higher hop, and waits only for that hop's errors. This is when it next may ask for one.
    aside: Option<Instant>,
}

impl Open {
    fn ready_at(&self) -> Instant {
        if self.audit.is_ready() { self.aside.unwrap_or_default() } else { Instant::NEVER }
    }

    fn is_keen(&self) -> bool {
        (self.is_keen && !self.audit.is_pressing()) || self.audit.has_a_lead()
    }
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
    /// What other watchers had found of it when this one took it on, and until when this one repeats that.
    inherited: Option<(Parting, Instant)>,
    /// The hop at which only its controls have excused it.
    pub split: Option<(Ttl, Split)>,
    /// The watchers whose word it has been audited for, and the next higher hop of that audit.
    heeded: Seats,
    climb: Option<Ttl>,
    is_suspect: bool,
    /// Its next audit at the hop before is of its gateway, against the one that is watched for the site.
    is_gateways_turn: bool,
    /// It has answered later than its gateway or not at all, or its router has answered promptly through a flood.
    is_odd: bool,
    /// Its last answer came from much farther away than its gateway's.
    is_far: bool,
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
    pub fn due<'a>(&self, now: Instant, level: Level, sites: impl Iterator<Item = &'a Site>) -> Instant {
        let wards = sites.filter(|site| site.has_hop(level)).flat_map(|site| &site.wards);
        let ready_at = self.open.iter().map(Open::ready_at).min().unwrap_or(Instant::NEVER);
        let wards = (ready_at > now && self.has_room(now)).then_some(wards).into_iter().flatten();
        wards.map(|ward| self.begins(level, ward)).fold(ready_at, Instant::min).max(self.lane.free_at())
    }

    pub fn is_in_use(&self) -> bool {
        !self.open.is_empty()
    }

    fn has_room(&self, now: Instant) -> bool {
        let quick = self.open.iter().filter(|it| !it.audit.is_pressing() && it.aside.is_none()).count();
        quick == 0 || (quick < ABREAST && self.lane.is_flooded(now))
    }

    fn begins(&self, level: Level, ward: &Ward) -> Instant {
        if self.open.iter().any(|it| it.member == ward.id) {
            return Instant::NEVER;
        }
        let due = ward.due[level as usize];
        let unprompted = self.begin_at[usize::from(self.was_misled)];
        if level == Level::Upper { due.max(self.begin_at[1]).min(unprompted) } else { due }
    }
}

impl Site {
    /// Its router has turned out to be flooded, so audits that took it for mute are worth repeating.
    fn press_again(&mut self) {
        self.desk.presses_at = Instant::ZERO;
        for ward in self.wards.iter_mut().filter(|it| it.presses_at > Instant::ZERO) {
            (ward.presses_at, ward.due[Level::Last as usize]) = (Instant::ZERO, Instant::ZERO);
        }
    }

    /// The first hop is the watcher's own router.
    fn has_hop(&self, level: Level) -> bool {
        self.look.last().is_some_and(|last| last > Ttl::FIRST + level as u8)
    }
}

impl Ward {
    fn is_gateways_turn_at(&self, level: Level) -> bool {
        level == Level::Before && self.is_gateways_turn
    }

    fn find_odd(&mut self) {
        if !std::mem::replace(&mut self.is_odd, true) {
            self.due[Level::Before as usize] = Instant::ZERO;
        }
    }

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
            let inherited = self.peers[id.index()].told_astray.map(|it| (it, self.now + INHERITANCE_LASTS));
            let mut new = Ward {
                id,
                address,
                due,
                known: [None; 2],
                astray,
                inherited,
                split: None,
                heeded: 0,
                climb,
                is_suspect: false,
                is_gateways_turn: false,
                is_odd: false,
                is_far: false,
                presses_at: Instant::ZERO,
                screenings,
            };
            if inherited.is_some() {
                new.suspect();
            }
            site.wards.push(kept.unwrap_or(new));
        }
    }

    /// A whole venue may start at once, and its first audits of the higher hops must not.
    pub(super) fn stagger_audits(&mut self) {
        let share = 2.0 * self.pace.members as f64 * self.rng.random::<f64>();
        self.watch.upper.begin_at = UPPER_POOLS.map(|pool| self.now + Duration::from_secs_f64(share / pool));
    }

    /// An audit ends with its member's place among this node's duties.
    pub(super) fn drop_stale_audits(&mut self) {
        let Watch { duties, upper, .. } = &mut self.watch;
        let is_among = |open: &Open, sites: &[Site]| sites.iter().any(|it| it.key == open.site);
        upper.open.retain(|open| duties.iter().any(|duty| is_among(open, &duty.sites)));
        duties.iter_mut().for_each(|duty| duty.desk.open.retain(|open| is_among(open, &duty.sites)));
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

    /// The member whose audit may begin at this desk: the most overdue, and of those the most suspect.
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
            let due = Some(ward.due[level as usize]).filter(|&due| due <= self.now);
            // False reports never end, so they get only every other turn.
            let may_wait = || desk.was_misled && matches!(self.suspicion(duty, ward), (false, _, ..ONE_VOTE));
            // A higher hop that another watcher has seen differ is a surer find than any other.
            let is_keen = match level {
                Level::Upper => {
                    let accusers = watch.lots[&duty.lot].tally.accusers(ward.id, Parting::Above);
                    accusers & !duty.doubted.0 != 0
                        && ward.astray.is_none_or(|it| it.parting < Parting::Above)
                }
                _ => self.is_keen_on(ward),
            };
            (
                due.is_some() && may_wait(),
                !(due.is_some() && is_keen),
                // One audit of a gateway settles the matter for its whole subnet.
                !(due.is_some() && ward.is_gateways_turn_at(level)),
                due.unwrap_or(Instant::NEVER),
                due.map(|_| Reverse(self.suspicion(duty, ward))),
                ward.climb.is_none(),
                ward.astray.is_some_and(|it| it.parting == Parting::Above),
                ward.screenings / if ward.is_odd { 4 } else { 1 },
                !ward.is_odd,
                (ward.id.0 ^ dice).wrapping_mul(40_503),
            )
        });
        next.map(|it| it.1.id)
    }

    /// Its last router differs, so it may have moved far. One audit above can miss that, as when a reply leaks through
    /// a flood from the very router that the member forges.
    fn is_half_found(&self, ward: &Ward) -> bool {
        let own = ward.astray.map(|it| it.parting);
        own < Some(Parting::Above)
            && own.max(self.peers[ward.id.index()].told_astray) == Some(Parting::AtLastRouter)
    }

    /// What this node says of the member. One that has left its router, and answers from far past it, has not moved
    /// next door. Floods can hide every hop that would show that to the watchers near its listed site.
    pub(super) fn parting_to_tell(&self, ward: &Ward) -> Option<Parting> {
        let inherited = ward.inherited.filter(|it| self.now < it.1).map(|it| it.0);
        let own = ward.astray.map(|it| it.parting).max(inherited);
        let has_left = own.or(self.peers[ward.id.index()].told_astray).is_some();
        if has_left && ward.is_far { Some(Parting::Above) } else { own }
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
        let (duty, site) = (&self.watch.duties[nth], &self.watch.duties[nth].sites[site]);
        let (ward, last) = (&site.wards[ward], site.look.last()?);
        let (mut note, mut target) = (self.roster.site(id)?, self.roster.member(id)?.address);
        let is_of_gateway = ward.is_gateways_turn_at(level);
        if is_of_gateway {
            target.set_ip(note.gateway?);
            let mut notes = site.wards.iter().filter_map(|it| self.roster.site(it.id));
            note = notes.find(|it| it.gateway == Some(site.key))?;
        }
        let gateway = note.gateway?;
        let offsets = if duty.desk.lane.is_flooded(self.now) { 1 } else { self.stride(last) };
        let (first, is_due) = (self.first_compared(last), ward.due[level as usize] <= self.now);
        let depth = match (level, ward.astray) {
            (Level::Upper, Some(astray)) if astray.depth + 1 < last && is_due => astray.depth,
            (Level::Upper, _) if is_due => {
                ward.climb.unwrap_or(first + self.rng.random_range(0..offsets)).min(last - 2)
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
        // Above the last router, every watcher tries the same ones first, so that their splits can be compared.
        if level == Level::Last {
            controls.shuffle(&mut self.rng);
        }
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
        let known = ward
            .known
            .get(level as usize)
            .copied()
            .flatten()
            .filter(|_| !self.is_half_found(ward) && !is_of_gateway);
        let known = known.into_iter().chain(listed).collect();
        let parting = if level == Level::Last { Parting::AtLastRouter } else { Parting::Above };
        if controls.is_empty() {
            return None;
        }
        let mut audit = Audit::new(target, (depth, parting), controls, known);
        let tally = &self.watch.lots[&duty.lot].tally;
        let is_accused_by_many =
            4 * tally.accusers(id, Parting::AtLastRouter).count_ones() as usize > tally.watchers.len();
        // Short of a gateway that answers nothing, the silent router may be one that many sites share.
        audit.may_press = site.look.has_reached_gateway()
            && level != Level::Upper
            && (ward.is_suspect
                || (is_of_gateway && duty.desk.lane.is_flooded(self.now) && self.now >= ward.presses_at)
                || (level == Level::Last && is_accused_by_many)
                || (level == Level::Last && self.now >= site.desk.presses_at.max(ward.presses_at)));
        if site.hushed.get(level as usize).is_some_and(|it| it.0 == depth && self.now < it.1) {
            audit.assume_silence();
        }
        Some(audit)
    }

    /// A split is no excuse if over a third of the watchers have seen the same.
    fn weigh_split(&mut self, id: NodeId, depth: Ttl, ruling: Ruling) -> Ruling {
        let (Ruling::Split(_, split), Some(((nth, site), ward))) = (ruling, self.find_ward(id)) else {
            return ruling;
        };
        let duty = &mut self.watch.duties[nth];
        let (tally, ward) = (&self.watch.lots[&duty.lot].tally, &mut duty.sites[site].wards[ward]);
        let backers = |split| tally.splitters(id, split).count_ones() as usize;
        if ward.split.is_none_or(|old| old.0 == depth || backers(old.1) <= backers(split) + 1) {
            ward.split = Some((depth, split));
        }
        if tally.is_a_move(id, split) { Ruling::Astray { is_proven: false } } else { ruling }
    }

    fn take_ruling(&mut self, id: NodeId, level: Level, (depth, parting): (Ttl, Parting), ruling: Ruling) {
        let Some(((nth, site), ward)) = self.find_ward(id) else { return };
        let site = &mut self.watch.duties[nth].sites[site];
        let is_hidden = site.hushed[0].0 == depth && self.now < site.hushed[0].1;
        let ward = &mut site.wards[ward];
        if level == Level::Last && is_hidden && matches!(ruling, Ruling::InPlace(Some(_))) {
            ward.find_odd();
        }
        ward.split
            .take_if(|it| it.0 == depth && matches!(ruling, Ruling::InPlace(_)) && level == Level::Upper);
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
            (Ruling::InPlace(_) | Ruling::Split(..), Some(astray)) if astray.depth == depth => {
                astray.clears += 1;
                if ward.astray.take_if(|it| it.clears >= TO_CLEAR).is_some() {
                    ward.split = None;
                }
            }
            (Ruling::InPlace(router) | Ruling::Split(router, _), _) if level != Level::Upper => {
                ward.known[level as usize] = router
            }
            _ => {}
        }
        self.count_accusers(id);
        self.review_words(nth);
    }

    /// The route to the member's gateway has left the watched one's, and so has that to every other member of its subnet.
    fn convict_subnet(&mut self, id: NodeId) {
        let Some(((nth, site), ward)) = self.find_ward(id) else { return };
        let (roster, wards) = (self.roster.clone(), &mut self.watch.duties[nth].sites[site].wards);
        let gateway = |id| roster.site(id).and_then(|it| it.gateway);
        let (astray, mut convicted) = (wards[ward].astray, Vec::new());
        for ward in wards.iter_mut().filter(|it| it.id != id && gateway(it.id) == gateway(id)) {
            // A member that has been found astray on its own account must not be cleared along with its subnet.
            if ward.is_gateways_turn || ward.astray.is_none_or(|it| it.parting < Parting::Above) {
                (ward.astray, ward.is_gateways_turn) = (astray, true);
                ward.due[Level::Before as usize] = self.now + AGAIN;
                convicted.push(ward.id);
            }
        }
        convicted.into_iter().for_each(|id| self.count_accusers(id));
        self.review_words(nth);
    }

    /// Frees the desk, and sets the member's next turn at it.
    fn end_audit(&mut self, level: Level, at: (usize, usize), id: NodeId, end: Option<(Ttl, Ruling, bool)>) {
        let (now, members, is_small) = (self.now, self.pace.members as f64, self.pace.is_small());
        let gap = GAPS[usize::from(!is_small)].mul_f64(self.rng.random_range(0.5..1.5));
        let desk = self.desk(level, at);
        let open = desk.open.extract_if(.., |it| it.member == id).next();
        // Floods can silence both routes at all hops but one. Routers that answer nothing may be asked more, so such an
        // audit is paid for as one probe, and the next is at the very next hop.
        let is_blind = !is_small && open.as_ref().is_some_and(|it| it.audit.has_met_only_silence());
        let probes = open.filter(|_| !is_blind).map_or(1, |open| open.probes);
        // What a finding cost is not owed, so that it keeps no other audit waiting. No colluder can make it cheap.
        let owed = if matches!(end, Some((_, Ruling::Astray { .. }, _))) { 2 } else { probes };
        // In a tiny venue every member is watched by all, and the higher hops are short of errors.
        let owed = [if members < SEATS as f64 { owed * 3 } else { owed }, owed];
        desk.begin_at = [0, 1].map(|it| {
            now + Duration::from_secs_f64(members / UPPER_POOLS[it]).max(UPPER_GAPS[it]) * owed[it]
        });
        let Some(((nth, site), ward)) = self.find_ward(id) else { return };
        let last = self.watch.duties[nth].sites[site].look.last().unwrap_or_default();
        let stride = if is_blind { 1 } else { self.stride(last) };
        let rarity = self.rarity(self.watch.duties[nth].sites[site].key);
        let is_half_found = self.is_half_found(&self.watch.duties[nth].sites[site].wards[ward]);
        let duty = &self.watch.duties[nth];
        // An audit misses an address that goes to and fro every other time, so it is repeated while others are sure.
        let is_contested =
            !self.pace.is_tiny() && self.suspicion(duty, &duty.sites[site].wards[ward]).2 >= CONTESTED;
        let is_open = self.peers[id.index()].told_astray.is_none();
        let has_own_gateway = self.roster.site(id).is_some_and(|it| it.gateway != Some(duty.sites[site].key));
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
                let reckless = duty.accusations.iter().zip(0..).filter(|it| *it.0 > MOST_UNPROVEN);
                let reckless = reckless.fold(0, |seats, it| seats | 1 << it.1);
                let in_vain = if astray.is_none() { ward.heeded & reckless } else { 0 };
                duty.doubted = (duty.doubted.0 | in_vain, now + DOUBT_LASTS);
                ward.climb = None;
                if is_contested { now + gap / 2 } else { Instant::NEVER }
            }
            (None, _) => now + AFTER_SILENCE,
            _ if level == Level::Before && (is_half_found || (is_contested && is_open)) => now + gap / 4,
            _ => now + gap * if level == Level::Last { 1 } else { rarity },
        };
        // A provider can route each of a router's subnets away on its own, and the member's route then parts from no control.
        if level == Level::Before && ward.astray.is_none_or(|it| it.parting < Parting::Above) {
            ward.is_gateways_turn = !ward.is_gateways_turn && has_own_gateway && !is_half_found;
            if ward.is_gateways_turn {
                ward.due[level as usize] = now;
            }
        }
        ward.is_suspect &= level != Level::Before || ward.is_gateways_turn;
        if level == Level::Upper {
            self.watch.upper.was_misled = was_due && ward.astray.is_none();
        }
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

    /// What this node has proved of the member, if a third of the watchers agree. A host can forge its route for the rest.
    pub(super) fn proven_parting(&self, id: NodeId) -> Option<Parting> {
        let ((nth, site), ward) = self.find_ward(id)?;
        let duty = &self.watch.duties[nth];
        let (tally, astray) = (&self.watch.lots[&duty.lot].tally, duty.sites[site].wards[ward].astray?);
        let accusers = tally.accusers(id, astray.parting).count_ones() as usize;
        (astray.is_proven && accusers * 3 >= tally.watchers.len()).then_some(astray.parting)
    }
}
