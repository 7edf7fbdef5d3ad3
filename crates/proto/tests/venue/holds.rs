//! The venue-wide hold, and the notices that go ahead of a batch.

use std::time::Duration;

use evencast_proto::batch::{Draft, Header, Place};
use evencast_proto::notice::Notice;
use evencast_proto::wire::{Frame, Piece};
use evencast_proto::{MAX_DATAGRAM_BYTES, Output, Production, Ration};
use evencast_types::{Now, OrderId, Roster, TapeRules};

use crate::net::{Net, id, key, ms};

const CLERKS: [usize; 4] = [0, 1, 3, 4];

fn holding() -> Net {
    let mut net = Net::new(7, 1).started();
    let reach = (0..7).map(|node| net.core(node).own_reach()).max().unwrap();
    (0..7).for_each(|node| net.core(node).set_tape_terms(CLERKS.map(id).to_vec(), reach));
    net
}

fn notices(net: &mut Net, node: usize) -> Vec<(Now, Notice)> {
    std::mem::take(&mut net.nodes[node].notices)
}

#[test]
fn orders_that_are_submitted_together_in_any_city_get_the_same_instant_and_still_land_together() {
    let mut net = holding();
    (0..7).for_each(|node| _ = net.submit(node, 1, b"buy").unwrap());
    net.run(ms(400));
    let instants: Vec<_> = (1..7)
        .map(|from| {
            net.nodes[0]
                .reads
                .iter()
                .rfind(|it| it.1.header().publisher == id(from))
                .unwrap()
                .1
                .header()
                .instant
        })
        .collect();
    assert!(*instants.iter().max().unwrap() - *instants.iter().min().unwrap() < ms(1) / 10, "{instants:?}");
    assert!((0..7).flat_map(|node| net.lags(node)).all(|lag| lag < ms(1)));
}

#[test]
fn a_held_order_is_accepted_at_once_and_a_steady_flow_is_not_refused() {
    let mut net = holding();
    let sequence = net.submit(6, 1, b"buy").unwrap();
    net.run(ms(2));
    assert!(net.core(6).accepted() > sequence);
    let mut orders = vec![(sequence, 1)];
    orders.extend(net.publish(6, 500, 200, ms(1)));
    net.run(ms(600));
    net.assert_everyone_has(6, &orders);
}

#[test]
fn every_clerk_and_nobody_else_has_a_notice_ten_milliseconds_ahead() {
    let mut net = holding();
    net.submit(3, 1, b"buy").unwrap();
    net.run(ms(400));
    let (read_at, batch) = net.nodes[0].reads.last().unwrap().clone();
    for node in 0..7 {
        let notices = notices(&mut net, node);
        assert_eq!(!notices.is_empty(), CLERKS.contains(&node));
        for (arrived, notice) in notices {
            assert!(notice.publisher == batch.header().publisher && read_at - arrived.mono >= ms(10));
            assert_eq!(
                (notice.instant, notice.seal),
                (batch.header().instant, Notice::seal_of(&batch.receipt()))
            );
        }
    }
}

#[test]
fn a_publisher_whose_datagrams_wait_ten_milliseconds_still_gives_notice() {
    let mut net = holding();
    let (now, frames) = (net.clock(2), Frame::Unfollow {}.to_bytes());
    while !net.core(2).is_behind() {
        let mut datagram = [0; MAX_DATAGRAM_BYTES];
        let (_, length) = net.core(1).seal(id(2), &frames, &mut datagram).unwrap();
        net.core(2).handle_datagram(Now { mono: now.mono - ms(10), ..now }, &mut datagram[..length]);
        net.core(2).poll_output(now);
    }
    assert!(gives_notice(&mut net));
}

fn gives_notice(net: &mut Net) -> bool {
    net.submit(2, 1, b"buy").unwrap();
    net.run(ms(400));
    notices(net, 0).iter().any(|it| it.1.publisher == id(2))
}

/// For a fifth of a second, node 2 reads a batch every 10 ms that has waited for 60, and so much `junk` with it.
fn strain(net: &mut Net, junk: usize) {
    let mut previous = Place { end: net.submit(6, 1, b"sell").unwrap() + 5, ..Place::default() };
    for _ in 0..20 {
        let (now, mut draft) = (net.clock(2), Draft::default());
        draft.push(OrderId(previous.end.0.into()), b"sell");
        let header = Header { publisher: id(6), previous, first: previous.end, count: 0, instant: now.wall };
        let batch = draft.sign::<Production>(header, &key(6), "test");
        previous = batch.receipt().place();
        let frames = Frame::Copy { piece: Piece::cut(&batch).next().unwrap() }.to_bytes();
        let mut datagram = [0; MAX_DATAGRAM_BYTES];
        let (_, length) = net.core(6).seal(id(2), &frames, &mut datagram).unwrap();
        net.core(2).handle_datagram(Now { mono: now.mono - ms(60), ..now }, &mut datagram[..length]);
        (0..junk).for_each(|_| net.core(2).handle_datagram(now, &mut [0; 40]));
        net.core(2).poll_output(now);
        net.run(ms(10));
    }
}

#[test]
fn a_strained_publisher_gives_notice_whether_or_not_junk_is_the_cause() {
    for junk in [0, 2] {
        let mut net = holding();
        strain(&mut net, junk);
        assert!(gives_notice(&mut net), "{junk}");
    }
}

#[test]
fn a_rationed_publisher_gives_notice() {
    let (mut net, ration) = (holding(), Frame::Ration { ration: Ration(10_000) }.to_bytes());
    [0, 1, 3].into_iter().for_each(|from| net.send_frames(from, 2, &ration));
    net.run(ms(400));
    assert!(gives_notice(&mut net));
}

#[test]
fn a_notice_shows_neither_the_size_of_its_batch_nor_a_hash_that_a_guess_could_match() {
    let mut net = holding();
    net.publish(1, 1, 10, ms(300));
    net.publish(1, 100, 200, Duration::ZERO);
    net.run(ms(400));
    let notices = notices(&mut net, 0);
    let sizes: Vec<_> =
        notices.iter().map(|it| Frame::Notice { notice: Box::new(it.1) }.to_bytes().len()).collect();
    assert!(sizes.len() >= 4 && sizes.iter().all(|&size| size == sizes[0]));
    let mut guess = net.nodes[0].reads.last().unwrap().1.receipt();
    guess.signature = [0; 64];
    assert!(notices.iter().all(|it| ![guess.hash(), Notice::seal_of(&guess)].contains(&it.1.seal)));
}

#[test]
fn a_member_cannot_give_notice_in_anothers_name() {
    let mut net = holding();
    let notice = Notice { publisher: id(1), instant: net.clock(0).wall, seal: [1; 32] };
    net.send_frames(2, 0, &Frame::Notice { notice: Box::new(notice) }.to_bytes());
    net.run(ms(10));
    assert_eq!(notices(&mut net, 0), []);
}

/// How long after its instant each of `publisher`'s batches was read at node 0, in ms.
fn read_after_ms(net: &Net, publisher: usize) -> Vec<i64> {
    let reads = net.nodes[0].reads.iter().map(|(at, batch)| (net.clock(0).wall_at(*at), batch.header()));
    let own = reads.filter(|it| it.1.publisher == id(publisher) && it.1.count > 0);
    own.map(|(at, header)| at.nanos_after(header.instant) / 1_000_000).collect()
}

#[test]
fn a_notice_is_in_time_though_the_way_out_is_longer_than_its_credit() {
    let mut net = holding();
    [0, 1, 4].into_iter().for_each(|clerk| net.lopsided_us[clerk] = 8_000);
    let way_out = net.delay(3, 0) + ms(8);
    net.core(3).set_notice_delay(way_out, &[]);
    net.submit(3, 1, b"buy").unwrap();
    net.run(ms(400));
    let (arrived, notice) = notices(&mut net, 0)[0];
    assert!(notice.instant - arrived.wall >= ms(10));
}

#[test]
fn a_batchs_notices_can_leave_before_the_rest_of_its_turn() {
    let mut net = holding();
    let (now, core) = (net.clock(3), net.core(3));
    core.handle_sent(|| now.mono);
    assert!(!core.close_batch(now));
    core.submit(now, OrderId(1), b"buy").unwrap();
    assert!(core.close_batch(now));
    let is_notice = |output| matches!(output, Output::Frames { frames, .. } if matches!(Frame::decode(&mut &frames[..]), Some(Frame::BareNotice { .. })));
    assert!(std::iter::from_fn(|| core.poll_untimed()).any(is_notice));
}

/// Node 3 is so far from clerk 0 that its notices have nothing to spare.
#[test]
fn a_node_that_has_waited_for_a_processor_allows_for_that_in_its_hold_and_then_forgets_it() {
    let mut net = holding();
    let way_out = net.delay(3, 0) + ms(8);
    net.core(3).set_notice_delay(way_out, &[]);
    let mut hold_after = |delay: Duration, pause: Duration| {
        let stamped = net.clock(3).mono;
        net.submit(3, stamped.as_nanos().into(), b"buy").unwrap();
        net.run(delay);
        net.core(3).handle_sent(|| stamped + delay);
        net.run(pause);
        net.core(3).hold()
    };
    let usual = hold_after(ms(1), ms(400));
    assert!((ms(25)..ms(30)).contains(&(hold_after(ms(30), ms(400)) - usual)));
    hold_after(ms(1), ms(30_000));
    assert_eq!(hold_after(ms(1), ms(400)), usual);
}

/// Node 3's hold, in ms, if clerks 0, 1 and 4 say that its notices take so many ms more than their credits.
fn hold_ms(excess_ms: [Option<u64>; 3]) -> u128 {
    let mut net = holding();
    net.publish(3, 1, 1, ms(400));
    let delay = |(clerk, excess_ms): (_, Option<_>)| Some((id(clerk), net.delay(3, clerk) + ms(excess_ms?)));
    let delays = Vec::from_iter([0, 1, 4].into_iter().zip(excess_ms).filter_map(delay));
    net.core(3).set_notice_delay(Duration::ZERO, &delays);
    let submitted = net.clock(3).wall;
    net.submit(3, 77, b"buy").unwrap();
    net.run(ms(600));
    (notices(&mut net, 3).last().unwrap().1.instant - submitted).as_millis()
}

/// 77.8. Clerk 0 is the farthest.
#[test]
fn the_hold_covers_the_slowest_clerk_only_if_another_cannot_vouch_and_only_up_to_the_grace() {
    let usual = hold_ms([Some(0); 3]);
    let added = |slowest, other| hold_ms([Some(slowest), Some(0), other]) - usual;
    assert_eq!([added(8, Some(30)), added(8, None)], [8, 8]);
    assert_eq!([added(8, Some(0)), added(90, None)], [0, 0]);
}

#[test]
fn orders_land_at_the_instants_that_they_name_after_the_clock_has_fallen_back() {
    let mut net = holding();
    net.publish(1, 1, 10, ms(400));
    net.nodes[0].reads.clear();
    net.nodes.iter_mut().for_each(|it| it.clock_step_ns = -900_000_000);
    net.publish(1, 10, 10, ms(100));
    net.run(ms(400));
    assert_eq!(read_after_ms(&net, 1), [0; 10]);
}

#[test]
fn a_node_takes_no_more_for_an_auction_than_reaches_the_clerks_in_time() {
    for (nodes, link_mbit_s, least) in [(4, 100, 100), (40, 1000, 100)] {
        let mut net = Net::new(nodes, 1);
        let rules = TapeRules { auction: ms(1000), ..TapeRules::default() };
        (net.link_mbit_s, net.roster) = (link_mbit_s, Roster::clone(&net.roster).with_tape(rules).into());
        let mut net = net.started();
        net.core(1).set_tape_terms(vec![id(0)], ms(125));
        let mut taken = 0;
        for order in 0..750 {
            taken += usize::from(net.submit(1, order, &[7; 1000]).is_ok());
            net.run(ms(4));
        }
        net.run(ms(1500));
        let after_ms = read_after_ms(&net, 1);
        assert!(
            taken > least && after_ms.len() >= 3 && after_ms.iter().all(|&it| it <= 15),
            "{taken}, {after_ms:?}"
        );
    }
}

/// How long each order from `node` was held, in us, beyond what a lone one is. Each is followed by one of the `pauses`.
fn extra_holds_us(node: usize, pauses: impl IntoIterator<Item = Duration>) -> Vec<i64> {
    let mut net = holding();
    let mut submitted = Vec::new();
    for pause in [ms(400)].into_iter().chain(pauses) {
        submitted.push((net.clock(node).wall, net.publish(node, 1, 20, pause)[0].0));
    }
    net.run(ms(400));
    for (arrived, notice) in CLERKS.into_iter().flat_map(|clerk| notices(&mut net, clerk)) {
        assert!(notice.instant - arrived.wall >= ms(11), "{notice:?}");
    }
    assert!((0..7).flat_map(|node| net.lags(node)).all(|lag| lag < ms(1)));
    let headers = net.nodes[1].reads.iter().map(|it| it.1.header()).filter(|it| it.publisher == id(node));
    let hold_us = |(at, sequence)| {
        headers.clone().find(|it| it.end() > sequence).unwrap().instant.nanos_after(at) / 1000
    };
    let holds = Vec::from_iter(submitted.into_iter().map(hold_us));
    holds[1..].iter().map(|it| it - holds[0]).collect()
}

#[test]
fn the_wait_for_a_batch_counts_towards_the_hold_only_as_far_as_its_notices_allow() {
    let [inland, at_the_edge] = [4, 0].map(|node| extra_holds_us(node, [ms(1) / 4; 400]));
    let mean = inland.iter().sum::<i64>() / inland.len() as i64;
    assert!(mean.abs() < 150 && inland.iter().all(|it| it.abs() <= 1600), "{inland:?}");
    assert!(at_the_edge.iter().all(|it| (-100..=3100).contains(it)), "{at_the_edge:?}");
}

/// The first order closes a batch, the second is a dummy that begins the next, and the third comes at any phase of that.
#[test]
fn no_pattern_of_dummies_shortens_the_hold_of_an_order_that_comes_at_a_random_time() {
    for dummy_us in [50, 1000, 2000] {
        let phases_us = (0..12_u64).map(|it| 125 + 250 * it);
        let pauses = phases_us.clone().flat_map(|us| [us.min(dummy_us), us.abs_diff(dummy_us), 50_000]);
        let holds = extra_holds_us(4, pauses.map(Duration::from_micros));
        let real = |(three, us): (&[i64], u64)| three[if us < dummy_us { 1 } else { 2 }];
        let sum: i64 = holds.chunks(3).zip(phases_us).map(real).sum();
        assert!(sum > -100, "{dummy_us}: {holds:?}");
    }
}

/// The first order closes a batch, a dummy begins the next, and the third comes at any phase of that.
#[test]
fn a_trader_that_fills_its_batch_lands_no_sooner_for_it() {
    let instant = |node: usize, phase_us: u64, fillers: usize| {
        let mut net = holding();
        net.publish(node, 2, 20, Duration::from_micros(50));
        net.run(Duration::from_micros(phase_us));
        let (sequence, _) = net.publish(node, 1, 20, Duration::ZERO)[0];
        net.publish(node, fillers, 4096, Duration::ZERO);
        net.run(ms(400));
        let mut headers = net.nodes[1].reads.iter().map(|it| *it.1.header());
        headers.rfind(|it| it.publisher == id(node) && it.first <= sequence).unwrap().instant
    };
    for (node, phase_us) in [4, 0].into_iter().flat_map(|node| [100, 1200, 2500].map(|us| (node, us))) {
        let gain_ns = instant(node, phase_us, 0).nanos_after(instant(node, phase_us, 9));
        assert!(gain_ns <= 0, "node {node}, {phase_us} us into its batch: {gain_ns} ns");
    }
}
