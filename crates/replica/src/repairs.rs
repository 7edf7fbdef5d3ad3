//! Decides which of the blocks behind the tape's end to fetch next: damaged ones, or those that were leapt over.
//!
//! After a leap the newest segment comes first, since most readers want that. The rest come oldest first, for readers
//! that resume. If peers have retired the oldest, it steps back from the newest for as far as they keep blocks.

use std::io;
use std::time::Duration;

use evencast_proto::Suite;
use evencast_tape::Ledger;
use evencast_types::{Instant, NodeId, Roster};

use crate::Outbox;
use crate::archive::Archive;
use crate::follower::Peer;
use crate::mender::Mender;
use crate::note::Form;
use crate::step_back::{Step, StepBack};
use crate::transfer::Piece;

/// After a job that has led nowhere.
const REST: Duration = Duration::from_secs(1);

enum Job {
    Mend(Box<Mender>),
    StepBack(StepBack),
}

#[derive(Default)]
pub(crate) struct Repairs {
    job: Option<Job>,
    begun_at: Instant,
    pub wants_newest: bool,
}

impl Repairs {
    pub fn is_busy(&self) -> bool {
        self.job.is_some()
    }

    pub fn handle_piece(&mut self, from: NodeId, piece: Piece<'_>) {
        match (&mut self.job, piece.form) {
            (Some(Job::Mend(it)), Form::Whole) => it.handle_piece(from, piece),
            (Some(Job::StepBack(it)), Form::Start) => it.sources.handle_piece(from, 0, piece),
            _ => {}
        }
    }

    pub fn handle_end(&mut self, from: NodeId) {
        match &mut self.job {
            Some(Job::Mend(it)) => it.sources.handle_end(from),
            Some(Job::StepBack(it)) => it.sources.handle_end(from),
            None => {}
        }
    }

    pub fn handle_too_old(&mut self, from: NodeId) {
        match &mut self.job {
            Some(Job::Mend(it)) => {
                let was_asked = it.sources.give_up(from);
                if was_asked && !std::mem::replace(&mut self.wants_newest, true) {
                    self.begun_at = Instant::ZERO;
                }
            }
            Some(Job::StepBack(it)) => it.handle_too_old(from),
            None => {}
        }
    }

    pub fn advance<S: Suite>(
        &mut self,
        now: Instant,
        (archive, ledger, roster): (&mut Archive, &Ledger, &Roster),
        peers: impl FnOnce() -> Vec<Peer>,
        out: &mut Outbox,
    ) -> io::Result<()> {
        let awaited = archive.reader().awaited();
        let mend = |mender: Option<Mender>| mender.map(|it| Job::Mend(Box::new(it)));
        self.job = match self.job.take() {
            Some(Job::Mend(mender)) => mend(mender.advance::<S>(now, archive, roster, out)?),
            Some(Job::StepBack(it)) if it.end != awaited.end || awaited.is_empty() => None,
            Some(Job::StepBack(mut it)) => match it.advance::<S>(now, roster, out) {
                Some(Step::From(ledger)) => mend(Mender::begin_at((archive, roster), *ledger, peers())?),
                Some(Step::TooOld) => archive.retire_before(awaited.end).map(|()| None)?,
                Some(Step::Unanswered) => {
                    self.wants_newest = false;
                    None
                }
                None => Some(Job::StepBack(it)),
            },
            None if now < self.begun_at + REST => None,
            None => {
                let damaged = archive.take_damaged();
                let Some(first) = damaged.or(awaited.clone().next()) else { return Ok(()) };
                self.begun_at = now;
                if archive.firsts().last() <= Some(&first) {
                    archive.begin_segment(ledger.blocks(), &ledger.encode())?;
                }
                match damaged {
                    None if self.wants_newest => Some(Job::StepBack(StepBack::new(awaited.end, peers()))),
                    _ => mend(Mender::begin((archive, roster), first, peers())?),
                }
            }
        };
        if awaited != archive.reader().awaited() {
            (self.wants_newest, self.begun_at) = (false, Instant::ZERO);
        }
        Ok(())
    }
}
