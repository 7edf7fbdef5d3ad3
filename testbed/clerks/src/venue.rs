//! A venue that goes forward a millisecond at a time.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use evencast_clerk::{Clerk, Input, NOTES_PER_STEP, Output, Setup, Standing, Status, wiretap};
use evencast_proto::{BATCH_EVERY, Suite};
use evencast_sys::host::clock::thread_cpu_time;
use evencast_tape::{Certified, Hash, Rejection, slot};
use evencast_types::{NodeId, Now, Roster, Sequence, TapeRules};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;

use crate::cheats::Forkers;
use crate::flow::{Publisher, Sent};
use crate::host::{BEGINNING, Direction, Event};
use crate::suite::{CHECKS, IS_REAL, Switched};
use crate::{Conduct, Host, Record, Signers, SimDisk};

/// A node asks its peers for blocks when its own clerk has given it none for so long.
const QUIET_MS: u64 = 300;
/// Publishers sign their batches for an auction in the last so long that their hold allows.
const AUCTION_CLOSING_MS: u64 = 50;
/// A colluder reads an order so much before the honest do.
pub(crate) const HEAD_START_MS: u64 = 3;

pub struct Plan {
    pub seed: u64,
    pub members: usize,
    /// The members with the lowest ids have a host each, and the lowest of those are the first clerks.
    pub hosts: usize,
    pub clerks: usize,
    /// One way, between two members.
    pub delay_ms: Box<dyn Fn(NodeId, NodeId) -> f64>,
    /// How long a publisher holds an order. It must cover the longest delay and the notices' lead.
    pub hold_ms: u64,
    /// The share of notes, notices and copies that is lost. A lost copy is repaired 10-100 ms later.
    pub loss: f64,
    pub sync_ms: u64,
    /// It holds for every venue on this thread.
    pub real_signatures: bool,
    pub terms: TapeRules,
}

pub struct Venue {
    plan: Plan,
    rng: ChaCha8Rng,
    /// In ms of the run.
    pub now: u64,
    pub hosts: Vec<Host>,
    pub signers: Signers,
    roster: Arc<Roster>,
    pub(crate) publishers: Vec<Publisher>,
    /// The members that publish, with the running total of their shares.
    shares: Vec<(NodeId, f64)>,
    waiting: Vec<NodeId>,
    pub orders_per_s: f64,
    publishers_skew: Duration,
    /// How long a node waits before it syncs a block.
    pub tape_sync_ms: u64,
    /// How long a clerk takes to check a signature. Each input and output takes half of that.
    pub check_us: u64,
    /// Each clerk is held up for so many times the processor time that it really takes. Runs then do not repeat.
    pub charge: f64,
    /// What each clerk's link has left for its notes, each way.
    pub link_mbit_s: Option<u32>,
    pub spare_bytes: u64,
    owed: f64,
    /// These take turns to react to one honest batch in ten. They sit beside every clerk, and date their own first.
    pub backdaters: Vec<NodeId>,
    /// Two fifths of the clerks get their batches only `withheld_ms` late.
    pub withholders: Vec<NodeId>,
    pub withheld_ms: u64,
    /// These give their batches only to the clerks that are [`Conduct::Stuffing`].
    pub confidants: Vec<NodeId>,
    /// These give their batches to the false clerks and one honest one. The rest get them `withheld_ms` late.
    pub misers: Vec<NodeId>,
    /// These date every other batch ten seconds back.
    pub misdaters: Vec<NodeId>,
    /// Two fifths of the copies that these send or get come 20 ms to 3 s late.
    pub stragglers: BTreeSet<NodeId>,
    /// These are on side 1.
    pub cut_off: Vec<NodeId>,
    pub(crate) forkers: Forkers,
    pub record: Record,
    stretches: FxHashMap<(usize, Hash), Arc<Certified>>,
}

impl Venue {
    /// No host is up yet.
    pub fn new(plan: Plan) -> Self {
        let mut signers = Signers::found(plan.members, plan.clerks, plan.terms);
        let roster = signers.sign();
        IS_REAL.set(plan.real_signatures);
        Switched::follow_roster(&roster);
        let ids = || (0..plan.members as u16).map(NodeId);
        Self {
            rng: ChaCha8Rng::seed_from_u64(plan.seed),
            now: 0,
            hosts: ids().take(plan.hosts).map(|id| Host::new(id, Conduct::Honest, roster.clone())).collect(),
            publishers: ids().map(|id| Publisher::new(id, signers.key(id))).collect(),
            signers,
            roster,
            shares: Vec::new(),
            waiting: Vec::new(),
            orders_per_s: 0.0,
            publishers_skew: Duration::ZERO,
            tape_sync_ms: 0,
            check_us: 0,
            charge: 0.0,
            link_mbit_s: None,
            spare_bytes: u64::MAX,
            owed: 0.0,
            backdaters: Vec::new(),
            withholders: Vec::new(),
            withheld_ms: 1000,
            confidants: Vec::new(),
            misers: Vec::new(),
            misdaters: Vec::new(),
            stragglers: BTreeSet::new(),
            cut_off: Vec::new(),
            forkers: Forkers::new(),
            record: Record::default(),
            stretches: FxHashMap::default(),
            plan,
        }
    }

    pub fn rng(&mut self) -> &mut impl Rng {
        &mut self.rng
    }

    /// How long ago the last block of that host's tape ended.
    pub fn lag(&self, at: usize) -> Duration {
        BEGINNING + Duration::from_millis(self.now) - self.hosts[at].ledger.tip().end
    }

    pub fn true_time(&self) -> Now {
        self.hosts[0].clocks(self.now).shifted(-self.hosts[0].skew_ms * 1_000_000)
    }

    /// Puts every host's and every publisher's clock so far ahead.
    pub fn set_skew(&mut self, ms: u32) {
        self.publishers_skew = Duration::from_millis(ms.into());
        self.hosts.iter_mut().for_each(|it| it.skew_ms = ms.into());
    }

    pub fn set_sync_ms(&mut self, ms: u64) {
        self.plan.sync_ms = ms;
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn delay_ms(&self, from: NodeId, to: NodeId) -> f64 {
        (self.plan.delay_ms)(from, to)
    }

    pub fn set_publishers(&mut self, weights: impl IntoIterator<Item = (NodeId, f64)>) {
        let totals = weights.into_iter().scan(0.0, |total, (id, weight)| {
            *total += weight;
            Some((id, *total))
        });
        self.shares = totals.collect();
    }

    /// Gives the host's key to a second machine, and returns that one's place.
    pub fn add_twin(&mut self, at: usize) -> usize {
        self.hosts[at].conduct = Conduct::Twin(0);
        self.hosts.push(Host::new(self.hosts[at].id, Conduct::Twin(1), self.roster.clone()));
        self.hosts.len() - 1
    }

    pub fn start(&mut self, at: usize) {
        self.start_with(at, self.roster.clone());
    }

    pub fn start_with(&mut self, at: usize, roster: Arc<Roster>) {
        let (host, now) = (&mut self.hosts[at], self.now);
        (host.roster, host.synced, host.due, host.has_missed_batches) = (roster, host.tape.len(), now, true);
        for (publisher, handed) in self.publishers.iter().zip(&mut host.handed) {
            *handed = (
                publisher.chain.partition_point(|it| it.place.end <= host.ledger.cut().end(publisher.id)),
                0,
            );
        }
        let (me, secret, roster) = (host.id, self.signers.key(host.id), host.roster.clone());
        let log = host.log.clone();
        let setup = Setup {
            me,
            secret,
            roster,
            ledger: host.ledger.clone(),
            inheritance: Vec::new(),
            spare_bytes: self.spare_bytes,
            read_log: Box::new(move |positions| log.read(positions)),
            seed: self.rng.random(),
        };
        host.inbox.clear();
        host.clerk = Some(Clerk::new(setup, host.disk.clone(), host.clocks(now)));
        self.post(at, now + 1, Event::Input(Input::MayGoShortHanded(true)));
        self.post(at, now + 1, Event::Input(Input::MayFound));
        self.post(at, now + 2 * self.plan.hold_ms + 100, Event::Input(Input::CaughtUp(true)));
    }

    /// The signers let the tape begin although some clerks are absent.
    pub fn begin_without_some(&mut self) {
        self.signers.restart = Some(self.hosts[0].ledger.tip().place());
        self.sign_roster();
    }

    pub fn start_all(&mut self) {
        (0..self.hosts.len()).for_each(|at| self.start(at));
    }

    /// The process dies, and the machine keeps what it wrote.
    pub fn kill(&mut self, at: usize) {
        self.hosts[at].clerk = None;
    }

    pub fn cut_power(&mut self, at: usize) {
        self.kill(at);
        let host = &mut self.hosts[at];
        host.disk.cut_power(&mut self.rng);
        host.log.cut_power(self.now);
        host.cut_tape(host.synced);
    }

    /// The power fails in the middle of the clerk's next sync.
    pub fn cut_power_in_sync(&mut self, at: usize) {
        self.hosts[at].disk.doom();
    }

    /// Gives a host that is down a disk which lacks some of its votes.
    pub fn swap_disk(&mut self, at: usize, disk: SimDisk) {
        let host = &mut self.hosts[at];
        (host.disk, host.incarnation) = (disk, host.incarnation + 1);
    }

    /// Signs the changes made through [`Self::signers`]. Each host has the roster within 300 ms.
    pub fn sign_roster(&mut self) {
        self.sign_roster_for(0..self.hosts.len());
    }

    /// The same, but the other hosts never hear of it.
    pub fn sign_roster_for(&mut self, hosts: impl IntoIterator<Item = usize>) {
        self.roster = self.signers.sign();
        for at in hosts {
            let when = self.now + self.rng.random_range(1..300);
            self.post(at, when, Event::Input(Input::Roster(self.roster.clone())));
        }
    }

    /// Gives that host a roster with the next one's number, but without the changes that are made after this call. Its
    /// clerk then votes for blocks that name the next roster, and heeds nothing in it, as a false clerk could.
    pub fn feign_next_roster_at(&mut self, at: usize) {
        let roster = self.signers.clone().sign();
        self.post(at, self.now + 1, Event::Input(Input::Roster(roster)));
    }

    /// Within 300 ms every host has proof that these members, and no others, have cheated.
    pub fn accuse(&mut self, cheats: &[NodeId]) {
        for at in 0..self.hosts.len() {
            let when = self.now + self.rng.random_range(1..300);
            self.post(at, when, Event::Input(Input::Accused(cheats.to_vec())));
        }
    }

    pub fn status(&self, at: usize) -> Option<Status> {
        self.hosts[at].status(self.now)
    }

    pub(crate) fn sent(&self, publisher: NodeId, end: Sequence) -> Option<&Sent> {
        let chain = &self.publishers[publisher.index()].chain;
        chain.binary_search_by_key(&end, |it| it.place.end).ok().map(|at| &chain[at])
    }

    /// How many batches that landed before `ms` are not on the tape.
    pub fn untaped(&self, ms: u64) -> usize {
        let honest = self.publishers.iter().filter(|it| !self.record.forged.values().any(|&id| id == it.id));
        let landed = honest.flat_map(|it| &it.chain).filter(|it| it.lands < ms);
        landed.filter(|it| !self.record.batches.contains_key(&it.place.hash)).count()
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            self.now += 1;
            self.publish();
            for at in 0..self.hosts.len() {
                if (self.now + at as u64).is_multiple_of(100) && self.hosts[at].is_up() {
                    if self.status(at).is_some_and(|it| it.standing == Standing::Overruled) {
                        self.start(at);
                    }
                    self.repair(at);
                }
                self.stall_by_chance(at);
                self.tell_backlog(at);
                self.tell_proofs(at);
                self.step(at);
            }
        }
    }

    pub(crate) fn post(&mut self, at: usize, when: u64, event: Event) {
        if self.hosts[at].is_up() {
            self.hosts[at].inbox.entry(when).or_default().push(event);
        }
    }

    /// Its clerk does nothing for so long. The kernel still notes when each datagram comes.
    pub fn stall(&mut self, at: usize, ms: u64) {
        let host = &mut self.hosts[at];
        (host.stalled_until, host.busy_until) = (self.now + ms, host.busy_until.max(self.now + ms));
    }

    fn stall_by_chance(&mut self, at: usize) {
        // Their lengths are even on a scale of logarithms.
        const MEAN_MS: f64 = 1250.0;
        let host = &self.hosts[at];
        let chance = host.stalled_share / (1.0 - host.stalled_share) / MEAN_MS;
        if chance > 0.0 && self.now >= host.stalled_until && self.rng.random_bool(chance) {
            let ms = 100.0 * 50f64.powf(self.rng.random());
            self.stall(at, ms as u64);
        }
    }

    fn tell_backlog(&mut self, at: usize) {
        let host = &self.hosts[at];
        let read_until = host.clocks(self.now.saturating_sub(host.backlog_ms)).wall;
        let is_new = slot::open(read_until) != slot::open(read_until - Duration::from_millis(1));
        if host.backlog_ms > 0 && (is_new || self.now == 1) {
            self.post(at, self.now, Event::Input(Input::ReadUntil(read_until)));
        }
    }

    fn publish(&mut self) {
        self.owed += self.orders_per_s / 1000.0;
        while self.owed >= 1.0 {
            self.owed -= 1.0;
            let lot = self.rng.random_range(0.0..self.shares.last().expect("someone publishes").1);
            let publisher =
                &mut self.publishers[self.shares[self.shares.partition_point(|it| it.1 <= lot)].0.index()];
            self.waiting.extend((publisher.waiting == 0).then_some(publisher.id));
            publisher.waiting += 1;
        }
        let soonest = self.now + self.plan.hold_ms;
        if self.next_auction(soonest) > soonest + AUCTION_CLOSING_MS {
            return;
        }
        for id in std::mem::take(&mut self.waiting) {
            if self.publishers[id.index()].free_at <= self.now {
                self.publishers[id.index()].free_at = self.now + BATCH_EVERY.as_millis() as u64;
                let honest = self.send(id, None);
                if !self.backdaters.is_empty() && self.rng.random_bool(0.1) {
                    let backdater = self.backdaters[self.record.races.len() % self.backdaters.len()];
                    self.publishers[backdater.index()].waiting = 1;
                    let reaction = self.send(backdater, Some(HEAD_START_MS));
                    self.record.races.push((honest, reaction));
                }
            }
            self.waiting.extend((self.publishers[id.index()].waiting > 0).then_some(id));
        }
    }

    /// The first instant from `ms` on that an order may have.
    pub(crate) fn next_auction(&self, ms: u64) -> u64 {
        (self.plan.terms.next_auction(BEGINNING + Duration::from_millis(ms)) - BEGINNING).as_millis() as u64
    }

    /// A reaction is made `early` before the batches that are signed now will land, and is dated just before them.
    pub(crate) fn send(&mut self, id: NodeId, early: Option<u64>) -> Hash {
        let lands = self.next_auction(self.now + self.plan.hold_ms);
        let within_us = if self.plan.terms.auction.is_zero() { 500 } else { 0 };
        let instant = BEGINNING
            + self.publishers_skew
            + Duration::from_micros(lands * 1000 + within_us - u64::from(early.is_some()));
        let is_misdated = self.misdaters.contains(&id) && self.publishers[id.index()].chain.len() % 2 == 1;
        let instant = instant - Duration::from_secs(10) * u32::from(is_misdated);
        let (is_confided, is_withheld) = (self.confidants.contains(&id), self.withholders.contains(&id));
        let side = self.side_of(id);
        let sent = self.publishers[id.index()].sign(self.roster.name(), instant, lands);
        let (seal, hash, index) = (sent.seal, sent.place.hash, self.publishers[id.index()].chain.len() - 1);
        let stopped = self.split(id, lands);
        let favoured = self.misers.contains(&id).then(|| {
            let honest = Vec::from_iter(self.hosts.iter().filter(|it| it.conduct == Conduct::Honest));
            honest[id.index() % honest.len()].id
        });
        for at in 0..self.hosts.len() {
            let (to, conduct) = (self.hosts[at].id, self.hosts[at].conduct);
            if self.hosts[at].side != side {
                self.hosts[at].has_missed_batches = true;
                continue;
            }
            if is_confided && conduct != Conduct::Stuffing {
                continue;
            }
            let (mut notice, mut body) = match early {
                None => (self.now + self.delay_ms(id, to).ceil() as u64, lands + self.rng.random_range(0..3)),
                Some(early) => {
                    (if conduct == Conduct::Honest { lands - early } else { self.now + 1 }, lands - early)
                }
            };
            if self.rng.random_bool(self.plan.loss) {
                body += self.rng.random_range(10..100);
            }
            if [id, to].iter().any(|it| self.stragglers.contains(it)) && self.rng.random_bool(0.4) {
                body += (20.0 * 150f64.powf(self.rng.random())) as u64;
            }
            let is_slighted = conduct == Conduct::Honest && favoured.is_some_and(|it| it != to);
            if (at + id.index()) % 5 < 2 && is_withheld || is_slighted {
                body += self.withheld_ms;
            }
            let is_censored = early.is_none()
                && !is_confided
                && favoured.is_none()
                && !matches!(conduct, Conduct::Honest | Conduct::Twin(1));
            if !is_censored && !self.rng.random_bool(self.plan.loss) {
                notice = notice.max(self.now + 1);
                let arrived = self.hosts[at].clocks(notice).wall;
                let read = notice + self.hosts[at].backlog_ms;
                self.post(at, read, Event::Input(Input::Notice { publisher: id, instant, seal, arrived }));
            }
            if stopped.contains(&at) {
                continue;
            }
            // A node hands a publisher's batches over in sequence, so a lost copy holds up those behind it.
            let handed = &mut self.hosts[at].handed[id.index()];
            handed.1 = handed.1.max(body);
            let when = handed.1 + self.hosts[at].backlog_ms;
            self.post(at, when, Event::Batch(id, index));
        }
        hash
    }

    fn side_of(&self, publisher: NodeId) -> u8 {
        self.cut_off.contains(&publisher).into()
    }

    /// Begins to fetch the batches that the node has missed, from chains that it draws.
    fn fetch_missed(&mut self, at: usize) {
        let (host, now) = (&self.hosts[at], self.now);
        let lacked = |it: &Publisher| {
            let missed = host.handed[it.id.index()].0..it.chain.partition_point(|it| it.lands + 100 <= now);
            let is_served = self.side_of(it.id) == host.side && !self.forkers.contains_key(&it.id);
            (!missed.is_empty() && is_served).then_some((it.id, missed))
        };
        let (mut lacked, mut room) = (Vec::from_iter(self.publishers.iter().filter_map(lacked)), usize::MAX);
        if let Some(rate) = host.repairs_per_s {
            lacked.shuffle(&mut self.rng);
            room = rate / 10;
        }
        for (id, missed) in lacked {
            let count = missed.len().min(room);
            room -= count;
            if count > 0 {
                self.post(at, now, Event::Repaired(id, missed.start + count - 1));
            }
        }
        // Those that were on their way when it came back are fetched later.
        let host = &mut self.hosts[at];
        host.has_missed_batches = host.handed.iter().zip(&self.publishers).any(|(handed, it)| {
            let is_behind = || handed.1 < it.chain[it.chain.len() - 1].lands - HEAD_START_MS;
            handed.0 < it.chain.len() && (host.repairs_per_s.is_some() || is_behind())
        });
    }

    fn reaches(&self, from: usize, to: usize) -> bool {
        let (from, to) = (&self.hosts[from], &self.hosts[to]);
        let knows = |host: &Host, other: &Host| host.roster.member(other.id).is_some();
        from.id != to.id && from.side == to.side && to.is_up() && knows(from, to) && knows(to, from)
    }

    /// Fetches the batches and the blocks that the node has missed.
    fn repair(&mut self, at: usize) {
        let is_level = |it: usize| {
            self.reaches(at, it) && self.hosts[it].ledger.blocks() <= self.hosts[at].synced_blocks()
        };
        let is_heard =
            |it: usize| it == at || is_level(it) || self.roster.member(self.hosts[it].id).is_none();
        self.post(at, self.now, Event::Input(Input::HearsEveryone((0..self.hosts.len()).all(is_heard))));
        if self.hosts[at].has_missed_batches {
            self.fetch_missed(at);
        }
        let (host, now) = (&self.hosts[at], self.now);
        if now < host.last_block + QUIET_MS && host.status(now).is_some_and(|it| it.is_voting()) {
            return;
        }
        let honest = (0..self.hosts.len())
            .filter(|&it| self.reaches(at, it) && self.hosts[it].conduct == Conduct::Honest);
        let Some(peer) = honest.map(|it| &self.hosts[it]).max_by_key(|it| it.ledger.blocks()) else { return };
        let first = peer.tape.partition_point(|it| it.tip().blocks <= host.ledger.blocks());
        let (missed, when) =
            (peer.tape[first..].to_vec(), now + 1 + 2 * self.delay_ms(host.id, peer.id) as u64);
        // A block is of no use without its batches.
        let mut room = host.repairs_per_s.map(|it| it / 10);
        for certified in missed.into_iter().take(200) {
            if room == Some(0) {
                break;
            }
            room = room.map(|it| it.saturating_sub(certified.blocks.iter().map(|it| it.entries.len()).sum()));
            self.post(at, when, Event::Fed(certified));
        }
    }

    fn step(&mut self, at: usize) {
        let (host, now) = (&self.hosts[at], self.now);
        let has_mail = host.inbox.first_key_value().is_some_and(|it| *it.0 <= now);
        if !host.is_up() || now < host.busy_until || !has_mail && now < host.due {
            return;
        }
        let mut inputs = Vec::new();
        while let Some(entry) = self.hosts[at].inbox.first_entry().filter(|it| *it.key() <= now) {
            let (when, events) = entry.remove_entry();
            for event in events {
                self.open(at, when, event, &mut inputs);
            }
        }
        let host = &mut self.hosts[at];
        let synced = Input::LogSynced(host.log.synced(now));
        let (clocks, disk, began) =
            (host.clocks(now), host.disk.clone(), self.plan.real_signatures.then(thread_cpu_time));
        let (clerk, syncs, mut outputs) = (host.clerk.as_mut().expect("it is up"), disk.syncs(), Vec::new());
        let (checks, handled) = (CHECKS.get(), Cell::new(inputs.len() as u64));
        let check_us = self.check_us * u64::from(host.slowness);
        let worked_ms = || ((2 * (CHECKS.get() - checks) + handled.get()) * check_us).div_ceil(2000);
        let synced_at = || now + worked_ms() + (disk.syncs() - syncs) * self.plan.sync_ms;
        if host.conduct != Conduct::Honest {
            clerk.lead_however_slow();
        }
        if host.conduct == Conduct::Hoarding {
            clerk.give_no_batches();
        }
        clerk.take(synced, clocks);
        clerk.read_ahead(&inputs);
        inputs.into_iter().for_each(|input| clerk.take(input, clocks));
        let due = clerk.poll(clocks, &mut |output| {
            handled.set(handled.get() + 1);
            outputs.extend((!disk.is_off()).then(|| (synced_at(), output)))
        });
        let rest_ms = clerk.rest().as_millis() as u64;
        let cpu = began.map_or(Duration::ZERO, |it| thread_cpu_time() - it);
        (host.cpu, host.owed) = (host.cpu + cpu, host.owed + cpu.mul_f64(self.charge) * host.slowness);
        let charged_ms = host.owed.as_millis() as u64;
        host.owed -= Duration::from_millis(charged_ms);
        host.due = now + (due - clocks.mono).as_micros().div_ceil(1000) as u64;
        let rested = if let Conduct::Slow(ms) = host.conduct { now + ms } else { now + rest_ms };
        host.busy_until = rested.max(synced_at() + charged_ms);
        for (nth, (when, output)) in outputs.into_iter().enumerate() {
            self.carry(at, when + charged_ms + (nth / NOTES_PER_STEP) as u64, output);
        }
        if disk.is_off() {
            self.cut_power(at);
        }
    }

    fn open(&mut self, at: usize, when: u64, event: Event, inputs: &mut Vec<Input>) {
        let host = &mut self.hosts[at];
        match event {
            Event::Input(Input::Roster(roster)) if roster.number() < host.roster.number() => {}
            Event::Input(input) => {
                match &input {
                    Input::Roster(roster) => host.roster = roster.clone(),
                    Input::Note { bytes, .. } => {
                        host.notes_received += 1;
                        host.bytes_received += bytes.len() as u64;
                    }
                    _ => {}
                }
                inputs.push(input);
            }
            Event::Knocking(from, bytes) => {
                if let Some(when) = host.cross(Direction::In, when, bytes.len(), self.link_mbit_s) {
                    self.post(at, when, Event::Input(Input::Note { from, bytes }));
                }
            }
            Event::Batch(..) | Event::Repaired(..) if host.is_deaf => {}
            Event::Batch(id, index) if host.repairs_per_s.is_some() && index > host.handed[id.index()].0 => {}
            Event::Batch(id, index) | Event::Repaired(id, index) => {
                let (arrived, handed) =
                    (host.clocks(when.saturating_sub(host.backlog_ms)).wall, &mut host.handed[id.index()].0);
                let unseen = self.publishers[id.index()].chain[..=index].iter().skip(*handed);
                for Sent { batch, .. } in unseen {
                    let position = Some(host.log.append(batch, self.now));
                    inputs.push(Input::Batch { batch: batch.clone(), arrived, position });
                }
                *handed = (*handed).max(index + 1);
            }
            Event::Fed(certified) => self.append(at, when, certified),
            Event::Synced(stretches) => {
                inputs.extend(host.tape[..stretches].iter().skip(host.synced).cloned().map(Input::Stored));
                host.synced = host.synced.max(stretches);
            }
        }
    }

    fn append(&mut self, at: usize, when: u64, certified: Arc<Certified>) {
        let host = &mut self.hosts[at];
        if host.drops_blocks {
            return;
        }
        let blocks = match host.ledger.append::<Switched>(&certified, &host.roster) {
            Ok([])
            | Err(Rejection::Gap | Rejection::RosterBehind | Rejection::GivenUp | Rejection::Astray) => {
                return;
            }
            Err(Rejection::Uncertified) if host.roster.number() < self.roster.number() => return,
            appended => appended.unwrap_or_else(|why| panic!("host {at} refused blocks: {why}")),
        };
        if host.conduct == Conduct::Honest {
            blocks.iter().for_each(|block| self.record.block(block, &self.publishers, host.id, when));
        }
        // Hosts share one copy of a stretch, to save memory.
        let key = (certified.blocks.len(), certified.certificate.ballot.digest());
        host.tape.push(self.stretches.entry(key).or_insert(certified).clone());
        host.last_block = when;
        let synced = Event::Synced(host.tape.len());
        self.post(at, when + self.tape_sync_ms + 2 * self.plan.sync_ms + 1, synced);
    }

    fn carry(&mut self, at: usize, when: u64, output: Output) {
        match output {
            Output::Note { to, bytes } => self.transmit(at, when, to, bytes),
            Output::Syncs => {}
            Output::Fork(fork) => {
                let id = fork.publisher();
                assert!(self.record.forged.values().any(|&it| it == id), "honest member {id} is accused");
                self.record.proven.insert(id);
            }
            Output::Final { certified, batches } => {
                self.hosts[at].own_finals += 1;
                let hashes =
                    certified.blocks.iter().flat_map(|it| &it.entries).map(|it| (it.publisher, it.end));
                assert!(hashes.eq(batches.iter().map(|it| (it.header().publisher, it.header().end()))));
                self.append(at, when, certified);
            }
            Output::SkipTo(ledger) => {
                self.hosts[at].ledger = *ledger;
                self.start(at);
            }
            Output::Want { publisher, after } => {
                let host = &mut self.hosts[at];
                let kept =
                    self.publishers[publisher.index()].chain.partition_point(|it| it.place.end <= after);
                (host.handed[publisher.index()].0, host.has_missed_batches) = (kept, true);
            }
        }
    }

    fn transmit(&mut self, at: usize, when: u64, to: NodeId, bytes: Bytes) {
        let host = &mut self.hosts[at];
        (host.notes_sent, host.bytes_sent) = (host.notes_sent + 1, host.bytes_sent + bytes.len() as u64);
        let Some(when) = host.cross(Direction::Out, when, bytes.len(), self.link_mbit_s) else { return };
        let (from, mut notes) = (host.id, vec![bytes.clone()]);
        let is_long = bytes.len() == evencast_clerk::MOST_NOTE_BYTES;
        match host.conduct {
            Conduct::Honest if !is_long => {
                wiretap::votes(&bytes)
                    .into_iter()
                    .for_each(|it| self.record.vote((from, host.incarnation), it, when));
            }
            Conduct::Twin(half) if to.0 % 2 != half => return,
            Conduct::Mute if is_long || wiretap::has_proposal(&bytes) => return,
            Conduct::Garbling if bytes.len() > 16 => {
                let mut mangled = bytes.to_vec();
                for _ in 0..self.rng.random_range(1..4) {
                    mangled[self.rng.random_range(16..bytes.len())] = self.rng.random();
                }
                notes.insert(0, mangled.into());
            }
            _ => {}
        }
        let when = when + (self.delay_ms(from, to) + self.rng.random::<f64>()).max(1.0) as u64;
        let twins = (self.plan.hosts..self.hosts.len()).filter(|&it| self.hosts[it].id == to);
        for target in std::iter::once(to.index()).chain(twins).collect::<Vec<_>>() {
            if target < self.hosts.len() && self.reaches(at, target) && !self.rng.random_bool(self.plan.loss)
            {
                for bytes in notes.iter().cloned() {
                    let event = match self.link_mbit_s {
                        Some(_) => Event::Knocking(from, bytes),
                        None => Event::Input(Input::Note { from, bytes }),
                    };
                    self.post(target, when, event);
                }
            }
        }
    }
}
