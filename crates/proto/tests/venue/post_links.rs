//! What owners, borrowers and posts owe to the speed of their links, and to the part of each way that earns no credit.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use evencast_distance::Readiness;
use evencast_proto::WireCosts;
use evencast_proto::post::Fitness;
use evencast_proto::wire::Lane;
use evencast_types::OrderId;

use crate::loans::borrowing;
use crate::net::{id, ms};
use crate::posts::{BOTH, assert_fair, fleet};
use crate::posts_net::*;

/// 200 KB of orders at once, on a link of 100 Mbit/s.
fn spread_of_a_burst_us(mut line: Line) -> (i64, i64) {
    line.nodes[OWNER].set_costs(WireCosts { link_mbit_s: 100, ..COSTS });
    let (now, orders) = (line.clock(OWNER), Vec::from_iter(0..200));
    for &order in &orders {
        line.nodes[OWNER].submit(now, OrderId(order), &[1; 1000]).unwrap();
    }
    line.spread_us(OWNER, &orders)
}

#[test]
fn an_instant_waits_until_the_posts_can_have_the_batch() {
    assert_fair(spread_of_a_burst_us(fleet(&BOTH)));
}

#[test]
fn a_borrowers_instant_waits_for_its_bodies() {
    assert_fair(spread_of_a_burst_us(borrowing()));
}

#[test]
fn own_subscribers_wait_for_the_first_copy_though_posts_serve_every_peer() {
    assert_own_subscribers_wait(ms(0));
}

#[test]
fn own_subscribers_wait_though_the_way_to_a_post_is_longer_than_to_its_peers_routers() {
    assert_own_subscribers_wait(ms(20));
}

/// No peer answers a post's pings.
fn assert_own_subscribers_wait(slow_haul: Duration) {
    let mut line = Line::new(plan(&[NEAR_POST, MIDDLE_POST, FAR_POST]), true);
    (line.last_link, line.slow_haul) = (ms(10), slow_haul);
    let mut line = line.started();
    assert_eq!(line.nodes[OWNER].fleet().own_peers, 0);
    let orders = line.trade(OWNER, ms(20));
    let (own, first) = (line.soonest_read(&[OWNER], &orders), line.soonest_read(&[1, 2, 3, 4, 5], &orders));
    assert!(own.abs_diff(first) < ms(1), "{own:?} against {first:?}");
}

#[test]
fn an_owner_is_degraded_while_its_post_sends_late() {
    let faults: [fn(&mut Line, bool); 2] = [
        |line, is_on| {
            let costs = if is_on { WireCosts { link_mbit_s: 2, ..COSTS } } else { COSTS };
            line.posts.get_mut(&FAR_POST).unwrap().set_costs(costs);
        },
        |line, is_on| line.posts.get_mut(&FAR_POST).unwrap().set_late(is_on),
    ];
    let mut line = fleet(&BOTH);
    for fault in faults {
        for (is_on, span, fairness, late) in
            [(true, ms(600), Readiness::Degraded, FAR_PEERS.len()), (false, ms(4000), Readiness::Fair, 0)]
        {
            fault(&mut line, is_on);
            line.trade(OWNER, span);
            let owner = &line.nodes[OWNER];
            assert_eq!((owner.health().fairness, owner.fleet().late_for_a_slow_post), (fairness, late));
        }
    }
}

#[test]
fn a_quiet_owner_is_degraded_between_the_batches_that_its_post_sends_late() {
    let mut line = fleet(&BOTH);
    line.posts.get_mut(&FAR_POST).unwrap().set_costs(WireCosts { link_mbit_s: 2, ..COSTS });
    for silence in [ms(30_000), ms(1000), ms(10_000), ms(11_000)] {
        line.trade(OWNER, ms(20));
        line.run(silence);
        assert_eq!(line.nodes[OWNER].health().fairness, Readiness::Degraded, "{silence:?}");
    }
}

/// The way to the only post takes 40 ms longer for `full_ms` after each of `calms_ms`. Returns the orders of that time.
fn trade_through_pulses(line: &mut Line, full_ms: u64, calms_ms: &[u64]) -> Vec<u128> {
    let spans = calms_ms.iter().flat_map(|&calm_ms| [(0, calm_ms), (40, full_ms)]);
    let trade = |(queue_ms, span_ms)| {
        line.slow_haul = ms(queue_ms);
        line.trade(OWNER, ms(span_ms))
    };
    let orders = spans.flat_map(trade).collect();
    line.slow_haul = Duration::ZERO;
    orders
}

#[test]
#[should_panic(expected = "open bug 109.2")]
fn a_queue_that_comes_and_goes_on_the_way_to_one_post_makes_its_peers_late_only_once() {
    let mut line = fleet(&[FAR_POST]);
    trade_through_pulses(&mut line, 300, &[700]);
    line.run(ms(200));
    let orders = trade_through_pulses(&mut line, 300, &[700, 600, 1000, 700, 800, 600, 1100, 700]);
    line.run(ms(500));
    let late = orders.iter().filter(|&&order| line.lag(order, FAR_PEERS[0]) > ms(1)).count();
    assert_eq!(
        (late, line.nodes[OWNER].fleet().late_for_a_slow_post),
        (0, 0),
        "open bug 109.2: of {}",
        orders.len()
    );

    // With one post, the peers in the middle are early in any case. The pulses add no reason to that.
    let mut calm = fleet(&[FAR_POST]);
    calm.trade(OWNER, line.now - calm.now - ms(500));
    calm.run(ms(500));
    assert!(line.nodes[OWNER].reasons().eq(calm.nodes[OWNER].reasons()));
}

#[test]
#[should_panic(expected = "open bug 109.1")]
fn a_new_queue_on_the_way_to_a_post_makes_nobody_late_while_another_post_is_as_near() {
    let mut line = fleet(&[NEAR_POST, MIDDLE_POST, FAR_POST, SPARE_POST]);
    assert_fair(line.try_out(OWNER));
    line.slow_haul = ms(30);
    let (_, late_us) = line.try_out(OWNER);
    assert!(late_us <= 5000, "open bug 109.1: {late_us} us late");
}

/// It must have the batch in order to send it. docs/posts.md tells owners to choose their hosts for that.
#[test]
#[should_panic(expected = "open bug 5.11")]
fn a_posts_host_has_no_order_before_its_peers_do() {
    let mut line = fleet(&BOTH);
    assert_fair(line.try_out(OWNER));
    let held_us = line.nodes[OWNER].fleet().posts.iter().map(|post| post.held_us.unwrap()).max().unwrap();
    assert!(held_us <= 1000, "open bug 5.11: a post had a batch {held_us} us before its instant");
}

#[test]
#[should_panic(expected = "open bug 5.11")]
fn no_peer_learns_the_size_of_a_batch_that_is_too_large_to_send_at_its_instant() {
    let mut line = Line::new(plan(&[]), true).started();
    line.nodes[OWNER].set_costs(WireCosts { link_mbit_s: 10, ..COSTS });
    let sent = Rc::new(Cell::new(0));
    let counted = sent.clone();
    line.passes = Box::new(move |from, to, bytes| {
        let is_body = (from, to, bytes[1]) == (OWNER, 1, Lane::Body as u8);
        counted.set(counted.get() + usize::from(is_body) * bytes.len());
        true
    });
    let (began, mut shown) = (line.now, None);
    let orders = line.trade(OWNER, ms(20));
    while shown.is_none() && line.now < began + ms(300) {
        line.run(ms(1));
        shown = (sent.get() >= 3000).then(|| line.now - began);
    }
    let read = line.soonest_read(&[1], &orders);
    assert!(
        shown.is_none_or(|it| it + ms(1) >= read),
        "open bug 5.11: shown after {shown:?}, read after {read:?}"
    );
}

#[test]
fn a_running_post_takes_on_a_new_owner() {
    let mut line = Line::new(plan(&BOTH), true);
    line.owners = 1;
    let mut line = line.started();
    line.set_fleet(1, plan(&BOTH));
    line.run(ms(2000));
    assert_eq!(line.nodes[1].fleet().posts[0].standing, Fitness::Silent);
    for (post, owner) in BOTH.into_iter().flat_map(|post| [(post, OWNER), (post, 1)]) {
        let estimator = line.estimator(post);
        line.posts.get_mut(&post).unwrap().add_owner(id(owner), || estimator);
    }
    assert_eq!(line.posts[&FAR_POST].status(line.now).len(), 2);
    line.run(ms(6000));
    assert_fair(line.try_out(1));
    assert_fair(line.try_out(OWNER));
}
