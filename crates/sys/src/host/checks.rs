//! Facts about this host that decide whether a node can be fair on it.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use ipnet::Ipv4Net;
use nix::ifaddrs::getifaddrs;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::socket::SockaddrStorage;

pub use super::option::WANTED_BUFFER_BYTES;
use super::{ProbeSocket, UdpSocket, clock};

/// How many descriptors this process may have open.
pub fn descriptor_limit() -> u64 {
    getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(soft, _)| soft)
}

/// Takes all the descriptors that the hard limit allows.
pub fn raise_descriptor_limit() {
    let _ = getrlimit(Resource::RLIMIT_NOFILE)
        .and_then(|(_, hard)| setrlimit(Resource::RLIMIT_NOFILE, hard, hard));
}

/// Fails with `PermissionDenied` without `CAP_NET_RAW`.
pub fn raw_socket() -> io::Result<()> {
    ProbeSocket::open().map(drop)
}

/// The receive and send buffers that a node would get. `net.core.rmem_max` and `wmem_max` cap them.
pub fn socket_buffer_bytes() -> io::Result<(usize, usize)> {
    UdpSocket::bind(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0))?.buffer_bytes()
}

/// How late each of `samples` waits of a millisecond ended, in ascending order. Each wait spins
/// for its last `spin`, as a sending thread does.
pub fn timer_errors(samples: usize, spin: Duration) -> Vec<Duration> {
    clock::tighten_timer_slack();
    let mut errors: Vec<_> = (0..samples)
        .map(|_| {
            let deadline = clock::mono() + Duration::from_millis(1);
            clock::sleep_then_spin(deadline, spin) - deadline
        })
        .collect();
    errors.sort_unstable();
    errors
}

/// The kernel's bound on the wall clock's error. None unless a time daemon disciplines it.
pub fn clock_error() -> io::Result<Option<Duration>> {
    // SAFETY: a C structure of integers, for which zero is valid. Zero `modes` asks and sets nothing.
    let mut state: libc::timex = unsafe { std::mem::zeroed() };
    // SAFETY: the pointer is to that structure.
    if unsafe { libc::adjtimex(&mut state) } < 0 {
        return Err(io::Error::last_os_error());
    }
    Ok((state.status & libc::STA_UNSYNC == 0).then(|| Duration::from_micros(state.maxerror.max(0) as u64)))
}

/// What the kernel reads the time from, such as `tsc`.
pub fn clock_source() -> Option<String> {
    let source = std::fs::read_to_string("/sys/devices/system/clocksource/clocksource0/current_clocksource");
    source.ok().map(|name| name.trim().to_owned())
}

/// The subnet of the interface that has `ip`. There is none if the address is translated.
pub fn subnet_of(ip: Ipv4Addr) -> io::Result<Option<Ipv4Net>> {
    let ipv4 = |address: Option<SockaddrStorage>| Some(address?.as_sockaddr_in()?.ip());
    let mask =
        getifaddrs()?.find(|interface| ipv4(interface.address) == Some(ip)).and_then(|it| ipv4(it.netmask));
    Ok(mask.and_then(|mask| Ipv4Net::with_netmask(ip, mask).ok()).map(|subnet| subnet.trunc()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_subnet_is_that_of_the_interface_with_the_address() {
        assert_eq!(subnet_of(Ipv4Addr::LOCALHOST).unwrap(), "127.0.0.0/8".parse().ok());
        assert_eq!(subnet_of(Ipv4Addr::BROADCAST).unwrap(), None);
    }
}
