//! Runs the node's clerk while the roster or the tape names it, and gives it the log's batches.

use std::sync::Arc;
use std::time::Duration;

use evencast_clerk::{Input as ToClerk, Standing};
use evencast_config::Permit;
use evencast_proto::Production;
use evencast_replica::{Form, Note, Replica};
use evencast_store::Halt;
use evencast_tape::{Certified, Ledger, Row};
use evencast_types::{Instant, NodeId, Roster, Sequence, WallTime};

use super::canvass::Canvass;
use super::clerk_feed::ClerkFeed;
use super::machine::{Clerk, Machine};
use super::{ClerkStatus, Setup, SharedWithTape, Voice};

const START_AGAIN: Duration = Duration::from_secs(5);
const ASK_HOLD_EVERY: Duration = Duration::from_millis(250);
const POLL_EVERY: Duration = Duration::from_millis(500);
const MOST_NAMED: usize = 8;
const WANTED_BATCHES: usize = 1000;

pub(super) struct Clerking {
    /// The tape as far as it is synced, which is all that a clerk may rely on.
    stored: Ledger,
    office: Option<Office>,
    /// Why the clerk has not started, and when it is tried again.
    failure: Option<(String, Instant)>,
    first_tried_at: Instant,
    has_spent_permit: bool,
}

struct Office {
    me: NodeId,
    clerk: Arc<Box<dyn Clerk>>,
    roster: Arc<Roster>,
    /// How many blocks the replica had when it had caught up, and whether the clerk has been given those.
    caught_up_at: Option<u64>,
    is_caught_up: bool,
    accused: Vec<NodeId>,
    inheritance: Vec<Row>,
    canvass: Canvass,
    /// What the clerk was last told of that.
    has_heard: bool,
    polled_at: Instant,
    asked_hold_at: Instant,
    /// When it last had not failed.
    sound_at: Instant,
}

impl Office {
    fn begins_alone_after(&self, ledger: &Ledger) -> bool {
        ledger
            .bench(&self.roster)
            .is_some_and(|it| it.seats().len() == 1 && it.committee() != ledger.tip().committee)
    }

    fn status(&self) -> ClerkStatus {
        let status = self.clerk.status();
        let mut detail = status.standing.to_string();
        if status.standing == Standing::AwaitingMembers {
            let silent = self.roster.members().filter(|it| it.id != self.me && self.canvass.awaits(it.id));
            let names = Vec::from_iter(silent.take(MOST_NAMED).map(|it| format!("{:?}", it.name)));
            detail.extend((!names.is_empty()).then(|| format!(", and has not from {}", names.join(", "))));
        }
        ClerkStatus { voting: status.is_voting(), detail: (!status.is_voting()).then_some(detail) }
    }
}

impl Clerking {
    pub fn new(stored: &Ledger) -> Self {
        Self {
            stored: stored.clone(),
            office: None,
            failure: None,
            first_tried_at: Instant::ZERO,
            has_spent_permit: false,
        }
    }

    /// A clerk that does not vote follows the tape by what has been synced.
    pub fn awaits_blocks(&self) -> bool {
        self.office.as_ref().is_some_and(|it| !it.clerk.status().is_voting())
    }

    pub fn hears_quorum(&self) -> bool {
        self.office
            .as_ref()
            .map(|it| it.clerk.status())
            .is_some_and(|it| it.is_voting() && it.live >= it.quorum)
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
            || self
                .office
                .as_ref()
                .is_some_and(|it| matches!(it.clerk.status().standing, Standing::Failed(_)))
    }

    pub fn awaits_signers(&self) -> bool {
        self.office.as_ref().is_some_and(|it| {
            matches!(it.clerk.status().standing, Standing::AwaitingSigners | Standing::AwaitingHolders(_))
        })
    }

    pub fn status(&self) -> Option<ClerkStatus> {
        let failed =
            self.failure.as_ref().map(|(why, _)| ClerkStatus { voting: false, detail: Some(why.clone()) });
        self.office.as_ref().map(Office::status).or(failed)
    }

    pub fn start(
        &mut self,
        machine: &dyn Machine,
        setup: &Setup,
        desk: &SharedWithTape,
        roster: &Arc<Roster>,
    ) {
        let now = machine.now().mono;
        if let Some(office) = &mut self.office {
            match office.clerk.status().standing {
                Standing::Failed(_) if now < office.sound_at + START_AGAIN => {}
                Standing::Failed(_) | Standing::Overruled => self.stop(desk),
                _ => office.sound_at = now,
            }
        }
        if self.office.is_some() || self.failure.as_ref().is_some_and(|(_, again_at)| now < *again_at) {
            return;
        }
        let inheritance = self.stored.cut().to_inherit(roster, |id| setup.log.last(id));
        let (me, secret, ledger, seed) =
            (setup.me, setup.secret.clone(), self.stored.clone(), machine.seed());
        let log = setup.log.clone();
        let clerk = evencast_clerk::Setup {
            me,
            secret,
            roster: Arc::clone(roster),
            ledger,
            inheritance: inheritance.clone(),
            spare_bytes: setup.retention_bytes / 2,
            read_log: Box::new(move |positions| log.batches_at(positions)),
            seed,
        };
        if self.failure.is_none() {
            self.first_tried_at = now;
        }
        match machine.start_clerk(clerk, now - self.first_tried_at).map(Arc::new) {
            Ok(clerk) => {
                desk.clerk.store(Some(Arc::clone(&clerk)));
                let (roster, (is_caught_up, accused, canvass, polled_at, asked_hold_at)) =
                    (Arc::clone(roster), Default::default());
                self.office = Some(Office {
                    me,
                    clerk,
                    roster,
                    caught_up_at: None,
                    is_caught_up,
                    accused,
                    inheritance,
                    canvass,
                    has_heard: false,
                    polled_at,
                    asked_hold_at,
                    sound_at: now,
                });
                self.failure = None;
            }
            Err(error) => {
                if self.failure.is_none() {
                    tracing::error!("this node's clerk cannot start: {error}");
                }
                self.failure = Some((format!("cannot start: {error}"), now + START_AGAIN));
            }
        }
    }

    /// It waits for the clerk's threads, so it must be this thread that drops the last handle, and never the core.
    pub fn stop(&mut self, desk: &SharedWithTape) {
        desk.clerk.store(None);
        *desk.clerk_feed.lock().expect("no thread panics with the lock") = None;
        self.failure = None;
        let mut shared = self.office.take().map(|it| it.clerk);
        while let Some(Err(clerk)) = shared.map(Arc::try_unwrap) {
            std::thread::yield_now();
            shared = Some(clerk);
        }
    }

    pub fn tend(&mut self, roster: &Arc<Roster>, replica: &Replica<Production>) {
        let Some(office) = &mut self.office else { return };
        if !Arc::ptr_eq(&office.roster, roster) {
            office.roster = Arc::clone(roster);
            office.clerk.tell(ToClerk::Roster(Arc::clone(roster)));
        }
        office.caught_up_at =
            office.caught_up_at.or(replica.is_caught_up().then(|| replica.ledger().blocks()));
        if !office.is_caught_up && office.caught_up_at.is_some_and(|it| it <= self.stored.blocks()) {
            office.is_caught_up = true;
            office.clerk.tell(ToClerk::CaughtUp(true));
        }
    }

    /// Tells a clerk that waits for a permit once there is one, and spends it once the tape has begun.
    pub fn keep_permit(&mut self, permit: &Permit) {
        if self.stored.blocks() > 0 {
            if !std::mem::replace(&mut self.has_spent_permit, true)
                && let Err(error) = permit.spend()
            {
                tracing::warn!("the tape has begun, so delete the permit {error}");
            }
        } else if let Some(office) = &self.office
            && office.clerk.status().standing == Standing::AwaitingPermit
            && permit.allows_first_block(&office.roster)
        {
            office.clerk.tell(ToClerk::MayFound);
        }
    }

    /// While the clerk waits for every member, asks each where its tape ends. A session proves nothing, since it outlives
    /// a partition. This process has had its opening in the first `opened_by` blocks.
    pub fn poll_members(&mut self, now: Instant, opened_by: Option<u64>, desk: &SharedWithTape) {
        let blocks = self.stored.blocks();
        let Some(office) = self.office.as_mut() else { return };
        let others = || office.roster.ids().iter().copied().filter(|&id| id != office.me);
        let is_waiting = office.clerk.status().standing == Standing::AwaitingMembers;
        if !is_waiting {
            office.canvass = Canvass::default();
        }
        if !is_waiting || office.canvass.ends_round(others(), blocks) {
            office.polled_at = Instant::ZERO;
        }
        // Only this node can sign the next block, and the last is younger than this process. So nobody has more.
        let is_first = || opened_by.is_some_and(|it| it <= blocks) && office.begins_alone_after(&self.stored);
        let has_heard = office.canvass.has_heard_everyone() || is_waiting && is_first();
        if std::mem::replace(&mut office.has_heard, has_heard) != has_heard {
            office.clerk.tell(ToClerk::HearsEveryone(has_heard));
        }
        if is_waiting && now >= office.polled_at + POLL_EVERY {
            office.polled_at = now;
            let ask =
                Note::Ask { number: blocks, offset: u32::MAX, form: Form::Bare, follow: false }.encode();
            desk.send(Voice::Replica, others().map(|to| (to, ask.clone().into())));
        }
    }

    /// A member's tape ends before block `next`.
    pub fn handle_end(&mut self, from: NodeId, next: u64) {
        self.office.iter_mut().for_each(|it| it.canvass.handle_end(from, next));
    }

    pub fn bequeath(&mut self, log: &evencast_store::Reader, ledger: &Ledger) {
        let Some(office) = &mut self.office else { return };
        let rows = ledger.cut().to_inherit(&office.roster, |id| log.last(id));
        if rows != office.inheritance {
            office.inheritance = rows.clone();
            office.clerk.tell(ToClerk::Inheritance(rows));
        }
    }

    pub fn accuse(&mut self, accused: &[NodeId]) {
        if let Some(office) = self.office.as_mut().filter(|it| it.accused != accused) {
            office.accused = accused.to_vec();
            office.clerk.tell(ToClerk::Accused(accused.to_vec()));
        }
    }

    /// Passes on what follows from the members' claims.
    pub fn tell_claims(
        &mut self,
        now: Instant,
        reach: impl FnOnce() -> Duration,
        may_go_short_handed: Option<bool>,
    ) {
        if let Some(office) = self.office.as_mut().filter(|it| now >= it.asked_hold_at + ASK_HOLD_EVERY) {
            office.asked_hold_at = now;
            office.clerk.tell(ToClerk::Hold { us: reach().as_micros() as u32 });
            may_go_short_handed.into_iter().for_each(|it| office.clerk.tell(ToClerk::MayGoShortHanded(it)));
        }
    }

    /// The replica has gone on from a checkpoint.
    pub fn handle_jump(&mut self, desk: &SharedWithTape, ledger: &Ledger) {
        self.stop(desk);
        self.stored = ledger.clone();
    }

    pub fn handle_stored(&mut self, certified: Arc<Certified>) {
        let _ = self.stored.replay(&certified);
        if let Some(office) = &self.office {
            office.clerk.tell(ToClerk::Stored(certified));
        }
    }

    /// Gives the clerk the batches that its own thread has left. True if there are more at once.
    pub fn feed(&self, desk: &SharedWithTape, log: &evencast_store::Reader, ledger: &Ledger) -> bool {
        // What lies past an old cut may be final already.
        let Some(office) = self.office.as_ref().filter(|it| it.is_caught_up) else { return false };
        let mut clerk_feed = desk.clerk_feed.lock().expect("no thread panics with the lock");
        let running = clerk_feed.get_or_insert_with(|| ClerkFeed::new(log, ledger));
        running.follow(ledger);
        let outcome = running.pass_on(|input| office.clerk.tell(input), desk.read_until());
        if outcome == Err(Halt::Lapsed) {
            *clerk_feed = None;
        }
        outcome == Ok(true)
    }

    pub fn handle_want(
        &self,
        log: &evencast_store::Reader,
        publisher: NodeId,
        after: Sequence,
        now: WallTime,
    ) {
        let Some(office) = &self.office else { return };
        let next = |after| log.batch_after(publisher, after).ok()?;
        for batch in
            std::iter::successors(next(after), |batch| next(batch.header().end())).take(WANTED_BATCHES)
        {
            office.clerk.tell(ToClerk::Batch { batch, arrived: now, position: None });
        }
    }
}
