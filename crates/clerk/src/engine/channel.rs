//! The engine's network, which is only queues. The clerk carries the messages.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{BlockedSubscription, Blocker, CheckedSender, LimitedSender, Receiver, Recipients};
use commonware_runtime::{IoBuf, IoBufs};
use commonware_utils::channel::ring;
use commonware_utils::ordered::Set;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

/// The engine sizes its own queues by this. Ours need no bound, since each run empties them.
const CAPACITY: NonZeroUsize = NonZeroUsize::new(1024).unwrap();

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Channel {
    Votes,
    Certificates,
    MissedCertificates,
    Proposals,
    MissedProposals,
}

impl Channel {
    pub const ALL: [Self; 5] =
        [Self::Votes, Self::Certificates, Self::MissedCertificates, Self::Proposals, Self::MissedProposals];
}

pub struct Outgoing {
    pub channel: Channel,
    pub seats: Vec<usize>,
    pub bytes: Bytes,
}

#[derive(Clone)]
pub struct Outlet {
    pub channel: Channel,
    pub labels: Arc<Set<PublicKey>>,
    pub own_seat: usize,
    pub queue: Arc<Mutex<Vec<Outgoing>>>,
}

pub struct Addressed<'a>(&'a Outlet, Vec<usize>);

impl LimitedSender for Outlet {
    type PublicKey = PublicKey;
    type Checked<'a> = Addressed<'a>;

    fn check(&mut self, to: Recipients<PublicKey>) -> Result<Addressed<'_>, SystemTime> {
        let mut seats: Vec<_> = match to {
            Recipients::All => (0..self.labels.len()).collect(),
            Recipients::Some(some) => some.iter().filter_map(|it| self.labels.position(it)).collect(),
            Recipients::One(one) => self.labels.position(&one).into_iter().collect(),
        };
        seats.retain(|&it| it != self.own_seat);
        Ok(Addressed(self, seats))
    }
}

impl CheckedSender for Addressed<'_> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.1.iter().map(|&seat| self.0.labels[seat].clone()).collect()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
        let bytes = message.into().coalesce().into();
        self.0.queue.lock().push(Outgoing { channel: self.0.channel, seats: self.1, bytes });
        Unreliable::new(Feedback::Ok)
    }
}

#[derive(Debug)]
pub struct Inlet(pub mpsc::UnboundedReceiver<(PublicKey, IoBuf)>);

impl Receiver for Inlet {
    type Error = std::io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> std::io::Result<(PublicKey, IoBuf)> {
        self.0.recv().await.ok_or_else(|| std::io::ErrorKind::BrokenPipe.into())
    }

    fn capacity(&self) -> NonZeroUsize {
        CAPACITY
    }
}

/// Lists the peers that the engine would block, and leaves that to the clerk.
#[derive(Clone, Default)]
pub struct Accuser {
    pub accused: Arc<Mutex<Vec<PublicKey>>>,
    subscribers: Arc<Mutex<Vec<ring::Sender<Set<PublicKey>>>>>,
}

impl Blocker for Accuser {
    type PublicKey = PublicKey;

    fn block(&mut self, peer: PublicKey) -> Feedback {
        self.accused.lock().push(peer);
        Feedback::Ok
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        let (sender, receiver) = ring::channel(NonZeroUsize::MIN);
        self.subscribers.lock().push(sender);
        receiver
    }
}
