//! A node with a new or old disk may start on a roster that the venue has left behind.

use std::sync::Arc;

use evencast_proto::{Closure, Final, FinalPlace, Store};
use evencast_types::{Departure, Ending, KeyEnd, KeySpan, Member, Refusal, Roster, Rules};

use crate::faults::{heal, replace_disk, split};
use crate::net::{Net, id, key, member, ms, roster};

pub fn signed(number: u32, members: usize) -> Arc<Roster> {
    let spans = (0..members).map(|node| KeySpan::open(id(node), key(node).public(), 0)).collect();
    let unsigned = roster((0..members).map(member).collect(), Rules::default());
    Arc::new(Roster::clone(&unsigned).with_history(number, spans))
}

pub fn grown_to_seven(seed: u64) -> Net {
    let mut net = Net::new(7, seed);
    net.roster = signed(1, 7);
    net.started()
}

#[test]
fn a_new_disk_takes_no_order_on_the_founding_roster_and_then_finds_its_confirmed_ones() {
    let mut net = grown_to_seven(1);
    split(&mut net, &[&[0, 2, 3, 4, 5, 6]]);
    let mut orders = net.publish(0, 3, 10, ms(500));
    split(&mut net, &[&[0, 1], &[2, 3, 4, 5, 6]]);
    net.roster = signed(0, 2);
    replace_disk(&mut net, 0);
    net.run(ms(60_000));
    assert_eq!(net.submit(0, 1, b"order"), Err(Refusal::CatchingUp));
    net.set_roster(signed(1, 7));
    heal(&mut net);
    net.wait_until_open();
    orders.extend(net.publish(0, 1, 10, ms(2000)));
    net.assert_everyone_has(0, &orders);
}

#[test]
fn founders_that_all_have_new_disks_wait_while_later_members_call_them() {
    for founders in [1, 2] {
        let mut net = grown_to_seven(2);
        let mut orders = net.publish(0, 1, 10, ms(500));
        net.roster = signed(0, founders);
        (0..founders).for_each(|node| replace_disk(&mut net, node));
        for _ in 0..600 {
            net.run(ms(100));
            assert_eq!(net.submit(0, 1, b"order"), Err(Refusal::CatchingUp));
        }
        assert!(
            founders > 1 || !net.core(0).health().roster_agreed,
            "only a lone member listens for strangers"
        );
        net.set_roster(signed(1, 7));
        net.wait_until_open();
        orders.extend(net.publish(0, 1, 10, ms(2000)));
        net.assert_everyone_has(0, &orders);
    }
}

#[test]
fn a_new_disk_whose_file_lists_it_alone_waits_while_the_other_members_call_it() {
    let mut net = Net::new(4, 7).started();
    let mut orders = net.publish(0, 1, 10, ms(500));
    let whole = std::mem::replace(&mut net.roster, roster(vec![member(0)], Rules::default()));
    replace_disk(&mut net, 0);
    for _ in 0..600 {
        net.run(ms(100));
        assert_eq!(net.submit(0, 1, b"order"), Err(Refusal::CatchingUp));
    }
    net.set_roster(whole);
    net.wait_until_open();
    orders.extend(net.publish(0, 1, 10, ms(2000)));
    net.assert_everyone_has(0, &orders);
}

#[test]
fn a_sole_founder_starts_and_stops_taking_orders_once_it_has_proof_of_later_members() {
    let mut net = Net::new(3, 3);
    net.roster = signed(0, 1);
    net.start(0);
    net.wait_until_open();
    net.roster = signed(1, 3);
    net.start(1);
    net.run(ms(1000));
    assert!(net.submit(0, 2, b"order").is_ok(), "anybody could have sent those datagrams");
    net.core(0).handle_signed_roster(1);
    assert_eq!(net.submit(0, 1, b"order"), Err(Refusal::CatchingUp));
}

#[test]
fn strangers_do_not_hold_up_a_new_disk_whose_peers_are_sure_of_the_roster() {
    let mut net = Net::new(5, 4);
    net.roster = signed(0, 4);
    (0..4).for_each(|node| net.start(node));
    net.wait_until_open();
    replace_disk(&mut net, 0);
    net.roster = signed(1, 5);
    net.start(4);
    net.run(ms(2000));
    assert_eq!(net.core(0).health().refusal, None);
}

#[test]
fn other_rules_or_addresses_are_another_roster_until_its_holder_stops() {
    let moved = Member { address: member(9).address, ..member(2) };
    for other in [
        roster((0..4).map(member).collect(), Rules { max_orders_per_s: 7, ..Rules::default() }),
        roster(vec![member(0), member(1), moved, member(3)], Rules::default()),
    ] {
        let mut net = Net::new(4, 5).started();
        net.passes = Box::new(|_, to| to < 4);
        let now = net.clock(3);
        net.core(3).set_roster(now, other);
        net.run(ms(3000));
        assert!(!net.core(3).health().roster_agreed && !net.core(0).health().roster_agreed);
        net.kill(3);
        net.run(ms(4000));
        assert!(net.core(0).health().roster_agreed && net.core(0).health().caught_up);
    }
}

#[test]
fn members_that_are_admitted_together_get_the_orders_of_one_that_left_before() {
    let history = |number: u32, members: usize| {
        let span = |node: usize| KeySpan {
            end: (node == 0).then_some(KeyEnd { roster: 1, cause: Ending::Removed }),
            ..KeySpan::open(id(node), key(node).public(), if node < 4 { 0 } else { 2 })
        };
        let present = Roster::clone(&roster((1..members).map(member).collect(), Rules::default()));
        Arc::new(present.with_retired_ids(vec![id(0)]).with_history(number, (0..members).map(span).collect()))
    };
    assert_joiners_get_a_leavers_orders(signed(0, 4), history);
}

#[test]
fn joiners_get_a_leavers_orders_in_a_venue_with_no_signers() {
    assert_joiners_get_a_leavers_orders(
        roster((0..4).map(member).collect(), Rules::default()),
        |_, members| {
            let present = Roster::clone(&roster((1..members).map(member).collect(), Rules::default()));
            let departures = vec![Departure { id: id(0), last_id: id(3), key: None }];
            Arc::new(present.with_retired_ids(vec![id(0)]).with_departures(departures))
        },
    );
}

/// `history` gives the roster with a number, and with the members from 1 up to a bound.
fn assert_joiners_get_a_leavers_orders(founding: Arc<Roster>, history: impl Fn(u32, usize) -> Arc<Roster>) {
    let mut net = Net::new(11, 6);
    net.roster = founding;
    (0..4).for_each(|node| net.start(node));
    net.wait_until_open();
    let orders = net.publish(0, 3, 10, ms(500));
    net.kill(0);
    net.set_roster(history(1, 4));
    net.run(ms(5000));
    net.set_roster(history(2, 11));
    (4..11).for_each(|node| net.start(node));
    net.run(ms(10_000));
    net.assert_everyone_has(0, &orders);
}

#[test]
#[should_panic(expected = "limit 4.4")]
fn a_revocation_withdraws_what_a_thief_had_published() {
    let mut net = Net::new(5, 8).started();
    // The thief runs the member's key on a disk of its own.
    replace_disk(&mut net, 0);
    net.wait_until_open();
    let stolen = net.publish(0, 1, 10, ms(1000))[0];
    crate::keys::revoke(&mut net);
    replace_disk(&mut net, 0);
    net.wait_until_open();
    net.run(ms(5000));
    assert!(net.core(1).store().jump_over(id(0), stolen.0 + 1).is_some(), "limit 4.4");
}

#[test]
fn an_older_block_does_not_move_the_end_of_a_chain_that_waits_for_a_roster() {
    let mut net = Net::new(4, 9).started();
    let links = [(); 2].map(|()| {
        net.publish(0, 1, 10, ms(1000));
        FinalPlace { publisher: id(0), place: net.core(1).store().head(id(0)), batch: None }
    });
    net.kill(1);
    net.nodes[1].disk = net.core(2).store().records.clone();
    net.start(1);
    let ([earlier, last], now) = (links, net.clock(1));
    let (end, closed) = (last.place, vec![(id(0), Closure::Left)]);
    let news = |links, closed| Final { roster: 1, blocks: 1, links, closed, seams: Vec::new() };
    // A node that is far behind hears of the tape's end before the blocks that lead there.
    net.core(1).handle_final(now, &news(vec![last], closed));
    net.core(1).handle_final(now, &news(vec![earlier], Vec::new()));
    net.set_roster(roster((1..4).map(member).collect(), Rules::default()));
    net.core(1).handle_final(now, &news(Vec::new(), Vec::new()));
    assert_eq!(net.core(1).store().head(id(0)), end);
}
