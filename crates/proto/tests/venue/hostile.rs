use evencast_proto::batch::{Batch, Draft, Header, Place};
use evencast_proto::fork::ForkKind;
use evencast_proto::wire::{Datagram, Frame, MAX_FRAMES_BYTES, PrintedHead};
use evencast_proto::{Conduct, Output, Production, Record, RoutePolicy};
use evencast_types::{Now, OrderId, Refusal, Sequence};
use proptest::prelude::*;
use rand::Rng;

use crate::net::{Net, id, key, ms};
use crate::withdrawals::{head, send_copy};

fn sign(net: &Net, signer: usize, previous: Place, order: &[u8]) -> Batch {
    let mut draft = Draft::default();
    draft.push(OrderId(previous.end.0.into()), order);
    let header =
        Header { publisher: id(0), previous, first: previous.end, count: 1, instant: net.clock(0).wall };
    draft.sign::<Production>(header, &key(signer), "test")
}

#[test]
fn a_publisher_that_signs_two_versions_is_exposed_to_all_and_barred() {
    let mut net = Net::new(14, 1).started();
    let previous = head(&mut net, 1);
    let versions = [b"buy", b"not"].map(|order| sign(&net, 0, previous, order));
    (1..14).for_each(|node| send_copy(&mut net, node, &versions[usize::from(node == 9)]));
    net.run(ms(4000));
    for node in 0..14 {
        let is_proof = |record: &Record| matches!(record, Record::Fork { fork, .. } if fork.kind() == ForkKind::Equivocated);
        assert!(net.records(node).iter().any(is_proof), "node {node}");
    }
    assert_eq!(net.submit(0, 1, b""), Err(Refusal::Barred));
}

#[test]
fn a_batch_with_a_false_signature_is_not_handed_over() {
    let mut net = Net::new(4, 2).started();
    let previous = head(&mut net, 2);
    let forged = sign(&net, 3, previous, b"order");
    (0..100).for_each(|_| send_copy(&mut net, 2, &forged));
    net.run(ms(100));
    assert_eq!(head(&mut net, 2), previous);
    assert!((1..20).contains(&net.core(2).counters().dropped_bad_signature));
}

#[test]
fn a_publisher_over_the_rate_is_cut_and_others_are_not() {
    let mut net = Net::new(4, 3).started();
    let mut previous = head(&mut net, 2);
    for _ in 0..1500 {
        let batch = sign(&net, 0, previous, b"order");
        previous = batch.receipt().place();
        send_copy(&mut net, 2, &batch);
    }
    let orders = net.publish(1, 1, 10, ms(100));
    assert!((1000..1100).contains(&net.handed_over(2, 0).len()));
    assert_eq!(net.handed_over(2, 1), orders);
}

#[test]
fn replayed_and_altered_datagrams_change_nothing() {
    let mut net = Net::new(7, 4);
    (net.recording, net.route) = (Some(Vec::new()), RoutePolicy::Relayed);
    let mut net = net.started();
    let mut orders = net.publish(0, 3, 2000, ms(200));
    net.kill(1);
    net.start(1);
    net.wait_until_open();
    let sessions = |net: &mut Net| (0..7).map(|node| net.core(node).counters().sessions).sum::<u64>();
    let before = sessions(&mut net);
    for (node, mut datagram) in net.recording.take().unwrap() {
        net.inject(node, datagram.clone());
        let place = net.rng.random_range(0..datagram.len());
        datagram[place] ^= 1 << net.rng.random_range(0..8);
        net.inject(node, datagram);
    }
    net.run(ms(500));
    orders.extend(net.publish(0, 1, 10, ms(300)));
    net.assert_everyone_has(0, &orders);
    assert_eq!(sessions(&mut net), before);
    assert!(net.core(2).counters().dropped_replayed > 100 && net.core(2).counters().dropped_forged > 0);
}

#[test]
fn a_member_that_sends_random_frames_harms_nobody() {
    let mut net = Net::new(7, 5).started();
    let mut orders = Vec::new();
    for _ in 0..100 {
        for _ in 0..200 {
            // Mostly small bytes, so that lengths fit and ids are members'.
            let length = net.rng.random_range(0..60);
            let byte = |net: &mut Net| [0, 0, 0, 0, 1, 2, 255, net.rng.random()][net.rng.random_range(0..8)];
            let frames: Vec<u8> = [net.rng.random_range(1..=21)]
                .into_iter()
                .chain((0..length).map(|_| byte(&mut net)))
                .collect();
            net.send_frames(5, 2, &frames);
        }
        orders.extend(net.publish(2, 1, 10, ms(20)));
    }
    net.run(ms(500));
    net.assert_everyone_has(2, &orders);
    assert!(net.core(2).counters().dropped_malformed > 1000);
    assert_eq!(net.core(2).confirmed(), orders[99].0 + 1);
}

proptest! {
    #[test]
    fn whatever_decodes_encodes_to_the_same_bytes(
        tag in 0..23u8,
        rest in prop::collection::vec(prop_oneof![3 => 0..2u8, 1 => any::<u8>()], 0..MAX_FRAMES_BYTES),
    ) {
        let bytes = [&[tag][..], &rest].concat();
        let mut unread = &bytes[..];
        // A fork puts its two receipts in order, so only its meaning is kept.
        if let Some(frame) = Frame::decode(&mut unread).filter(|frame| !matches!(frame, Frame::Fork { .. })) {
            let mut encoded = Vec::new();
            frame.encode(&mut encoded);
            let rest = bytes.strip_prefix(&encoded[..]).unwrap();
            prop_assert_eq!(unread, if rest.first() == Some(&0) { &[] } else { rest });
        }
        if let Some(Datagram::Sealed(envelope)) = Datagram::decode(&bytes) {
            prop_assert!(bytes.starts_with(&envelope.encode()));
        }
    }

    #[test]
    fn a_batch_survives_the_wire_and_no_cut_of_it_does(
        orders in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..300), 1..20),
        cut: prop::sample::Index,
    ) {
        let mut draft = Draft::default();
        orders.iter().for_each(|order| draft.push(OrderId(1), order));
        let header = Header { publisher: id(0), previous: Place::default(), first: Sequence(9), count: 0, instant: Default::default() };
        let bytes = draft.sign::<Production>(header, &key(0), "test").bytes().clone();
        let batch = Batch::decode(bytes.clone()).unwrap();
        prop_assert!(batch.orders().map(|order| order.bytes).eq(orders.iter().map(Vec::as_slice)));
        prop_assert_eq!(Batch::decode(bytes.slice(..cut.index(bytes.len()))), None);
    }
}

/// Says in every pong that each chain is far longer than it is.
struct Boast;

impl Conduct<Production> for Boast {
    fn filter(&mut self, _: Now, mut output: Output<Production>, out: &mut Vec<Output<Production>>) {
        if let Output::Frames { frames, .. } = &mut output {
            let head = |node| PrintedHead { publisher: id(node), end: Sequence(1 << 52), print: 0 };
            *frames = match Frame::decode(&mut &frames[..]) {
                Some(Frame::Pong { ping, locality, .. }) => {
                    Frame::Pong { ping, locality, heads: (0..14).map(head).collect() }.to_bytes()
                }
                _ => frames.clone(),
            };
        }
        out.push(output);
    }
}

#[test]
fn false_heads_neither_stall_a_start_nor_slow_a_repair() {
    let mut net = Net::new(14, 6).started();
    [3, 6].into_iter().for_each(|node| net.core(node).set_conduct(Box::new(Boast)));
    let mut orders = net.publish(1, 1, 10, ms(500));
    net.kill(1);
    net.start(1);
    net.run(ms(4000));
    net.passes = Box::new(|from, to| (from, to) != (1, 0));
    orders.extend(net.publish(1, 40, 10, ms(150)));
    net.assert_everyone_has(1, &orders);
    assert!(orders[40].0 < Sequence(1 << 51));
    assert!(net.lags(0).iter().all(|&lag| lag < ms(12)), "{:?}", net.lags(0));
}

#[test]
fn several_peers_with_one_false_story_cannot_stop_a_venue_from_starting() {
    let mut net = Net::new(14, 7).started();
    let mut orders = net.publish(1, 1, 10, ms(500));
    for node in 0..14 {
        net.kill(node);
        net.start(node);
    }
    [3, 6, 9, 12].into_iter().for_each(|node| net.core(node).set_conduct(Box::new(Boast)));
    net.wait_until_open();
    orders.extend(net.publish(1, 1, 10, ms(3000)));
    net.assert_everyone_has(1, &orders);
}
