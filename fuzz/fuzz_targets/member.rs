//! A member with a valid key sends a running venue any frames and hellos, and signs any batches.
//! No move may hold the venue up, and the honest members' orders must still reach each other.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/proto/tests/venue/memory_store.rs"]
mod memory_store;
#[allow(dead_code)]
#[path = "../../crates/proto/tests/venue/net.rs"]
mod net;
#[allow(dead_code)]
#[path = "../../crates/proto/tests/venue/taping.rs"]
mod taping;

use std::time::Duration;

use arbitrary::Arbitrary;
use evencast_proto::Production;
use evencast_proto::batch::{Draft, Header, Place, Receipt};
use evencast_proto::fork::Fork;
use evencast_proto::keys::HelloKey;
use evencast_proto::wire::hello::{Hello, KeyHint, Step};
use evencast_proto::wire::{Frame, MAX_FRAMES_BYTES, Piece};
use evencast_types::{OrderId, Sequence, WallTime};
use net::{Net, id, key, ms};

const HONEST: usize = 4;
const LIAR: usize = HONEST;
/// Processor time for one move and the millisecond after it, at all nodes together, with instrumented code.
const LONGEST_MOVE: Duration = Duration::from_millis(40);
const MOST_MOVES: usize = 400;

#[derive(Arbitrary, Clone, Copy, Debug)]
enum Move<'a> {
    /// As many copies of `frames` as are asked for and fit, in one datagram.
    Frames {
        copies: u8,
        frames: &'a [u8],
    },
    /// It follows the batch that was signed `back` before the last, or else a place that never was.
    Batch {
        back: u8,
        jump: u8,
        orders: u8,
        instant: Option<u64>,
        how: Showing,
    },
    Hello {
        step: u8,
        name: u64,
        time: u64,
        noise: [u8; 48],
    },
    Wait,
}

#[derive(Arbitrary, Clone, Copy, Debug)]
enum Showing {
    Copy,
    Repair,
    Receipt,
    Offer,
    /// With the batch that was signed last, if they contradict each other.
    Fork,
    Withheld,
}

struct Liar {
    net: Net,
    signed: Vec<Receipt>,
}

impl Liar {
    fn make(&mut self, to: usize, step: Move<'_>) {
        let Self { net, signed } = self;
        match step {
            Move::Frames { copies, frames } => {
                let frames = &frames[..frames.len().min(MAX_FRAMES_BYTES)];
                let copies = (MAX_FRAMES_BYTES / frames.len().max(1)).min(usize::from(copies) + 1);
                net.send_frames(LIAR, to, &frames.repeat(copies));
            }
            Move::Batch { back, jump, orders, instant, how } => {
                let before = signed.iter().rev().nth(back.into()).map(Receipt::place);
                let previous =
                    before.unwrap_or(Place { end: Sequence((back / 2).into()), hash: [back % 2; 32] });
                let mut draft = Draft::default();
                (0..orders).for_each(|order| draft.push(OrderId(order.into()), &[to as u8; 20]));
                let instant = instant.map_or(net.clock(LIAR).wall, WallTime::from_nanos);
                let first = previous.end + u64::from(jump);
                let header = Header { publisher: id(LIAR), previous, first, count: 0, instant };
                let batch = draft.sign::<Production>(header, &key(LIAR), "test");
                let receipt = Box::new(batch.receipt());
                let fork = signed.last().and_then(|&last| Fork::between(last, *receipt));
                signed.push(*receipt);
                let frames: Vec<_> = match how {
                    Showing::Copy => Piece::cut(&batch).map(|piece| Frame::Copy { piece }).collect(),
                    Showing::Repair => Piece::cut(&batch).map(|piece| Frame::Repair { piece }).collect(),
                    Showing::Receipt => vec![Frame::Receipt { receipt }],
                    Showing::Offer => Piece::cut(&batch).map(|piece| Frame::Offer { piece }).collect(),
                    Showing::Fork => fork.into_iter().map(|it| Frame::Fork { fork: Box::new(it) }).collect(),
                    Showing::Withheld => Vec::new(),
                };
                frames.iter().for_each(|frame| net.send_frames(LIAR, to, &frame.to_bytes()));
            }
            Move::Hello { step, name, time, noise } => {
                let tagger = HelloKey::agree::<Production>(&key(LIAR), &key(to).public(), "test").unwrap();
                let step = [Step::Offer, Step::Answer, Step::Retry][usize::from(step % 3)];
                let (from, key, time) =
                    (id(LIAR), KeyHint::of(&key(LIAR).public()), WallTime::from_nanos(time));
                let hello = Hello {
                    release: evencast_proto::wire::Release::THIS,
                    from,
                    key,
                    step,
                    name,
                    time,
                    token: 0,
                    stamp: 0,
                    stamp_echo: 0,
                    noise,
                };
                net.inject(to, tagger.datagram(&hello));
            }
            Move::Wait => {}
        }
    }
}

/// Unlike the wall clock, it does not run while the machine is busy with something else.
fn processor_time() -> Duration {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(text.split(' ').next().unwrap().parse().unwrap())
}

libfuzzer_sys::fuzz_target!(|moves: Vec<(u8, u8, Move<'_>)>| {
    let mut net = Net::new(HONEST + 1, 1);
    net.is_tapped = false;
    // Near enough that what is sent arrives within the move.
    net.places_us.fill(0);
    let mut liar = Liar { net: net.started(), signed: Vec::new() };
    let mut orders = liar.net.publish(0, 1, 10, ms(1));
    let repeated = moves.into_iter().flat_map(|(to, times, step)| (0..=times).map(move |_| (to, step)));
    for (to, step) in repeated.take(MOST_MOVES) {
        let began = processor_time();
        liar.make(usize::from(to) % HONEST, step);
        liar.net.run(ms(1));
        let took = processor_time() - began;
        assert!(took < LONGEST_MOVE, "{step:?} took {took:?}");
    }
    let net = &mut liar.net;
    orders.extend(net.publish(0, 1, 10, ms(1000)));
    for node in 0..HONEST {
        assert_eq!(net.handed_over(node, 0), orders);
    }
    assert_eq!(net.core(0).confirmed(), orders[1].0 + 1);
});
