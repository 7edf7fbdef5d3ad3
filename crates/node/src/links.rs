//! Keeps the senders' quick ways onto the link, and their uplinks, in step with the kernel's routes.

use std::net::SocketAddrV4;
use std::sync::{Arc, PoisonError};
use std::time::Duration;

use evencast_sys::host::{Exit, Routes, XdpSocket, clock};
use evencast_types::{Instant, Roster};

use crate::sender::{LinkTable, Wire};

/// Looking up every peer's route takes milliseconds, so a storm of changes is taken in steps.
const REST: Duration = Duration::from_millis(200);
/// The kernel frees the queues of this node's last run a moment after that has ended.
const QUEUE_RETRY: Duration = Duration::from_secs(2);
/// A queue that stopped taking frames is tried again after this long.
const STUCK_RETRY: Duration = Duration::from_secs(60);

pub struct Links {
    routes: Routes,
    wire: Arc<Wire>,
    from: SocketAddrV4,
    rest_until: Instant,
    retry_at: Instant,
}

impl Links {
    pub fn new(routes: Routes, wire: Arc<Wire>, from: SocketAddrV4) -> Self {
        Self { routes, wire, from, rest_until: Instant::ZERO, retry_at: clock::mono() + QUEUE_RETRY }
    }

    /// What becomes readable when a route changes, unless it is too soon to look again.
    pub fn changes(&self) -> Option<&Routes> {
        (clock::mono() >= self.rest_until).then_some(&self.routes)
    }

    /// When to call `refresh` or `changes`, even if nothing has happened.
    pub fn timeout(&self) -> Instant {
        if clock::mono() < self.rest_until { self.rest_until } else { self.retry_at }
    }

    pub fn is_due(&self) -> bool {
        clock::mono() >= self.retry_at
    }

    pub fn refresh(&mut self, roster: &Roster) {
        let exits = self.routes.exits(self.from, roster.members().map(|member| member.address));
        self.open_queues(&exits);
        let (mut hops, mut steering) = (vec![None; roster.id_limit()], vec![None; roster.id_limit()]);
        for (member, exit) in roster.members().zip(exits) {
            hops[member.id.index()] = exit.hop.map(|hop| (member.address, hop));
            steering[member.id.index()] = exit.steering.map(|uplink| (member.address, uplink));
        }
        self.wire.links.store(Arc::new(LinkTable { from: Some(self.from), hops, steering }));
        self.rest_until = clock::mono() + REST;
        if self.is_due() {
            self.retry_at = Instant::NEVER;
        }
    }

    /// Their copies have gone another way, so the frames left in their rings must never leave.
    pub fn close_stuck_queues(&mut self) {
        for (number, queue) in self.wire.queues.iter().enumerate() {
            let stuck = queue.0.lock().unwrap_or_else(PoisonError::into_inner).take_if(|it| it.is_stuck());
            if stuck.is_some() {
                tracing::warn!(
                    "transmit queue {number} takes no AF_XDP frames, so its copies go a slower way"
                );
                self.retry_at = clock::mono() + STUCK_RETRY;
            }
        }
    }

    /// Gives each thread a queue of the link that most peers are behind. A thread that gets none
    /// sends by its packet socket, so failing is no error.
    fn open_queues(&self, exits: &[Exit]) {
        let mut links: Vec<_> = exits.iter().filter_map(|it| it.hop).map(|hop| hop.link).collect();
        links.sort_unstable();
        let Some(&[link, ..]) = links.chunk_by(PartialEq::eq).max_by_key(|peers| peers.len()) else { return };
        for (queue, number) in self.wire.queues.iter().zip(0..) {
            let lock = || queue.0.lock().unwrap_or_else(PoisonError::into_inner);
            if lock().as_ref().is_some_and(|socket| socket.link() == link) {
                continue;
            }
            let socket = XdpSocket::open(link, number).inspect_err(|error| {
                tracing::debug!("no AF_XDP socket on queue {number} of link {link}: {error}")
            });
            // The old socket is closed outside the lock, since that is slow.
            let _old = std::mem::replace(&mut *lock(), socket.ok());
        }
    }
}
