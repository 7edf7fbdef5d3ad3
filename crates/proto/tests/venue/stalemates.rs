//! A node waits, because what it hears is also what it would hear if going on lost or forged an order.

use evencast_proto::batch::Header;
use evencast_proto::wire::{Frame, Stance};
use evencast_proto::{Conduct, Output, Production, Record, Store};
use evencast_types::{Arrival, Now, Refusal, Rules, Sequence};

use crate::faults::{heal, replace_disk, split};
use crate::keys::revoke;
use crate::net::{Net, id, member, ms, roster};
use crate::old_rosters::{grown_to_seven, signed};
use crate::reviews::accept_past_a_stray;
use crate::strays::{Losing, confirm_past_a_stray};
use crate::withdrawals::{batch, head, send_copy};

/// Node 0 comes back with a new key and a new disk while node 4 is down.
fn return_with_nothing(net: &mut Net) {
    net.kill(4);
    revoke(net);
    heal(net);
    replace_disk(net, 0);
    net.run(ms(30_000));
}

fn venue_with_an_order() -> Net {
    let mut net = Net::new(5, 1).started();
    net.publish(0, 1, 10, ms(500));
    net
}

#[test]
#[should_panic(expected = "open bug 7.2")]
fn a_new_key_on_a_new_disk_starts_though_one_witness_holds_a_stray_and_another_is_down() {
    let mut net = venue_with_an_order();
    split(&mut net, &[&[0, 1]]);
    net.publish(0, 1, 10, ms(300));
    return_with_nothing(&mut net);
    assert_eq!(net.core(0).health().refusal, None, "open bug 7.2");
}

#[test]
fn a_new_key_on_a_new_disk_does_not_build_on_what_one_witness_has_forged_with_the_old_key() {
    let mut net = venue_with_an_order();
    let previous = head(&mut net, 1);
    let forged = batch(&net, previous, previous.end, b"forged");
    let record = Record::Batch { batch: forged, arrived: net.clock(1).wall, arrival: Arrival::Repaired };
    net.kill(0);
    net.kill(1);
    net.nodes[1].disk.push(record);
    revoke(&mut net);
    net.start(1);
    return_with_nothing(&mut net);
    assert!([0, 2, 3].into_iter().all(|node| net.handed_over(node, 0).len() == 1));
}

#[test]
fn a_new_key_on_a_new_disk_does_not_pass_over_a_confirmed_order_that_one_witness_denies() {
    let mut net = venue_with_an_order();
    let before = net.nodes[2].disk.clone();
    split(&mut net, &[&[0, 1, 2, 4]]);
    let (order, _) = net.publish(0, 1, 10, ms(500))[0];
    assert!(net.core(0).confirmed() > order);
    net.kill(2);
    net.nodes[2].disk = before;
    revoke(&mut net);
    net.start(2);
    return_with_nothing(&mut net);
    let passes_over = |header: Header| header.passes_over(order + 1);
    assert!(!net.core(3).store().last(id(0)).is_some_and(|last| passes_over(*last.header())));
}

/// Node 1 holds a stray and is away. The others promise node 0's new disk an opening, which has not left yet.
fn open_past_a_stray() -> Net {
    let mut net = venue_with_an_order();
    split(&mut net, &[&[0, 1]]);
    net.publish(0, 1, 10, ms(300));
    split(&mut net, &[&[0, 2, 3, 4]]);
    replace_disk(&mut net, 0);
    while net.core(0).health().refusal.is_some() {
        net.run(ms(1) / 4);
    }
    net
}

fn confirms_once_healed(net: &mut Net) -> bool {
    heal(net);
    net.run(ms(20_000));
    let order = net.submit(0, 1, b"order");
    net.run(ms(5000));
    order.is_ok_and(|order| net.core(0).confirmed() > order)
}

#[test]
#[should_panic(expected = "open bug 2.6")]
fn the_holder_of_a_stray_follows_though_a_witness_stopped_before_the_opening_was_settled() {
    let mut net = open_past_a_stray();
    while net.core(0).confirmed() == Sequence::ZERO {
        net.run(ms(1));
    }
    net.kill(4);
    assert!(confirms_once_healed(&mut net), "open bug 2.6");
}

/// Objects to every opening, and tells its fellows nothing of what it has acknowledged.
struct Contrary;

impl Conduct<Production> for Contrary {
    fn filter(&mut self, _: Now, mut output: Output<Production>, out: &mut Vec<Output<Production>>) {
        if let Output::Frames { frames, .. } = &mut output {
            match Frame::decode(&mut &frames[..]) {
                Some(Frame::Stance { stance }) => {
                    *frames = Frame::Stance { stance: Stance { objects: true, ..stance } }.to_bytes();
                }
                Some(Frame::Canvassed { .. }) => return,
                _ => {}
            }
        }
        out.push(output);
    }
}

#[test]
#[should_panic(expected = "open bug 2.17")]
fn one_false_witness_of_four_does_not_keep_the_holder_of_a_stray_from_an_opening() {
    let mut net = open_past_a_stray();
    net.core(4).set_conduct(Box::new(Contrary));
    net.run(ms(3000));
    let order = net.publish(0, 1, 10, ms(500))[0];
    assert!(net.core(0).confirmed() > order.0);
    heal(&mut net);
    net.run(ms(20_000));
    assert_eq!(net.handed_over(1, 0).last(), Some(&order), "open bug 2.17");
}

/// Nodes 1 and 2 hold a stray and are away, while all but `left` nodes leave and the last of those replaces its disk.
fn shrink_and_replace_a_disk(nodes: usize, left: usize) -> Net {
    let (mut net, _) = confirm_past_a_stray(nodes, 2);
    (left..nodes).for_each(|node| net.kill(node));
    net.set_roster(roster((0..left).map(member).collect(), Rules::default()));
    net.kill(left - 1);
    net.nodes[left - 1].disk.clear();
    net.start(left - 1);
    net
}

#[test]
fn a_venue_that_has_shrunk_confirms_while_a_third_of_its_witnesses_have_settled_the_opening() {
    for (nodes, left) in [(7, 6), (10, 6), (10, 7)] {
        assert!(confirms_once_healed(&mut shrink_and_replace_a_disk(nodes, left)), "{left} of {nodes}");
    }
}

#[test]
#[should_panic(expected = "open bug 7.25")]
fn a_venue_that_has_shrunk_confirms_though_one_witness_of_four_is_left_that_has_settled_the_opening() {
    assert!(confirms_once_healed(&mut shrink_and_replace_a_disk(7, 5)), "open bug 7.25");
}

#[test]
#[should_panic(expected = "open bug 7.25")]
fn a_publisher_that_was_cut_off_as_it_started_confirms_though_two_witnesses_of_nine_have_left() {
    let mut net = Net::new(10, 5).started();
    accept_past_a_stray(&mut net, 3);
    (8..10).for_each(|node| net.kill(node));
    net.set_roster(roster((0..8).map(member).collect(), Rules::default()));
    assert!(confirms_once_healed(&mut net), "open bug 7.25");
}

#[test]
#[should_panic(expected = "open bug 2.2")]
fn founders_with_new_disks_that_hear_no_later_member_take_no_order() {
    let mut net = grown_to_seven(1);
    net.publish(0, 1, 10, ms(500));
    split(&mut net, &[&[0, 1], &[2, 3, 4, 5, 6]]);
    net.run(ms(500));
    net.roster = signed(0, 2);
    (0..2).for_each(|node| replace_disk(&mut net, node));
    net.run(ms(30_000));
    assert_eq!(net.submit(0, 1, b"order"), Err(Refusal::CatchingUp), "open bug 2.2");
}

/// Evidence that outlives its witness's disk would break this.
#[test]
fn an_opening_that_two_thirds_once_held_withdraws_no_order_that_two_thirds_have_acknowledged_since() {
    let mut net = Net::new(14, 3);
    net.places_us.fill(0);
    let mut net = net.started();
    net.publish(0, 1, 10, ms(500));
    // Node 5 is false, and says whatever node 0 needs.
    net.core(5).set_conduct(Box::new(Contrary));
    let previous = head(&mut net, 1);
    let [order, opening] = [0, 100].map(|jump| batch(&net, previous, previous.end + jump, b"order"));
    let has_acknowledged = |net: &mut Net, node: usize| {
        net.core(node).store().words().iter().any(|it| it.acknowledged == order.header().end())
    };
    (1..5).for_each(|node| send_copy(&mut net, node, &order));
    (5..14).for_each(|node| send_copy(&mut net, node, &opening));
    net.run(ms(1));
    net.passes = Box::new(|from, _| from != 0);
    net.run(ms(3000));
    for node in 10..14 {
        split(&mut net, &[&[node, 1, 2, 3, 4], &Vec::from_iter((1..14).filter(|&it| it != node))]);
        replace_disk(&mut net, node);
        net.run(ms(2000));
        net.passes = Box::new(move |from, to| from != 0 || to == node);
        net.run(ms(4000));
        net.send_frames(0, node, &Frame::Solicit { end: order.header().end() }.to_bytes());
        net.run(ms(100));
    }
    assert!((1..5).chain(10..14).all(|node| has_acknowledged(&mut net, node)));
    split(&mut net, &[&Vec::from_iter(0..10)]);
    net.core(5).set_conduct(Box::new(Losing(|_| false)));
    net.run(ms(150_000));
    assert_eq!(head(&mut net, 1), order.receipt().place());
}
