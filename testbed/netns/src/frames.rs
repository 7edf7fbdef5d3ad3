//! Ethernet frames in and out of a namespace, below its IP stack.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::ptr::NonNull;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::mman::{MapFlags, ProtFlags, mmap, munmap};
use socket2::{Domain, Socket, Type};

use super::{LinkIndex, check};
use evencast_sys::host::option;
use evencast_sys::host::udp::send_each;

pub const ETHERNET_HEADER_BYTES: usize = 14;

const SLOT_BYTES: usize = 2048;
const SLOTS_PER_BLOCK: usize = 32;
const PACKET_FANOUT_DATA: i32 = 22;

/// How the rings of one [`FrameRing::group`] share the frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fanout {
    /// Ring `i` gets the links whose index is `i` modulo the number of rings.
    Link,
    /// Ring `i` gets the IPv4 destinations that are `i` modulo the number of rings, as integers.
    Destination,
    /// By the core that sent the frame, so that senders on different cores seldom share a lock.
    Core,
}

/// A frame that came in on some link.
pub struct Frame<'a> {
    pub link: LinkIndex,
    /// When the kernel saw it, on the wall clock. Over veth that is within the sender's system call.
    pub wall_ns: u64,
    /// From the Ethernet header on.
    pub bytes: &'a [u8],
}

/// A TPACKET_V2 ring. Reading it takes no system call.
pub struct FrameRing {
    socket: Socket,
    memory: NonNull<u8>,
    slots: usize,
    slot_bytes: usize,
    next: usize,
}

// SAFETY: the mapping belongs to this value alone, and is tied to no thread.
unsafe impl Send for FrameRing {}

impl FrameRing {
    /// Every frame that comes in on `link`, or on any link, in the calling thread's namespace. Each of
    /// the `slots` takes 2 KiB.
    pub fn open(link: Option<LinkIndex>, slots: usize) -> io::Result<Self> {
        Self::bound(link, libc::ETH_P_ALL, slots, SLOT_BYTES)
    }

    /// `rings` rings that share the IPv4 frames of all links. A namespace can have one such group.
    pub fn group(rings: usize, slots: usize, fanout: Fanout) -> io::Result<Vec<Self>> {
        Self::group_cut(rings, slots, fanout, SLOT_BYTES)
    }

    /// As [`Self::group`], with slots of `slot_bytes`, a multiple of 128. A frame is cut to 66 bytes less
    /// than that. Its sender pays for each cache line that the kernel writes here.
    pub fn group_cut(rings: usize, slots: usize, fanout: Fanout, slot_bytes: usize) -> io::Result<Vec<Self>> {
        let group: Vec<_> = (0..rings)
            .map(|_| Self::bound(None, libc::ETH_P_IP, slots, slot_bytes))
            .collect::<io::Result<_>>()?;
        for ring in &group {
            set_option(&ring.socket, libc::PACKET_FANOUT, libc::PACKET_FANOUT_CBPF << 16 | 1)?;
        }
        let word = match fanout {
            Fanout::Link => libc::SKF_AD_OFF + libc::SKF_AD_IFINDEX,
            Fanout::Destination => libc::SKF_NET_OFF + 16,
            Fanout::Core => libc::SKF_AD_OFF + libc::SKF_AD_CPU,
        };
        let step = |code: u32, k| libc::sock_filter { code: code as u16, jt: 0, jf: 0, k };
        let mut steps = [
            step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, word as u32),
            step(libc::BPF_RET | libc::BPF_A, 0),
        ];
        let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        if let Some(first) = group.first() {
            set_option(&first.socket, PACKET_FANOUT_DATA, program)?;
        }
        Ok(group)
    }

    fn bound(link: Option<LinkIndex>, protocol: i32, slots: usize, slot_bytes: usize) -> io::Result<Self> {
        let socket = Socket::new(Domain::PACKET, Type::RAW, None)?;
        let blocks = slots.div_ceil(SLOTS_PER_BLOCK).max(1);
        let slots = blocks * SLOTS_PER_BLOCK;
        let layout = libc::tpacket_req {
            tp_block_size: (SLOTS_PER_BLOCK * slot_bytes) as u32,
            tp_block_nr: blocks as u32,
            tp_frame_size: slot_bytes as u32,
            tp_frame_nr: slots as u32,
        };
        set_option(&socket, libc::PACKET_VERSION, libc::tpacket_versions::TPACKET_V2 as i32)?;
        set_option(&socket, libc::PACKET_IGNORE_OUTGOING, 1i32)?;
        set_option(&socket, libc::PACKET_RX_RING, layout)?;
        let length = (slots * slot_bytes).try_into().expect("there is at least one block");
        let access = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
        // SAFETY: a new mapping, at an address of the kernel's choosing, aliases nothing.
        let memory = unsafe { mmap(None, length, access, MapFlags::MAP_SHARED, &socket, 0) }?.cast();
        let ring = Self { socket, memory, slots, slot_bytes, next: 0 };
        let address = link_address(link.unwrap_or(LinkIndex(0)), protocol);
        let address_bytes = size_of_val(&address) as libc::socklen_t;
        // SAFETY: the pointer and length describe `address`.
        check(unsafe { libc::bind(ring.socket.as_raw_fd(), (&raw const address).cast(), address_bytes) })?;
        Ok(ring)
    }

    /// Shows the oldest unread frame to `read`, if there is one.
    pub fn next<T>(&mut self, read: impl FnOnce(Frame<'_>) -> T) -> Option<T> {
        // SAFETY: `next` is below `slots`, so the slot is inside the mapping.
        let slot = unsafe { self.memory.add(self.next * self.slot_bytes) };
        // SAFETY: a slot starts with its aligned status word, which the kernel also treats as atomic.
        let status = unsafe { AtomicU32::from_ptr(slot.cast().as_ptr()) };
        if status.load(Ordering::Acquire) & libc::TP_STATUS_USER == 0 {
            return None;
        }
        // SAFETY: the kernel has written a header, a link address and `tp_snaplen` bytes at `tp_mac`, all
        // inside the slot, and leaves them alone until the status word is handed back.
        let frame = unsafe {
            let header = slot.cast::<libc::tpacket2_hdr>().read();
            let address_at = size_of::<libc::tpacket2_hdr>().next_multiple_of(libc::TPACKET_ALIGNMENT);
            let address = slot.add(address_at).cast::<libc::sockaddr_ll>().read();
            let start = slot.add(header.tp_mac.into()).as_ptr();
            Frame {
                link: LinkIndex(address.sll_ifindex as u32),
                wall_ns: u64::from(header.tp_sec) * 1_000_000_000 + u64::from(header.tp_nsec),
                bytes: std::slice::from_raw_parts(start, header.tp_snaplen as usize),
            }
        };
        let result = read(frame);
        status.store(libc::TP_STATUS_KERNEL, Ordering::Release);
        self.next = (self.next + 1) % self.slots;
        Some(result)
    }

    /// Sleeps until there is a frame, for `limit` at most. Whoever sends that frame pays for the waking.
    pub fn wait(&self, limit: Duration) {
        self.wait_with(None, limit);
    }

    /// As [`Self::wait`], but `other` can end it too, by having something to read.
    pub fn wait_with(&self, other: Option<BorrowedFd>, limit: Duration) {
        let own = self.socket.as_fd();
        let mut watched = [own, other.unwrap_or(own)].map(|it| PollFd::new(it, PollFlags::POLLIN));
        // An interrupted wait is only a short one.
        let _ = ppoll(&mut watched, Some(limit.into()), None);
    }

    /// How many frames found the ring full since the last call.
    pub fn take_dropped(&self) -> io::Result<u64> {
        let mut stats = libc::tpacket_stats { tp_packets: 0, tp_drops: 0 };
        let mut length = size_of_val(&stats) as libc::socklen_t;
        let (socket, out) = (self.socket.as_raw_fd(), (&raw mut stats).cast());
        // SAFETY: the pointer and length describe `stats`.
        check(unsafe {
            libc::getsockopt(socket, libc::SOL_PACKET, libc::PACKET_STATISTICS, out, &mut length)
        })?;
        Ok(stats.tp_drops.into())
    }
}

impl Drop for FrameRing {
    fn drop(&mut self) {
        // SAFETY: this is the mapping made in `bound`, and no `Frame` outlives a call of `next`.
        let _ = unsafe { munmap(self.memory.cast(), self.slots * self.slot_bytes) };
    }
}

/// Sends whole frames on any link of the namespace in which it was opened.
pub struct FrameSender(Socket);

impl FrameSender {
    pub fn open() -> io::Result<Self> {
        let socket = Socket::new(Domain::PACKET, Type::RAW, None)?;
        set_option(&socket, libc::PACKET_QDISC_BYPASS, 1i32)?;
        socket.set_send_buffer_size(4 << 20)?;
        socket.set_nonblocking(true)?;
        Ok(Self(socket))
    }

    /// Sends the frames in order, and returns how many the kernel refused. Over veth, a frame is in its
    /// receiver's socket by the time that this returns.
    pub fn send<'a>(&self, frames: impl IntoIterator<Item = (LinkIndex, &'a [u8])>) -> usize {
        // With no protocol given, the kernel takes it from the frame's header.
        send_each(self.0.as_fd(), frames.into_iter().map(|(link, bytes)| (link_address(link, 0), bytes)))
            .failed
    }
}

fn link_address(link: LinkIndex, protocol: i32) -> libc::sockaddr_ll {
    libc::sockaddr_ll {
        sll_family: libc::AF_PACKET as u16,
        sll_protocol: (protocol as u16).to_be(),
        sll_ifindex: link.0 as i32,
        sll_hatype: 0,
        sll_pkttype: 0,
        sll_halen: 0,
        sll_addr: [0; 8],
    }
}

fn set_option<T: Copy>(socket: &Socket, name: i32, value: T) -> io::Result<()> {
    option::set(socket, libc::SOL_PACKET, name, value)
}
