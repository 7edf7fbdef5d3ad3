//! Keeps the replica, the venue's time and the hold, and looks after the clerk. It has no clock or thread of its own.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use evencast_proto::batch::Batch;
use evencast_proto::{Final, Production, SecretKey, TapePace};
use evencast_replica::{ASK_EVERY, Claims, Note, Peer, Reader, Replica, Stream, VenueTime, parts_among};
use evencast_tape::{Bench, Certified};
use evencast_types::{Instant, NodeId, Now, Roster, Sequence, WallTime};

use super::at_hand::AtHand;
use super::clerking::Clerking;
use super::contact::Contact;
use super::finality_feed::FinalityFeed;
use super::hearsay::Hearsay;
use super::lateness::Lateness;
use super::machine::Machine;
use super::replica_sender::ReplicaSender;
use super::{Input, Outlook, SharedWithTape, TapeStatus, Terms, TimeToFinal, Voice, clock_file};
use crate::clocks::Clocks;
use crate::saved::SavedFile;

pub(super) const TURN: Duration = Duration::from_millis(20);
/// While the core has no room for what is final.
const QUICK_TURN: Duration = Duration::from_millis(5);
const TEND_EVERY: Duration = Duration::from_millis(50);
/// For their round trips' sake. It sorts every peer.
const LIST_EVERY: Duration = Duration::from_secs(2);
const SYNC_EVERY: Duration = Duration::from_millis(500);
/// A node that is merely behind may stand among clerks who left long ago. It hears of later blocks in this time.
const HOPELESS_AFTER: Duration = Duration::from_secs(5);
/// A slew moves the time by less between two reviews.
const LEAST_JUMP_NS: i64 = 10_000_000;
const ANSWERS_COME_WITHIN: Duration = Duration::from_secs(3);
const LEVEL_WITHIN: Duration = Duration::from_millis(1500);
/// A tape is this far behind only if something worse has happened than the death of a leader or two.
const STARVED_AFTER: Duration = Duration::from_millis(2500);
/// A reach that has moved by this much is claimed at once.
const NEW_REACH: Duration = Duration::from_millis(1);

pub struct Setup {
    pub me: NodeId,
    pub secret: SecretKey,
    pub roster: Arc<Roster>,
    pub dir: PathBuf,
    pub clerk_dir: PathBuf,
    pub permit: evencast_config::Permit,
    pub clock_file: SavedFile,
    pub retention_bytes: u64,
    pub reader: Reader,
    pub log: evencast_store::Reader,
    /// Where each chain in the log ended before the core began.
    pub log_ends: Vec<(NodeId, Sequence)>,
    pub clocks: Clocks,
    pub wake_readers: Box<dyn Fn() + Send>,
}

pub(super) struct Keeper {
    setup: Setup,
    desk: Arc<SharedWithTape>,
    machine: Box<dyn Machine>,
    outlook: Outlook,
    replica: Replica<Production>,
    sender: ReplicaSender,
    at_hand: AtHand,
    clerking: Clerking,
    finality_feed: FinalityFeed,
    /// How far the core has been told that the tape goes, beyond the replica.
    foreseen_blocks: u64,
    time_to_final: TimeToFinal,
    lateness: Lateness,
    terms: Terms,
    time: VenueTime,
    /// The clerks have vouched for the time since this node's start, and since its clock last jumped.
    knows_time: bool,
    /// When the tape's end last was long past, by this node's time.
    stale_at: Instant,
    contact: Contact,
    claims: Claims,
    hearsay: Hearsay,
    /// This node's last claim, when it was made, and how many peers were up.
    claimed: (Duration, Instant, usize),
    unsynced: VecDeque<Arc<Certified>>,
    synced_at: Instant,
    sync_error: Option<String>,
    started_at: Instant,
    /// Zero once the peers or the clerks have changed.
    listed_at: Instant,
    tended_at: Instant,
    /// When it last seemed that the tape could go on without the signers.
    hopeful_at: Instant,
}

struct Logged<'a>(&'a evencast_store::Reader, &'a Outlook, &'a AtHand);

impl Stream for Logged<'_> {
    fn batch_ending(&self, publisher: NodeId, end: Sequence) -> Option<Cow<'_, Batch>> {
        let logged = || self.0.batch_after(publisher, Sequence(end.0.checked_sub(1)?)).ok()?;
        self.2
            .get(publisher, end)
            .map(Cow::Borrowed)
            .or_else(|| logged().filter(|batch| batch.header().end() == end).map(Cow::Owned))
    }

    fn read_ahead(&self, places: &[(NodeId, Sequence)]) {
        self.2.read_ahead(places);
    }

    fn is_barred(&self, publisher: NodeId) -> bool {
        self.1.accused.binary_search(&publisher).is_ok()
    }

    fn has_started(&self) -> bool {
        self.1.has_met_peers
    }

    fn in_touch(&self) -> Range<Instant> {
        self.1.in_touch.clone()
    }

    fn has_room(&self) -> bool {
        !self.1.is_behind
    }
}

impl Keeper {
    pub fn new(
        setup: Setup,
        desk: Arc<SharedWithTape>,
        replica: Replica<Production>,
        core: mpsc::SyncSender<Final>,
        machine: Box<dyn Machine>,
    ) -> Self {
        let (roster, now) = (Arc::clone(&setup.roster), machine.now().mono);
        let keeper = Self {
            terms: Terms { clerks: roster.clerks().to_vec(), ..Terms::default() },
            outlook: Outlook {
                roster,
                peers: Vec::new(),
                own_reach: Duration::ZERO,
                has_met_peers: false,
                in_touch: now..now,
                has_opened: false,
                is_behind: false,
                accused: Vec::new(),
            },
            finality_feed: FinalityFeed::new(setup.reader.clone(), core, replica.ledger(), &setup.log_ends),
            time_to_final: TimeToFinal::default(),
            lateness: Lateness::default(),
            sender: ReplicaSender::new(desk.link.share_with(evencast_proto::Traffic::Answers)),
            at_hand: AtHand::default(),
            clerking: Clerking::new(replica.ledger()),
            knows_time: false,
            stale_at: now,
            contact: Contact::default(),
            time: clock_file::recall(&setup.clock_file, setup.clocks.of_host(machine.now())),
            setup,
            desk,
            replica,
            claims: Claims::default(),
            hearsay: Hearsay::default(),
            claimed: Default::default(),
            unsynced: VecDeque::new(),
            machine,
            foreseen_blocks: 0,
            synced_at: Instant::ZERO,
            sync_error: None,
            started_at: now,
            listed_at: Instant::ZERO,
            tended_at: Instant::ZERO,
            hopeful_at: now,
        };
        keeper.announce_growth();
        keeper
    }

    pub fn stop(&mut self) {
        self.clerking.stop(&self.desk);
        if let Err(error) = self.replica.sync() {
            tracing::error!("the disk does not sync the tape's last blocks: {error}");
        }
    }

    /// By the venue's time.
    fn now(&self) -> Now {
        self.setup.clocks.of_venue(self.machine.now())
    }

    /// False if the node is stopping.
    pub fn handle(&mut self, input: Input) -> bool {
        match input {
            Input::Stop => return false,
            _ if self.replica.has_cut_back() => {}
            Input::Outlook(outlook) => {
                self.replica.set_roster(Arc::clone(&outlook.roster));
                self.replica.set_accused(&outlook.accused);
                if !outlook.peers.iter().map(|it| it.0).eq(self.outlook.peers.iter().map(|it| it.0)) {
                    self.listed_at = Instant::ZERO;
                }
                (self.outlook, self.tended_at) = (outlook, Instant::ZERO);
                self.list_peers();
            }
            Input::Note { arrived, from, note } => {
                self.desk.notes_in.fetch_sub(1, Ordering::Relaxed);
                Note::decode(&note).into_iter().for_each(|note| self.handle_note(arrived, from, note));
            }
            Input::Final(certified, batches) => {
                self.replica.handle_final(self.machine.now().mono, Arc::unwrap_or_clone(certified), batches)
            }
            Input::Want(publisher, after) => {
                self.clerking.handle_want(&self.setup.log, publisher, after, self.now().wall)
            }
            Input::SkipTo(ledger) => {
                let lost = self.replica.ledger().blocks()..ledger.blocks();
                if !lost.is_empty() {
                    tracing::error!(
                        "the tape's blocks {} to {} are damaged, and no peer has them",
                        lost.start,
                        lost.end - 1
                    );
                }
                self.replica.skip_to(self.machine.now().mono, *ledger);
            }
            Input::Synced(Ok(next)) => {
                self.sync_error = None;
                self.replica.handle_synced(next);
                while let Some(certified) = self.unsynced.pop_front_if(|it| it.tip().blocks <= next) {
                    self.clerking.handle_stored(certified);
                }
            }
            Input::Synced(Err(error)) => {
                self.sync_error = Some(format!("the disk does not sync its blocks: {error}"))
            }
        }
        true
    }

    fn handle_note(&mut self, arrived: Now, from: NodeId, note: Note<'_>) {
        if let Note::End { next, .. } = note {
            self.clerking.handle_end(from, next);
        }
        if let Note::End { next, .. } | Note::TooOld { first: next } = note
            && next > self.replica.ledger().blocks()
        {
            self.hopeful_at = arrived.mono;
        }
        let is_clerk = |id| self.terms.clerks.contains(&id);
        match note {
            Note::AskTime { asked, reach_us } => {
                if is_clerk(self.setup.me) {
                    let host = self.setup.clocks.of_host(self.machine.now());
                    let answer = self.time.answer(host, arrived.mono, asked);
                    self.desk.send(Voice::Replica, [(from, answer.encode().into())]);
                }
                if let Some(micros) = reach_us {
                    self.handle_claim(from, micros, true);
                }
            }
            Note::Time { .. } if is_clerk(from) => {
                self.contact.handle_answer(arrived.mono, from);
                self.time.handle_note(arrived, from, note)
            }
            Note::Reach { micros, takes_short_handed } => self.handle_claim(from, micros, takes_short_handed),
            Note::Starved => self.hearsay.handle_starved(arrived.mono, from),
            note => self.replica.handle_note(self.machine.now().mono, from, note),
        }
    }

    fn handle_claim(&mut self, from: NodeId, micros: u32, takes_short_handed: bool) {
        self.claims.handle_claim(from, Duration::from_micros(micros.into()));
        self.hearsay.handle_release(from, takes_short_handed);
        if **self.desk.pace.load() == TapePace::Starved {
            self.desk.send(Voice::Replica, [(from, Note::Starved.encode().into())]);
        }
    }

    /// From wire 5 on, each question about the time carries the claim, and a large venue spreads them over rounds.
    fn parts(&self) -> Option<u32> {
        let roster = &self.outlook.roster;
        roster.wire().has_wire_5(self.replica.ledger().blocks()).then(|| parts_among(roster.ids().len()))
    }

    /// Returns how long to wait for the next input.
    pub fn turn(&mut self, now: Instant) -> Duration {
        if self.replica.has_cut_back() {
            return TURN;
        }
        let shown = self.setup.reader.shown_end();
        match self.replica.is_fed_by_clerk() {
            true => self.at_hand = AtHand::default(),
            false => self.at_hand.follow(&self.setup.log, self.replica.ledger()),
        }
        let has_more = self.replica.advance(now, &Logged(&self.setup.log, &self.outlook, &self.at_hand));
        if self.replica.has_cut_back() {
            // The core and the API have taken those blocks for final, and nothing but a start makes them forget that.
            tracing::warn!("the node starts afresh, since it has set its last blocks aside");
            self.clerking.stop(&self.desk);
            self.machine.start_again();
            return TURN;
        }
        if self.replica.trouble().is_none() && self.replica.ledger().blocks() > 0 {
            self.machine.note_tip(self.replica.ledger().tip());
        }
        self.desk.send(Voice::Replica, self.sender.pass(self.machine.now().mono, self.replica.take_notes()));
        for lacked in self.replica.take_lacked() {
            if self.desk.lacked.push(lacked).is_ok() {
                (self.desk.wake_core)();
            }
        }
        if self.replica.take_jump() {
            self.unsynced.clear();
            self.at_hand = AtHand::default();
            self.clerking.handle_jump(&self.desk, self.replica.ledger());
        }
        let mut is_handover = false;
        for entry in self.replica.take_appended() {
            if entry.certified.tip().next.is_some() {
                self.machine.note_end_of_epoch(&entry.certified.certificate);
                is_handover = true;
            }
            self.at_hand.handle_placed(&entry.certified);
            self.unsynced.push_back(Arc::new(entry.certified.clone()));
            self.finality_feed.handle_appended(entry);
        }
        if shown != self.setup.reader.shown_end() {
            self.announce_growth();
        }
        let is_urgent = is_handover || self.clerking.awaits_blocks() || self.replica.awaits_sync();
        if !self.unsynced.is_empty() && (is_urgent || now >= self.synced_at + SYNC_EVERY) {
            self.synced_at = now;
            self.machine.sync();
        }
        if now >= self.tended_at + TEND_EVERY || is_handover {
            self.tended_at = now;
            let bench = self.replica.ledger().bench(&self.outlook.roster);
            self.keep_time(now, bench.as_ref());
            self.keep_terms(now, bench.as_ref());
            self.keep_clerk(now);
            self.publish_status(now, bench.as_ref());
            self.desk.pace.store(Arc::new(self.pace(now)));
        }
        let has_batches = self.clerking.feed(&self.desk, &self.setup.log, self.replica.ledger());
        if let Some(ledger) = self.replica.take_foresight() {
            self.foreseen_blocks = self.foreseen_blocks.max(ledger.blocks());
            self.finality_feed.queue(ledger.as_final());
        }
        let has_untold = self.tell_core();
        let has_more = has_more || has_batches || has_untold;
        let awaits_clerks = self.outlook.has_met_peers && !self.knows_time;
        let wait = self.replica.next_turn(now, self.outlook.has_met_peers).min(self.sender.timeout() - now);
        match (has_more, self.finality_feed.awaits_core()) {
            (true, _) => Duration::ZERO,
            (false, true) => QUICK_TURN.min(wait),
            _ if self.terms.clerks.contains(&self.setup.me) || awaits_clerks => wait.min(TURN),
            _ => wait,
        }
    }

    /// True if there is more to tell at once.
    fn tell_core(&mut self) -> bool {
        let wall = self.replica.is_caught_up().then(|| self.now().wall);
        let count = |batch: &Batch, time: WallTime| {
            let (Some(wall), header) = (wall, batch.header()) else { return };
            self.time_to_final.add(wall, header);
            if header.publisher == self.setup.me && header.count > 0 {
                self.lateness.add(self.machine.now().mono, time != header.instant);
            }
        };
        if self.finality_feed.tell(self.replica.ledger(), count) {
            (self.desk.wake_core)();
        }
        self.finality_feed.has_unread(self.replica.ledger())
    }

    fn pace(&self, now: Instant) -> TapePace {
        let bench = || self.replica.ledger().bench(&self.outlook.roster);
        match self.setup.reader.lag(now) {
            lag if lag < LEVEL_WITHIN => TapePace::Level,
            lag if lag > STARVED_AFTER && self.clerking.hears_quorum() => TapePace::Starved,
            lag if lag > STARVED_AFTER && bench().is_some_and(|it| self.hearsay.is_starved(now, &it)) => {
                TapePace::StarvedElsewhere
            }
            _ => TapePace::Unclear,
        }
    }

    fn announce_growth(&self) {
        if self.replica.ledger().blocks() > 0 {
            let now = self.now();
            self.setup.reader.set_lag(now.mono, now.wall - self.replica.ledger().tip().end);
        }
        (self.setup.wake_readers)();
    }

    fn list_peers(&mut self) {
        let now = self.machine.now().mono;
        if self.listed_at > Instant::ZERO && now < self.listed_at + LIST_EVERY {
            return;
        }
        self.listed_at = now;
        let peer = |&(id, round_trip)| Peer { id, round_trip, is_clerk: self.terms.clerks.contains(&id) };
        self.replica.set_peers(self.outlook.peers.iter().map(peer).collect());
    }

    fn hears_most(&self, now: Instant, clerks: &[NodeId]) -> bool {
        2 * clerks.iter().filter(|&&id| id == self.setup.me || self.time.hears(now, id)).count()
            > clerks.len()
    }

    /// Those whose clocks make the venue's time: the clerks in office, since the next ones may not run yet. A node that is
    /// behind may stand among clerks who left long ago, so it first tries those that its roster names.
    fn timekeepers(&self, now: Instant, bench: Option<&Bench>) -> Vec<NodeId> {
        let (mut in_office, named) =
            (Vec::from_iter(bench.iter().flat_map(|it| it.ids())), self.outlook.roster.clerks());
        let is_behind = !self.replica.is_caught_up();
        in_office.sort_unstable();
        let are_heard = self.hears_most(now, &in_office);
        let are_gone = in_office.is_empty()
            || is_behind && in_office == [self.setup.me]
            || (is_behind || !are_heard) && self.hears_most(now, named);
        if are_gone { named.to_vec() } else { in_office }
    }

    fn keep_time(&mut self, now: Instant, bench: Option<&Bench>) {
        let (timekeepers, reading) = (self.timekeepers(now, bench), self.machine.now());
        let (me, clerks, clocks) = (self.setup.me, &self.terms.clerks, &self.setup.clocks);
        let (host, unbroken) = (clocks.of_host(reading), clocks.of_venue(reading).wall);
        let setting = self.time.review(host, me, &timekeepers, self.replica.ledger().tip().end);
        let has_jumped = setting.time(host).wall.nanos_after(unbroken).abs() > LEAST_JUMP_NS;
        if setting.time(host).wall - self.replica.ledger().tip().end > LEVEL_WITHIN {
            self.stale_at = now;
        }
        // A node may reach too few clerks while the tape runs. No block is dated ahead, so its clock is then not far ahead.
        let is_vouched = self.hears_most(now, &timekeepers) || now > self.stale_at + ANSWERS_COME_WITHIN;
        self.knows_time = is_vouched || self.knows_time && !has_jumped;
        let reach_us = self.parts().map(|_| self.own_reach().as_micros() as u32);
        let ask = Note::AskTime { asked: self.machine.now().mono.as_nanos(), reach_us };
        // Clerks that starve say so in their answers, and a late order may mean that a route has changed.
        let is_at_rest = self.setup.reader.lag(now) < LEVEL_WITHIN && !self.terms.is_placed_late;
        let parts = self.parts().filter(|_| is_at_rest).unwrap_or(1);
        let (heard_at, next) = self.contact.poll(now, me, &timekeepers, self.setup.reader.lag(now));
        self.setup.reader.set_clerks_heard_at(heard_at);
        let mut asked = self.time.poll_asks(now, me, clerks, parts);
        asked.extend(next.filter(|it| !asked.contains(it)));
        self.desk.send(Voice::Replica, asked.into_iter().map(|to| (to, ask.encode().into())));
        let offset_ns = setting.offset_ns;
        if (clocks.replace_setting(setting) == 0) != (offset_ns == 0) {
            match offset_ns {
                0 => tracing::info!("this host's clock agrees with the venue's again"),
                _ => tracing::warn!(
                    "this host's clock is {:+.1} ms off the venue's, so the node goes by the venue's",
                    -offset_ns as f64 / 1e6
                ),
            }
        }
    }

    fn own_reach(&self) -> Duration {
        self.terms.notice_delay.max(self.outlook.own_reach)
    }

    fn keep_terms(&mut self, now: Instant, bench: Option<&Bench>) {
        let Outlook { roster, own_reach, peers, .. } = &self.outlook;
        let mut clerks = roster.clerks().to_vec();
        let bench = Vec::from_iter(bench.iter().flat_map(|it| it.ids()));
        clerks.extend(&bench);
        clerks.sort_unstable();
        clerks.dedup();
        let notice_delay = self.time.notice_delay(&clerks);
        let own_reach = notice_delay.max(*own_reach);
        let terms = Terms {
            clerks,
            bench,
            reach: self.replica.reach().unwrap_or_default(),
            notice_delay,
            notice_delays: self.time.notice_delays(now),
            knows_time: self.knows_time,
            is_placed_late: self.lateness.is_too_high(now),
        };
        let (claimed, claimed_at, peers_then) = self.claimed;
        let is_news = claimed.abs_diff(own_reach) >= NEW_REACH || terms.clerks != self.terms.clerks;
        let pause = match self.parts() {
            Some(parts) => is_news.then_some(ASK_EVERY / 16 * parts),
            None => Some(if is_news || peers.len() != peers_then { ASK_EVERY / 16 } else { ASK_EVERY }),
        };
        self.claims.handle_claim(self.setup.me, own_reach);
        self.hearsay.handle_release(self.setup.me, true);
        if pause.is_some_and(|it| now >= claimed_at + it) {
            self.claimed = (own_reach, now, peers.len());
            let claim = Note::Reach { micros: own_reach.as_micros() as u32, takes_short_handed: true };
            self.desk.send(Voice::Replica, terms.clerks.iter().map(|&to| (to, claim.encode().into())));
        }
        let may_go_short_handed = self.hearsay.may_go_short_handed(roster, &terms.bench);
        // A clerk that has just started has yet to hear most claims, so it asks for no less than the last block's hold.
        let unheard_for = self.parts().filter(|&it| it > 1).map_or(Duration::ZERO, |it| 2 * ASK_EVERY * it);
        let least = if now < self.started_at + unheard_for { terms.reach } else { Duration::ZERO };
        self.clerking.tell_claims(now, || self.claims.venue_reach(roster).max(least), may_go_short_handed);
        if terms.clerks != self.terms.clerks {
            self.listed_at = Instant::ZERO;
        }
        if terms != self.terms {
            self.desk.terms.store(Some(Arc::new(terms.clone())));
            (self.desk.wake_core)();
            self.terms = terms;
        }
    }

    fn keep_clerk(&mut self, now: Instant) {
        let Self { clerking, setup, desk, outlook, replica, .. } = self;
        clerking.keep_permit(&setup.permit);
        if !self.terms.clerks.contains(&setup.me) {
            return clerking.stop(desk);
        }
        clerking.start(&*self.machine, setup, desk, &outlook.roster);
        clerking.tend(&outlook.roster, replica);
        clerking.bequeath(&setup.log, replica.ledger());
        clerking.accuse(&outlook.accused);
        let opened_by = outlook.has_opened.then(|| self.foreseen_blocks.max(replica.ledger().blocks()));
        clerking.poll_members(now, opened_by, desk);
    }

    fn publish_status(&mut self, now: Instant, bench: Option<&Bench>) {
        // With no bench, a restart has named a block that no peer has.
        let has_roster = self.outlook.roster.number() >= self.replica.ledger().tip().term().1;
        let is_stranded = bench.map_or(has_roster && self.replica.trouble().is_none(), |it| it.is_stranded())
            || self.clerking.awaits_signers();
        if !is_stranded || !self.replica.is_caught_up() || !self.unsynced.is_empty() {
            self.hopeful_at = now;
        }
        let trouble = self.replica.trouble().map(ToString::to_string).or(self.sync_error.clone());
        if let Some(why) = trouble.as_ref().filter(|_| self.desk.status.load().stopped_because != trouble) {
            tracing::error!("the tape cannot go on here: {why}");
        }
        let tip = self.replica.ledger().tip();
        let lacked =
            Some(tip.roster.number.max(tip.term().1)).filter(|&it| it > self.outlook.roster.number());
        let lack = lacked.map(|it| format!("it names roster {it}, which this node lacks; start a member that has it, or give this node that venue file"));
        let behind = Some(!self.replica.is_caught_up() || trouble.is_some() || lack.is_some());
        self.desk.status.store(Arc::new(TapeStatus {
            made_at: Some(now),
            stopped_because: trouble.or(lack),
            disk_fails: self.setup.reader.fails_reads() || self.clerking.has_failed(),
            next: self.replica.ledger().blocks(),
            behind,
            yet_to_ask: self.replica.may_gain_from(),
            hash: hex::encode(self.replica.ledger().tip().hash),
            committee: (self.outlook.roster.committees().iter().any(|it| it.restart.is_some()))
                .then(|| self.replica.ledger().tip().committee),
            needs_restart: now >= self.hopeful_at + HOPELESS_AFTER,
            ahead_ms: self.time.lead().as_millis() as u64,
            clerks: bench.map_or(0, |it| it.ids().count()),
            quorum: bench.map_or(0, |it| it.quorum()),
            clerks_down: bench
                .iter()
                .flat_map(|it| it.ids())
                .filter(|&id| id != self.setup.me && !self.time.hears(now, id))
                .collect(),
            time_to_final: self.time_to_final.clone(),
            feed: self.replica.feed(),
            clerk: self.clerking.status(),
            clock_offset_us: self.setup.clocks.venue_offset_ns() / 1000,
            ..TapeStatus::default()
        }));
    }
}
