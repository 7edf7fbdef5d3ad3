//! A key of node 0 ends in a venue of four, and seven members then start at once.

use std::ops::Range;

use evencast_proto::batch::Batch;
use evencast_proto::wire::{Frame, Piece};
use evencast_proto::{Conduct, Output, Production, Record};
use evencast_types::{Arrival, Now, Roster, Rules, Sequence};

use crate::ended_keys::{barring, tell_of, two_versions};
use crate::faults::{heal, replace_disk, split};
use crate::keys::NEW_KEY;
use crate::net::{Net, key, member, ms, roster};
use crate::withdrawals::{batch, head};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Revoke,
    Admit,
    Remove,
}
use Step::{Admit, Remove, Revoke};

/// The signers make each step a roster.
fn sign(net: &mut Net, joiners: Range<usize>, steps: &[Step]) {
    for step in steps {
        let mut members: Vec<_> = net.roster.members().cloned().collect();
        match step {
            Admit => members.extend(joiners.clone().map(member)),
            Revoke => members[0].keys = vec![key(NEW_KEY).public()],
            Remove => drop(members.remove(0)),
        }
        net.set_roster(roster(members, Rules::default()));
    }
}

fn founded() -> (Net, Vec<(Sequence, u128)>) {
    founded_with(3)
}

fn founded_with(orders: usize) -> (Net, Vec<(Sequence, u128)>) {
    founded_in(Net::new(11, 6), orders)
}

fn founded_in(mut net: Net, orders: usize) -> (Net, Vec<(Sequence, u128)>) {
    net.roster = roster((0..4).map(member).collect(), Rules::default());
    (0..4).for_each(|node| net.start(node));
    net.wait_until_open();
    let orders = net.publish(0, orders, 10, ms(500));
    (net, orders)
}

/// The joiners start only after the last step.
fn grow(net: &mut Net, steps: &[Step]) {
    net.kill(0);
    for &step in steps {
        sign(net, 4..11, &[step]);
        net.run(ms(4000));
    }
    (4..11).for_each(|node| net.start(node));
    net.run(ms(10_000));
}

fn are_caught_up(net: &mut Net) -> Vec<bool> {
    (4..11).map(|node| net.core(node).health().caught_up).collect()
}

#[test]
fn joiners_get_the_orders_of_a_revoked_key_whose_member_never_starts_again() {
    for steps in [&[Revoke, Admit][..], &[Revoke, Admit, Remove], &[Revoke, Remove, Admit]] {
        let (mut net, orders) = founded();
        grow(&mut net, steps);
        net.assert_everyone_has(0, &orders);
        assert_eq!(are_caught_up(&mut net), [true; 7], "{steps:?}");
    }
}

#[test]
fn joiners_that_were_signed_in_before_the_key_ended_get_its_orders() {
    for steps in [[Admit, Revoke], [Admit, Remove]] {
        let (mut net, orders) = founded();
        grow(&mut net, &steps);
        net.assert_everyone_has(0, &orders);
    }
}

/// Gives this batch in answer to every fetch.
struct Forger(Batch);

impl Conduct<Production> for Forger {
    fn filter(&mut self, _: Now, mut output: Output<Production>, out: &mut Vec<Output<Production>>) {
        if let Output::Frames { frames, .. } = &mut output
            && let Some(Frame::Repair { .. }) = Frame::decode(&mut &frames[..])
        {
            *frames = Frame::Repair { piece: Piece::cut(&self.0).next().unwrap() }.to_bytes();
        }
        out.push(output);
    }
}

fn forge(net: &mut Net, node: usize, forged: Batch) {
    let record =
        Record::Batch { batch: forged.clone(), arrived: net.clock(node).wall, arrival: Arrival::Repaired };
    let disk = [&net.core(node).store().records[..], &[record]].concat();
    net.kill(node);
    net.nodes[node].disk = disk;
    net.start(node);
    net.core(node).set_conduct(Box::new(Forger(forged)));
}

/// Node 1 forges an order after node 0's last, and node 5 starts on a new disk. Returns the true orders.
fn beside_a_false_founder(seed: u64, has_the_key: bool) -> (Net, Vec<(Sequence, u128)>) {
    let (mut net, mut orders) = founded_in(Net::new(11, seed), 3);
    grow(&mut net, &[Revoke, Admit]);
    if has_the_key {
        net.nodes[0].secret = key(NEW_KEY);
        net.start(0);
        net.wait_until_open();
        orders.extend(net.publish(0, 1, 10, ms(500)));
    }
    let previous = head(&mut net, 1);
    let forged = batch(&net, previous, previous.end, b"forged");
    forge(&mut net, 1, if has_the_key { forged } else { forged.with_signature(&[7; 64]) });
    replace_disk(&mut net, 5);
    net.run(ms(20_000));
    net.kill(1);
    (net, orders)
}

#[test]
fn a_false_founder_adds_nothing_without_the_ended_key_or_after_the_new_one() {
    for (seed, has_the_key) in (1..=6).map(|seed| (seed, true)).chain([(6, false)]) {
        let (net, orders) = beside_a_false_founder(seed, has_the_key);
        net.assert_everyone_has(0, &orders);
    }
}

#[test]
fn joiners_get_a_barred_members_orders_and_take_its_bar() {
    let (mut net, orders) = founded();
    let versions = two_versions(&net);
    tell_of(&mut net, &versions, 1, 2);
    net.run(ms(4000));
    grow(&mut net, &[Revoke, Admit]);
    net.run(ms(10_000));
    net.assert_everyone_has(0, &orders);
    net.nodes[0].secret = key(NEW_KEY);
    net.start(0);
    net.run(ms(10_000));
    assert_eq!(barring(&mut net), 11);
}

#[test]
fn a_new_holder_that_starts_on_a_new_disk_with_the_joiners_builds_on_the_confirmed_orders() {
    let (mut net, mut orders) = founded();
    net.kill(0);
    sign(&mut net, 4..11, &[Revoke, Admit]);
    net.nodes[0].secret = key(NEW_KEY);
    replace_disk(&mut net, 0);
    (4..11).for_each(|node| net.start(node));
    net.wait_until_open();
    orders.extend(net.publish(0, 1, 10, ms(10_000)));
    net.assert_everyone_has(0, &orders);
}

#[test]
fn a_new_holder_builds_on_the_orders_of_a_key_that_ended_after_the_joiners_were_listed() {
    for keeps_its_disk in [false, true] {
        let (mut net, mut orders) = founded();
        grow(&mut net, &[Admit, Revoke]);
        net.nodes[0].secret = key(NEW_KEY);
        if keeps_its_disk {
            net.start(0);
        } else {
            replace_disk(&mut net, 0);
        }
        net.wait_until_open();
        orders.extend(net.publish(0, 1, 10, ms(10_000)));
        net.assert_everyone_has(0, &orders);
        assert_eq!(are_caught_up(&mut net), [true; 7]);
    }
}

#[test]
fn joiners_that_get_a_first_part_from_one_founder_ask_the_others_for_the_rest() {
    let (mut net, mut orders) = founded();
    split(&mut net, &[&[0, 1, 2]]);
    orders.extend(net.publish(0, 1, 10, ms(500)));
    net.kill(0);
    split(&mut net, &[&Vec::from_iter(3..11)]);
    grow(&mut net, &[Admit, Remove]);
    assert_eq!(net.handed_over(4, 0), orders[..3]);
    heal(&mut net);
    net.run(ms(20_000));
    net.assert_everyone_has(0, &orders);
}

#[test]
fn a_leavers_stray_at_the_lowest_id_keeps_nobody_from_being_caught_up() {
    let mut net = Net::new(5, 1).started();
    split(&mut net, &[&[0, 1]]);
    net.publish(0, 1, 10, ms(500));
    net.kill(0);
    sign(&mut net, 0..0, &[Remove]);
    net.run(ms(4000));
    heal(&mut net);
    for node in 2..5 {
        replace_disk(&mut net, node);
        net.run(ms(10_000));
        assert!((1..5).all(|node| net.core(node).health().caught_up));
    }
}

/// With so many joiners, the three founders are a third of the witnesses, and two of them are not.
const SIX: Range<usize> = 4..10;

/// Node 3 misses the last confirmed order. Six members are listed before the key ends, and start after it.
fn grow_past_a_missed_order(end: Step, earlier: usize) -> (Net, Vec<(Sequence, u128)>) {
    let (mut net, mut orders) = founded_with(earlier);
    net.kill(3);
    orders.extend(net.publish(0, 1, 10, ms(500)));
    assert!(net.core(0).confirmed() > orders[orders.len() - 1].0);
    net.kill(0);
    sign(&mut net, SIX, &[Admit, end]);
    net.run(ms(4000));
    // Each joiner first hears only the founders, so that nobody finds that most witnesses know nothing.
    net.passes = Box::new(|from, to| SIX.contains(&from) != SIX.contains(&to));
    (3..10).for_each(|node| net.start(node));
    net.run(ms(5000));
    heal(&mut net);
    net.run(ms(15_000));
    (net, orders)
}

#[test]
fn signed_joiners_get_the_last_order_of_an_ended_key_though_a_founder_missed_it() {
    for (end, earlier) in [(Remove, 3), (Revoke, 3), (Remove, 0), (Revoke, 0)] {
        let (mut net, orders) = grow_past_a_missed_order(end, earlier);
        net.assert_everyone_has(0, &orders);
        assert!((1..10).all(|node| net.core(node).health().caught_up));
    }
}

#[test]
fn no_new_disk_opens_past_a_confirmed_order_that_a_founder_missed() {
    let (mut net, mut orders) = grow_past_a_missed_order(Revoke, 3);
    net.nodes[0].secret = key(NEW_KEY);
    replace_disk(&mut net, 0);
    net.wait_until_open();
    orders.extend(net.publish(0, 1, 10, ms(10_000)));
    net.assert_everyone_has(0, &orders);
}

/// The joiners start after node 0 has opened, and trade with it.
fn grown_while_trading() -> (Net, Vec<(Sequence, u128)>) {
    let (mut net, mut orders) = founded();
    sign(&mut net, SIX, &[Admit]);
    SIX.for_each(|node| net.start(node));
    net.run(ms(10_000));
    orders.extend(net.publish(0, 1, 10, ms(3000)));
    (net, orders)
}

#[test]
fn a_stray_at_the_two_lowest_ids_raises_no_doubt_while_others_remember_its_publisher() {
    for (end, replaced) in [(Remove, 3..10), (Revoke, 3..8)] {
        let (mut net, _) = grown_while_trading();
        split(&mut net, &[&[0, 1, 2], &Vec::from_iter(3..10)]);
        net.publish(0, 1, 10, ms(500));
        net.kill(0);
        sign(&mut net, SIX, &[end]);
        net.run(ms(4000));
        heal(&mut net);
        net.run(ms(10_000));
        for node in replaced {
            replace_disk(&mut net, node);
            net.run(ms(10_000));
            assert!((1..10).all(|node| net.core(node).health().caught_up), "{end:?}, disk {node}");
        }
    }
}

/// Nodes 1 and 2 add an order under the ended key, after these have replaced their disks. Says whether any node took it.
fn is_forgery_taken(end: Step, replaced: Range<usize>) -> bool {
    let (mut net, orders) = grown_while_trading();
    // The tape trusts that under a third of its clerks collude.
    net.set_roster(
        Roster::clone(&roster((0..10).map(member).collect(), Rules::default()))
            .with_clerks(net.roster.ids())
            .into(),
    );
    net.run(ms(2000));
    net.kill(0);
    sign(&mut net, SIX, &[end]);
    net.run(ms(4000));
    for node in replaced {
        replace_disk(&mut net, node);
        net.run(ms(8000));
    }
    net.assert_everyone_has(0, &orders);
    let previous = head(&mut net, 1);
    let forged = batch(&net, previous, previous.end, b"forged");
    (1..3).for_each(|node| forge(&mut net, node, forged.clone()));
    net.run(ms(20_000));
    (3..10).any(|node| net.handed_over(node, 0) != orders)
}

#[test]
fn two_false_founders_add_nothing_with_the_ended_key_while_others_remember_its_publisher() {
    assert!(!is_forgery_taken(Remove, 3..8) && !is_forgery_taken(Revoke, 3..8));
}

#[test]
fn two_false_founders_add_nothing_with_the_ended_key_once_nobody_remembers_its_publisher() {
    assert!(!is_forgery_taken(Revoke, 3..10));
}

#[test]
fn joiners_get_the_orders_of_one_of_two_founders() {
    let mut net = Net::new(6, 1);
    net.roster = roster((0..2).map(member).collect(), Rules::default());
    (0..2).for_each(|node| net.start(node));
    net.wait_until_open();
    let orders = net.publish(0, 3, 10, ms(500));
    net.kill(0);
    sign(&mut net, 2..6, &[Admit, Remove]);
    net.run(ms(4000));
    (2..6).for_each(|node| net.start(node));
    net.run(ms(15_000));
    net.assert_everyone_has(0, &orders);
}

#[test]
fn a_stray_at_the_two_lowest_ids_raises_no_doubt_though_every_other_disk_is_replaced() {
    for (members, earlier) in [(10, 0), (8, 0), (8, 3)] {
        for end in [Remove, Revoke] {
            let net = Net::new(members, 1);
            let mut net = net.started();
            net.publish(0, earlier, 10, ms(500));
            split(&mut net, &[&[0, 1, 2], &Vec::from_iter(3..members)]);
            net.publish(0, 1, 10, ms(500));
            net.kill(0);
            sign(&mut net, 4..members, &[end]);
            net.run(ms(4000));
            heal(&mut net);
            for node in 3..members {
                replace_disk(&mut net, node);
                net.run(ms(10_000));
                let are_caught_up = (1..members).all(|node| net.core(node).health().caught_up);
                assert!(are_caught_up, "{end:?} among {members} after {earlier}, disk {node}");
            }
        }
    }
}

#[test]
fn signed_joiners_that_restart_with_a_first_part_still_ask_for_the_rest() {
    for end in [Remove, Revoke] {
        let mut net = Net::new(20, 6);
        net.roster = roster((0..4).map(member).collect(), Rules::default());
        (0..4).for_each(|node| net.start(node));
        net.wait_until_open();
        let mut orders = net.publish(0, 3, 10, ms(500));
        split(&mut net, &[&[0, 1, 2]]);
        orders.extend(net.publish(0, 1, 10, ms(500)));
        net.kill(0);
        sign(&mut net, 4..20, &[Admit, end]);
        split(&mut net, &[&Vec::from_iter(3..20)]);
        net.run(ms(4000));
        (4..20).for_each(|node| net.start(node));
        net.run(ms(10_000));
        assert_eq!(net.handed_over(4, 0), orders[..3]);
        for node in 3..20 {
            let disk = net.core(node).store().records.clone();
            net.kill(node);
            net.nodes[node].disk = disk;
            net.start(node);
            net.run(ms(1000));
        }
        heal(&mut net);
        net.run(ms(20_000));
        net.assert_everyone_has(0, &orders);
    }
}

#[test]
fn a_stray_whose_holders_were_away_while_all_other_disks_were_replaced_raises_no_doubt() {
    let (mut net, orders) = grown_while_trading();
    split(&mut net, &[&[0, 1, 2], &Vec::from_iter(3..10)]);
    net.publish(0, 1, 10, ms(500));
    net.kill(0);
    sign(&mut net, SIX, &[Remove]);
    for node in 3..10 {
        replace_disk(&mut net, node);
        net.run(ms(8000));
        assert_eq!(net.handed_over(node, 0), orders);
        assert_eq!(net.core(node).health().caught_up, net.core(node).health().confirming);
    }
    heal(&mut net);
    net.run(ms(15_000));
    assert!((1..10).all(|node| net.core(node).health().caught_up));
}
