//! Repair costs little where nothing is lost, and little where a publisher sends nothing.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use crate::net::{Net, ms};

fn one_city(nodes: usize) -> Net {
    let mut net = Net::new(nodes, 1);
    net.places_us = (0..nodes as u64).map(|node| node * 10).collect();
    net.tape_passes = Some(Box::new(|_, _| true));
    net.started()
}

/// How late node 1 reads an order of `publisher`'s whose copies are lost.
fn lag_after_a_loss(net: &mut Net, publisher: usize) -> Duration {
    net.passes = Box::new(move |from, to| (from, to) != (publisher, 1));
    let before = net.lags(1).len();
    net.publish(0, 3, 100, ms(4));
    net.publish(publisher, 1, 100, ms(4));
    net.publish(0, 20, 100, ms(4));
    net.run(ms(50));
    let lags = net.lags(1).split_off(before);
    assert_eq!(lags.len(), 24);
    lags.into_iter().max().unwrap()
}

#[test]
fn a_node_that_loses_nothing_gets_few_digests_until_it_does() {
    let mut net = one_city(12);
    net.run(ms(3000));
    let heard = Rc::new(Cell::new(0));
    let count = Rc::clone(&heard);
    net.passes = Box::new(move |from, to| {
        count.set(count.get() + u32::from(to == 1 && from != 0));
        true
    });
    net.publish(0, 250, 100, ms(4));
    assert!(heard.get() < 110, "{} datagrams in a second", heard.get());
    let is_stranger = |net: &mut Net, node| !net.core(1).peer(crate::net::id(node)).unwrap().feeder;
    let publisher = (2..12).find(|&node| is_stranger(&mut net, node)).unwrap();
    let lags = [(); 4].map(|()| lag_after_a_loss(&mut net, publisher));
    assert!(lags[0] < ms(40) && lags[1..].iter().all(|&lag| lag < ms(13)), "{lags:?}");
}

#[test]
fn chains_that_are_withheld_share_one_pace_and_are_fetched_once() {
    let mut net = one_city(20);
    let is_stranger = |&node: &usize| !net.core(1).peer(crate::net::id(node)).unwrap().feeder;
    let withholders = Vec::from_iter((2..20).filter(is_stranger).take(5));
    let cut = withholders.clone();
    net.passes = Box::new(move |from, to| to != 1 || !cut.contains(&from));
    let mut orders = vec![Vec::new(); 5];
    for _ in 0..200 {
        for (orders, &publisher) in orders.iter_mut().zip(&withholders) {
            orders.extend(net.publish(publisher, 1, 100, ms(1)));
        }
    }
    net.run(ms(100));
    std::iter::zip(withholders, orders).for_each(|(node, orders)| net.assert_everyone_has(node, &orders));
    let (fetches, repeated) = (net.core(1).counters().fetches_sent, net.core(1).counters().batches_repeated);
    assert!(fetches < 300 && repeated < 100, "{fetches} fetches, and {repeated} batches came twice");
    let slowest = net.lags(1).into_iter().max().unwrap();
    assert!(slowest < ms(65), "{slowest:?}");
}
