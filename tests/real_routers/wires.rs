//! Delay lines between namespaces. Whole frames cross them, ARP included.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use evencast_colluders::{Fiction, Response};
use evencast_netns::{ETHERNET_HEADER_BYTES, FrameRing, FrameSender, LinkIndex};

const IPV4: [u8; 2] = [0x08, 0x00];
const LONGEST_SLEEP: Duration = Duration::from_millis(50);

/// Where the frames that come in on one link go.
pub struct Line {
    pub to: LinkIndex,
    pub delay: Duration,
    /// Stands for a program on the host at `to` that reads its interface before the kernel does.
    pub liar: Option<Fiction>,
}

/// Carries frames until it is dropped.
pub struct Wires {
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Wires {
    pub fn start(lines: HashMap<u32, Line>) -> Self {
        let stop = Arc::new(AtomicBool::new(false));
        let ring = FrameRing::open(None, 4096).unwrap();
        let stopped = stop.clone();
        Self { stop, thread: Some(std::thread::spawn(move || carry(ring, &lines, &stopped))) }
    }
}

impl Drop for Wires {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        self.thread.take().map(JoinHandle::join);
    }
}

fn carry(mut ring: FrameRing, lines: &HashMap<u32, Line>, stop: &AtomicBool) {
    evencast_sys::host::clock::tighten_timer_slack();
    let sender = FrameSender::open().unwrap();
    let wall_offset_ns = evencast_netns::wall_minus_monotonic_ns();
    let mut in_flight = BinaryHeap::new();
    while !stop.load(Ordering::Relaxed) {
        while let Some((link, wall_ns, frame)) =
            ring.next(|frame| (frame.link, frame.wall_ns, frame.bytes.to_vec()))
        {
            if let Some((to, delay, frame)) = lines.get(&link.0).and_then(|line| route(line, link, frame)) {
                let due_ns = wall_ns - wall_offset_ns + delay.as_nanos() as u64;
                in_flight.push(Reverse((due_ns, to.0, frame)));
            }
        }
        let wait_ns = in_flight
            .peek()
            .map(|Reverse((due_ns, ..))| due_ns.saturating_sub(evencast_netns::monotonic_ns()));
        match wait_ns {
            Some(0) => {
                let Reverse((_, to, frame)) = in_flight.pop().unwrap();
                sender.send([(LinkIndex(to), &frame[..])]);
            }
            // A sleep ends tens of microseconds late, which every link would add to the distance.
            Some(..150_000) => std::thread::yield_now(),
            Some(wait_ns) => ring.wait(Duration::from_nanos(wait_ns - 150_000).min(LONGEST_SLEEP)),
            None => ring.wait(LONGEST_SLEEP),
        }
    }
}

fn route(line: &Line, from: LinkIndex, frame: Vec<u8>) -> Option<(LinkIndex, Duration, Vec<u8>)> {
    let (ethernet, packet) = frame.split_at(ETHERNET_HEADER_BYTES);
    let liar = line.liar.as_ref().filter(|_| ethernet[12..] == IPV4);
    match liar.map_or(Response::Pass, |liar| liar.respond(packet)) {
        Response::Pass => Some((line.to, line.delay, frame)),
        Response::Swallow => None,
        Response::Reply { packet, after } => {
            let reply = [&ethernet[6..12], &ethernet[..6], &IPV4, &packet].concat();
            Some((from, line.delay * 2 + after, reply))
        }
    }
}
