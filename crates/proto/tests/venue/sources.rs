//! The nearest source gives as little as it can, or spoils what it gives.

use std::ops::ControlFlow;

use evencast_proto::batch::Batch;
use evencast_proto::store::Hole;
use evencast_proto::wire::{Fetched, Frame, Piece};
use evencast_proto::{Conduct, Output, Production, Store};
use evencast_types::{Now, Sequence};

use crate::net::{Net, id, ms};

const NODES: usize = 6;
const FALSE: usize = 4;
const READER: usize = 5;

#[derive(Clone, Copy)]
enum Source {
    /// It gives one batch of each answer, and says that it has one order more. This is the end of that batch.
    Drips(Option<Sequence>),
    Spoils,
}

impl Conduct<Production> for Source {
    fn filter(&mut self, _: Now, output: Output<Production>, out: &mut Vec<Output<Production>>) {
        let Output::Frames { to, frames } = &output else { return out.push(output) };
        let (mut rest, mut changed) = (&frames[..], Vec::new());
        while let Some(frame) = Frame::decode(&mut rest) {
            match (frame, &mut *self) {
                (Frame::Repair { .. }, Self::Drips(Some(_))) => {}
                (frame @ Frame::Repair { piece }, Self::Drips(given)) => {
                    *given = Some(piece.end);
                    frame.encode(&mut changed);
                }
                (Frame::Fetched { fetched }, Self::Drips(given @ Some(_)))
                    if fetched.sent > fetched.after =>
                {
                    let sent = given.take().unwrap();
                    Frame::Fetched { fetched: Fetched { sent, head: sent + 1, ..fetched } }
                        .encode(&mut changed);
                }
                (Frame::Repair { piece }, Self::Spoils) => {
                    let spoiled =
                        Batch::decode(piece.bytes.to_vec().into()).unwrap().with_signature(&[1; 64]);
                    Piece::cut(&spoiled).for_each(|piece| Frame::Repair { piece }.encode(&mut changed));
                }
                (frame, _) => frame.encode(&mut changed),
            }
        }
        out.extend((!changed.is_empty()).then(|| Output::Frames { to: *to, frames: changed.into() }));
    }
}

/// The reader is 8 ms from one peer, and 30 ms from the rest.
fn venue(seed: u64) -> Net {
    let mut net = Net::new(NODES, seed);
    (net.places_us, net.is_tapped) = (vec![0, 0, 0, 0, 22_000, 30_000], false);
    net.started()
}

fn chain(net: &mut Net, node: usize) -> Vec<Batch> {
    let mut batches = Vec::new();
    let read = net.core(node).store().read(id(0), Sequence::ZERO, &mut |batch| {
        batches.push(batch);
        ControlFlow::Continue(())
    });
    assert!(read.is_ok());
    batches
}

/// The reader retires 1,000 batches, and a subscriber asks for them. Gives the true chain, and the reader's 6 s later.
fn replay(source: Source, among: &[usize]) -> [Vec<Batch>; 2] {
    let mut net = venue(1);
    net.publish(0, 1000, 10, ms(3));
    net.run(ms(1000));
    let whole = chain(&mut net, 0);
    net.core(READER).store_mut().retain_last(1);
    among.iter().for_each(|&node| net.core(node).set_conduct(Box::new(source)));
    let last = whole[whole.len() - 1].header().previous;
    net.core(READER).store_mut().asked =
        Some(Hole { publisher: id(0), after: Sequence::ZERO, last, is_damage: false });
    net.run(ms(6000));
    [whole, chain(&mut net, READER)]
}

#[test]
fn a_source_that_drips_holds_up_a_start_for_one_turn() {
    let mut drips = 0;
    for seed in 0..6 {
        let mut net = venue(seed);
        net.kill(READER);
        let orders = net.publish(0, 1000, 10, ms(3));
        net.run(ms(1000));
        net.core(FALSE).set_conduct(Box::new(Source::Drips(None)));
        // The ideal tape would bring the batches.
        net.tape().fetched_bytes_per_s = 1.0;
        let served = net.core(FALSE).counters().fetches_served;
        net.start(READER);
        net.run(ms(6000));
        assert_eq!(net.handed_over(READER, 0).len(), orders.len(), "seed {seed}");
        drips = drips.max(net.core(FALSE).counters().fetches_served - served);
    }
    assert!(drips > 50, "it was never the source: {drips}");
}

#[test]
fn a_source_that_drips_holds_up_a_replay_for_one_turn() {
    let [whole, fetched] = replay(Source::Drips(None), &[FALSE]);
    assert_eq!(fetched.len(), whole.len());
}

#[test]
fn a_replay_takes_no_spoiled_signature_while_a_peer_has_a_good_one() {
    let [whole, fetched] = replay(Source::Spoils, &[FALSE]);
    assert!(fetched == whole);
}

#[test]
fn a_replay_takes_batches_for_which_no_peer_has_a_good_signature() {
    let [whole, fetched] = replay(Source::Spoils, &[0, 1, 2, 3, FALSE]);
    assert!(fetched.iter().map(Batch::hash).eq(whole.iter().map(Batch::hash)) && fetched != whole);
}

#[test]
fn a_source_that_drips_gets_no_new_turn_at_each_hole_of_a_replay() {
    let mut net = venue(1);
    net.publish(0, 1000, 10, ms(3));
    net.run(ms(1000));
    let (whole, began) = (chain(&mut net, 0), net.now);
    net.core(READER).store_mut().retain_last(1);
    net.core(FALSE).set_conduct(Box::new(Source::Drips(None)));
    for part in whole[..1000].chunks(100) {
        let (after, last) = (part[0].header().previous.end, part[99].receipt().place());
        net.core(READER).store_mut().asked = Some(Hole { publisher: id(0), after, last, is_damage: false });
        while net.core(READER).store().asked.is_some() {
            assert!(net.now - began < ms(10_000), "it has come to {after:?}");
            net.run(ms(10));
        }
    }
    assert!(chain(&mut net, READER) == whole);
}
