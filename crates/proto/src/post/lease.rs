//! A receiver's side of posts: the keys that publishers have told it to expect their copies under.

use std::time::Duration;

use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashMap;

use super::PostNumber;
use crate::crypto::Suite;
use crate::session::seal;
use crate::session::seen::Seen;
use crate::wire::{Envelope, Frame, PostKey};

/// A peer's server, the one that stands by, and one that is handing over. However large a fleet, a
/// receiver keeps no more for it.
pub(crate) const MOST_LEASES: usize = 3;
/// Unless the owner renews it.
pub(crate) const LEASE_LIFE: Duration = Duration::from_secs(60);
/// The owner is told when so many batches in a row, over this long, have come only by repair.
const UNSERVED_BATCHES: u32 = 3;
const UNSERVED_FOR: Duration = Duration::from_millis(250);

struct Lease<S: Suite> {
    named: PostKey,
    cipher: S::Cipher,
    seen: Seen,
    is_heard: bool,
}

struct Tenancy<S: Suite> {
    serial: u32,
    until: Instant,
    leases: Vec<Lease<S>>,
    /// Since when batches have come only by repair, and how many.
    unserved: Option<(Instant, u32)>,
}

pub(crate) struct Leases<S: Suite>(FxHashMap<NodeId, Tenancy<S>>);

impl<S: Suite> Leases<S> {
    pub fn new() -> Self {
        Self(FxHashMap::default())
    }

    /// The members that have sent a list.
    pub fn owners(&self) -> usize {
        self.0.len()
    }

    /// Leases last no longer than the session that brought them.
    pub fn forget(&mut self, owner: NodeId) {
        self.0.remove(&owner);
    }

    /// Replaces all of `owner`'s leases, unless a later list has overtaken this one.
    pub fn handle_delegate(&mut self, now: Instant, owner: NodeId, serial: u32, posts: &[PostKey]) {
        let blank = || Tenancy { serial, until: now, leases: Vec::new(), unserved: None };
        let tenancy = self.0.entry(owner).or_insert_with(blank);
        if serial < tenancy.serial {
            return;
        }
        let posts = &posts[..posts.len().min(MOST_LEASES)];
        (tenancy.serial, tenancy.until) = (serial, now + LEASE_LIFE);
        tenancy.leases.retain(|lease| posts.contains(&lease.named));
        for &named in posts {
            if tenancy.leases.iter().all(|lease| lease.named.post != named.post) {
                let cipher = S::cipher(&named.key.to_le_bytes());
                tenancy.leases.push(Lease { named, cipher, seen: Seen::default(), is_heard: false });
            }
        }
    }

    /// What to tell `owner` of the list that is held here.
    pub fn receipt(&self, owner: NodeId) -> Option<Frame<'static>> {
        let Tenancy { serial, leases, .. } = self.0.get(&owner)?;
        let heard = leases.iter().filter(|lease| lease.is_heard).map(|lease| lease.named.post).collect();
        Some(Frame::Leased { serial: *serial, heard })
    }

    pub fn has(&self, owner: NodeId) -> bool {
        self.0.contains_key(&owner)
    }

    /// As [`Self::open`], but nothing changes.
    pub fn peek<'a>(
        &self,
        now: Instant,
        post: PostNumber,
        envelope: Envelope,
        datagram: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        let tenancy = self.0.get(&envelope.from).filter(|tenancy| now < tenancy.until)?;
        let lease = tenancy.leases.iter().find(|lease| lease.named.post == post.0)?;
        let is_new = lease.seen.is_new(envelope);
        is_new.then(|| seal::open::<S>(&lease.cipher, envelope, datagram))?
    }

    /// Opens in place a datagram from a post of `envelope.from`.
    pub fn open<'a>(
        &mut self,
        now: Instant,
        post: PostNumber,
        envelope: Envelope,
        datagram: &'a mut [u8],
    ) -> Result<&'a [u8], Unopened> {
        let tenancy = self.0.get_mut(&envelope.from).filter(|tenancy| now < tenancy.until);
        let lease = tenancy.and_then(|it| it.leases.iter_mut().find(|lease| lease.named.post == post.0));
        let lease = lease.ok_or(Unopened::NoLease)?;
        if !lease.seen.is_new(envelope) {
            return Err(Unopened::Repeated);
        }
        let frames = seal::open::<S>(&lease.cipher, envelope, datagram).ok_or(Unopened::Forged)?;
        lease.seen.insert(envelope);
        lease.is_heard = true;
        Ok(frames)
    }

    /// `owner`'s chain has grown. Returns whether to tell it that its post's copies do not come.
    pub fn handle_advance(&mut self, now: Instant, owner: NodeId, timed: bool) -> bool {
        let Some(tenancy) = self.0.get_mut(&owner) else { return false };
        let (since, batches) = tenancy.unserved.take().unwrap_or((now, 0));
        let is_unserved = !timed && batches + 1 >= UNSERVED_BATCHES && now >= since + UNSERVED_FOR;
        tenancy.unserved = (!timed && !is_unserved).then_some((since, batches + 1));
        is_unserved && !tenancy.leases.is_empty()
    }
}

pub(crate) enum Unopened {
    NoLease,
    Repeated,
    Forged,
}
