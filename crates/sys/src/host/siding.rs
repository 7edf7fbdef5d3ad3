//! Keeps dead hosts on this host's own link from filling a socket.
//!
//! Linux holds 208 KiB for each address that ARP cannot resolve, and charges it to the socket that sent it. A few
//! dozen would leave no room for any living peer. So their datagrams leave by a socket of their own, where they still
//! make the kernel ask for the address.

use std::collections::HashSet;
use std::io;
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

/// The addresses for which the kernel has asked by ARP, and had no answer.
pub fn unresolved_neighbours() -> io::Result<HashSet<Ipv4Addr>> {
    Ok(unresolved_in(&std::fs::read_to_string("/proc/thread-self/net/arp")?))
}

fn unresolved_in(table: &str) -> HashSet<Ipv4Addr> {
    let unresolved = |line: &str| {
        let mut columns = line.split_whitespace();
        let address = columns.next()?.parse().ok()?;
        (columns.nth(1)? == "0x0").then_some(address)
    };
    table.lines().filter_map(unresolved).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_entries_with_no_flags_are_unresolved() {
        let table = "IP address       HW type     Flags       HW address            Mask     Device\n\
                     192.0.2.1        0x1         0x2         02:00:00:00:00:01     *        eth0\n\
                     192.0.2.7        0x1         0x0         00:00:00:00:00:00     *        eth0\n";
        assert_eq!(unresolved_in(table), [Ipv4Addr::new(192, 0, 2, 7)].into());
    }
}
