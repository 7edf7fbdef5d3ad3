//! What a sender owes to the speed of its own link, and to the part of each way that it does not credit.

use evencast_types::Refusal;

use crate::net::{Net, ms};

fn on_one_lan(nodes: usize, link_mbit_s: u32) -> Net {
    let mut net = Net::new(nodes, 1);
    (net.places_us, net.link_mbit_s) = (vec![0; nodes], link_mbit_s);
    net.started()
}

#[test]
fn a_peer_that_catches_up_takes_about_half_of_a_slow_link() {
    let mut net = on_one_lan(4, 100);
    net.kill(3);
    let orders = net.publish(0, 1500, 4000, ms(4));
    // Only the publisher is heard there, so all that comes has crossed its link.
    net.passes = Box::new(|from, to| to != 3 || from == 0);
    net.start(3);
    let mut most_bytes = 0;
    for _ in 0..300 {
        net.recording = Some(Vec::new());
        net.run(ms(50));
        let came = net.recording.iter().flatten().filter(|it| it.0 == 3).map(|it| it.1.len());
        most_bytes = most_bytes.max(came.sum());
    }
    net.assert_everyone_has(0, &orders);
    // The link carries 625,000 bytes in that time.
    assert!(most_bytes < 400_000, "{most_bytes} bytes in 50 ms");
}

#[test]
fn a_catch_up_and_live_orders_together_fit_the_link() {
    let mut net = on_one_lan(4, 20);
    net.kill(3);
    let mut orders = net.publish(0, 2500, 1000, ms(2));
    net.passes = Box::new(|from, to| to != 3 || from == 0);
    net.start(3);
    let mut most_bytes = 0;
    for _ in 0..20 {
        net.recording = Some(Vec::new());
        orders.extend(net.publish(0, 250, 1000, ms(2)));
        let sent = net.recording.iter().flatten().filter(|(_, datagram)| datagram[2..4] == [0, 0]);
        most_bytes = most_bytes.max(sent.map(|(_, datagram)| datagram.len() + 66).sum());
    }
    net.run(ms(10_000));
    net.assert_everyone_has(0, &orders);
    // The link carries this much in half a second, with the framing.
    assert!(most_bytes < 1_250_000, "{most_bytes} bytes");
}

#[test]
fn of_one_burst_that_would_fill_the_link_for_a_second_only_the_start_is_taken() {
    let mut net = on_one_lan(8, 100);
    let (began, order) = (net.now, [0; 4096]);
    let outcomes: Vec<_> = (0..1000).map(|id| net.submit(0, id, &order)).collect();
    net.run(ms(3000));
    assert_eq!(outcomes.last(), Some(&Err(Refusal::Overloaded)));
    assert_eq!(net.handed_over(1, 0).len(), outcomes.iter().flatten().count());
    let took = net.nodes[1].reads.last().unwrap().0 - began;
    assert!(took < ms(250), "{took:?}");
}

#[test]
fn own_subscribers_wait_for_the_first_copy_to_cross_a_last_link_that_earns_no_credit() {
    let mut net = Net::new(3, 1);
    (net.places_us, net.uncredited) = (vec![0, 12_000, 40_000], ms(10));
    let mut net = net.started();
    net.submit(0, 1, b"order").unwrap();
    for _ in 0..1000 {
        net.run(ms(1) / 10);
        if !net.handed_over(0, 0).is_empty() {
            break;
        }
    }
    assert_eq!(net.handed_over(0, 0).len(), 1);
    let first_read = net.nodes.iter().flat_map(|node| &node.reads).map(|it| it.0).min();
    assert!(first_read.is_some_and(|at| net.now - at < ms(2)), "{first_read:?} at {:?}", net.now);
}
