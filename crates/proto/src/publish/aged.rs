//! How much of this node's chain is too old for any retry. A new disk has had all of it for only a moment, and the
//! instants in it rest on a wall clock, so a starting node asks its assessors how long they have had it.

use std::time::Duration;

use evencast_types::{Instant, NodeId, Sequence};

use crate::admission::assessors::assessors_of;
use crate::context::{Context, quorum};
use crate::wire::Frame;

const ASK_EVERY: Duration = Duration::from_millis(250);

struct Asked {
    peer: NodeId,
    due: Instant,
    aged: Sequence,
}

#[derive(Default)]
pub(crate) struct AgedAtPeers(Vec<Asked>);

impl AgedAtPeers {
    /// Nothing waits for the answers. Without them, a start only reads more ids.
    pub fn ask(&mut self, now: Instant, context: &mut Context) {
        if self.0.is_empty() {
            let asked = |peer| Asked { peer, due: now, aged: Sequence::ZERO };
            self.0 = assessors_of(&context.roster, context.me).into_iter().map(asked).collect();
        }
        for Asked { peer, due, .. } in &mut self.0 {
            if *due <= now && context.is_up(*peer) {
                context.send(*peer, &Frame::AskAged {});
                *due = now + ASK_EVERY;
            }
        }
    }

    pub fn handle_answer(&mut self, from: NodeId, aged: Sequence) {
        if let Some(asked) = self.0.iter_mut().find(|asked| asked.peer == from) {
            (asked.due, asked.aged) = (Instant::NEVER, aged);
        }
    }

    /// The end up to which two thirds of them call the chain old.
    pub fn end(&self) -> Sequence {
        let is_agreed = |end: &_| self.0.iter().filter(|it| it.aged >= *end).count() >= quorum(self.0.len());
        self.0.iter().map(|asked| asked.aged).filter(is_agreed).max().unwrap_or_default()
    }
}
