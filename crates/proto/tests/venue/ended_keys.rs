//! What a late node makes of keys that have ended, and of a bar that was earned under one.

use evencast_proto::batch::{Batch, Draft, Header, Place};
use evencast_proto::fork::Fork;
use evencast_proto::wire::{Frame, Piece};
use evencast_proto::{Conduct, Output, Production, Record};
use evencast_types::{Now, OrderId, Refusal, Roster, Rules, Sequence};

use crate::keys::{NEW_KEY, revoke, wipe, with_keys};
use crate::net::{Net, id, key, member, ms, roster};

fn batches(net: &Net, node: usize, publisher: usize) -> Vec<Batch> {
    let batch = |record: &Record| match record {
        Record::Batch { batch, .. } if batch.header().publisher == id(publisher) => Some(batch.clone()),
        _ => None,
    };
    net.records(node).iter().filter_map(batch).collect()
}

#[test]
fn a_new_disk_fetches_many_chains_under_ended_keys_without_a_pause() {
    assert!(bad_signatures_at_a_new_disk(1) <= 20);
}

#[test]
#[should_panic(expected = "open bug 6.4")]
fn so_does_it_on_other_seeds() {
    assert!((2..=8).all(|seed| bad_signatures_at_a_new_disk(seed) <= 20), "open bug 6.4");
}

fn bad_signatures_at_a_new_disk(seed: u64) -> u64 {
    let mut net = Net::new(16, seed).with_clerks(14..16);
    net.places_us.fill(0);
    let mut net = net.started();
    let orders: Vec<_> = (0..14).map(|node| net.publish(node, 300, 100, ms(3))).collect();
    net.run(ms(500));
    let mut members: Vec<_> = (0..16).map(member).collect();
    for (node, member) in members.iter_mut().enumerate().take(14) {
        net.kill(node);
        net.nodes[node].secret = key(NEW_KEY + node);
        member.keys = vec![key(NEW_KEY + node).public()];
    }
    net.set_roster(roster(members, Rules::default()));
    (0..14).for_each(|node| net.start(node));
    net.wait_until_open();
    net.run(ms(500));
    wipe(&mut net, 0);
    net.run(ms(1500));
    assert!(net.core(0).health().refusal.is_none());
    assert!((0..14).all(|publisher| net.handed_over(0, publisher) == orders[publisher]));
    let counters = net.core(0).counters();
    assert!(counters.dropped_over_rate < 500, "{counters:?}");
    counters.dropped_bad_signature
}

#[test]
fn a_past_that_does_not_fit_in_memory_is_proven_whole_over_a_lossy_path() {
    let mut net = Net::new(4, 2);
    net.is_tapped = false;
    let mut net = net.started();
    net.kill(2);
    let orders = net.publish(0, 10_000, 4000, ms(1) / 2);
    net.run(ms(500));
    revoke(&mut net);
    net.loss = 0.01;
    net.start(2);
    net.run(ms(15_000));
    assert!(net.handed_over(2, 0) == orders);
    let proven = net.core(2).counters().batches_testified as usize;
    let length = batches(&net, 2, 0).len();
    assert!((length + 1..2 * length).contains(&proven), "{proven} proofs of {length} batches");
}

#[test]
fn a_late_node_holds_each_batch_under_the_signature_that_it_was_published_with() {
    let mut net = Net::new(5, 3).started();
    net.kill(2);
    let mut orders = net.publish(0, 200, 100, ms(4));
    net.run(ms(500));
    revoke(&mut net);
    net.start(0);
    net.wait_until_open();
    orders.extend(net.publish(0, 1, 100, ms(500)));
    // For a while only the new holder can be asked.
    for reached in [&[0, 2][..], &[0, 1, 2, 3, 4]] {
        net.passes = Box::new(move |from, to| {
            (from != 2 && to != 2) || [from, to].iter().all(|it| reached.contains(it))
        });
        if net.nodes[2].core.is_none() {
            net.start(2);
        }
        net.run(ms(4000));
    }
    net.assert_everyone_has(0, &orders);
    assert_eq!(batches(&net, 2, 0), batches(&net, 1, 0));
}

#[test]
fn peers_that_hold_a_chain_under_spoiled_signatures_still_give_it() {
    let mut net = Net::new(5, 4).started();
    let mut orders = net.publish(0, 10, 100, ms(100));
    net.run(ms(500));
    for node in 1..5 {
        net.kill(node);
        for record in &mut net.nodes[node].disk {
            if let Record::Batch { batch, .. } = record {
                *batch = batch.with_signature(&[node as u8; 64]);
            }
        }
        net.start(node);
    }
    [3, 4].into_iter().for_each(|node| net.core(node).store_mut().retain_last(1));
    revoke(&mut net);
    wipe(&mut net, 0);
    net.wait_until_open();
    orders.extend(net.publish(0, 1, 100, ms(500)));
    net.assert_everyone_has(0, &orders);
}

/// Gives true batches with false signatures, which would make them useless as evidence.
struct Spoiler;

impl Conduct<Production> for Spoiler {
    fn filter(&mut self, _: Now, mut output: Output<Production>, out: &mut Vec<Output<Production>>) {
        if let Output::Frames { frames, .. } = &mut output {
            let (mut unread, mut spoiled) = (&frames[..], Vec::new());
            while let Some(frame) = Frame::decode(&mut unread) {
                let Frame::Repair { piece } = frame else {
                    frame.encode(&mut spoiled);
                    continue;
                };
                let batch = Batch::decode(piece.bytes.to_vec().into()).unwrap().with_signature(&[1; 64]);
                Piece::cut(&batch).for_each(|piece| Frame::Repair { piece }.encode(&mut spoiled));
            }
            spoiled.resize(frames.len(), 0);
            *frames = spoiled.into();
        }
        out.push(output);
    }
}

#[test]
fn a_new_disks_neighbours_cannot_spoil_the_signatures_of_a_listed_key() {
    let mut net = Net::new(10, 6).started();
    net.publish(0, 30, 100, ms(20));
    net.run(ms(500));
    [1, 4].into_iter().for_each(|node| net.core(node).set_conduct(Box::new(Spoiler)));
    wipe(&mut net, 8);
    net.run(ms(8000));
    assert!(net.core(8).counters().dropped_bad_signature > 0);
    assert_eq!(batches(&net, 8, 0), batches(&net, 2, 0));
}

pub fn two_versions(net: &Net) -> [Batch; 2] {
    [b"buy", b"not"].map(|order| {
        let mut draft = Draft::default();
        draft.push(OrderId(1), order);
        let (previous, instant) = (Place::default(), net.clock(0).wall);
        let header = Header { publisher: id(0), previous, first: Sequence::ZERO, count: 0, instant };
        draft.sign::<Production>(header, &key(0), "test")
    })
}

pub fn tell_of(net: &mut Net, versions: &[Batch; 2], from: usize, to: usize) {
    let fork = Box::new(Fork::between(versions[0].receipt(), versions[1].receipt()).unwrap());
    net.send_frames(from, to, &Frame::Fork { fork }.to_bytes());
}

pub fn barring(net: &mut Net) -> usize {
    (0..net.nodes.len()).filter(|&node| net.core(node).peer(id(0)).unwrap().barred).count()
}

#[test]
fn a_bar_outlasts_its_key_restarts_and_lost_disks() {
    let mut net = Net::new(14, 5).started();
    let versions = two_versions(&net);
    tell_of(&mut net, &versions, 1, 2);
    net.run(ms(4000));
    net.set_roster(with_keys(&net, &[0, NEW_KEY]));
    revoke(&mut net);
    for node in 1..14 {
        net.kill(node);
        net.start(node);
    }
    [0, 3, 9].into_iter().for_each(|node| wipe(&mut net, node));
    net.run(ms(5000));
    assert_eq!(barring(&mut net), 14);
    assert_eq!(net.submit(0, 7, b"again"), Err(Refusal::Barred));
}

#[test]
fn thieves_of_an_ended_key_cannot_get_its_member_barred() {
    let mut net = Net::new(14, 7).started();
    revoke(&mut net);
    net.start(0);
    net.wait_until_open();
    let versions = two_versions(&net);
    for _ in 0..10 {
        (1..5).for_each(|thief| (5..14).for_each(|node| tell_of(&mut net, &versions, thief, node)));
        net.run(ms(500));
    }
    assert_eq!(barring(&mut net), 0);
}

#[test]
fn a_bar_that_an_earlier_release_lifted_stays_lifted() {
    let mut net = Net::new(4, 8).started();
    let [one, other] = two_versions(&net).map(|batch| batch.receipt());
    revoke(&mut net);
    for node in 0..4 {
        net.kill(node);
        let fork = Box::new(Fork::between(one, other).unwrap());
        net.nodes[node].disk = vec![Record::Fork { fork, rewind_to: None }];
        net.start(node);
    }
    net.wait_until_open();
    let orders = net.publish(0, 1, 10, ms(500));
    net.assert_everyone_has(0, &orders);
}

#[test]
fn a_new_key_publishes_the_accepted_orders_that_too_few_clerks_hold() {
    let mut net = Net::new(13, 9).started();
    let mut orders = net.publish(0, 1, 10, ms(500));
    net.passes = Box::new(|from, to| from == 0 && to <= 3);
    orders.extend(net.publish(0, 2, 10, ms(300)));
    revoke(&mut net);
    // Each of the others starts, and hears of orders that it cannot take.
    (4..13).for_each(|node| net.kill(node));
    (4..13).chain([0]).for_each(|node| net.start(node));
    (net.passes, net.loss) = (Box::new(|_, _| true), 0.05);
    net.run(ms(10_000));
    orders.extend(net.publish(0, 1, 10, ms(3000)));
    net.assert_everyone_has(0, &orders);
    assert!(net.core(0).confirmed() > orders[3].0);
}

#[test]
fn the_end_of_a_leavers_chain_is_settled_once_though_a_peer_holds_more() {
    let mut net = Net::new(14, 10).started();
    let confirmed = net.publish(13, 2, 100, ms(500));
    net.passes =
        Box::new(|from, to| (from, to) == (13, 3) || ![from, to].iter().any(|it| [13, 3].contains(it)));
    net.publish(13, 1, 100, ms(200));
    net.kill(13);
    let rest = roster((0..13).map(member).collect(), Rules::default());
    net.set_roster(Roster::clone(&rest).with_retired_ids(vec![id(13)]).into());
    net.run(ms(4000));
    net.passes = Box::new(|_, _| true);
    wipe(&mut net, 5);
    net.run(ms(30_000));
    let others = || (0..13).filter(|&node| node != 3);
    for node in others() {
        assert_eq!(net.handed_over(node, 13), confirmed);
        net.nodes[node].disk = net.core(node).store().records.clone();
        net.kill(node);
        net.start(node);
    }
    net.run(ms(10_000));
    assert!(others().all(|node| net.core(node).counters().fetches_sent == 0));
}
