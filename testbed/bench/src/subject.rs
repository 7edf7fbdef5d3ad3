//! The process under test: the daemon, told its peers' distances, and saying what it books.

use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;

use bytes::{Buf, BufMut};
use evencast_distance::FixedDelays;
use evencast_node::Parts;
use evencast_proto::{Burst, Production};
use evencast_types::{Instant, NodeId};

pub(crate) const CONFIG_FILE: &str = "node.toml";
pub(crate) const DISTANCES_FILE: &str = "distances.json";

/// Runs the node that the benchmark has laid out in `dir`.
pub fn run(dir: &Path) -> anyhow::Result<()> {
    evencast_node::init_logging()?;
    let one_way_ns: Vec<u64> = serde_json::from_slice(&std::fs::read(dir.join(DISTANCES_FILE))?)?;
    // There are no routers here to survey.
    let delays = FixedDelays::ByPeer(one_way_ns.into_iter().map(Duration::from_nanos).collect());
    let mut telling = Telling(None);
    let parts = Parts {
        founds: true,
        on_burst: Some(Box::new(move |burst| telling.tell(burst))),
        ..Parts::with_estimator(|_| Box::new(delays))
    };
    evencast_node::run(&dir.join(CONFIG_FILE), parts)
}

/// Writes each burst's booking to standard output, from a thread of its own, and changes nothing.
struct Telling(Option<SyncSender<Vec<u8>>>);

impl Telling {
    fn tell(&mut self, burst: &Burst<Production>) {
        let bookings = self.0.get_or_insert_with(|| {
            let (bookings, inbox) = sync_channel::<Vec<u8>>(1024);
            let tell = move || {
                inbox
                    .iter()
                    .try_for_each(|bytes| io::stdout().write_all(&bytes).and_then(|()| io::stdout().flush()))
            };
            std::thread::Builder::new()
                .name("bench-bookings".into())
                .spawn(tell)
                .expect("a thread can start");
            bookings
        });
        // A booking that is lost here shows as copies that nobody booked.
        let _ = bookings.try_send(Booking::encode(burst));
    }
}

/// When a burst's timed copies were to leave.
pub(crate) struct Booking {
    /// One past its last order's sequence number.
    pub end: u64,
    pub instant: Instant,
    pub copies: Vec<BookedCopy>,
}

pub(crate) struct BookedCopy {
    pub peer: NodeId,
    /// The low half of the counter in its envelope.
    pub counter: u32,
    pub after_instant_ns: i32,
}

impl Booking {
    const HEAD_BYTES: usize = 20;
    const COPY_BYTES: usize = 10;

    fn encode(burst: &Burst<Production>) -> Vec<u8> {
        let timed = || burst.departures.iter().filter(|departure| departure.timed);
        let mut bytes = Vec::with_capacity(Self::HEAD_BYTES + burst.departures.len() * Self::COPY_BYTES);
        bytes.put_u64_le(burst.id.0.0);
        bytes.put_u64_le(burst.instant.as_nanos());
        bytes.put_u32_le(timed().count() as u32);
        for departure in timed() {
            bytes.put_u16_le(departure.peer.0);
            bytes.put_u32_le(burst.payloads[usize::from(departure.payload)].counter as u32);
            bytes.put_i32_le(departure.at.nanos_after(burst.instant) as i32);
        }
        bytes
    }

    pub fn read(from: &mut impl Read) -> io::Result<Self> {
        let mut head = [0; Self::HEAD_BYTES];
        from.read_exact(&mut head)?;
        let mut head = &head[..];
        let (end, instant) = (head.get_u64_le(), Instant::from_nanos(head.get_u64_le()));
        let mut bytes = vec![0; head.get_u32_le() as usize * Self::COPY_BYTES];
        from.read_exact(&mut bytes)?;
        let copy = |mut bytes: &[u8]| BookedCopy {
            peer: NodeId(bytes.get_u16_le()),
            counter: bytes.get_u32_le(),
            after_instant_ns: bytes.get_i32_le(),
        };
        Ok(Self { end, instant, copies: bytes.chunks(Self::COPY_BYTES).map(copy).collect() })
    }
}
