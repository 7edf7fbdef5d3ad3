//! Finds a peer's checkpoint before the last block that this node has leapt over, so that it can fetch that segment.

use evencast_proto::Suite;
use evencast_tape::Ledger;
use evencast_types::{Instant, NodeId, Roster};

use crate::Outbox;
use crate::follower::Peer;
use crate::note::Form;
use crate::sources::Sources;

pub(crate) struct StepBack {
    /// The block after the last that is awaited.
    pub end: u64,
    pub sources: Sources,
    is_too_old: bool,
}

pub(crate) enum Step {
    /// Its clerks may be long gone, so only the hashes that lead from it to `end` prove it.
    From(Box<Ledger>),
    TooOld,
    Unanswered,
}

impl StepBack {
    pub fn new(end: u64, peers: Vec<Peer>) -> Self {
        Self { end, sources: Sources::new(peers), is_too_old: false }
    }

    pub fn handle_too_old(&mut self, from: NodeId) {
        self.is_too_old |= self.sources.give_up(from);
    }

    pub fn advance<S: Suite>(&mut self, now: Instant, roster: &Roster, out: &mut Outbox) -> Option<Step> {
        if let Some((peer, bytes)) = self.sources.present().and_then(|it| Some((it.peer, it.checkpoint()?))) {
            let is_sound =
                |it: &Ledger| it.blocks() == 0 || it.blocks() < self.end && it.check::<S>(roster).is_ok();
            if let Some(ledger) = Ledger::decode(&bytes).filter(is_sound) {
                return Some(Step::From(Box::new(ledger)));
            }
            self.sources.give_up(peer);
        }
        let is_over = !self.sources.ask(now, self.end - 1, Form::Start, out);
        is_over.then_some(if self.is_too_old { Step::TooOld } else { Step::Unanswered })
    }
}
