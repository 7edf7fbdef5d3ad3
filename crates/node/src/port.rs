//! The node's port, which the core thread reads until it has a backlog, and its helpers from then on.
//!
//! There is one socket and one reader at a time, so datagrams keep their order whoever reads them. Each is opened as it
//! is read. See journal/helpers-in-place-of-lanes.md.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex};

use arc_swap::ArcSwap;
use evencast_proto::{Arrived, Keyring, MAX_DATAGRAM_BYTES, Production};
use evencast_roster::is_letter;
use evencast_sys::host::{Inbox, clock};
use evencast_types::Instant;

use crate::shared::Shared;

const DATAGRAMS_PER_READ: usize = 32;
/// Helpers leave any more in the socket.
const MOST_READ_AHEAD: usize = 2048;

/// Opened datagrams, end to end, in order of arrival.
#[derive(Default)]
pub struct Parcel {
    pub bytes: Vec<u8>,
    /// Each with its length.
    pub labels: Vec<(Arrived, usize)>,
    /// All that came before then is here, or was in an earlier parcel.
    pub emptied: Instant,
    /// The socket had more.
    pub has_more: bool,
    /// Some datagram has the time at which it was read, in place of that at which it came.
    pub lacks_stamps: bool,
    pub errors: u64,
    /// With the letters, which are not here.
    pub read: u64,
    pub read_bytes: u64,
}

impl Parcel {
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.labels.clear();
        (self.has_more, self.lacks_stamps, self.errors, self.read, self.read_bytes) = Default::default();
    }

    fn append(&mut self, later: &Self) {
        self.bytes.extend_from_slice(&later.bytes);
        self.labels.extend_from_slice(&later.labels);
        (self.emptied, self.has_more) = (later.emptied, later.has_more);
        self.lacks_stamps |= later.lacks_stamps;
        self.errors += later.errors;
        self.read += later.read;
        self.read_bytes += later.read_bytes;
    }
}

/// Keeps what different threads write to on different cache lines.
#[derive(Default)]
#[repr(align(128))]
struct Apart<T>(T);

pub struct Port {
    shared: Arc<Shared>,
    keyring: ArcSwap<Keyring>,
    is_inviting: Apart<AtomicBool>,
    /// Whoever holds it is the reader.
    inbox: Apart<(Mutex<Inbox>, AtomicBool)>,
    /// When a helper last began to read, in nanoseconds.
    helped_at: Apart<AtomicU64>,
    /// What helpers have read, and how many datagrams that is.
    ready: Apart<(Mutex<Parcel>, AtomicUsize)>,
}

/// One byte more than a datagram may have, so that the core sees an oversized one as such.
pub fn new_inbox() -> Inbox {
    Inbox::new(DATAGRAMS_PER_READ, MAX_DATAGRAM_BYTES + 1)
}

impl Port {
    pub fn new(shared: Arc<Shared>, keyring: &Keyring) -> Self {
        let (is_inviting, helped_at, ready) = Default::default();
        let (keyring, inbox) =
            (ArcSwap::from_pointee(keyring.clone()), (Mutex::new(new_inbox()), false.into()));
        Self { shared, keyring, is_inviting, inbox: Apart(inbox), helped_at, ready }
    }

    pub fn set_keyring(&self, keyring: &Keyring) {
        if !self.keyring.load().is_same_as(keyring) {
            self.keyring.store(Arc::new(keyring.clone()));
        }
    }

    /// While it invites helpers to read, the core thread must not sleep, since they do not wake it.
    pub fn set_inviting(&self, is_inviting: bool) {
        self.is_inviting.0.store(is_inviting, SeqCst);
    }

    pub fn wants_a_reader(&self) -> bool {
        self.is_inviting.0.load(Relaxed) && !self.inbox.0.1.load(Relaxed)
    }

    pub fn helped_at(&self) -> Instant {
        Instant::from_nanos(self.helped_at.0.load(Relaxed))
    }

    /// A helper's read. True if it got any. `parcel` is only its scratch.
    pub fn read_for_the_core(&self, parcel: &mut Parcel) -> bool {
        let (Apart((inbox, is_taken)), Apart((ready, count))) = (&self.inbox, &self.ready);
        let Some(mut inbox) = self.wants_a_reader().then(|| inbox.try_lock().ok()).flatten() else {
            return false;
        };
        if !self.is_inviting.0.load(SeqCst) || count.load(SeqCst) >= MOST_READ_AHEAD {
            return false;
        }
        let began = clock::mono();
        is_taken.store(true, Relaxed);
        self.helped_at.0.store(began.as_nanos(), Relaxed);
        self.fill(&mut inbox, parcel, began);
        if parcel.read + parcel.errors > 0 {
            let mut ready = ready.lock().expect("a panic aborts");
            ready.append(parcel);
            count.store(ready.read.max(1) as usize, SeqCst);
        }
        is_taken.store(false, Relaxed);
        parcel.read > 0
    }

    /// The core thread's read, which never waits. False if a helper is in the way. `began` is any time before the call.
    pub fn read(&self, parcel: &mut Parcel, began: Instant) -> bool {
        let Apart((ready, count)) = &self.ready;
        if count.load(SeqCst) == 0 {
            let Ok(mut inbox) = self.inbox.0.0.try_lock() else { return false };
            if count.load(SeqCst) == 0 {
                self.fill(&mut inbox, parcel, began);
                return true;
            }
        }
        let Ok(mut ready) = ready.try_lock() else { return false };
        parcel.clear();
        std::mem::swap(&mut *ready, parcel);
        count.store(0, SeqCst);
        true
    }

    /// Once the invitation has been withdrawn: whether no helper has read anything that the core thread lacks, or will.
    pub fn is_left_alone(&self) -> bool {
        self.inbox.0.0.try_lock().is_ok_and(|_reader| self.ready.0.1.load(SeqCst) == 0)
    }

    pub fn fill(&self, inbox: &mut Inbox, parcel: &mut Parcel, began: Instant) {
        parcel.clear();
        parcel.errors = self.shared.wire.socket.receive(inbox).is_err().into();
        parcel.has_more = inbox.is_full();
        parcel.emptied = if parcel.has_more { Instant::ZERO } else { began };
        let keyring = self.keyring.load();
        for datagram in inbox.iter_mut() {
            parcel.read += 1;
            parcel.read_bytes += datagram.bytes.len() as u64;
            parcel.emptied = parcel.emptied.max(datagram.arrived.mono);
            parcel.lacks_stamps |= !datagram.exact;
            if is_letter(datagram.bytes) {
                self.shared.letters.post(&datagram, &self.shared.chores_waker);
            } else {
                let arrived = keyring.open::<Production>(datagram.arrived, datagram.bytes, &mut parcel.bytes);
                parcel.labels.push((arrived, datagram.bytes.len()));
            }
        }
    }
}

#[cfg(test)]
pub mod tests {
    use std::time::Duration;

    use evencast_sys::host::UdpSocket;

    use super::*;
    use crate::sender::Wire;

    pub fn on_loopback() -> (Port, std::net::SocketAddrV4) {
        let socket = UdpSocket::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let (address, (twins, raw, links, queues)) = (socket.local_address().unwrap(), Default::default());
        let shared = Shared::new(Arc::new(Wire { socket, twins, raw, links, queues })).unwrap();
        (Port::new(Arc::new(shared), &Keyring::default()), address)
    }

    #[test]
    fn datagrams_come_once_and_in_order_whoever_reads_them() {
        const COUNT: u32 = 5000;
        let ((port, address), is_over) = (on_loopback(), AtomicBool::new(false));
        let sender = UdpSocket::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let (mut parcel, mut got, give_up) =
            (Parcel::default(), Vec::new(), clock::mono() + Duration::from_secs(60));
        let helped = std::thread::scope(|scope| {
            let help = || {
                let (mut parcel, mut reads) = (Parcel::default(), 0);
                while !is_over.load(SeqCst) {
                    reads += usize::from(port.read_for_the_core(&mut parcel));
                    std::thread::sleep(Duration::from_micros(20));
                }
                reads
            };
            let helpers = [(); 2].map(|()| scope.spawn(help));
            for first in (0..COUNT).step_by(50) {
                port.set_inviting(first % 150 != 0);
                (first..first + 50)
                    .for_each(|number| _ = sender.send([(address, &number.to_be_bytes()[..])]));
                while got.len() < first as usize + 50 && clock::mono() < give_up {
                    if port.read(&mut parcel, clock::mono()) {
                        got.extend(parcel.bytes.as_chunks().0.iter().copied().map(u32::from_be_bytes));
                    }
                    std::thread::sleep(Duration::from_micros(20));
                }
            }
            is_over.store(true, SeqCst);
            helpers.map(|it| it.join().unwrap()).iter().sum::<usize>()
        });
        port.set_inviting(false);
        assert!(got.into_iter().eq(0..COUNT) && helped > 0 && port.is_left_alone());
    }
}
