//! What has become of the bytes that were written to a pipe or a socket.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileTypeExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

use super::option;

static HANDED: AtomicU64 = AtomicU64::new(0);

/// How many datagrams this process has given to sockets so far.
pub fn handed() -> u64 {
    HANDED.load(Ordering::Relaxed)
}

pub(super) fn note_handed(datagrams: usize) {
    HANDED.fetch_add(datagrams as u64, Ordering::Relaxed);
}

/// How many bytes all programs have sent by this host's interfaces, but for loopback.
pub fn carried_bytes() -> io::Result<u64> {
    Ok(carried_in(&std::fs::read_to_string("/proc/thread-self/net/dev")?))
}

fn carried_in(table: &str) -> u64 {
    let interfaces = table.lines().filter_map(|line| line.split_once(':')).filter(|it| it.0.trim() != "lo");
    interfaces.filter_map(|it| it.1.split_whitespace().nth(8)?.parse::<u64>().ok()).sum()
}

/// What the kernel charges a socket for all that it has sent and no link has yet taken. That is more than its bytes.
pub fn unsent(socket: &impl AsFd) -> io::Result<u64> {
    count_by(socket, libc::TIOCOUTQ)
}

fn count_by(file: &impl AsFd, request: libc::Ioctl) -> io::Result<u64> {
    let mut count: libc::c_int = 0;
    // SAFETY: each request that this module makes writes one `int` at the pointer.
    match unsafe { libc::ioctl(file.as_fd().as_raw_fd(), request, &raw mut count) } {
        0 => Ok(count as u64),
        _ => Err(io::Error::last_os_error()),
    }
}

/// At least as many bytes as its reader has yet to take. A file or a terminal has none. A socket that its reader has
/// closed no longer tells.
pub fn unread_bytes(out: &File) -> io::Result<u64> {
    let kind = out.metadata()?.file_type();
    if !kind.is_fifo() && !kind.is_socket() {
        return Ok(0);
    }
    let count = if kind.is_fifo() { count_by(out, libc::FIONREAD) } else { unsent(out) }?;
    if kind.is_socket() && is_unread_for_good(out) {
        return Err(io::ErrorKind::BrokenPipe.into());
    }
    Ok(count)
}

/// Whether the last reader of a pipe or a socket has gone.
pub fn is_unread_for_good(out: &File) -> bool {
    poll(&mut [PollFd::new(out.as_fd(), PollFlags::empty())], PollTimeout::ZERO) == Ok(1)
}

/// For how long a TCP peer has answered nothing, while it is being sent to again and again. A peer that only
/// stops reading still answers.
pub fn unanswered_for(socket: &impl AsFd) -> io::Result<Duration> {
    // SAFETY: it holds only integers.
    let info: libc::tcp_info = unsafe { option::get(socket, libc::IPPROTO_TCP, libc::TCP_INFO)? };
    let is_pressed = info.tcpi_retransmits > 1 || info.tcpi_probes > 1;
    Ok(Duration::from_millis(if is_pressed { info.tcpi_last_ack_recv.into() } else { 0 }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_that_were_sent_count_on_every_interface_but_loopback() {
        let table = " face |bytes packets errs drop fifo frame compressed multicast|bytes packets\n    \
                     lo: 900 9 0 0 0 0 0 0 900 9\n  eth0: 5 1 0 0 0 0 0 0 70 2\n  eth1: 6 1 0 0 0 0 0 0 4 1\n";
        assert_eq!(carried_in(table), 74);
    }
}
