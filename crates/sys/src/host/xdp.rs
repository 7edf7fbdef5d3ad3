//! Frames written straight to one of a link's transmit queues, through `AF_XDP`.
//!
//! Copy mode needs no XDP program and nothing of the driver, and leaves reception as it is.

use std::io;
use std::num::NonZeroUsize;
use std::os::fd::AsRawFd;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use nix::sys::mman::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap};
use socket2::{Socket, Type};

use super::option::WANTED_BUFFER_BYTES;
use super::routes::NextHop;
use super::{clock, option};

/// A card may hold this many before it says that the first has left. Both rings are as long.
const FRAMES: usize = 256;
const FRAME_BYTES: usize = 2048;
/// How long a full queue is waited for.
const LONGEST_WAIT: Duration = Duration::from_micros(200);

struct Mapping {
    start: NonNull<u8>,
    bytes: usize,
}

// SAFETY: a mapping belongs to its one owner, and is tied to no thread.
unsafe impl Send for Mapping {}

impl Mapping {
    /// Part of a socket's memory at an offset, or fresh memory.
    fn new(bytes: usize, of: Option<(&Socket, u64)>) -> io::Result<Self> {
        let length = NonZeroUsize::new(bytes).ok_or(io::ErrorKind::InvalidInput)?;
        let access = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
        // SAFETY: a new mapping, at an address of the kernel's choosing, aliases nothing.
        let start = unsafe {
            match of {
                Some((socket, offset)) => {
                    mmap(None, length, access, MapFlags::MAP_SHARED, socket, offset as _)
                }
                None => mmap_anonymous(None, length, access, MapFlags::MAP_PRIVATE),
            }
        }?;
        Ok(Self { start: start.cast(), bytes })
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this is the mapping made in `new`, and no reference into it outlives its owner.
        let _ = unsafe { munmap(self.start.cast(), self.bytes) };
    }
}

/// A ring of `FRAMES` entries that is shared with the kernel.
struct Ring<T> {
    memory: Mapping,
    offsets: libc::xdp_ring_offset,
    entry: std::marker::PhantomData<T>,
}

impl<T> Ring<T> {
    fn map(socket: &Socket, page: u64, offsets: libc::xdp_ring_offset) -> io::Result<Self> {
        let memory = Mapping::new(offsets.desc as usize + FRAMES * size_of::<T>(), Some((socket, page)))?;
        Ok(Self { memory, offsets, entry: std::marker::PhantomData })
    }

    fn producer(&self) -> &AtomicU32 {
        // SAFETY: the kernel gave this offset of an aligned word in the mapping, which it treats as atomic.
        unsafe { self.memory.start.add(self.offsets.producer as usize).cast().as_ref() }
    }

    fn consumer(&self) -> &AtomicU32 {
        // SAFETY: as for `producer`.
        unsafe { self.memory.start.add(self.offsets.consumer as usize).cast().as_ref() }
    }

    fn entry(&self, position: u32) -> NonNull<T> {
        // SAFETY: the mapping has `FRAMES` entries from this offset on.
        unsafe {
            self.memory.start.add(self.offsets.desc as usize).cast::<T>().add(position as usize % FRAMES)
        }
    }
}

/// It only sends. Opening one needs `CAP_NET_RAW`, half a MiB of locked memory, and a queue that
/// no other such socket has.
pub struct XdpSocket {
    socket: Socket,
    link: u32,
    frames: Mapping,
    transmit: Ring<libc::xdp_desc>,
    completed: Ring<u64>,
    /// The frames that the kernel does not hold. The last freed is used first, being still in cache.
    free: Vec<u64>,
    is_stuck: bool,
}

impl XdpSocket {
    pub fn open(link: u32, queue: u32) -> io::Result<Self> {
        let socket = Socket::new(libc::AF_XDP.into(), Type::RAW, None)?;
        option::grow_buffers(&socket, WANTED_BUFFER_BYTES)?;
        let frames = Mapping::new(FRAMES * FRAME_BYTES, None)?;
        let (addr, len) = (frames.start.addr().get() as u64, frames.bytes as u64);
        let area = libc::xdp_umem_reg_v1 { addr, len, chunk_size: FRAME_BYTES as u32, headroom: 0 };
        option::set(&socket, libc::SOL_XDP, libc::XDP_UMEM_REG, area)?;
        for ring in [libc::XDP_UMEM_FILL_RING, libc::XDP_UMEM_COMPLETION_RING, libc::XDP_TX_RING] {
            option::set(&socket, libc::SOL_XDP, ring, FRAMES as u32)?;
        }
        // SAFETY: the option is a structure of integers.
        let offsets: libc::xdp_mmap_offsets =
            unsafe { option::get(&socket, libc::SOL_XDP, libc::XDP_MMAP_OFFSETS) }?;
        let transmit = Ring::map(&socket, libc::XDP_PGOFF_TX_RING as u64, offsets.tx)?;
        let completed = Ring::map(&socket, libc::XDP_UMEM_PGOFF_COMPLETION_RING, offsets.cr)?;

        let name = libc::sockaddr_xdp {
            sxdp_family: libc::AF_XDP as u16,
            sxdp_flags: libc::XDP_COPY,
            sxdp_ifindex: link,
            sxdp_queue_id: queue,
            sxdp_shared_umem_fd: 0,
        };
        // SAFETY: the pointer and length describe `name`.
        if unsafe { libc::bind(socket.as_raw_fd(), (&raw const name).cast(), size_of_val(&name) as _) } != 0 {
            return Err(io::Error::last_os_error());
        }
        let free = (0..FRAMES).map(|frame| (frame * FRAME_BYTES) as u64).collect();
        Ok(Self { socket, link, frames, transmit, completed, free, is_stuck: false })
    }

    pub fn link(&self) -> u32 {
        self.link
    }

    /// Frames were left in its ring. The kernel reads that only when asked, so they never leave, and
    /// the socket takes no more.
    pub fn is_stuck(&self) -> bool {
        self.is_stuck
    }

    /// The room that is taken by the frames which the link has yet to give back.
    pub fn unsent(&mut self) -> u64 {
        self.reclaim();
        if self.is_stuck { 0 } else { ((FRAMES - self.free.len()) * FRAME_BYTES) as u64 }
    }

    /// Queues an IPv4 packet for `flush`. False if it must go some other way.
    pub fn push(&mut self, hop: NextHop, packet: &[u8]) -> bool {
        let parts = [&hop.mac[..], &hop.own_mac, &(libc::ETH_P_IP as u16).to_be_bytes(), packet];
        let length: usize = parts.iter().map(|part| part.len()).sum();
        if self.free.is_empty() {
            self.reclaim();
        }
        let fits = !self.is_stuck && hop.link == self.link && length <= FRAME_BYTES;
        let Some(addr) = self.free.pop_if(|_| fits) else { return false };
        // SAFETY: a free frame lies in the mapping, and the kernel does not touch it.
        let mut frame =
            unsafe { std::slice::from_raw_parts_mut(self.frames.start.add(addr as usize).as_ptr(), length) };
        for part in parts {
            frame.split_off_mut(..part.len()).expect("the length is their sum").copy_from_slice(part);
        }
        let position = self.transmit.producer().load(Ordering::Relaxed);
        // SAFETY: the ring has an entry for every frame, so with a frame in hand this one is unused.
        unsafe {
            self.transmit.entry(position).write(libc::xdp_desc { addr, len: length as u32, options: 0 })
        };
        self.transmit.producer().store(position.wrapping_add(1), Ordering::Release);
        true
    }

    /// Hands the queued packets to the driver. `note_refused` is given the place of each that did not go.
    pub fn flush(&mut self, mut note_refused: impl FnMut(usize)) {
        let first = self.transmit.consumer().load(Ordering::Acquire);
        let queued = self.transmit.producer().load(Ordering::Relaxed).wrapping_sub(first) as usize;
        let (mut taken, mut give_up) = (0, None);
        while taken < queued && !self.is_stuck {
            let (before, error) = (taken, self.kick());
            taken = self.transmit.consumer().load(Ordering::Acquire).wrapping_sub(first) as usize;
            match error {
                // The driver dropped the last frame that it was given.
                Some(libc::EBUSY) if taken > before => note_refused(taken - 1),
                _ if taken > before => {}
                Some(libc::EAGAIN)
                    if clock::mono() < *give_up.get_or_insert(clock::mono() + LONGEST_WAIT) => {}
                // That includes a queue past the link's last, for which the kernel reports no error.
                _ => {
                    self.is_stuck = true;
                    (taken..queued).for_each(&mut note_refused);
                }
            }
        }
        self.reclaim();
    }

    /// Returns the `errno`, if the kernel stopped short of the ring's end.
    fn kick(&self) -> Option<i32> {
        self.socket.send_with_flags(&[], libc::MSG_DONTWAIT).err()?.raw_os_error()
    }

    fn reclaim(&mut self) {
        let (mut position, end) = (
            self.completed.consumer().load(Ordering::Relaxed),
            self.completed.producer().load(Ordering::Acquire),
        );
        while position != end {
            // SAFETY: the kernel wrote this entry, the address of a frame that `push` gave it, before it moved `end`.
            self.free.push(unsafe { self.completed.entry(position).read() });
            position = position.wrapping_add(1);
        }
        self.completed.consumer().store(end, Ordering::Release);
    }
}
