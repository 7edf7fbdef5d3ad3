//! The keys that an owner has given one peer for its posts, and whether the peer hears them.

use std::time::Duration;

use evencast_types::Instant;
use rand::Rng;
use smallvec::SmallVec;

use crate::post::PostNumber;
use crate::post::lease::{LEASE_LIFE, MOST_LEASES};
use crate::wire::{Frame, PostKey};

const RENEW_EVERY: Duration = Duration::from_secs(LEASE_LIFE.as_secs() / 3);
const FIRST_RETRY: Duration = Duration::from_millis(400);
/// A revocation is tried this often at full pace. After that the peer is taken to be away.
const EAGER_TRIES: u32 = 8;

#[derive(Clone, Copy)]
pub(super) struct Grant {
    pub post: PostNumber,
    /// Drawn afresh for each grant, so no two senders and no two runs of one ever share a nonce.
    pub key: u128,
    pub is_heard: bool,
}

#[derive(Default)]
pub(super) struct Grants {
    held: SmallVec<[Grant; MOST_LEASES]>,
    serial: u32,
    /// When the list is next sent. None once the peer knows that it is empty.
    tell_at: Option<Instant>,
    tries: u32,
    /// The peer has been sent a list in this session, if only an empty one. So it can count the venue's fleets.
    is_told: bool,
}

impl Grants {
    pub fn get(&self, post: PostNumber) -> Option<Grant> {
        self.held.iter().copied().find(|grant| grant.post == post)
    }

    pub fn is_heard(&self, post: PostNumber) -> bool {
        self.get(post).is_some_and(|grant| grant.is_heard)
    }

    pub fn posts(&self) -> impl Iterator<Item = PostNumber> {
        self.held.iter().map(|grant| grant.post)
    }

    pub fn retain(&mut self, now: Instant, keep: impl Fn(PostNumber) -> bool) {
        if !self.posts().all(&keep) {
            self.held.retain(|grant| keep(grant.post));
            self.change(now);
        }
    }

    /// The peer has a new session, and has forgotten its list.
    pub fn begin_again(&mut self) {
        self.held.clear();
        self.is_told = false;
    }

    pub fn announce(&mut self, now: Instant) {
        if !std::mem::replace(&mut self.is_told, true) {
            self.change(now);
        }
    }

    pub fn add(&mut self, now: Instant, post: PostNumber, rng: &mut impl Rng) {
        if self.get(post).is_none() {
            self.held.push(Grant { post, key: rng.random(), is_heard: false });
            assert!(self.held.len() <= MOST_LEASES);
            self.change(now);
        }
    }

    fn change(&mut self, now: Instant) {
        (self.serial, self.tell_at, self.tries) = (self.serial + 1, Some(now), 0);
    }

    pub fn handle_leased(&mut self, now: Instant, serial: u32, heard: &[u8]) {
        if serial == self.serial {
            self.held.iter_mut().for_each(|grant| grant.is_heard |= heard.contains(&grant.post.0));
            (self.tell_at, self.tries) = ((!self.held.is_empty()).then_some(now + RENEW_EVERY), 0);
        }
    }

    pub fn poll_frame(&mut self, now: Instant) -> Option<Frame<'static>> {
        self.tell_at.filter(|&at| at <= now)?;
        self.tries += 1;
        self.tell_at = Some(now + if self.tries < EAGER_TRIES { FIRST_RETRY } else { RENEW_EVERY / 4 });
        let posts = self.held.iter().map(|grant| PostKey { post: grant.post.0, key: grant.key }).collect();
        Some(Frame::Delegate { serial: self.serial, posts })
    }
}
