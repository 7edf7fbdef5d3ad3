//! What a node does differently while its datagrams wait.

use evencast_proto::wire::{Frame, Piece};
use evencast_proto::{MAX_DATAGRAM_BYTES, Mark, Output, Record};
use evencast_types::{Now, OrderId};

use crate::net::{Net, id, ms};

/// Node 0 reads a few datagrams that have each waited 30 ms.
fn fall_behind(net: &mut Net) {
    let (now, mut datagram) = (net.clock(0), [0; MAX_DATAGRAM_BYTES]);
    for _ in 0..4 {
        let (_, length) = net.core(1).seal(id(0), &Frame::Unfollow {}.to_bytes(), &mut datagram).unwrap();
        let arrived = Now { mono: now.mono - ms(30), wall: now.wall - ms(30) };
        net.core(0).handle_datagram(arrived, &mut datagram[..length]);
        while net.core(0).poll_output(now).is_some() {}
    }
    assert!(net.core(0).is_behind());
}

/// Node 0 signs an order, and asks for this mark. It books no burst by itself.
fn sign(net: &mut Net, order_id: u128) -> Mark {
    let now = net.clock(0);
    net.core(0).submit(now, OrderId(order_id), b"order").unwrap();
    net.now += ms(20);
    let (now, mut wanted) = (net.clock(0), None);
    while let Some(output) = net.core(0).poll_output(now) {
        match output {
            Output::Sync(mark) => wanted = Some(mark),
            Output::Burst(_) | Output::Accepted(_) => panic!("nothing is on disk yet"),
            _ => {}
        }
    }
    wanted.unwrap()
}

#[test]
fn one_burst_is_booked_ahead_of_its_sync_and_is_accepted_and_shown_only_after_it() {
    let mut net = Net::new(7, 1).started();
    fall_behind(&mut net);
    let (before, first_mark) = (net.core(0).accepted(), sign(&mut net, 1));
    let now = net.clock(0);
    let (burst, mark) = net.core(0).poll_burst_ahead(now).unwrap();
    assert_eq!(mark, first_mark);
    let second_mark = sign(&mut net, 2);
    let now = net.clock(0);
    assert!(net.core(0).is_behind() && net.core(0).poll_burst_ahead(now).is_none());

    net.core(0).handle_durable(now, Mark(mark.0 - 1));
    net.now += ms(500);
    let now = net.clock(0);
    net.core(0).handle_timeout(now);
    assert_eq!((net.core(0).accepted(), net.handed_over(0, 0)), (before, vec![]));
    net.core(0).handle_durable(now, mark);
    assert_eq!(net.core(0).accepted(), burst.id.0);
    net.core(0).handle_durable(now, second_mark);
    assert!(matches!(net.core(0).poll_output(now), Some(Output::Burst(next)) if next.id.0 == burst.id.0 + 1));
}

#[test]
fn a_node_that_keeps_up_books_nothing_ahead() {
    let mut net = Net::new(7, 1).started();
    sign(&mut net, 1);
    let now = net.clock(0);
    assert!(net.core(0).poll_burst_ahead(now).is_none());
}

#[test]
fn a_batch_that_waited_behind_a_hole_is_not_stamped_before_its_own_arrival() {
    let mut net = Net::new(7, 1).started();
    net.run(ms(1000));
    net.passes = Box::new(|_, to| to != 0);
    for order_id in [1, 2] {
        net.submit(1, order_id, b"order").unwrap();
        net.run(ms(100));
    }
    let last_two = |net: &Net, node| {
        let batches = net.records(node).iter().rev().filter_map(|it| match it {
            Record::Batch { batch, arrived, .. } => Some((batch.clone(), *arrived)),
            _ => None,
        });
        Vec::from_iter(batches.take(2))
    };
    let (sent, now) = (last_two(&net, 1), net.clock(0));
    for ((batch, _), waited) in sent.iter().zip([ms(0), ms(30)]) {
        let frames = Frame::Copy { piece: Piece::cut(batch).next().unwrap() }.to_bytes();
        let mut datagram = [0; MAX_DATAGRAM_BYTES];
        let (_, length) = net.core(1).seal(id(0), &frames, &mut datagram).unwrap();
        let arrived = Now { mono: now.mono - waited, wall: now.wall - waited };
        net.core(0).handle_datagram(arrived, &mut datagram[..length]);
        while net.core(0).poll_output(now).is_some() {}
    }
    let (second, arrived) = &last_two(&net, 0)[0];
    assert_eq!((second.header(), *arrived), (sent[0].0.header(), now.wall));
}
