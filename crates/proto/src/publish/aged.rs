//! How much of this node's chain is too old for any retry. A new disk has had all of it for only a moment, and the
//! instants in it rest on a wall clock, so a starting node asks its assessors how long they have had it.

use std::time::Duration;

use evencast_types::{Instant, NodeId, Sequence};

use crate::admission::assessors::assessors_of;
use crate::context::{Context, quorum};
use crate::wire::Frame;

const ASK_EVERY: Duration = Duration::from_millis(250);

struct Asked {
    due: Instant,
    aged: Sequence,
}

#[derive(Default)]
pub(crate) struct AgedAtPeers {
    peers: Vec<NodeId>,
    /// Of each of those.
    asked: Vec<Asked>,
    /// No peer that is up is due sooner.
    due: Instant,
}

impl AgedAtPeers {
    /// Nothing waits for the answers. Without them, a start only reads more ids.
    pub fn ask(&mut self, now: Instant, context: &mut Context) {
        if now < self.due {
            return;
        }
        if self.asked.is_empty() {
            self.peers = assessors_of(&context.roster, context.me);
            self.asked = self.peers.iter().map(|_| Asked { due: now, aged: Sequence::ZERO }).collect();
        }
        self.due = Instant::NEVER;
        for (peer, Asked { due, .. }) in self.peers.iter().zip(&mut self.asked) {
            if context.is_up(*peer) {
                if *due <= now {
                    context.send(*peer, &Frame::AskAged {});
                    *due = now + ASK_EVERY;
                }
                self.due = self.due.min(*due);
            }
        }
    }

    pub fn handle_session(&mut self, peer: NodeId) {
        if self.peers.contains(&peer) {
            self.due = Instant::ZERO;
        }
    }

    pub fn handle_answer(&mut self, from: NodeId, aged: Sequence) {
        if let Some((_, asked)) = self.peers.iter().zip(&mut self.asked).find(|it| *it.0 == from) {
            (asked.due, asked.aged) = (Instant::NEVER, aged);
        }
    }

    /// The end up to which two thirds of them call the chain old.
    pub fn end(&self) -> Sequence {
        let is_agreed =
            |end: &_| self.asked.iter().filter(|it| it.aged >= *end).count() >= quorum(self.asked.len());
        self.asked.iter().map(|asked| asked.aged).filter(is_agreed).max().unwrap_or_default()
    }
}
