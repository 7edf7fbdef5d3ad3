//! All that a post does for one owner: it times the peers it is told to, and sends them the owner's batches.

mod echoes;
mod lending;
mod timing;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use evencast_distance::Estimator;
use evencast_types::{Instant, LATE_AFTER, NodeId, Now, Roster, WallTime};
use rand::Rng;

use self::echoes::Echoes;
use super::BEAT;
use super::channel::{Channel, Heard};
use super::clock::{ClockState, micros};
use super::detour::Passage;
use super::handshake::Pair;
use super::haul::unload;
use super::message::{Beat, Duty, Figure, Pulse, Serve};
use super::punctuality::{Left, MOVED_AFTER, Punctuality};
use super::siblings::{self, Introduction};
use super::split::desk::ShareQueue;
use super::timings::Timings;
use super::unsealed::{QUESTION_BYTES, Unsealed, read_whereabouts};
use super::{Fitness, PostCounters, PostNumber, ServiceStatus};
use crate::admission::pace::Pace;
use crate::context::{Context, Guest};
use crate::crypto::{SecretKey, Suite};
use crate::publish::burst::{self, Burst, Links};
use crate::publish::planner::{Planner, Route};
use crate::session::seal;
use crate::stream::assembly::Assembly;
use crate::wire::batch::Batch;
use crate::wire::{Envelope, Frame, Lane, MAX_DATAGRAM_BYTES};

const HAILS_KEPT: usize = 10;
/// Channels that are answered and not yet used. A replayed call makes one, so there is room for several.
const MOST_OFFERS: usize = 4;
const CALL_COST: Duration = Duration::from_millis(1);
const CALL_BURST: Duration = Duration::from_millis(20);
/// Peers are timed for this long without a duty, so that an owner that restarts finds their figures here.
const IDLE_TIMING: Duration = Duration::from_secs(30);
const MOST_ROSTER_NOTES: usize = 256;
const FIRST_KNOCK_RETRY: Duration = Duration::from_millis(100);
const MOST_KNOCK_DOUBLINGS: u32 = 5;
/// A batch that comes later than this after its instant has reached the peers by repair.
const STALE_AFTER: Duration = Duration::from_millis(100);
/// An idle borrower asks for its loans twice in this time.
const OLD_LOANS_LAST: Duration = Duration::from_secs(25);

struct Charge<S: Suite> {
    duty: Duty,
    cipher: Option<S::Cipher>,
}

pub(super) struct Service<S: Suite> {
    /// Its `me` is the owner, and the peers that are up are those served from here.
    pub context: Context,
    pub estimator: Box<dyn Estimator>,
    pub planner: Planner,
    pub datagrams: VecDeque<(SocketAddrV4, Vec<u8>)>,
    pub roster_notes: VecDeque<Vec<u8>>,
    pub counters: PostCounters,
    channel: Option<(PostNumber, Channel<S, Figure>)>,
    offers: VecDeque<(PostNumber, Channel<S, Figure>)>,
    /// For each of the owner's keys.
    pairs: Vec<Pair>,
    calls: Pace,
    timings: Timings,
    passage: Passage,
    unsealed: Unsealed,
    /// Where the owner last said that it is. Only questions about rosters go there, since no key proves it.
    owner_said: Option<SocketAddrV4>,
    echoes: Echoes,
    /// The latest beat's word on this post, while beats come.
    standing: Option<Fitness>,
    ahead_us: u32,
    introduction: Option<Introduction>,
    /// The fleet's key before this one, and until when borrowers may still use it.
    old_fleet_key: Option<([u8; 32], Instant)>,
    /// Siblings' hails that the owner has not been told of.
    hails: VecDeque<(u8, u32)>,
    charges: BTreeMap<NodeId, Charge<S>>,
    /// Each timed peer's lead.
    timed: BTreeMap<NodeId, Vec<u8>>,
    /// When the peers that are timed without a duty are let go.
    tidy_at: Instant,
    /// When each is next due, and how often it has gone.
    knocks: BTreeMap<NodeId, (Instant, u32)>,
    knocked: u64,
    links: Option<Links<S>>,
    assembly: Assembly<S>,
    unbooked: VecDeque<(Batch, WallTime)>,
    /// How long before its instant the latest batch came.
    held: Option<Duration>,
    punctuality: Punctuality,
    /// Copies leave this host later than they were booked for.
    pub is_host_late: bool,
    pub neighbour: Option<NodeId>,
    pulse_at: Instant,
    pulses: usize,
    desk: ShareQueue,
}

fn pairs<S: Suite>(secret: &SecretKey, context: &Context) -> Vec<Pair> {
    let keys = context.roster.member(context.me).into_iter().flat_map(|owner| &owner.keys);
    keys.filter_map(|&key| Pair::new::<S>(context.roster.name(), context.me, secret, key)).collect()
}

impl<S: Suite> Service<S> {
    pub fn new(
        (secret, address): (&SecretKey, SocketAddrV4),
        mut context: Context,
        estimator: Box<dyn Estimator>,
        planner: Planner,
    ) -> Self {
        Self {
            pairs: pairs::<S>(secret, &context),
            echoes: Echoes::new(address, &context.roster, &context.rng.random()),
            context,
            estimator,
            planner,
            datagrams: VecDeque::new(),
            roster_notes: VecDeque::new(),
            counters: PostCounters::default(),
            channel: None,
            offers: VecDeque::new(),
            calls: Pace::default(),
            timings: Timings::default(),
            passage: Passage::default(),
            unsealed: Unsealed::new(secret.public()),
            owner_said: None,
            standing: None,
            ahead_us: 0,
            introduction: None,
            old_fleet_key: None,
            hails: VecDeque::new(),
            charges: BTreeMap::new(),
            timed: BTreeMap::new(),
            tidy_at: Instant::NEVER,
            knocks: BTreeMap::new(),
            knocked: 0,
            links: None,
            assembly: Assembly::new(),
            unbooked: VecDeque::new(),
            held: None,
            punctuality: Punctuality::default(),
            is_host_late: false,
            neighbour: None,
            pulse_at: Instant::NEVER,
            pulses: 0,
            desk: ShareQueue::default(),
        }
    }

    pub fn set_roster(&mut self, now: Instant, secret: &SecretKey, roster: Arc<Roster>) {
        self.estimator.set_roster(now, Arc::clone(&roster));
        let old = std::mem::replace(&mut self.context.roster, Arc::clone(&roster));
        self.context.peers.resize(self.context.peers.len().max(roster.id_limit()), Default::default());
        self.echoes.set_roster(&old, &roster);
        self.pairs = pairs::<S>(secret, &self.context);
        let (before, after) = (old.member(self.context.me), roster.member(self.context.me));
        if before
            .is_some_and(|before| after.is_none_or(|it| before.keys.iter().any(|key| !it.keys.contains(key))))
        {
            self.offers.clear();
            self.close_channel(now);
        }
        // The owner may have had this roster first, and named peers that were not yet in the old one.
        for (peer, charge) in std::mem::take(&mut self.charges) {
            self.set_served(peer, None);
            self.take_duty(now, peer, charge.duty);
        }
        self.links = None;
    }

    /// None if the call is not the owner's.
    pub fn handle_call(&mut self, now: Instant, number: PostNumber, datagram: &[u8]) -> Option<()> {
        let owner = self.context.roster.member(self.context.me)?;
        let pair = self.pairs.iter().find(|pair| pair.is_call(number, datagram))?;
        self.calls.allows(now, CALL_BURST).then(|| self.calls.charge(now, CALL_COST))?;
        let (keys, answer) = pair.answer::<S>(number, datagram, &mut self.context.rng)?;
        self.datagrams.push_back((owner.address, answer));
        self.offers.truncate(MOST_OFFERS - 1);
        self.offers.push_front((number, Channel::new(owner.id, &keys)));
        Some(())
    }

    /// None if the datagram is not the owner's.
    pub fn handle_sealed(&mut self, arrived: Now, envelope: Envelope, datagram: &mut [u8]) -> Option<()> {
        if let Some(place) = self.offers.iter().position(|(_, offer)| offer.opens(envelope, datagram)) {
            self.close_channel(arrived.mono);
            self.channel = self.offers.remove(place);
            self.offers.clear();
            self.counters.links += 1;
            Arc::clone(&self.context.roster).ids().iter().for_each(|&peer| self.tell(peer, None));
        }
        let &mut (number, ref mut channel) = self.channel.as_mut()?;
        match channel.open::<Beat, Duty>(envelope, datagram)? {
            Heard::Sign(beat) => self.handle_beat(arrived, number, &beat),
            Heard::Entries(duties) => {
                duties.into_iter().for_each(|(peer, duty)| self.take_duty(arrived.mono, peer, duty));
                self.knock(arrived.mono);
            }
            Heard::Haul(part) => {
                self.unbooked.extend(unload(arrived.mono, &mut self.assembly, self.context.me, part));
            }
            Heard::RosterNote(note) => self.take_roster_note(note),
            Heard::Ack => {}
        }
        self.send_over_channel();
        Some(())
    }

    /// None unless `sibling` is reached through here.
    pub fn pass_on(&mut self, sibling: PostNumber, datagram: &[u8]) -> Option<()> {
        self.datagrams.push_back((self.passage.way_to(sibling)?, datagram.to_vec()));
        Some(())
    }

    pub fn handle_unsealed(&mut self, now: Instant, datagram: &[u8]) -> Option<()> {
        let note = self.unsealed.unwrap(now, datagram)?;
        match read_whereabouts(&note) {
            Some(address) => self.owner_said = Some(address),
            None => self.take_roster_note(note),
        }
        Some(())
    }

    fn take_roster_note(&mut self, note: Vec<u8>) {
        if self.roster_notes.len() < MOST_ROSTER_NOTES {
            self.roster_notes.push_back(note);
        }
    }

    /// Every key came over the channel, and goes with it.
    fn close_channel(&mut self, now: Instant) {
        for peer in std::mem::take(&mut self.charges).into_keys() {
            self.set_served(peer, None);
        }
        self.knocks.clear();
        self.timings.forget();
        (self.passage, self.standing) = (Passage::default(), None);
        self.unbooked.clear();
        (self.channel, self.links, self.tidy_at) = (None, None, now + IDLE_TIMING);
    }

    fn handle_beat(&mut self, arrived: Now, number: PostNumber, beat: &Beat) {
        self.timings.add(arrived, beat.sent);
        self.pulse_at = self.pulse_at.min(arrived.mono + BEAT);
        self.datagrams.extend(self.passage.handle_beat(&beat.detours, (self.context.me, number), beat.sent));
        self.estimator.borrow(arrived.mono, beat.probes_per_s);
        if let Some(old) = self.introduction.filter(|it| it.fleet_key != beat.introduction.fleet_key) {
            self.old_fleet_key = Some((old.fleet_key, arrived.mono + OLD_LOANS_LAST));
        }
        (self.introduction, self.standing) = (Some(beat.introduction), Some(beat.standing));
        self.ahead_us = beat.ahead_us;
    }

    /// None if it is no sibling's.
    pub fn handle_hail(&mut self, arrived: Now, datagram: &[u8]) -> Option<()> {
        let Some((from, sent)) = siblings::read_hail(&self.introduction?.fleet_key, datagram) else {
            return self.passage.handle_hail(arrived, datagram);
        };
        self.hails.truncate(HAILS_KEPT - 1);
        self.hails.push_front((from, micros(arrived.wall - sent)));
        Some(())
    }

    fn take_duty(&mut self, now: Instant, peer: NodeId, duty: Duty) {
        let old = self.charges.remove(&peer).map(|charge| charge.duty).unwrap_or_default();
        let is_member = peer != self.context.me && self.context.roster.member(peer).is_some();
        self.follow(now, peer, duty.lead.as_deref().filter(|_| is_member));
        if duty.key != old.key {
            self.links = None;
        }
        if !duty.knock {
            self.knocks.remove(&peer);
        } else if duty.key != old.key || !old.knock {
            self.knocks.insert(peer, (now, 0));
        }
        let serve = duty.serve.filter(|_| is_member && duty.key.is_some());
        if serve != old.serve {
            self.set_served(peer, serve);
            if serve.is_some_and(|serve| serve.bypasses) {
                self.planner.handle_bypass(now, &self.context, peer);
            }
        }
        if duty != Duty::default() {
            let cipher = duty.key.map(|key| S::cipher(&key.to_le_bytes()));
            self.charges.insert(peer, Charge { duty, cipher });
        }
    }

    fn set_served(&mut self, peer: NodeId, serve: Option<Serve>) {
        let Some(known) = self.context.peers.get_mut(peer.index()) else { return };
        known.up = serve.is_some();
        if let Some(serve) = serve {
            (known.locality, known.guest) =
                (serve.locality, Guest { host: serve.guest.0, reach_us: serve.guest.1 });
        }
        self.context.peers_revision += 1;
        self.context.set_most_credit(peer, serve.map(|serve| serve.most_credit_us));
    }

    pub fn timeout(&self) -> Instant {
        self.pulse_at
            .min(self.tidy_at)
            .min(self.desk.timeout(&self.planner))
            .min(self.estimator.poll_timeout().unwrap_or(Instant::NEVER))
    }

    pub fn handle_timeout(&mut self, now: Now, clock: ClockState, clock_checks: u32) {
        if self.estimator.poll_timeout().is_some_and(|at| at <= now.mono) {
            self.estimator.handle_timeout(now.mono);
        }
        if now.mono >= self.tidy_at {
            self.tidy_at = Instant::NEVER;
            let idle: Vec<_> =
                self.timed.keys().copied().filter(|it| !self.charges.contains_key(it)).collect();
            idle.into_iter().for_each(|peer| self.follow(now.mono, peer, None));
        }
        if now.mono >= self.pulse_at {
            if now.mono >= self.timings.heard + IDLE_TIMING {
                self.close_channel(now.mono);
            }
            self.pulse_at = if self.channel.is_some() { now.mono + BEAT } else { Instant::NEVER };
            self.pulse(now, clock.seen_ahead(self.ahead_us), clock_checks);
            self.knock(now.mono);
        }
    }

    fn pulse(&mut self, now: Now, clock: ClockState, clock_checks: u32) {
        let (queue_us, is_late) = (micros(self.queue()), self.is_late(now.mono));
        let Some((number, channel)) = &mut self.channel else { return };
        // A post that hears no beats gets no batches either, and must not seem to be well.
        let Some(haul_ns) = self.timings.longest_ns(now.mono) else { return self.standing = None };
        self.planner.refresh(&self.context, self.estimator.as_ref());
        if let Some(Introduction { fleet_key, sibling }) = self.introduction.filter(|_| clock.is_usable()) {
            self.datagrams
                .push_back((sibling, siblings::hail(&fleet_key, self.context.me, *number, now.wall)));
        }
        channel.sign(Pulse {
            hailed: self.hails.pop_back().filter(|_| clock.is_usable()),
            sent: now.wall,
            haul_ns,
            quickest_ns: self.timings.shortest_ns(),
            detour_ns: self.passage.haul_ns(now),
            lead_us: micros(self.planner.lead(Route::Relayed)),
            held_us: self.held.map(micros),
            clock,
            queue_us,
            neighbour: self.neighbour,
            is_late,
            is_crowded: self.desk.is_crowded(now.mono),
            clock_checks,
        });
        self.tell_news(now.mono);
        self.channel.iter_mut().for_each(|(_, channel)| channel.flush(now.mono));
        self.send_over_channel();
    }

    pub fn send_roster_note(&mut self, note: &[u8]) {
        match (
            self.channel.as_mut().filter(|_| self.standing.is_some()),
            self.context.roster.member(self.context.me),
        ) {
            (Some((_, channel)), _) => channel.send_roster_note(note),
            (None, Some(owner)) => {
                let moved = self.owner_said.filter(|&it| it != owner.address && note.len() <= QUESTION_BYTES);
                let datagram = self.unsealed.wrap(owner.id, note);
                self.datagrams
                    .extend([owner.address].into_iter().chain(moved).map(|to| (to, datagram.clone())));
            }
            (None, None) => {}
        }
        self.send_over_channel();
    }

    fn send_over_channel(&mut self) {
        let Some((number, channel)) = &mut self.channel else { return };
        let owner = self.context.roster.member(self.context.me);
        while let Some((mut datagram, owner)) = channel.poll_datagram().zip(owner) {
            number.mark(&mut datagram);
            self.datagrams.push_back((owner.address, datagram));
        }
    }

    /// Lets each peer that has not yet heard this post do so. The peer then tells the owner.
    fn knock(&mut self, now: Instant) {
        let Some((number, _)) = self.channel else { return };
        for (peer, (due, tries)) in self.knocks.iter_mut().filter(|(_, (due, _))| *due <= now) {
            (*due, *tries) = (now + FIRST_KNOCK_RETRY * (1 << MOST_KNOCK_DOUBLINGS.min(*tries)), *tries + 1);
            let cipher = self.charges.get(peer).and_then(|charge| charge.cipher.as_ref());
            let Some((cipher, member)) = cipher.zip(self.context.roster.member(*peer)) else { continue };
            self.knocked += 1;
            let envelope = Envelope { lane: Lane::Control, from: self.context.me, counter: self.knocked };
            let mut out = [0; MAX_DATAGRAM_BYTES];
            let length = seal::seal::<S>(cipher, envelope, &Frame::Knock {}.to_bytes(), &mut out);
            number.mark(&mut out);
            self.datagrams.push_back((member.address, out[..length].to_vec()));
        }
    }

    pub fn has_batch(&self, now: Instant) -> bool {
        !self.unbooked.is_empty() || self.desk.timeout(&self.planner) <= now
    }

    /// Books the oldest batch that has come, unless it must not be sent.
    pub fn book(&mut self, now: Now, clock: ClockState) -> Option<Burst<S>> {
        let lateness = clock.seen_ahead(self.ahead_us).lateness();
        if self.desk.timeout(&self.planner) <= now.mono {
            return self.book_shares(now.mono, lateness.is_some());
        }
        let ((batch, instant), &(number, _)) = (self.unbooked.pop_front()?, self.channel.as_ref()?);
        let instant = instant + lateness.unwrap_or_default();
        let (counters, roster) = (&mut self.counters, &self.context.roster);
        let refused = if lateness.is_none() {
            &mut counters.dropped_clock_in_doubt
        } else if instant + STALE_AFTER <= now.wall {
            self.punctuality.add(now.mono, Left::Late);
            self.punctuality.note_overdue();
            &mut counters.dropped_past_instant
        } else if batch.header().publisher != self.context.me
            || instant - now.wall > 2 * roster.rules().max_delay + Duration::from_secs(1)
            || !batch.receipt().is_signed::<S>(roster)
        {
            &mut counters.dropped_bad_batch
        } else {
            let (wanted, links) = (now.mono + (instant - now.wall), self.links());
            self.planner.refresh(&self.context, self.estimator.as_ref());
            let route = self.planner.choose_route(now.mono, batch.bytes().len());
            let is_in_time = now.mono + self.planner.lead(route) <= wanted;
            let burst = self.planner.book(now.mono, &self.context, links, &batch, route, wanted);
            assert!(burst.instant >= wanted, "a post is never early");
            self.held = Some(wanted - now.mono);
            self.counters.batches_sent += 1;
            // `wanted` is never in the past, so a batch that came after its instant is later than it shows.
            let late = (burst.instant - wanted) + (now.wall - instant);
            let is_moved = late > MOVED_AFTER;
            self.counters.batches_moved += u64::from(is_moved);
            let cause = if is_in_time { Left::Crowded } else { Left::Late };
            self.punctuality.add(now.mono, if is_moved { cause } else { Left::OnTime });
            if late > LATE_AFTER {
                self.punctuality.note_overdue();
            }
            return Some(Burst { post: Some(number), ..burst });
        };
        *refused += 1;
        None
    }

    fn is_late(&self, now: Instant) -> bool {
        self.is_host_late || self.punctuality.is_late(now) || self.desk.is_late(now)
    }

    fn links(&mut self) -> Links<S> {
        let link = |index: usize| {
            let peer = NodeId(index as u16);
            let cipher = self.charges.get(&peer)?.cipher.clone()?;
            Some(burst::SealedTo {
                source_port: None,
                address: self.context.roster.member(peer)?.address,
                cipher,
            })
        };
        Arc::clone(self.links.get_or_insert_with(|| (0..self.context.peers.len()).map(link).collect()))
    }

    pub fn status(&self, now: Instant, clock: ClockState) -> ServiceStatus {
        ServiceStatus {
            owner: self.context.me,
            linked: self.timings.longest_ns(now).is_some(),
            standing: self.standing,
            clock: clock.seen_ahead(self.ahead_us),
            queue_us: micros(self.queue()),
            is_late: self.is_late(now),
            peers_served: self.charges.values().filter(|charge| charge.duty.serve.is_some()).count(),
            peers_timed: self.timed.len(),
            counters: self.counters,
        }
    }
}
