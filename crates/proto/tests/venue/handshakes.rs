use evencast_proto::crypto::Parties;
use evencast_proto::keys::{HelloKey, prologue};
use evencast_proto::wire::Datagram;
use evencast_proto::wire::hello::{Hello, KeyHint, Step};
use evencast_proto::{MAX_DATAGRAM_BYTES, Production, Suite};
use evencast_types::WallTime;

use crate::arena::{Arena, take_work};
use crate::net::{Net, id, key, member, ms};

fn arena() -> Arena {
    Arena::new((0..4).map(member).collect())
}

fn untapped(nodes: usize, seed: u64) -> Net {
    let mut net = Net::new(nodes, seed);
    (net.is_tapped, net.recording) = (false, Some(Vec::new()));
    net
}

fn take_hellos(net: &mut Net) -> Vec<(usize, Vec<u8>)> {
    let mut recording = net.recording.replace(Vec::new()).unwrap();
    recording.retain(|(_, datagram)| matches!(Datagram::decode(datagram), Some(Datagram::Hello(_))));
    recording
}

#[test]
fn forged_hellos_cost_one_agreement_for_each_key() {
    let mut members: Vec<_> = (0..4).map(member).collect();
    members[0].keys.push(key(99).public());
    let mut arena = Arena::new(members);
    let (offer, _) = arena.offer(0);
    let stranger = HelloKey::agree::<Production>(&key(98), &key(3).public(), "test").unwrap();
    for signer in [0, 99].repeat(1000) {
        arena.inject(&stranger.datagram(&Hello { key: KeyHint::of(&key(signer).public()), ..offer }));
    }
    let work = take_work();
    assert_eq!((work.agreements, work.answers, arena.core.counters().dropped_forged), (2, 0, 2000));
    assert!(arena.shake_hands(0));
}

#[test]
fn replayed_hellos_keep_no_peer_from_coming_back_whichever_restarts_and_whatever_its_clock() {
    // With its clock set back, a node that has answered a replay must first give that up.
    for (restarted, step_s, within_ms) in [(0, 0, 600), (2, 0, 600), (0, -3600, 3500), (2, -3600, 3500)] {
        let mut net = untapped(4, 4).started();
        for node in [0, 2, 0, 2] {
            net.kill(node);
            net.start(node);
            net.run(ms(300));
        }
        let mut hellos = take_hellos(&mut net);
        hellos.retain(|(to, _)| [0, 2].contains(to));
        net.kill(restarted);
        net.nodes[restarted].clock_step_ns = step_s * 1_000_000_000;
        net.start(restarted);
        for _ in 0..within_ms {
            hellos.iter().for_each(|(to, hello)| net.inject(*to, hello.clone()));
            net.run(ms(1));
        }
        assert!(net.core(restarted).peer(id(2 - restarted)).unwrap().up, "{restarted}, {step_s}");
        net.wait_until_open();
        let orders = net.publish(restarted, 1, 10, ms(500));
        net.assert_everyone_has(restarted, &orders);
    }
}

#[test]
fn an_offer_from_the_past_needs_a_token_which_serves_once() {
    let mut arena = arena();
    assert!(arena.shake_hands(0));
    let old = Hello { time: WallTime::ZERO, ..arena.offer(0).0 };
    let retry = arena.reply_to(&old).unwrap();
    let old = Hello { token: retry.token, ..old };
    assert_eq!([retry.step, arena.reply_to(&old).unwrap().step], [Step::Retry, Step::Answer]);
    assert!(arena.shake_hands(0));
    assert_eq!(arena.reply_to(&old).unwrap().step, Step::Retry);
}

#[test]
fn the_thief_of_a_key_cannot_pose_as_another_member_to_its_owner() {
    let mut arena = arena();
    let (stolen, posed) = (&key(arena.me), &key(0).public());
    let tagger = HelloKey::agree::<Production>(stolen, posed, "test").unwrap();
    arena.run(ms(10));
    let (_, offer) = *arena.hellos.iter().find(|(to, _)| *to == 0).unwrap();
    // It can tag hellos, and hand the node its own offer back, but only the member's key makes an answer.
    let parties = Parties { mine: stolen, theirs: posed, prologue: &prologue("test", id(arena.me), id(0)) };
    assert!(Production::respond(parties, [1; 32], &offer.noise).is_none());
    for step in [Step::Answer, Step::Offer] {
        let time = arena.now.wall + ms(1000);
        arena.inject(&tagger.datagram(&Hello { from: id(0), key: KeyHint::of(posed), step, time, ..offer }));
        arena.run(ms(10));
    }
    assert_eq!(arena.core.counters().dropped_forged, 0);
    assert!(!arena.core.peer(id(0)).unwrap().up);
}

#[test]
fn recorded_traffic_does_not_open_with_the_long_term_keys() {
    let mut net = untapped(4, 1).started();
    let orders = net.publish(0, 3, 10, ms(300));
    net.assert_everyone_has(0, &orders);
    assert!(net.nodes.iter().all(|node| node.reads.is_empty()));
}

#[test]
fn a_venue_that_starts_at_once_needs_few_hellos_and_all_are_of_full_size() {
    const NODES: usize = 60;
    for (loss, most_each) in [(0.0, 5.0), (0.2, 6.0)] {
        let mut net = untapped(NODES, 2);
        net.loss = loss;
        (0..NODES).for_each(|node| net.start(node));
        net.run(ms(if loss == 0.0 { 390 } else { 12_000 }));
        for (a, b) in (0..NODES).flat_map(|a| (0..NODES).map(move |b| (a, b))).filter(|(a, b)| a != b) {
            assert!(net.core(a).peer(id(b)).unwrap().up, "{a} and {b} at {loss}");
        }
        let hellos = take_hellos(&mut net);
        let each = hellos.len() as f64 / (NODES * (NODES - 1) / 2) as f64;
        assert!(each <= most_each, "{each} at {loss}");
        assert!(hellos.iter().all(|(_, hello)| hello.len() == MAX_DATAGRAM_BYTES));
    }
}
