//! Untimed datagrams. The core thread seals them and sends a few itself, and a courier sends the rest.
//!
//! The kernel takes several microseconds for each. Serving a peer that catches up
//! would keep the copies that arrive meanwhile from their subscribers.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;

use bytes::Bytes;
use evencast_proto::wire::Frame;
use evencast_proto::{Core, MAX_DATAGRAM_BYTES, Production};
use evencast_store::Log;
use evencast_sys::host::{SendReport, UdpSocket, seat};
use evencast_types::NodeId;

use crate::status::SocketCounters;

/// So few are sent in the time that it takes to wake the courier.
const MOST_INLINE: usize = 6;
/// A notice has 2 ms to spare, and the courier may wait longer for a core. See journal/tape-targets.md.
const MOST_INLINE_WITH_NOTICE: usize = 70;
/// The most that are sealed between two looks at the socket.
const MOST_IN_PARCEL: usize = 128;
/// With more than this waiting, the core thread waits for the courier.
const MOST_PARCELS: usize = 256;

pub enum Untimed {
    Ready { to: SocketAddrV4, bytes: Vec<u8> },
    Unsealed { to: NodeId, frames: Bytes },
}

/// Datagrams end to end, each with its address and length.
#[derive(Default)]
struct Parcel {
    bytes: Vec<u8>,
    labels: Vec<(SocketAddrV4, usize)>,
    has_notice: bool,
}

impl Parcel {
    fn add(&mut self, to: SocketAddrV4, datagram: &[u8]) {
        self.bytes.extend_from_slice(datagram);
        self.labels.push((to, datagram.len()));
    }

    fn send(&self, socket: &UdpSocket) -> SendReport {
        let mut rest = &self.bytes[..];
        socket.send(self.labels.iter().filter_map(|&(to, length)| Some((to, rest.split_off(..length)?))))
    }
}

#[derive(Default)]
struct Progress {
    parcels: AtomicU64,
    sent: AtomicU64,
    refused: AtomicU64,
}

impl Progress {
    fn note(&self, report: SendReport) {
        self.sent.fetch_add(report.sent as u64, Ordering::Relaxed);
        self.refused.fetch_add(report.failed as u64, Ordering::Relaxed);
    }
}

struct Courier {
    parcels: SyncSender<Parcel>,
    thread: JoinHandle<()>,
}

impl Courier {
    fn start(socket: &UdpSocket, progress: Arc<Progress>) -> std::io::Result<Self> {
        let (socket, (parcels, inbox)) = (socket.sending_twin()?, sync_channel::<Parcel>(MOST_PARCELS));
        let thread = seat::spawn("evencast-courier", move || {
            for parcel in inbox {
                progress.note(parcel.send(&socket));
                progress.parcels.fetch_add(1, Ordering::Release);
            }
        })?;
        Ok(Self { parcels, thread })
    }
}

#[derive(Default)]
pub struct Outbox {
    waiting: VecDeque<Untimed>,
    /// It starts with the first large parcel. While it cannot, the core thread sends everything.
    courier: Option<Courier>,
    progress: Arc<Progress>,
    /// How many parcels the courier has been given, and that count for each address that it may still owe.
    given: u64,
    owed: HashMap<SocketAddrV4, u64>,
}

impl Outbox {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn push(&mut self, datagram: Untimed) {
        self.waiting.push_back(datagram);
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn send_some(
        &mut self,
        core: &mut Core<Production, Log>,
        socket: &UdpSocket,
        counters: &mut SocketCounters,
    ) {
        // However fast they come, the queue halves with each turn.
        let leave = self.waiting.len().saturating_sub(MOST_IN_PARCEL).min(self.waiting.len() / 2);
        while self.waiting.len() > leave {
            let (mut parcel, mut buffer) = (Parcel::default(), [0; MAX_DATAGRAM_BYTES]);
            for datagram in self.waiting.drain(..self.waiting.len().min(MOST_IN_PARCEL)) {
                match datagram {
                    Untimed::Ready { to, bytes } => parcel.add(to, &bytes),
                    Untimed::Unsealed { to, frames } => {
                        parcel.has_notice = parcel.has_notice
                            || matches!(
                                Frame::decode(&mut &frames[..]),
                                Some(Frame::Notice { .. } | Frame::BareNotice { .. })
                            );
                        if let Some((to, length)) = core.seal(to, &frames, &mut buffer) {
                            parcel.add(to, &buffer[..length]);
                        }
                    }
                }
            }
            self.dispatch(parcel, socket);
        }
        counters.untimed_sent = self.progress.sent.load(Ordering::Relaxed);
        counters.untimed_refused_by_kernel = self.progress.refused.load(Ordering::Relaxed);
    }

    /// Each peer's datagrams leave in order.
    fn dispatch(&mut self, parcel: Parcel, socket: &UdpSocket) {
        let done = self.progress.parcels.load(Ordering::Acquire);
        if done == self.given {
            self.owed.clear();
        }
        let is_owed = |(to, _): &(SocketAddrV4, usize)| self.owed.get(to).is_some_and(|&given| given > done);
        let most = if parcel.has_notice { MOST_INLINE_WITH_NOTICE } else { MOST_INLINE };
        let is_inline = parcel.labels.len() <= most && !parcel.labels.iter().any(is_owed);
        if !is_inline && self.courier.is_none() {
            self.courier = Courier::start(socket, Arc::clone(&self.progress)).ok();
        }
        match self.courier.as_ref().filter(|_| !is_inline) {
            Some(courier) => {
                self.given += 1;
                self.owed.extend(parcel.labels.iter().map(|&(to, _)| (to, self.given)));
                courier.parcels.send(parcel).expect("the courier lives as long as its channel");
            }
            None => self.progress.note(parcel.send(socket)),
        }
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        if let Some(Courier { parcels, thread }) = self.courier.take() {
            drop(parcels);
            let _ = thread.join();
        }
    }
}
