//! Keeps dead hosts on this host's own link from filling a socket.
//!
//! Linux holds 208 KiB for each address that ARP cannot resolve, and charges it to the socket that sent it. A few
//! dozen would leave no room for any living peer. So their datagrams leave by a socket of their own, where they still
//! make the kernel ask for the address.

use std::collections::HashSet;
use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use socket2::Socket;

/// A socket and all its twins share one.
#[derive(Debug, Default)]
pub(super) struct Siding {
    pub socket: OnceLock<Socket>,
    addresses: Mutex<Arc<HashSet<Ipv4Addr>>>,
    /// So that senders take no lock while every neighbour answers.
    is_used: AtomicBool,
}

impl Siding {
    pub fn set(&self, addresses: HashSet<Ipv4Addr>) {
        self.is_used.store(!addresses.is_empty(), Ordering::Relaxed);
        *self.addresses.lock().unwrap_or_else(PoisonError::into_inner) = Arc::new(addresses);
    }

    pub fn in_use(&self) -> Option<(&Socket, Arc<HashSet<Ipv4Addr>>)> {
        let socket = self.socket.get().filter(|_| self.is_used.load(Ordering::Relaxed))?;
        Some((socket, Arc::clone(&self.addresses.lock().unwrap_or_else(PoisonError::into_inner))))
    }
}
