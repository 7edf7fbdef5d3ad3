//! A dishonest publisher, or the thief of its key, tries to keep confirmed orders from some node.

use evencast_proto::batch::{Batch, Draft, Header, Place};
use evencast_proto::fork::Fork;
use evencast_proto::wire::{Fetched, Frame, Piece};
use evencast_proto::{Conduct, Output, Production, Record, Store};
use evencast_types::{Now, OrderId, Refusal, Rules, Sequence};

use crate::disputes::standing;
use crate::faults::{heal, replace_disk, split};
use crate::keys::revoke;
use crate::net::{Net, id, key, member, ms, roster};

/// Under node 0's first key.
pub fn batch(net: &Net, previous: Place, first: Sequence, order: &[u8]) -> Batch {
    let mut draft = Draft::default();
    draft.push(OrderId(1), order);
    let header = Header { publisher: id(0), previous, first, count: 0, instant: net.clock(0).wall };
    draft.sign::<Production>(header, &key(0), "test")
}

pub fn send_copy(net: &mut Net, to: usize, batch: &Batch) {
    Piece::cut(batch).for_each(|piece| net.send_frames(0, to, &Frame::Copy { piece }.to_bytes()));
}

pub fn head(net: &mut Net, node: usize) -> Place {
    net.core(node).store().last(id(0)).unwrap().receipt().place()
}

/// Node 0 comes back only to pass over all that it has published.
pub fn assert_withdrawal_fails(net: &mut Net, orders: &[(Sequence, u128)]) {
    let withdrawal = batch(net, Place::default(), orders[0].0 + 100, b"other");
    let nodes = net.nodes.len();
    net.start(0);
    while !(1..nodes).all(|node| net.core(0).peer(id(node)).unwrap().up) {
        net.run(ms(1));
    }
    (1..nodes).for_each(|node| send_copy(net, node, &withdrawal));
    net.run(ms(1));
    net.kill(0);
    net.run(ms(5000));
    assert!((1..nodes).all(|node| net.records(node).iter().any(|it| matches!(it, Record::Fork { .. }))));
    net.assert_everyone_has(0, orders);
}

#[test]
fn peers_that_have_replaced_their_disks_in_turn_keep_a_silent_publishers_orders() {
    let mut net = Net::new(4, 1);
    net.places_us.fill(0);
    let mut net = net.started();
    let orders = net.publish(0, 1, 10, ms(500));
    net.kill(0);
    for node in 1..4 {
        replace_disk(&mut net, node);
        net.run(ms(4000));
    }
    assert_withdrawal_fails(&mut net, &orders);
}

#[test]
fn a_late_node_that_was_given_a_false_opening_first_goes_back_for_the_confirmed_orders() {
    let mut net = Net::new(7, 3).started();
    let mut orders = net.publish(0, 1, 10, ms(500));
    split(&mut net, &[&[0, 1, 2, 3, 4, 5]]);
    orders.extend(net.publish(0, 2, 10, ms(500)));
    let previous = head(&mut net, 6);
    let withdrawal = batch(&net, previous, orders[2].0 + 100, b"other");
    heal(&mut net);
    send_copy(&mut net, 6, &withdrawal);
    net.run(ms(1));
    net.kill(0);
    net.run(ms(10_000));
    assert_eq!(net.handed_over(6, 0), [orders[0], (withdrawal.header().first, 1), orders[1], orders[2]]);
    assert!((1..6).all(|node| net.handed_over(node, 0) == orders));
    let Header { first, .. } = *withdrawal.header();
    let refused = evencast_proto::store::Refused { after: previous.end, first, end: first + 1 };
    assert!(net.records(6).contains(&Record::Rewind { publisher: id(0), to: previous, refused }));
}

#[test]
fn an_opening_by_the_thief_of_a_revoked_key_does_not_shut_the_new_holder_out() {
    let mut net = Net::new(5, 4).started();
    net.publish(0, 1, 10, ms(500));
    split(&mut net, &[&[0, 1], &[2, 3, 4]]);
    let previous = head(&mut net, 1);
    let stolen = batch(&net, previous, Sequence(1 << 52), b"stolen");
    send_copy(&mut net, 1, &stolen);
    net.run(ms(200));
    assert_eq!(head(&mut net, 1), stolen.receipt().place());
    split(&mut net, &[&[0, 2, 3, 4]]);
    revoke(&mut net);
    net.start(0);
    net.run(ms(4000));
    let mut orders = net.publish(0, 2, 10, ms(500));
    heal(&mut net);
    net.run(ms(8000));
    net.kill(4);
    orders.extend(net.publish(0, 1, 10, ms(2000)));
    assert!(net.handed_over(1, 0).ends_with(&orders) && net.core(0).confirmed() > orders[2].0);
}

#[test]
fn a_late_node_gets_the_confirmed_orders_of_a_publisher_that_has_since_been_barred() {
    let mut net = Net::new(7, 5).started();
    split(&mut net, &[&[0, 1, 2, 3, 4, 5]]);
    let orders = net.publish(0, 3, 10, ms(500));
    let previous = head(&mut net, 1);
    let [one, other] = [b"buy", b"not"].map(|order| batch(&net, previous, previous.end, order));
    let fork = Box::new(Fork::between(one.receipt(), other.receipt()).unwrap());
    // The proof is the first thing that the late node hears.
    split(&mut net, &[&[0, 1, 2, 3, 4, 5], &[0, 6]]);
    (1..7).for_each(|node| net.send_frames(0, node, &Frame::Fork { fork: fork.clone() }.to_bytes()));
    net.run(ms(1));
    net.kill(0);
    net.run(ms(1000));
    assert!(net.core(6).peer(id(0)).unwrap().barred && net.handed_over(6, 0).is_empty());
    heal(&mut net);
    net.run(ms(8000));
    net.assert_everyone_has(0, &orders);
}

/// Says that all before this end is past its retention.
struct Forgetful(Sequence);

impl Conduct<Production> for Forgetful {
    fn filter(&mut self, _: Now, output: Output<Production>, out: &mut Vec<Output<Production>>) {
        let Output::Frames { to, frames } = &output else { return out.push(output) };
        let mut unread = &frames[..];
        let kept = std::iter::from_fn(|| Frame::decode(&mut unread)).filter_map(|frame| match frame {
            Frame::Repair { .. } => None,
            Frame::Fetched { fetched } => {
                Some(Frame::Fetched { fetched: Fetched { floor: self.0, head: self.0 + 1, ..fetched } })
            }
            frame => Some(frame),
        });
        out.extend(kept.map(|frame| Output::Frames { to: *to, frames: frame.to_bytes() }));
    }
}

#[test]
fn a_gap_that_a_publisher_makes_in_its_chain_hides_no_earlier_order_from_a_late_node() {
    let mut net = Net::new(7, 6).started();
    split(&mut net, &[&[0, 1, 2, 3, 4, 5]]);
    let orders = net.publish(0, 3, 10, ms(500));
    let missing = Place { end: orders[2].0 + 2, hash: [0; 32] };
    let beyond = batch(&net, missing, missing.end, b"beyond");
    net.core(0).set_conduct(Box::new(Forgetful(missing.end)));
    (1..6).for_each(|node| send_copy(&mut net, node, &beyond));
    net.run(ms(15_000));
    assert!((1..6).all(|node| net.core(node).counters().gaps == 0));
    net.kill(0);
    heal(&mut net);
    net.run(ms(10_000));
    net.assert_everyone_has(0, &orders);
}

#[test]
fn a_publisher_that_another_process_has_superseded_confirms_nothing_more_until_its_next_start() {
    let mut net = Net::new(5, 8).started();
    let mut orders = net.publish(0, 2, 10, ms(1000));
    let previous = head(&mut net, 1);
    let rival = batch(&net, previous, previous.end + (1 << 20), b"rival");
    (1..5).for_each(|node| send_copy(&mut net, node, &rival));
    let (lost, _) = net.publish(0, 1, 10, ms(8000))[0];
    assert!(net.core(0).is_superseded() && net.core(0).confirmed() <= lost);
    assert_eq!(net.submit(0, 2, b"order"), Err(Refusal::CatchingUp));
    net.kill(0);
    net.start(0);
    net.wait_until_open();
    assert_eq!(net.retry(0, orders[1].1, &[orders[1].1 as u8; 10]), Ok(orders[1].0));
    orders.push((rival.header().first, 1));
    orders.extend(net.publish(0, 1, 10, ms(2000)));
    assert!(net.core(0).confirmed() > orders[3].0);
    assert!((0..5).all(|node| standing(&mut net, node) == orders));
}

#[test]
fn members_that_triple_a_venue_keep_a_silent_publishers_orders() {
    let first = |members| roster((0..members).map(member).collect(), Rules::default());
    let mut net = Net::new(14, 2);
    net.places_us.fill(0);
    net.roster = first(4);
    (0..4).for_each(|node| net.start(node));
    net.wait_until_open();
    let orders = net.publish(0, 1, 10, ms(500));
    net.kill(0);
    net.set_roster(first(14));
    (4..14).for_each(|node| net.start(node));
    net.run(ms(5000));
    assert_withdrawal_fails(&mut net, &orders);
}
