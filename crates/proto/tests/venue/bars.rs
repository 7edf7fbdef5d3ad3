//! A bar that only some nodes have, under a key that has since ended.

use evencast_proto::Record;
use evencast_proto::fork::Fork;
use evencast_types::{Roster, Rules};

use crate::ended_keys::{barring, tell_of, two_versions};
use crate::faults::{heal, split};
use crate::keys::revoke;
use crate::net::{Net, id, member, ms, roster};

/// The last node's log holds a proof as release 0.2.0 left it, and it has missed the roster that lifted the bar.
fn lift_a_bar_behind_a_nodes_back(nodes: usize) -> Net {
    // Four clerks could not bear both a revocation and an absence.
    let mut net = Net::new(nodes, 1).with_clerks(if nodes == 4 { 1..3 } else { 0..nodes }).started();
    let [one, other] = two_versions(&net).map(|batch| batch.receipt());
    let fork = Box::new(Fork::between(one, other).unwrap());
    net.kill(nodes - 1);
    net.nodes[nodes - 1].disk = vec![Record::Fork { fork, rewind_to: None }];
    revoke(&mut net);
    net.start(0);
    net.wait_until_open();
    net
}

#[test]
fn a_node_that_was_away_does_not_revive_a_bar_that_an_earlier_release_lifted() {
    for nodes in [4, 7] {
        let mut net = lift_a_bar_behind_a_nodes_back(nodes);
        let mut orders = net.publish(0, 1, 10, ms(500));
        let old = roster((0..nodes).map(member).collect(), Rules::default());
        let new = std::mem::replace(&mut net.roster, old);
        net.start(nodes - 1);
        net.run(ms(3000));
        net.set_roster(new);
        orders.extend(net.publish(0, 1, 10, ms(3000)));
        assert_eq!(barring(&mut net), 0);
        net.assert_everyone_has(0, &orders);
    }
}

#[test]
fn an_earlier_releases_bar_holds_while_its_key_does_and_then_outlasts_it() {
    let mut net = Net::new(4, 2);
    let [one, other] = two_versions(&net).map(|batch| batch.receipt());
    let fork = Box::new(Fork::between(one, other).unwrap());
    for node in 0..4 {
        net.nodes[node].disk = vec![Record::Fork { fork: fork.clone(), rewind_to: None }];
        net.start(node);
    }
    net.run(ms(3000));
    revoke(&mut net);
    net.start(0);
    net.run(ms(5000));
    assert_eq!(barring(&mut net), 4);
}

#[test]
fn a_thief_cannot_get_the_new_holder_barred_at_a_node_that_lacks_the_revocation() {
    for has_left in [false, true] {
        let mut net = Net::new(7, 3).started();
        let old = net.roster.clone();
        split(&mut net, &[&[0, 1, 2, 3, 4, 5], &[5, 6]]);
        revoke(&mut net);
        let now = net.clock(6);
        net.core(6).set_roster(now, old);
        let versions = two_versions(&net);
        tell_of(&mut net, &versions, 5, 6);
        net.run(ms(200));
        assert!(net.core(6).peer(id(0)).unwrap().barred);
        split(&mut net, &[&[0, 1, 2, 3, 4, 5]]);
        net.start(0);
        net.run(ms(4000));
        let mut orders = net.publish(0, 2, 10, ms(500));
        if has_left {
            net.kill(0);
            let rest = roster((1..7).map(member).collect(), Rules::default());
            net.roster = Roster::clone(&rest).with_retired_ids(vec![id(0)]).into();
        }
        net.set_roster(net.roster.clone());
        heal(&mut net);
        net.run(ms(10_000));
        if !has_left {
            orders.extend(net.publish(0, 1, 10, ms(500)));
            assert_eq!(barring(&mut net), 0);
        }
        net.assert_everyone_has(0, &orders);
    }
}

#[test]
fn two_batches_that_only_one_clerk_holds_bar_their_member_everywhere() {
    let mut net = Net::new(7, 3).started();
    let [one, mut other] = two_versions(&net).map(|batch| batch.receipt());
    let (real, now) = (Fork::between(one, other).unwrap(), net.clock(1));
    other.signature[0] ^= 1;
    for (fork, barred_at) in [(Fork::between(one, other).unwrap(), 0), (real, 7)] {
        net.core(1).handle_clerks_fork(now, &fork);
        net.run(ms(3000));
        assert_eq!(barring(&mut net), barred_at);
    }
}
