//! `flood-lending`: junk that nobody can tell from a borrower's shares and bodies.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use evencast_proto::wire::{Envelope, Frame, Lane, MAX_FRAMES_BYTES, Shard, Share, Split};
use evencast_proto::{MAX_DATAGRAM_BYTES, Output, Suite, seal};
use evencast_types::{Instant, NodeId, Now, Sequence};

use super::frames_in;
use crate::coalition::Plot;

const TICK_NS: u64 = 3_000_000;
/// A lender's host takes two shares a tick from each member, so these are all that it may send in a round.
const ROUND: Duration = Duration::from_millis(12);
const SHARES_PER_ROUND: u64 = 8;
const ROUNDS_PER_ASKING: u64 = 160;
/// So many colluders overfill every tick. Fewer save their shares for some of the ticks, and overfill those.
const FULL_CROWD: u64 = 120;
const TICKS_AHEAD: u64 = 100;
const DATAGRAMS_PER_ROUND: u64 = 40;

pub(super) struct Junk {
    me: NodeId,
    members: Vec<NodeId>,
    /// The peer that it floods, if it is the colluder that does.
    victim: Option<NodeId>,
    /// It aims at one tick in this many.
    stride: u64,
    /// Each lender's key for it, and that lender's posts.
    loans: BTreeMap<NodeId, (u128, Vec<SocketAddrV4>)>,
    rounds: u64,
    sent: u64,
    due: Instant,
}

impl Junk {
    pub fn new(plot: &Plot, me: NodeId) -> Self {
        let honest = |id: &NodeId| !plot.secrets.contains_key(id);
        let members: Vec<_> = plot.roster.ids().iter().copied().filter(honest).collect();
        let victim = members.last().copied().filter(|_| plot.secrets.keys().next() == Some(&me));
        let stride = FULL_CROWD.div_ceil(plot.secrets.len() as u64);
        Self { me, members, victim, stride, loans: BTreeMap::new(), rounds: 0, sent: 0, due: Instant::NEVER }
    }

    pub fn handle_frames(&mut self, now: Instant, from: NodeId, frames: &[u8]) {
        self.due = self.due.min(now + ROUND);
        for frame in frames_in(frames) {
            if let Frame::Lent { loan, posts } = frame {
                let posts = posts.iter().map(|post| SocketAddrV4::new(post.ip.into(), post.port));
                self.loans.insert(from, (loan.key, posts.collect()));
            }
        }
    }

    pub fn poll_timeout(&self) -> Instant {
        self.due
    }

    pub fn handle_timeout<S: Suite>(&mut self, now: Now, is_on: bool, out: &mut Vec<Output<S>>) {
        if now.mono < self.due {
            return;
        }
        if !is_on {
            return self.due = Instant::NEVER;
        }
        self.due = (self.due + ROUND).max(now.mono);
        if self.rounds.is_multiple_of(ROUNDS_PER_ASKING) {
            out.extend(
                self.members.iter().map(|&to| Output::Frames { to, frames: Frame::Borrow {}.to_bytes() }),
            );
        }
        self.rounds += 1;
        let next = now.wall.as_nanos() / TICK_NS + TICKS_AHEAD;
        for turn in 0..SHARES_PER_ROUND {
            self.hold((next + turn / 2).next_multiple_of(self.stride), out);
        }
        if let Some(to) = self.victim {
            out.extend(
                (0..DATAGRAMS_PER_ROUND).map(|turn| Output::Frames { to, frames: self.flood(turn).into() }),
            );
        }
    }

    /// One share for every host of every lender.
    fn hold<S: Suite>(&mut self, tick: u64, out: &mut Vec<Output<S>>) {
        let (counter, mut datagram) = (self.fresh(), [0; MAX_DATAGRAM_BYTES]);
        let frames = Frame::Hold { tick, share: counter.into() }.to_bytes();
        for (&lender, (key, posts)) in &self.loans {
            let envelope = Envelope { lane: Lane::Share, from: self.me, counter };
            let length = seal::seal::<S>(&S::cipher(&key.to_le_bytes()), envelope, &frames, &mut datagram);
            out.extend(posts.iter().map(|&to| Output::Datagram { to, bytes: datagram[..length].to_vec() }));
            out.push(Output::Frames { to: lender, frames: frames.clone() });
        }
    }

    /// By turns, a datagram full of empty bodies, and one full of shares in honest members' names.
    fn flood(&mut self, turn: u64) -> Vec<u8> {
        let mut frames = Vec::new();
        loop {
            let (number, split) = (self.fresh(), Split { end: Sequence(1), batch_bytes: 200 });
            let publisher = self.members[number as usize % self.members.len()];
            let share = |place: u128| Share { publisher, share: u128::from(number) << 8 | place };
            let frame = match turn % 2 {
                0 => {
                    let shard = Shard { publisher: self.me, body: number, index: 0, sealed: &[] };
                    Frame::Sealed { split, prints: Vec::new(), shard }
                }
                _ => Frame::Shares { shares: (0..16).map(share).collect() },
            };
            let bytes = frame.to_bytes();
            if frames.len() + bytes.len() > MAX_FRAMES_BYTES {
                return frames;
            }
            frames.extend(bytes);
        }
    }

    fn fresh(&mut self) -> u64 {
        self.sent += 1;
        self.sent
    }
}
