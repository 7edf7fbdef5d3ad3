//! Reading many datagrams, with their kernel timestamps, in one system call.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsRawFd, BorrowedFd};

use evencast_types::{Now, WallTime};

use super::clock::{self, Reading};
use super::stamp;

/// Room for `SCM_TIMESTAMPING` and an extended error, aligned for `cmsghdr`.
type Control = [u64; 16];

pub struct Received<'a> {
    /// The kernel's time of arrival, or the time of reading if that is not `exact`.
    pub arrived: Now,
    /// False if the kernel gave no stamp, or the wall clock stepped while the datagram waited.
    pub exact: bool,
    pub from: SocketAddrV4,
    pub bytes: &'a mut [u8],
}

struct Slot {
    from: libc::sockaddr_in,
    control: Control,
    vector: libc::iovec,
}

/// Buffers for one socket's datagrams. It remembers when that socket was last empty, so use it
/// with one socket only.
pub struct Inbox {
    bytes: Vec<u8>,
    slot_bytes: usize,
    slots: Vec<Slot>,
    headers: Vec<libc::mmsghdr>,
    filled: usize,
    /// Every datagram now waiting came after this.
    empty_at: Reading,
    /// The readings between which the datagrams in the buffers were stamped.
    window: (Reading, Reading),
}

// SAFETY: the raw pointers point into heap buffers that the inbox owns and never reallocates.
unsafe impl Send for Inbox {}

impl Inbox {
    /// Room for `count` datagrams. One of over `slot_bytes` is cut to that length.
    pub fn new(count: usize, slot_bytes: usize) -> Self {
        let now = clock::reading();
        Self {
            bytes: vec![0; count * slot_bytes],
            slot_bytes,
            // SAFETY: these are C structures of integers and pointers, for which zero is valid.
            slots: (0..count).map(|_| unsafe { std::mem::zeroed() }).collect(),
            // SAFETY: likewise.
            headers: vec![unsafe { std::mem::zeroed() }; count],
            filled: 0,
            empty_at: now,
            window: (now, now),
        }
    }

    /// Whether the last read filled every buffer, so that more may be waiting.
    pub fn is_full(&self) -> bool {
        self.filled == self.slots.len()
    }

    /// Never blocks. Returns how many datagrams were read.
    pub(super) fn fill(&mut self, socket: BorrowedFd<'_>, flags: i32) -> io::Result<usize> {
        let buffers = self.bytes.chunks_exact_mut(self.slot_bytes);
        // The kernel changes only the headers that it fills.
        let stale = if self.headers[0].msg_hdr.msg_iov.is_null() { self.slots.len() } else { self.filled };
        for ((header, slot), buffer) in self.headers.iter_mut().zip(&mut self.slots).zip(buffers).take(stale)
        {
            slot.vector = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
            let header = &mut header.msg_hdr;
            header.msg_name = (&raw mut slot.from).cast();
            header.msg_namelen = size_of::<libc::sockaddr_in>() as _;
            header.msg_iov = &raw mut slot.vector;
            header.msg_iovlen = 1;
            header.msg_control = slot.control.as_mut_ptr().cast();
            header.msg_controllen = size_of::<Control>() as _;
        }
        let before = clock::reading();
        // SAFETY: every header was just pointed at live buffers of the lengths that it states.
        let outcome = unsafe {
            libc::recvmmsg(
                socket.as_raw_fd(),
                self.headers.as_mut_ptr(),
                self.headers.len() as _,
                (flags | libc::MSG_DONTWAIT) as _,
                std::ptr::null_mut(),
            )
        };
        self.filled = outcome.max(0) as usize;
        if outcome < 0 {
            let error = io::Error::last_os_error();
            if error.kind() != io::ErrorKind::WouldBlock {
                return Err(error);
            }
        } else {
            self.window = (self.empty_at, clock::reading());
        }
        if !self.is_full() {
            self.empty_at = before;
        }
        Ok(self.filled)
    }

    /// The datagrams of the last read, in order of arrival.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = Received<'_>> {
        let (before, after) = self.window;
        let buffers = self.bytes.chunks_exact_mut(self.slot_bytes);
        self.headers[..self.filled].iter().zip(&self.slots).zip(buffers).map(
            move |((header, slot), buffer)| {
                let stamp = software_stamp(&header.msg_hdr).and_then(|at| stamp::between(before, at, after));
                let address = Ipv4Addr::from(u32::from_be(slot.from.sin_addr.s_addr));
                let length = buffer.len().min(header.msg_len as usize);
                Received {
                    arrived: stamp.map_or(after.now, |mono| Now { mono, wall: after.now.wall_at(mono) }),
                    exact: stamp.is_some(),
                    from: SocketAddrV4::new(address, u16::from_be(slot.from.sin_port)),
                    bytes: &mut buffer[..length],
                }
            },
        )
    }
}

fn software_stamp(header: &libc::msghdr) -> Option<WallTime> {
    // SAFETY: the kernel filled the control buffer and set its length, within which these macros
    // walk. The data of both kinds of message starts with the software timestamp.
    unsafe {
        let mut message = libc::CMSG_FIRSTHDR(header);
        while let Some(found) = message.as_ref() {
            if found.cmsg_level == libc::SOL_SOCKET
                && matches!(found.cmsg_type, libc::SCM_TIMESTAMPNS | libc::SCM_TIMESTAMPING)
            {
                let time = libc::CMSG_DATA(message).cast::<libc::timespec>().read_unaligned();
                return Some(WallTime::from_nanos(clock::nanos(time.into())));
            }
            message = libc::CMSG_NXTHDR(header, message);
        }
    }
    None
}
