//! What a reader needs of a chain's numbers and instants.

use evencast_proto::jumps::Jump;
use evencast_proto::wire::{Fetched, Frame};
use evencast_proto::{Conduct, Output, Production, Record, Store};
use evencast_types::{Now, Rules};

use crate::faults::{heal, replace_disk, split};
use crate::net::{Net, id, member, ms, roster};

/// Node 1 is away while node 0 publishes, and returns once the others keep only the last of that.
fn return_after_retention(net: &mut Net) {
    let orders = net.publish(0, 10, 10, ms(100));
    net.run(ms(1000));
    net.wrap_logs([0, 2, 3, 4], 2);
    heal(net);
    net.run(ms(10_000));
    assert_eq!(net.handed_over(1, 0).last(), orders.last());
}

#[test]
fn the_holder_of_a_stray_learns_of_its_abandonment_after_the_opening_has_gone() {
    let mut net = Net::new(5, 1).started();
    net.publish(0, 1, 10, ms(500));
    split(&mut net, &[&[0, 1], &[2, 3, 4]]);
    let (stray, _) = net.publish(0, 1, 10, ms(300))[0];
    split(&mut net, &[&[0, 2, 3, 4]]);
    replace_disk(&mut net, 0);
    net.run(ms(4000));
    return_after_retention(&mut net);
    assert_eq!(net.core(1).store_mut().jump_over(id(0), stray + 1).map(|jump| jump.from), Some(stray));
}

/// A subscriber that was shown a stray elsewhere, and then moves to this node, needs it to know.
#[test]
fn a_node_learns_of_a_jump_in_its_own_gap() {
    let mut net = Net::new(5, 1).started();
    let (last, _) = net.publish(0, 1, 10, ms(500))[0];
    split(&mut net, &[&[0, 2, 3, 4]]);
    replace_disk(&mut net, 0);
    net.run(ms(4000));
    return_after_retention(&mut net);
    assert!(net.core(2).store_mut().jump_over(id(0), last + 2).is_some());
    assert!(net.core(1).store_mut().jump_over(id(0), last + 2).is_some());
}

#[test]
fn new_disks_learn_the_jumps_in_their_gaps_and_pass_them_on() {
    let mut net = Net::new(5, 1).started();
    net.publish(0, 1, 10, ms(500));
    split(&mut net, &[&[0, 1], &[2, 3, 4]]);
    let (stray, _) = net.publish(0, 1, 10, ms(300))[0];
    split(&mut net, &[&[0, 2, 3, 4]]);
    for _ in 0..3 {
        replace_disk(&mut net, 0);
        net.run(ms(4000));
    }
    net.publish(0, 10, 10, ms(100));
    net.run(ms(1000));
    net.wrap_logs([0, 2, 3, 4], 2);
    for node in [3, 4] {
        replace_disk(&mut net, node);
        net.run(ms(15_000));
    }
    heal(&mut net);
    net.run(ms(15_000));
    let jumps = net.core(2).store().jumps(id(0));
    assert_eq!((jumps.len(), jumps[1].from), (4, stray));
    assert!((1..5).all(|node| net.core(node).store().jumps(id(0)) == jumps));
}

/// Says that it has retired everything.
struct Denying;

impl Conduct<Production> for Denying {
    fn filter(&mut self, _: Now, output: Output<Production>, out: &mut Vec<Output<Production>>) {
        let Output::Frames { to, frames } = &output else { return out.push(output) };
        let mut unread = &frames[..];
        let told = std::iter::from_fn(|| Frame::decode(&mut unread)).map(|frame| match frame {
            Frame::Fetched { fetched } => {
                Frame::Fetched { fetched: Fetched { floor: fetched.head, ..fetched } }
            }
            frame => frame,
        });
        out.extend(told.map(|frame| Output::Frames { to: *to, frames: frame.to_bytes() }));
    }
}

#[test]
fn a_publisher_and_one_friend_cannot_have_a_confirmed_order_abandoned() {
    let mut net = Net::new(5, 1).started();
    let (confirmed, _) = net.publish(0, 1, 10, ms(500))[0];
    split(&mut net, &[&[0, 2, 3, 4]]);
    [0, 2].into_iter().for_each(|node| net.core(node).set_conduct(Box::new(Denying)));
    return_after_retention(&mut net);
    assert_eq!(net.core(1).store_mut().jump_over(id(0), confirmed + 1), None);
}

#[test]
fn instants_step_back_only_with_a_large_step_of_the_clock() {
    for (step_ns, is_followed) in [(-30_000_000, false), (-5_000_000_000, true)] {
        let mut net = Net::new(3, 1).started();
        net.publish(0, 3, 10, ms(5));
        net.nodes[0].clock_step_ns = step_ns;
        net.publish(0, 3, 10, ms(5));
        let instant = |record: &Record| match record {
            Record::Signed(batch) => Some(batch.header().instant),
            _ => None,
        };
        assert_eq!(net.records(0).iter().filter_map(instant).is_sorted(), !is_followed);
    }
}

#[test]
fn the_holder_of_a_stray_has_the_proof_before_it_withdraws_the_order_though_the_opening_has_gone() {
    let (mut net, _) = crate::strays::confirm_past_a_stray(5, 1);
    let before = net.records(1).len();
    return_after_retention(&mut net);
    assert!(matches!(net.records(1)[before], Record::Fork { .. }));
}

fn has_the_proof_after(starts: usize) -> bool {
    let (mut net, _) = crate::strays::confirm_past_a_stray(5, 1);
    for _ in 1..starts {
        net.kill(0);
        net.start(0);
        net.run(ms(4000));
    }
    let before = net.records(1).len();
    return_after_retention(&mut net);
    matches!(net.records(1)[before], Record::Fork { .. })
}

#[test]
fn it_has_it_after_eight_starts_of_the_publisher() {
    assert!(has_the_proof_after(8));
}

#[test]
fn it_has_it_for_as_many_starts_as_the_tape_remembers() {
    assert!(has_the_proof_after(9) && has_the_proof_after(64));
}

/// Node 0 of four starts twice, and the logs wrap. Others then join together. Returns the jumps that the founders know.
fn join_after_retention(net: &mut Net, is_publisher_down: bool, liars: &[usize]) -> Vec<Jump> {
    let of = |members: usize| roster((0..members).map(member).collect(), Rules::default());
    net.roster = of(4);
    (0..4).for_each(|node| net.start(node));
    net.wait_until_open();
    net.publish(0, 1, 10, ms(500));
    replace_disk(net, 0);
    net.wait_until_open();
    let orders = net.publish(0, 10, 10, ms(100));
    net.run(ms(1000));
    net.wrap_logs(0..4, 2);
    if is_publisher_down {
        net.kill(0);
    }
    let members = net.nodes.len();
    net.set_roster(of(members));
    (4..members).for_each(|node| net.start(node));
    liars.iter().for_each(|&node| net.core(node).set_conduct(Box::new(Denying)));
    net.run(ms(20_000));
    assert!((4..members).all(|node| net.handed_over(node, 0).last() == orders.last()));
    net.core(3).store().jumps(id(0))
}

#[test]
fn members_that_join_together_learn_the_jumps_in_their_gaps_and_no_false_ones() {
    for (members, is_publisher_down, liars) in
        [(9, false, &[][..]), (7, true, &[]), (20, true, &[]), (9, true, &[1]), (20, true, &[4, 5, 6, 7])]
    {
        let mut net = Net::new(members, 1);
        let jumps = join_after_retention(&mut net, is_publisher_down, liars);
        assert_eq!(jumps.len(), 2);
        for node in (4..members).filter(|node| !liars.contains(node)) {
            assert_eq!(net.core(node).store().jumps(id(0)), jumps, "node {node} of {members}");
        }
    }
}
