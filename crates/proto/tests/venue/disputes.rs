//! One number is given two meanings, and a node gets the one that is not final.

use evencast_proto::batch::{Batch, Draft, Header, Place};
use evencast_proto::{Production, Record, Store};
use evencast_types::{OrderId, Roster, Rules, Sequence};

use crate::ended_keys::{barring, tell_of, two_versions};
use crate::faults::{heal, replace_disk, split};
use crate::keys::revoke;
use crate::net::{Net, id, key, member, ms, roster};
use crate::withdrawals::{batch, head, send_copy};

type Orders = Vec<(Sequence, u128)>;

/// The orders in the chain as it now is.
pub fn standing(net: &mut Net, node: usize) -> Orders {
    let mut orders = Vec::new();
    let mut visit = |batch: Batch| {
        orders.extend(batch.orders().map(|order| (order.sequence, order.id.0)));
        std::ops::ControlFlow::Continue(())
    };
    net.core(node).store().read(id(0), Sequence::ZERO, &mut visit).unwrap();
    orders
}

/// Without those that only mark where a closed chain ends. One that withdraws a batch names that batch's end.
pub fn rewinds(net: &Net, node: usize) -> usize {
    let is_mark = |it: &Record| matches!(it, Record::Rewind { refused, .. } if refused.end == Sequence::MAX);
    net.records(node).iter().filter(|it| it.rewinds_to().is_some() && !is_mark(it)).count()
}

/// Gives `nodes` so many batches after `previous`, of which the first jumps by `jump`.
fn branch(net: &mut Net, nodes: &[usize], mut previous: Place, mut jump: u64, count: usize, order: &[u8]) {
    for _ in 0..count {
        let other = batch(net, previous, previous.end + std::mem::take(&mut jump), order);
        nodes.iter().for_each(|&node| send_copy(net, node, &other));
        previous = other.receipt().place();
        net.run(ms(1));
    }
    net.run(ms(200));
}

/// Node 6 is cut off with another version, while the others confirm the orders that are returned.
fn mislead_node_6(confirmed: usize, others: usize, jump: u64) -> (Net, Orders) {
    let mut net = Net::new(7, 7).started();
    let mut orders = net.publish(0, 30, 10, ms(20));
    net.run(ms(500));
    split(&mut net, &[&[0, 1, 2, 3, 4, 5]]);
    orders.extend(net.publish(0, confirmed, 10, ms(20)));
    net.run(ms(500));
    assert!(net.core(0).confirmed() > orders[orders.len() - 1].0);
    net.passes = Box::new(|from, to| (from, to) == (0, 6));
    let previous = head(&mut net, 6);
    branch(&mut net, &[6], previous, jump, others, b"other");
    assert_eq!(standing(&mut net, 6).len(), 30 + others);
    net.kill(0);
    (net, orders)
}

const SHAPES: [(usize, usize, u64); 6] =
    [(1, 1, 0), (1, 40, 0), (40, 1, 0), (40, 25, 0), (40, 10, 5), (8, 10, 5)];

#[test]
fn a_late_node_that_was_given_another_order_of_the_same_number_gets_the_confirmed_one() {
    for (confirmed, others, jump) in SHAPES {
        let (mut net, orders) = mislead_node_6(confirmed, others, jump);
        heal(&mut net);
        net.run(ms(10_000));
        assert!((1..7).all(|node| standing(&mut net, node) == orders), "{confirmed}, {others}, {jump}");
        assert_eq!((1..7).map(|node| rewinds(&net, node).min(1)).collect::<Vec<_>>(), [0, 0, 0, 0, 0, 1]);
        assert!(net.records(6).iter().filter_map(Record::rewinds_to).all(|end| end > orders[29].0));
        net.nodes[6].disk = net.core(6).store().records.clone();
        let was_barred = net.core(6).peer(id(0)).unwrap().barred;
        net.kill(6);
        net.start(6);
        assert!(net.core(6).peer(id(0)).unwrap().barred && was_barred);
    }
}

#[test]
fn a_thiefs_version_gives_way_to_the_confirmed_one_after_the_revocation() {
    for (confirmed, others, jump) in SHAPES {
        let (mut net, mut orders) = mislead_node_6(confirmed, others, jump);
        split(&mut net, &[&[0, 1, 2, 3, 4, 5]]);
        revoke(&mut net);
        net.start(0);
        net.run(ms(4000));
        orders.extend(net.publish(0, 1, 10, ms(500)));
        heal(&mut net);
        net.run(ms(15_000));
        orders.extend(net.publish(0, 1, 10, ms(500)));
        assert!((0..7).all(|node| standing(&mut net, node) == orders), "{confirmed}, {others}, {jump}");
    }
}

#[test]
fn an_even_split_ends_with_one_version_and_the_fetches_die_down() {
    let mut net = Net::new(7, 8).started();
    net.publish(0, 3, 10, ms(300));
    net.passes = Box::new(|from, _| from == 0);
    let previous = head(&mut net, 1);
    branch(&mut net, &[1, 2, 3], previous, 0, 5, b"buy");
    branch(&mut net, &[4, 5, 6], previous, 0, 2, b"not");
    net.kill(0);
    heal(&mut net);
    net.run(ms(70_000));
    let before = net.core(4).counters().fetches_sent;
    net.run(ms(50_000));
    assert!(net.core(4).counters().fetches_sent - before < 30);
    assert!((2..7).all(|node| standing(&mut net, node) == standing(&mut net, 1)));
}

#[test]
fn a_barred_members_confirmed_order_is_fetched_by_nodes_that_had_the_proof_first() {
    let mut net = Net::new(7, 9).started();
    split(&mut net, &[&[0, 1, 2, 3, 4]]);
    let orders = net.publish(0, 1, 10, ms(600));
    assert!(net.core(0).confirmed() > orders[0].0);
    split(&mut net, &[&[1, 2, 3, 5, 6]]);
    let versions = two_versions(&net);
    [5, 6].into_iter().for_each(|node| tell_of(&mut net, &versions, 1, node));
    net.kill(0);
    net.run(ms(5000));
    heal(&mut net);
    net.run(ms(20_000));
    net.assert_everyone_has(0, &orders);
}

fn remove(net: &mut Net, leaver: usize) {
    net.kill(leaver);
    let rest = roster((0..7).filter(|&node| node != leaver).map(member).collect(), Rules::default());
    net.set_roster(Roster::clone(&rest).with_retired_ids(vec![id(leaver)]).into());
}

#[test]
fn versions_that_part_at_an_opening_and_meet_farther_on_get_their_publisher_barred() {
    // The false version opens above the true one or below it.
    for (true_jump, false_jump) in [(5, 20), (20, 5)] {
        let mut net = Net::new(7, 10).started();
        net.publish(0, 1, 10, ms(500));
        net.passes = Box::new(|from, _| from == 0);
        let previous = head(&mut net, 6);
        branch(&mut net, &[6], previous, false_jump, 60, b"other");
        branch(&mut net, &[1, 2, 3, 4, 5], previous, true_jump, 30, b"true");
        let previous = head(&mut net, 1);
        branch(&mut net, &[1, 2, 3, 4, 5], previous, 1000, 1, b"true");
        net.kill(0);
        heal(&mut net);
        net.run(ms(20_000));
        net.start(0);
        net.run(ms(5000));
        assert_eq!(barring(&mut net), 7, "{true_jump}, {false_jump}");
        assert_eq!(standing(&mut net, 6), standing(&mut net, 1));
    }
}

#[test]
fn new_disks_stand_by_a_leavers_orders_against_another_version() {
    let (mut net, orders) = mislead_node_6(5, 5, 0);
    split(&mut net, &[&[1, 2, 3, 4, 5]]);
    remove(&mut net, 0);
    for node in [1, 2, 3] {
        net.run(ms(5000));
        replace_disk(&mut net, node);
    }
    net.run(ms(5000));
    heal(&mut net);
    net.run(ms(20_000));
    assert!((1..7).all(|node| standing(&mut net, node) == orders));
}

/// The last `misled` nodes are given another version than the rest, and the publisher is barred.
fn split_and_barred(misled: usize) -> (Net, Orders) {
    let mut net = Net::new(7, 11).started();
    let common = net.publish(0, 3, 10, ms(300));
    net.passes = Box::new(|from, _| from == 0);
    let previous = head(&mut net, 1);
    branch(&mut net, &Vec::from_iter(1..7 - misled), previous, 0, 40, b"true");
    branch(&mut net, &Vec::from_iter(7 - misled..7), previous, 0, 30, b"other");
    net.kill(0);
    net.kill(1);
    heal(&mut net);
    net.run(ms(5000));
    assert!((2..7).all(|node| net.core(node).peer(id(0)).unwrap().barred));
    (net, common)
}

#[test]
fn the_version_that_two_thirds_had_prevails_though_one_of_them_loses_its_disk_or_leaves() {
    for leaves in [false, true] {
        let (mut net, _) = split_and_barred(2);
        let orders = standing(&mut net, 2);
        if leaves {
            remove(&mut net, 1)
        } else {
            replace_disk(&mut net, 1)
        }
        net.run(ms(40_000));
        assert!((1 + usize::from(leaves)..7).all(|node| standing(&mut net, node) == orders), "{leaves}");
    }
}

#[test]
fn a_new_disk_gets_the_same_chain_as_the_others_after_an_even_split() {
    let (mut net, common) = split_and_barred(3);
    replace_disk(&mut net, 6);
    net.run(ms(40_000));
    let orders = standing(&mut net, 6);
    assert!(orders.starts_with(&common) && (2..6).all(|node| standing(&mut net, node) == orders));
}

/// 203.1.
#[test]
fn a_batch_behind_a_made_up_hole_hides_no_other_with_its_end_and_proves_a_fork_with_it() {
    for is_empty in [true, false] {
        let mut net = Net::new(7, 7).started();
        net.publish(0, 1, 10, ms(1000));
        let last = head(&mut net, 6);
        let plain = batch(&net, last, last.end + 1, b"plain");
        let (end, mut draft) = (plain.header().end(), Draft::default());
        if !is_empty {
            draft.push(OrderId(1), b"rival");
        }
        let previous = Place { end: end - 1, hash: [7; 32] };
        let header = Header { previous, first: end - u64::from(!is_empty), ..*plain.header() };
        let rival = draft.sign::<Production>(header, &key(0), "test");
        [rival, plain.clone()].iter().for_each(|it| send_copy(&mut net, 6, it));
        net.run(ms(300));
        assert_eq!(head(&mut net, 6) == plain.place(), is_empty);
        assert_eq!(net.core(6).peer(id(0)).unwrap().barred, !is_empty);
    }
}
