//! The kernel's table of the link addresses of this host's neighbours.

use std::collections::HashSet;
use std::io;
use std::net::Ipv4Addr;

const UNRESOLVED: &str = "0x0";
const PERMANENT: &str = "0x6";

/// The addresses for which the kernel has asked by ARP, and had no answer.
pub fn unresolved_neighbours() -> io::Result<HashSet<Ipv4Addr>> {
    Ok(entries(&table()?, UNRESOLVED).map(|(address, _)| address).collect())
}

/// The entries that the operator has made, which no ARP changes.
pub(super) fn permanent_neighbours() -> io::Result<Vec<(Ipv4Addr, [u8; 6])>> {
    let mac = |text: &str| {
        let bytes: Option<Vec<u8>> = text.split(':').map(|it| u8::from_str_radix(it, 16).ok()).collect();
        bytes?.try_into().ok()
    };
    Ok(entries(&table()?, PERMANENT).filter_map(|(address, text)| Some((address, mac(text)?))).collect())
}

fn table() -> io::Result<String> {
    std::fs::read_to_string("/proc/thread-self/net/arp")
}

fn entries<'a>(table: &'a str, flags: &'a str) -> impl Iterator<Item = (Ipv4Addr, &'a str)> {
    table.lines().filter_map(move |line| {
        let mut columns = line.split_whitespace();
        let address = columns.next()?.parse().ok()?;
        (columns.nth(1)? == flags).then_some((address, columns.next()?))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_entries_with_no_flags_are_unresolved() {
        let table = "IP address       HW type     Flags       HW address            Mask     Device\n\
                     192.0.2.1        0x1         0x2         02:00:00:00:00:01     *        eth0\n\
                     192.0.2.7        0x1         0x0         00:00:00:00:00:00     *        eth0\n";
        assert_eq!(Vec::from_iter(entries(table, UNRESOLVED).map(|it| it.0)), [Ipv4Addr::new(192, 0, 2, 7)]);
    }
}
