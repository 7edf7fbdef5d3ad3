//! A key of node 0 ends in a venue of four, and seven members then start at once.

use std::ops::Range;
use std::sync::Arc;

use evencast_proto::batch::Batch;
use evencast_proto::wire::{Closing, Frame, Piece};
use evencast_proto::{Conduct, Output, Production, Record};
use evencast_types::{Arrival, Departure, Ending, KeyEnd, KeySpan, Now, Roster, Rules, Sequence};

use crate::closings::{barring, tell_of, two_versions};
use crate::faults::{heal, replace_disk, split};
use crate::keys::NEW_KEY;
use crate::net::{Net, id, key, member, ms, roster};
use crate::withdrawals::{batch, head};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Revoke,
    Admit,
    Remove,
}
use Step::{Admit, Remove, Revoke};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Keeper {
    Signers,
    /// Those of release 0.3.0, in a venue that had no signers.
    Commands,
}

fn after(steps: &[Step], keeper: Keeper) -> Arc<Roster> {
    after_admitting(4..11, steps, keeper)
}

fn after_admitting(joiners: Range<usize>, steps: &[Step], keeper: Keeper) -> Arc<Roster> {
    let (mut members, mut departures): (Vec<_>, _) = ((0..4).map(member).collect(), Vec::new());
    let mut spans: Vec<_> = (0..4).map(|node| KeySpan::open(id(node), key(node).public(), 0)).collect();
    for (&step, number) in steps.iter().zip(1..) {
        if step == Admit {
            members.extend(joiners.clone().map(member));
            spans.extend(joiners.clone().map(|node| KeySpan::open(id(node), key(node).public(), number)));
            continue;
        }
        let cause = if step == Revoke { Ending::Replaced } else { Ending::Removed };
        spans.iter_mut().rfind(|it| it.member == id(0)).unwrap().end = Some(KeyEnd { roster: number, cause });
        let ended = (step == Revoke).then_some(members[0].keys[0]);
        departures.push(Departure { id: id(0), last_id: members.last().unwrap().id, key: ended });
        if step == Revoke {
            members[0].keys = vec![key(NEW_KEY).public()];
            spans.push(KeySpan::open(id(0), key(NEW_KEY).public(), number));
        } else {
            members.remove(0);
        }
    }
    let plain = Roster::clone(&roster(members, Rules::default()))
        .with_retired_ids(Vec::from_iter(steps.contains(&Remove).then_some(id(0))));
    Arc::new(match keeper {
        Keeper::Signers => plain.with_history(steps.len() as u32, spans),
        Keeper::Commands => plain.with_departures(departures),
    })
}

fn founded(keeper: Keeper) -> (Net, Vec<(Sequence, u128)>) {
    founded_with(3, keeper)
}

fn founded_with(orders: usize, keeper: Keeper) -> (Net, Vec<(Sequence, u128)>) {
    founded_in(Net::new(11, 6), orders, keeper)
}

fn founded_in(mut net: Net, orders: usize, keeper: Keeper) -> (Net, Vec<(Sequence, u128)>) {
    net.roster = after(&[], keeper);
    (0..4).for_each(|node| net.start(node));
    net.wait_until_open();
    let orders = net.publish(0, orders, 10, ms(500));
    (net, orders)
}

/// The joiners start only after the last step.
fn grow(net: &mut Net, steps: &[Step], keeper: Keeper) {
    net.kill(0);
    for made in 1..=steps.len() {
        net.set_roster(after(&steps[..made], keeper));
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
    for keeper in [Keeper::Signers, Keeper::Commands] {
        for steps in [&[Revoke, Admit][..], &[Revoke, Admit, Remove], &[Revoke, Remove, Admit]] {
            let (mut net, orders) = founded(keeper);
            grow(&mut net, steps, keeper);
            net.assert_everyone_has(0, &orders);
            assert_eq!(are_caught_up(&mut net), [true; 7], "{steps:?} by {keeper:?}");
        }
    }
}

#[test]
fn joiners_that_were_signed_in_before_the_key_ended_get_its_orders() {
    for steps in [[Admit, Revoke], [Admit, Remove]] {
        let (mut net, orders) = founded(Keeper::Signers);
        grow(&mut net, &steps, Keeper::Signers);
        net.assert_everyone_has(0, &orders);
    }
}

/// The seven were listed before the key ended, and first run after the upgrade.
fn upgraded_with_joiners_that_never_ran(end: Step) -> (Net, Vec<(Sequence, u128)>) {
    let (mut net, orders) = founded(Keeper::Commands);
    grow(&mut net, &[Admit, end], Keeper::Commands);
    (net, orders)
}

#[test]
#[should_panic(expected = "open bug 21.4")]
fn joiners_that_an_earlier_release_listed_before_a_key_ended_get_its_orders() {
    let (net, orders) = upgraded_with_joiners_that_never_ran(Remove);
    assert!(net.handed_over(4, 0) == orders, "open bug 21.4");
}

/// Node 0 starts with its new key and a new disk. It may refuse orders, but must not open past the confirmed ones.
fn assert_a_new_disk_passes_over_none((mut net, orders): (Net, Vec<(Sequence, u128)>)) {
    net.nodes[0].secret = key(NEW_KEY);
    replace_disk(&mut net, 0);
    net.run(ms(20_000));
    assert!(net.core(0).health().refusal.is_some() || net.handed_over(0, 0) == orders, "open bug 21.4");
}

#[test]
#[should_panic(expected = "open bug 21.4")]
fn those_joiners_let_no_new_disk_open_past_the_orders() {
    assert_a_new_disk_passes_over_none(upgraded_with_joiners_that_never_ran(Revoke));
}

#[test]
#[should_panic(expected = "open bug 21.4")]
fn nor_do_fewer_of_them_past_an_order_that_a_founder_missed() {
    assert_a_new_disk_passes_over_none(grow_past_a_missed_order(Revoke, Keeper::Commands, 3));
}

#[test]
fn a_departure_that_says_who_ran_gives_those_joiners_the_orders() {
    for end in [Revoke, Remove] {
        let (mut net, orders) = upgraded_with_joiners_that_never_ran(end);
        net.set_roster(after(&[end, Admit], Keeper::Commands));
        net.run(ms(10_000));
        net.assert_everyone_has(0, &orders);
        assert_eq!(are_caught_up(&mut net), [true; 7]);
    }
}

/// Names this batch as the closing, and gives it in answer to every fetch.
struct Forger(Batch);

impl Conduct<Production> for Forger {
    fn filter(&mut self, _: Now, mut output: Output<Production>, out: &mut Vec<Output<Production>>) {
        if let Output::Frames { frames, .. } = &mut output {
            let receipt = self.0.receipt();
            match Frame::decode(&mut &frames[..]) {
                Some(Frame::Repair { .. }) => {
                    *frames = Frame::Repair { piece: Piece::cut(&self.0).next().unwrap() }.to_bytes();
                }
                Some(Frame::Closing { closing }) => {
                    let (place, signature) = (receipt.place(), receipt.signature);
                    *frames = Frame::Closing { closing: Closing { place, signature, ..closing } }.to_bytes();
                }
                _ => {}
            }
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
    let (mut net, mut orders) = founded_in(Net::new(11, seed), 3, Keeper::Signers);
    grow(&mut net, &[Revoke, Admit], Keeper::Signers);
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
    for keeper in [Keeper::Signers, Keeper::Commands] {
        let (mut net, orders) = founded(keeper);
        let versions = two_versions(&net);
        tell_of(&mut net, &versions, 1, 2);
        net.run(ms(4000));
        grow(&mut net, &[Revoke, Admit], keeper);
        net.run(ms(10_000));
        net.assert_everyone_has(0, &orders);
        net.nodes[0].secret = key(NEW_KEY);
        net.start(0);
        net.run(ms(10_000));
        assert_eq!(barring(&mut net), 11, "{keeper:?}");
    }
}

#[test]
fn a_new_holder_that_starts_on_a_new_disk_with_the_joiners_builds_on_the_confirmed_orders() {
    for keeper in [Keeper::Signers, Keeper::Commands] {
        let (mut net, mut orders) = founded(keeper);
        net.kill(0);
        net.set_roster(after(&[Revoke, Admit], keeper));
        net.nodes[0].secret = key(NEW_KEY);
        replace_disk(&mut net, 0);
        (4..11).for_each(|node| net.start(node));
        net.wait_until_open();
        orders.extend(net.publish(0, 1, 10, ms(10_000)));
        net.assert_everyone_has(0, &orders);
    }
}

#[test]
fn a_new_holder_builds_on_the_orders_of_a_key_that_ended_after_the_joiners_were_listed() {
    for keeps_its_disk in [false, true] {
        let (mut net, mut orders) = founded(Keeper::Signers);
        grow(&mut net, &[Admit, Revoke], Keeper::Signers);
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
    let (mut net, mut orders) = founded(Keeper::Signers);
    split(&mut net, &[&[0, 1, 2]]);
    orders.extend(net.publish(0, 1, 10, ms(500)));
    net.kill(0);
    split(&mut net, &[&Vec::from_iter(3..11)]);
    grow(&mut net, &[Admit, Remove], Keeper::Signers);
    assert_eq!(net.handed_over(4, 0), orders[..3]);
    heal(&mut net);
    net.run(ms(20_000));
    net.assert_everyone_has(0, &orders);
}

#[test]
fn departures_from_before_a_founding_still_name_the_elders() {
    for end in [Revoke, Remove] {
        let (mut net, orders) = founded(Keeper::Commands);
        net.kill(0);
        let listed = Roster::clone(&after(&[end, Admit], Keeper::Commands));
        let spans = listed.all_key_spans().to_vec();
        net.set_roster(listed.with_history(0, spans).into());
        net.run(ms(4000));
        (4..11).for_each(|node| net.start(node));
        net.run(ms(15_000));
        net.assert_everyone_has(0, &orders);
    }
}

#[test]
fn a_leavers_stray_at_the_lowest_id_keeps_nobody_from_being_caught_up() {
    let mut net = Net::new(5, 1).started();
    split(&mut net, &[&[0, 1]]);
    net.publish(0, 1, 10, ms(500));
    net.kill(0);
    let rest = Roster::clone(&roster((1..5).map(member).collect(), Rules::default()));
    let departure = Departure { id: id(0), last_id: id(4), key: None };
    net.set_roster(rest.with_retired_ids(vec![id(0)]).with_departures(vec![departure]).into());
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
fn grow_past_a_missed_order(end: Step, keeper: Keeper, earlier: usize) -> (Net, Vec<(Sequence, u128)>) {
    let (mut net, mut orders) = founded_with(earlier, keeper);
    net.kill(3);
    orders.extend(net.publish(0, 1, 10, ms(500)));
    assert!(net.core(0).confirmed() > orders[orders.len() - 1].0);
    net.kill(0);
    net.set_roster(after_admitting(SIX, &[Admit, end], keeper));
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
        let (mut net, orders) = grow_past_a_missed_order(end, Keeper::Signers, earlier);
        net.assert_everyone_has(0, &orders);
        assert!((1..10).all(|node| net.core(node).health().caught_up));
    }
}

fn assert_a_corrected_departure_brings_the_missed_order(end: Step) {
    for earlier in [3, 0] {
        let (mut net, orders) = grow_past_a_missed_order(end, Keeper::Commands, earlier);
        net.set_roster(after_admitting(SIX, &[end, Admit], Keeper::Commands));
        net.run(ms(10_000));
        assert!((1..10).all(|node| net.handed_over(node, 0) == orders), "open bug 21.4");
        assert!((1..10).all(|node| net.core(node).health().caught_up));
    }
}

#[test]
fn a_departure_that_says_who_ran_brings_a_revoked_keys_order_that_a_founder_missed() {
    assert_a_corrected_departure_brings_the_missed_order(Revoke);
}

#[test]
#[should_panic(expected = "open bug 21.4")]
fn a_departure_that_says_who_ran_brings_a_leavers_order_that_a_founder_missed() {
    assert_a_corrected_departure_brings_the_missed_order(Remove);
}

#[test]
fn no_new_disk_opens_past_a_confirmed_order_that_a_founder_missed() {
    let (mut net, mut orders) = grow_past_a_missed_order(Revoke, Keeper::Signers, 3);
    net.nodes[0].secret = key(NEW_KEY);
    replace_disk(&mut net, 0);
    net.wait_until_open();
    orders.extend(net.publish(0, 1, 10, ms(10_000)));
    net.assert_everyone_has(0, &orders);
}

/// The joiners start after node 0 has opened, and trade with it.
fn grown_while_trading(keeper: Keeper) -> (Net, Vec<(Sequence, u128)>) {
    let (mut net, mut orders) = founded(keeper);
    net.set_roster(after_admitting(SIX, &[Admit], keeper));
    SIX.for_each(|node| net.start(node));
    net.run(ms(10_000));
    orders.extend(net.publish(0, 1, 10, ms(3000)));
    (net, orders)
}

#[test]
fn a_stray_at_the_two_lowest_ids_raises_no_doubt_while_others_remember_its_publisher() {
    for (end, replaced) in [(Remove, 3..10), (Revoke, 3..8)] {
        let (mut net, _) = grown_while_trading(Keeper::Commands);
        split(&mut net, &[&[0, 1, 2], &Vec::from_iter(3..10)]);
        net.publish(0, 1, 10, ms(500));
        net.kill(0);
        net.set_roster(after_admitting(SIX, &[Admit, end], Keeper::Commands));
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
    let (mut net, orders) = grown_while_trading(Keeper::Signers);
    net.kill(0);
    net.set_roster(after_admitting(SIX, &[Admit, end], Keeper::Signers));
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
#[should_panic(expected = "open bug 34.3")]
fn two_false_founders_add_nothing_with_the_ended_key_once_nobody_remembers_its_publisher() {
    assert!(!is_forgery_taken(Revoke, 3..10), "open bug 34.3");
}

#[test]
fn joiners_get_the_orders_of_one_of_two_founders() {
    let mut net = Net::new(6, 1);
    net.roster = roster((0..2).map(member).collect(), Rules::default());
    (0..2).for_each(|node| net.start(node));
    net.wait_until_open();
    let orders = net.publish(0, 3, 10, ms(500));
    net.kill(0);
    let span = |node| KeySpan {
        end: (node == 0).then_some(KeyEnd { roster: 2, cause: Ending::Removed }),
        ..KeySpan::open(id(node), key(node).public(), u32::from(node > 1))
    };
    let rest = Roster::clone(&roster((1..6).map(member).collect(), Rules::default()));
    net.set_roster(rest.with_retired_ids(vec![id(0)]).with_history(2, (0..6).map(span).collect()).into());
    net.run(ms(4000));
    (2..6).for_each(|node| net.start(node));
    net.run(ms(15_000));
    net.assert_everyone_has(0, &orders);
}

#[test]
fn a_stray_at_the_two_lowest_ids_raises_no_doubt_though_every_other_disk_is_replaced() {
    for (members, earlier) in [(10, 0), (8, 0), (8, 3)] {
        for end in [Remove, Revoke] {
            let mut net = Net::new(members, 1);
            net.roster = after_admitting(4..members, &[Admit], Keeper::Commands);
            let mut net = net.started();
            net.publish(0, earlier, 10, ms(500));
            split(&mut net, &[&[0, 1, 2], &Vec::from_iter(3..members)]);
            net.publish(0, 1, 10, ms(500));
            net.kill(0);
            net.set_roster(after_admitting(4..members, &[Admit, end], Keeper::Commands));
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
        net.roster = after(&[], Keeper::Signers);
        (0..4).for_each(|node| net.start(node));
        net.wait_until_open();
        let mut orders = net.publish(0, 3, 10, ms(500));
        split(&mut net, &[&[0, 1, 2]]);
        orders.extend(net.publish(0, 1, 10, ms(500)));
        net.kill(0);
        net.set_roster(after_admitting(4..20, &[Admit, end], Keeper::Signers));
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
    let (mut net, _) = grown_while_trading(Keeper::Commands);
    split(&mut net, &[&[0, 1, 2], &Vec::from_iter(3..10)]);
    net.publish(0, 1, 10, ms(500));
    net.kill(0);
    net.set_roster(after_admitting(SIX, &[Admit, Remove], Keeper::Commands));
    for node in 3..10 {
        replace_disk(&mut net, node);
        net.run(ms(8000));
        assert!(net.core(node).health().caught_up);
    }
    heal(&mut net);
    net.run(ms(15_000));
    assert!((1..10).all(|node| net.core(node).health().caught_up));
}
