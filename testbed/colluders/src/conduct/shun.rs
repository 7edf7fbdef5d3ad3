//! `pick-post`: having the nearest post passed over, in the hope that the next one is early.

use std::time::Duration;

use evencast_proto::wire::Frame;
use evencast_proto::{Output, Suite};
use evencast_types::{Instant, NodeId};

use super::frames_in;
use crate::posts::Shunned;
use crate::seats::Seat;
use crate::trick::Trick;

const FICKLE_EVERY: Duration = Duration::from_millis(700);

pub(super) struct Shun {
    /// Each with the time at which its owner is next told that its copies do not come.
    posts: Vec<(Shunned, Instant)>,
    /// It never admits to hearing them. Otherwise it does, and says again and again that they have stopped.
    is_deaf: bool,
}

impl Shun {
    pub fn of(seat: &Seat) -> Self {
        let shunned = seat.shunned.iter().filter(|_| seat.trick != Some(Trick::FloodNearestPost));
        Self {
            posts: shunned.map(|&post| (post, Instant::ZERO)).collect(),
            is_deaf: seat.trick == Some(Trick::DeafToPost),
        }
    }

    /// What it says in place of `frames`, if they admit to hearing a shunned post.
    pub fn deny(&self, to: NodeId, frames: &[u8]) -> Option<bytes::Bytes> {
        let (post, _) = self.posts.iter().find(|(post, _)| post.owner == to && self.is_deaf)?;
        let Frame::Leased { serial, mut heard } = frames_in(frames).next()? else { return None };
        heard.retain(|&number| number != post.number);
        Some(Frame::Leased { serial, heard }.to_bytes())
    }

    pub fn handle_frames<S: Suite>(&mut self, now: Instant, from: NodeId, out: &mut Vec<Output<S>>) {
        if let Some((_, due)) = self.posts.iter_mut().find(|(post, due)| post.owner == from && *due <= now) {
            *due = if self.is_deaf { Instant::NEVER } else { now + FICKLE_EVERY };
            out.push(Output::Frames { to: from, frames: Frame::Unserved {}.to_bytes() });
        }
    }
}
