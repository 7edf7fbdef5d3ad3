//! The socket on which notices and clerks' notes travel on wire 5, so that they never pass through the core thread.
//! It shares the node's port and sessions, and outlives any one run of the clerk.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use evencast_clerk::Input;
use evencast_proto::wire::{Frame, Lane};
use evencast_proto::{ClerkChannel, Core, MAX_DATAGRAM_BYTES, Production};
use evencast_store::Log;
use evencast_sys::host::{Inbox, Share, UdpSocket, clock};
use evencast_types::{NodeId, WallTime};

use crate::clocks::Clocks;

const DATAGRAMS_PER_READ: usize = 64;
/// A flood cannot keep the clerk from its other work for longer than so many reads take.
const MOST_READS: usize = 256;

struct Ends {
    channel: ClerkChannel<Production>,
    inbox: Inbox,
    /// All that came before then has been read.
    emptied: WallTime,
    /// Notes from anybody else are dropped. They are in rising order.
    clerks: Vec<NodeId>,
}

pub(super) struct ClerkSocket {
    socket: UdpSocket,
    ends: Mutex<Ends>,
    /// Otherwise the clerk's notes go through the core.
    is_spoken: AtomicBool,
    /// Of notes.
    pub bytes_received: AtomicU64,
    pub bytes_sent: AtomicU64,
}

impl ClerkSocket {
    pub fn open(port: &UdpSocket, core: &mut Core<Production, Log>) -> io::Result<Self> {
        let socket = port.receiving_twin(Share::of_kinds(&Lane::OF_CLERKS.map(|it| it as u8)))?;
        let channel = core.take_clerk_channel().expect("a node opens one such socket");
        let inbox = Inbox::new(DATAGRAMS_PER_READ, MAX_DATAGRAM_BYTES + 1);
        let (is_spoken, bytes_received, bytes_sent) = Default::default();
        let ends = Mutex::new(Ends { channel, inbox, emptied: WallTime::ZERO, clerks: Vec::new() });
        Ok(Self { socket, ends, is_spoken, bytes_received, bytes_sent })
    }

    fn ends(&self) -> MutexGuard<'_, Ends> {
        self.ends.lock().expect("no thread panics with the lock")
    }

    /// The core thread calls it, and never waits here. What it cannot pass on now stays with the core.
    pub fn follow(&self, core: &mut Core<Production, Log>) {
        self.is_spoken.store(core.lets_clerk_send(), Ordering::Relaxed);
        if let Ok(mut ends) = self.ends.try_lock() {
            while let Some(change) = core.poll_session_change() {
                ends.channel.follow(change);
            }
        }
    }

    pub fn set_clerks(&self, rising: impl Iterator<Item = NodeId>) {
        let clerks = &mut self.ends().clerks;
        clerks.clear();
        clerks.extend(rising);
    }

    pub fn dropped(&self) -> u32 {
        self.socket.dropped().unwrap_or(0)
    }

    pub fn is_spoken(&self) -> bool {
        self.is_spoken.load(Ordering::Relaxed)
    }

    /// Gives `take` the inputs of each read. Returns the time before which all has been given, and whether more waits.
    pub fn read(&self, clocks: &Clocks, mut take: impl FnMut(&mut Vec<Input>)) -> (WallTime, bool) {
        let (Ends { channel, inbox, emptied, clerks }, mut inputs) = (&mut *self.ends(), Vec::new());
        for _ in 0..MOST_READS {
            let began = clock::now();
            let _ = self.socket.receive(inbox);
            for datagram in inbox.iter_mut() {
                let arrived = clocks.of_venue(datagram.arrived).wall;
                *emptied = arrived;
                let Some((envelope, mut frames)) = channel.open(datagram.bytes) else { continue };
                match Frame::decode(&mut frames) {
                    Some(Frame::BareNotice { instant_ns, seal }) => {
                        let instant = WallTime::from_nanos(instant_ns);
                        inputs.push(Input::Notice { publisher: envelope.from, instant, seal, arrived });
                    }
                    Some(Frame::Clerk { note }) if clerks.binary_search(&envelope.from).is_ok() => {
                        self.bytes_received.fetch_add(note.len() as u64, Ordering::Relaxed);
                        inputs.push(Input::Note { from: envelope.from, bytes: Bytes::copy_from_slice(note) });
                    }
                    _ => {}
                }
            }
            take(&mut inputs);
            if !inbox.is_full() {
                *emptied = clocks.of_venue(began).wall;
                return (*emptied, false);
            }
        }
        (*emptied, true)
    }

    pub fn send(&self, notes: impl Iterator<Item = (NodeId, Bytes)>) {
        let (mut ends, mut out) = (self.ends(), [0; MAX_DATAGRAM_BYTES]);
        let (mut sealed, mut places, mut frames) = (Vec::new(), Vec::new(), Vec::new());
        for (to, note) in notes {
            frames.clear();
            Frame::Clerk { note: &note }.encode(&mut frames);
            if let Some((address, length)) = ends.channel.seal(to, &frames, &mut out) {
                places.push((address, sealed.len()..sealed.len() + length));
                sealed.extend_from_slice(&out[..length]);
                self.bytes_sent.fetch_add(note.len() as u64, Ordering::Relaxed);
            }
        }
        drop(ends);
        self.socket.send(places.into_iter().map(|(to, place)| (to, &sealed[place])));
    }
}

impl AsFd for ClerkSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
