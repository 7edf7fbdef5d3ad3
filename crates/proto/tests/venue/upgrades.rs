//! A venue whose logs are from before the tape goes on with every order that was confirmed.

use std::sync::Arc;

use evencast_proto::{Record, Store, Word};
use evencast_types::{Refusal, Roster, Rules, Sequence};

use crate::ended_keys::{barring, tell_of, two_versions};
use crate::faults::{heal, replace_disk, split};
use crate::keys::{NEW_KEY, revoke, with_keys};
use crate::net::{Net, id, key, member, ms, roster};
use crate::strays::confirm_past_a_stray;

type Orders = Vec<(Sequence, u128)>;

/// Stops the venue, and leaves it its logs and a roster with no history.
pub fn stop_and_forget_the_tape(net: &mut Net, roster: Arc<Roster>) {
    net.run(ms(600));
    (0..net.nodes.len()).for_each(|node| net.kill(node));
    (net.tape, net.newest_roster, net.roster) = (None, None, roster);
    heal(net);
}

pub fn without_node_0(members: usize) -> Arc<Roster> {
    Roster::clone(&roster((1..members).map(member).collect(), Rules::default()))
        .with_retired_ids(vec![id(0)])
        .into()
}

fn standing(net: &mut Net, node: usize) -> Orders {
    let mut orders = Vec::new();
    let _ = net.core(node).store().read(id(0), Sequence::ZERO, &mut |batch| {
        orders.extend(batch.orders().map(|it| (it.sequence, it.id.0)));
        std::ops::ControlFlow::Continue(())
    });
    orders
}

fn taped(net: &mut Net) -> usize {
    net.tape().blocks_from(0).flat_map(|(_, batches)| batches).map(|it| it.batch.orders().count()).sum()
}

#[test]
fn old_orders_stay_off_the_tape_and_a_retry_of_one_gets_its_number() {
    for (nodes, loses_disk) in [(1, false), (3, false), (3, true), (7, true)] {
        let mut net = Net::new(nodes, 1).started();
        let (mut orders, same) = (net.publish(0, 20, 10, ms(50)), net.roster.clone());
        stop_and_forget_the_tape(&mut net, same);
        net.nodes[0].disk.retain(|_| !loses_disk);
        let mut net = net.started();
        assert_eq!(net.retry(0, orders[7].1, &[orders[7].1 as u8; 10]), Ok(orders[7].0));
        orders.extend(net.publish(0, 1, 10, ms(1000)));
        net.assert_everyone_has(0, &orders);
        assert_eq!(taped(&mut net), 1);
    }
}

#[test]
fn a_new_disk_builds_on_its_chain_though_every_log_has_wrapped() {
    for nodes in [3, 4, 7] {
        let mut net = Net::new(nodes, 2).started();
        let (mut orders, new_key) = (net.publish(0, 20, 10, ms(50)), with_keys(&net, &[NEW_KEY]));
        stop_and_forget_the_tape(&mut net, new_key);
        net.nodes[0].secret = key(NEW_KEY);
        replace_disk(&mut net, 0);
        (1..nodes).for_each(|node| net.start(node));
        net.wrap_logs(1..nodes, 5);
        net.wait_until_open();
        orders.extend(net.publish(0, 1, 10, ms(1000)));
        assert!((0..nodes).all(|node| standing(&mut net, node) == orders[15..]), "{nodes}");
    }
}

#[test]
fn a_node_that_was_behind_and_a_new_disk_get_the_orders_of_a_member_that_never_returns() {
    for (nodes, has_left) in [(4, true), (4, false), (8, true), (8, false)] {
        let mut net = Net::new(nodes, 3).started();
        let mut orders = net.publish(0, 10, 10, ms(100));
        net.kill(1);
        orders.extend(net.publish(0, 10, 10, ms(100)));
        let roster = if has_left { without_node_0(nodes) } else { with_keys(&net, &[NEW_KEY]) };
        stop_and_forget_the_tape(&mut net, roster);
        (1..nodes).for_each(|node| net.start(node));
        net.wait_until_open();
        replace_disk(&mut net, 2);
        net.wait_until_open();
        assert!((1..nodes).all(|node| standing(&mut net, node) == orders), "{nodes}, {has_left}");
        assert_eq!(taped(&mut net), 0);
    }
}

#[test]
fn a_clerk_that_missed_an_abandonment_cannot_undo_it() {
    let (mut net, last) = confirm_past_a_stray(4, 1);
    let stray = net.handed_over(1, 0)[1];
    // Of the three clerks that are left, one is a third.
    stop_and_forget_the_tape(&mut net, without_node_0(4));
    (1..4).for_each(|node| net.start(node));
    net.wait_until_open();
    for node in 1..4 {
        let orders = standing(&mut net, node);
        assert!(orders.len() == 2 && orders[1] == last && !orders.contains(&stray), "at node {node}");
    }
}

#[test]
fn accepted_orders_that_no_peer_had_at_the_stop_are_kept() {
    for changes_key in [false, true] {
        let mut net = Net::new(5, 4).started();
        let mut orders = net.publish(0, 3, 10, ms(500));
        split(&mut net, &[&[1, 2, 3, 4]]);
        orders.extend(net.publish(0, 3, 10, ms(50)));
        let holder = if changes_key { NEW_KEY } else { 0 };
        let roster = with_keys(&net, &[holder]);
        stop_and_forget_the_tape(&mut net, roster);
        net.nodes[0].secret = key(holder);
        let mut net = net.started();
        orders.extend(net.publish(0, 1, 10, ms(1000)));
        net.assert_everyone_has(0, &orders);
    }
}

#[test]
fn a_bar_under_an_ended_key_gets_on_the_tape_and_takes_no_order_with_it() {
    let mut net = Net::new(5, 5).started();
    let (orders, versions) = (net.publish(0, 3, 10, ms(500)), two_versions(&net));
    tell_of(&mut net, &versions, 1, 2);
    net.run(ms(4000));
    revoke(&mut net);
    let roster = with_keys(&net, &[NEW_KEY]);
    stop_and_forget_the_tape(&mut net, roster);
    for node in 1..5 {
        net.nodes[node].disk.push(Record::Word(Word { publisher: id(0), bars: true, ..Word::default() }));
        net.start(node);
    }
    net.wait_until_open();
    for node in 0..5 {
        replace_disk(&mut net, node);
        net.run(ms(3000));
    }
    assert_eq!((barring(&mut net), net.submit(0, 7, b"again")), (5, Err(Refusal::Barred)));
    assert!((0..5).all(|node| standing(&mut net, node) == orders));
}

/// Seven members were listed before node 0's key ended, and first run after the upgrade. Then node 0 starts on a new disk.
fn upgrade_with_members_that_never_ran(has_left: bool) -> bool {
    let mut net = Net::new(11, 6);
    net.roster = roster((0..4).map(member).collect(), Rules::default());
    (0..4).for_each(|node| net.start(node));
    net.wait_until_open();
    let orders = net.publish(0, 3, 10, ms(500));
    let roster =
        Arc::unwrap_or_clone(if has_left { without_node_0(11) } else { with_keys(&net, &[NEW_KEY]) });
    stop_and_forget_the_tape(&mut net, roster.with_clerks(&[1, 2, 3].map(id)).into());
    (net.nodes[0].secret, net.nodes[0].disk) = (key(NEW_KEY), Vec::new());
    let members = usize::from(has_left)..11;
    members.clone().for_each(|node| net.start(node));
    net.run(ms(30_000));
    members.into_iter().all(|node| standing(&mut net, node) == orders)
}

#[test]
fn members_that_never_ran_get_an_ended_keys_orders_if_those_that_did_are_the_clerks() {
    assert!(upgrade_with_members_that_never_ran(true) && upgrade_with_members_that_never_ran(false));
}

#[test]
fn an_order_that_two_thirds_of_the_peers_took_after_the_clerks_had_stopped_stays_off_the_tape() {
    let mut net = Net::new(13, 4).with_clerks(1..5).started();
    let (mut orders, same) = (net.publish(0, 3, 10, ms(500)), net.roster.clone());
    (1..5).for_each(|node| net.kill(node));
    orders.extend(net.publish(0, 1, 10, ms(50)));
    stop_and_forget_the_tape(&mut net, same);
    (1..5).for_each(|node| net.start(node));
    net.wait_until_open();
    [0].into_iter().chain(5..13).for_each(|node| net.start(node));
    net.wait_until_open();
    net.run(ms(1000));
    assert_eq!((standing(&mut net, 1), taped(&mut net)), (orders, 0));
}
