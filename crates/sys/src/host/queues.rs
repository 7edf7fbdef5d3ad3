//! What has become of the bytes that were written to a pipe or a socket.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileTypeExt;
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

use super::option;

/// At least as many bytes as its reader has yet to take. A file or a terminal has none. A socket that its reader has
/// closed no longer tells.
pub fn unread_bytes(out: &File) -> io::Result<u64> {
    let kind = out.metadata()?.file_type();
    if !kind.is_fifo() && !kind.is_socket() {
        return Ok(0);
    }
    let (request, mut count) =
        (if kind.is_fifo() { libc::FIONREAD } else { libc::TIOCOUTQ }, 0 as libc::c_int);
    // SAFETY: either request writes one `int` at the pointer.
    if unsafe { libc::ioctl(out.as_raw_fd(), request, &raw mut count) } != 0 {
        return Err(io::Error::last_os_error());
    }
    if kind.is_socket() && is_unread_for_good(out) {
        return Err(io::ErrorKind::BrokenPipe.into());
    }
    Ok(count as u64)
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
