//! Notes about signed rosters. The core only carries them: checking a roster is slow work, for another thread.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::{Instant, NodeId};

use super::Core;
use crate::admission::cost;
use crate::admission::pace::Pace;
use crate::crypto::Suite;
use crate::store::Store;
use crate::wire::Frame;
use crate::wire::hello::{Hello, KeyHint};

/// More than one turn of a driver can bring.
const MOST_WAITING: usize = 256;

/// Anyone can forge an introduction, and each may take a few signatures to refute.
const INTRODUCTION_EVERY: Duration = Duration::from_millis(10);
const INTRODUCTION_BURST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Introductions {
    waiting: VecDeque<(NodeId, Vec<u8>)>,
    pace: Pace,
}

impl<S: Suite, L: Store> Core<S, L> {
    /// What this node's hellos tell a peer that does not know its key.
    pub fn set_introduction(&mut self, introduction: Vec<u8>) {
        self.sessions.introduction = introduction;
    }

    pub(super) fn handle_introduction(&mut self, now: Instant, hello: &Hello, introduction: &[u8]) {
        let member = self.context.roster.member(hello.from);
        let is_unknown = member.is_some_and(|it| it.keys.iter().all(|key| KeyHint::of(key) != hello.key));
        let Introductions { waiting, pace } = &mut self.introductions;
        if is_unknown && waiting.len() < MOST_WAITING && pace.allows(now, INTRODUCTION_BURST) {
            pace.charge(now, INTRODUCTION_EVERY);
            waiting.push_back((hello.from, introduction.to_vec()));
        }
    }

    /// From a hello that claims to be this member's, under a key that the roster does not list.
    pub fn poll_introduction(&mut self) -> Option<(NodeId, Vec<u8>)> {
        self.introductions.waiting.pop_front()
    }

    pub(super) fn handle_roster_note(&mut self, from: NodeId, note: &[u8]) {
        if self.roster_notes.len() < MOST_WAITING {
            self.roster_notes.push_back((from, note.to_vec()));
        }
    }

    /// A note that a peer, or a post under an id that is no member's, has sent with [`Core::send_roster_note`].
    pub fn poll_roster_note(&mut self) -> Option<(NodeId, Vec<u8>)> {
        self.roster_notes.pop_front()
    }

    /// Most notes are answers, so each is charged to the peer that it goes to.
    pub fn send_roster_note(&mut self, now: Instant, to: NodeId, note: &[u8]) {
        if self.context.is_up(to) {
            self.charge(now, to, cost::of_roster_note(note));
            self.context.send(to, &Frame::Roster { note });
        } else {
            self.fleet.send_roster_note(now, to, note);
        }
    }
}
