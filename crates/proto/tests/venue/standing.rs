//! What `evencast fairness` shows, against what the taps saw.

use std::time::Duration;

use evencast_distance::Readiness;
use evencast_proto::fairness::{Finding, Standing};
use evencast_proto::wire::Frame;
use evencast_proto::{Conduct, Output, Production};
use evencast_types::{Instant, Now};

use crate::net::{Net, id, ms};

const TIGHT: Option<Duration> = Some(Duration::from_micros(200));

/// Says that its clock is 40 ms fast and sure, and that every copy comes this many microseconds late.
struct Slander(i32);

impl Conduct<Production> for Slander {
    fn filter(&mut self, _: Now, mut output: Output<Production>, out: &mut Vec<Output<Production>>) {
        if let Output::Frames { frames, .. } = &mut output
            && let Some(Frame::Fairness { note: [kind @ (1 | 3), note @ ..] }) =
                Frame::decode(&mut &frames[..])
        {
            let (serial, rest): (u32, _) = postcard::take_from_bytes(note).unwrap();
            let lie = if *kind == 1 {
                let ((arrived, offsets), _): ((u64, Vec<Option<i32>>), _) =
                    postcard::take_from_bytes(rest).unwrap();
                let offsets = vec![Some(self.0); offsets.len()];
                postcard::to_allocvec(&(
                    1u8,
                    serial,
                    arrived + 40_000_000,
                    offsets,
                    Some(0u32),
                    None::<u8>,
                    true,
                ))
            } else {
                postcard::to_allocvec(&(3u8, serial, self.0, 0u32))
            };
            *frames = Frame::Fairness { note: &lie.unwrap() }.to_bytes();
        }
        out.push(output);
    }
}

/// Each node is 10 ms from the next, and its time source gives `bound`.
fn line(nodes: usize, bound: Option<Duration>) -> Net {
    let mut net = Net::new(nodes, 5);
    // The last stays within the longest delay that the venue allows.
    net.places_us = (0..nodes as u64).map(|node| node * 10_000.min(170_000 / nodes as u64)).collect();
    let mut net = net.started();
    (0..nodes).for_each(|node| net.core(node).set_clock_error(bound));
    net
}

/// Node 0 publishes for `seconds`. Gives its fairness after each.
fn trade(net: &mut Net, seconds: usize) -> Vec<Readiness> {
    let second = |_| {
        net.publish(0, 10, 100, ms(100));
        net.core(0).health().fairness
    };
    (0..seconds).map(second).collect()
}

fn standing(net: &mut Net, node: usize, publisher: usize) -> Standing {
    let now = net.now;
    net.core(node).standings(now).into_iter().find(|it| it.publisher == id(publisher)).unwrap()
}

#[test]
fn a_wrong_clock_is_told_from_a_wrong_distance_among_liars() {
    let mut net = Net::new(28, 3);
    (net.nodes[1].clock_step_ns, net.nodes[2].clock_step_ns) = (-25_000_000, 8_000_000);
    let mut net = net.started();
    // Every sender still credits node 3 with where it was.
    net.places_us[3] += 4_000;
    (24..28).for_each(|node| net.core(node).set_conduct(Box::new(Slander(-90_000))));
    [0].into_iter().chain(3..24).for_each(|node| net.core(node).set_clock_error(TIGHT));
    for _ in 0..60 {
        [0, 1].into_iter().for_each(|publisher| drop(net.publish(publisher, 1, 100, ms(100))));
    }

    let near = |shown: Option<i32>, truth: i32| shown.is_some_and(|us| (us - truth).abs() < 500);
    for node in 2..24 {
        let (of_good, of_slow) = (standing(&mut net, node, 0), standing(&mut net, node, 1));
        let late_us = if node == 3 { 4_000 } else { 0 };
        assert!(
            near(of_good.behind_venue_us, late_us) && near(of_slow.behind_venue_us, late_us),
            "{node} {of_good:?} {of_slow:?}"
        );
        assert!(
            near(of_good.clock_us, 0) && near(of_slow.clock_us, -25_000),
            "{node} {of_good:?} {of_slow:?}"
        );
        // Only from nearby does an exchange of times prove a clock to be 25 ms slow.
        let expected = match node {
            2 => [Finding::UnsureClocks; 2],
            3 => [Finding::Undercredited; 2],
            _ if net.delay(node, 1) < ms(24) => [Finding::Fair, Finding::WrongClock],
            _ => [Finding::Fair, Finding::OffInstant],
        };
        assert_eq!([of_good.finding, of_slow.finding], expected, "{node} {of_good:?} {of_slow:?}");
    }
    let now = net.now;
    let summary = net.core(2).fairness(now);
    assert!(near(summary.clock_us, 8_000) && (summary.fair, summary.unclear) == (0, 2), "{summary:?}");
}

#[test]
fn a_node_that_has_heard_too_few_reports_says_so() {
    let mut net = Net::new(28, 4).started();
    net.publish(0, 1, 100, ms(200));
    assert_eq!(standing(&mut net, 5, 0).finding, Finding::Unknown);
}

#[test]
fn a_member_behind_a_lopsided_link_is_never_told_that_it_is_served_fairly() {
    for (bound, finding) in
        [(TIGHT, Finding::Late), (Some(ms(20)), Finding::UnsureClocks), (None, Finding::UnsureClocks)]
    {
        let mut net = line(6, bound);
        net.lopsided_us[4] = 2_900;
        trade(&mut net, 10);
        assert_eq!(standing(&mut net, 4, 0).finding, finding, "{bound:?}");
    }
}

#[test]
fn a_member_is_late_if_another_reads_first_though_most_are_as_late() {
    let mut net = line(5, TIGHT);
    (2..5).for_each(|node| net.places_us[node] += 2_900);
    trade(&mut net, 10);
    let findings = [1, 2, 3, 4].map(|node| standing(&mut net, node, 0).finding);
    assert_eq!(
        findings,
        [Finding::Early, Finding::Undercredited, Finding::Undercredited, Finding::Undercredited]
    );
}

#[test]
fn a_short_round_trip_makes_a_clock_sure_without_a_time_source() {
    let mut net = Net::new(5, 6);
    (net.places_us, net.nodes[2].clock_step_ns) = (vec![0; 5], 7_000_000);
    let mut net = net.started();
    trade(&mut net, 10);
    assert_eq!([1, 2].map(|node| standing(&mut net, node, 0).finding), [Finding::Fair; 2]);
}

#[test]
fn a_publisher_is_degraded_for_as_long_as_members_read_it_far_apart_whatever_liars_say() {
    use Readiness::{Degraded, Fair};
    for lie_us in [-90_000, 0, 90_000] {
        let mut net = line(20, TIGHT);
        (17..20).for_each(|node| net.core(node).set_conduct(Box::new(Slander(lie_us))));
        assert_eq!(trade(&mut net, 15), [Fair; 15], "told {lie_us}");
        assert_eq!(net.core(0).spread().proven_us, Some(0));

        net.lopsided_us[8..14].fill(6_000);
        assert_eq!(trade(&mut net, 20)[15..], [Degraded; 5], "told {lie_us}");
        let reason = String::from_iter(net.core(0).reasons().map(|it| it.to_string()));
        assert!(reason.contains("at least 5.6 ms apart") && reason.contains("posts"), "{reason}");

        net.lopsided_us.fill(0);
        assert_eq!(trade(&mut net, 30), [Degraded; 30], "a lull is not the end");
        assert_eq!(trade(&mut net, 50)[45..], [Fair; 5], "told {lie_us}");
    }
}

#[test]
fn no_clock_makes_an_even_publisher_look_uneven() {
    let mut net = line(8, TIGHT);
    for (node, error_ms, bound) in
        [(1, 9, Some(ms(10))), (2, 8, Some(ms(10))), (3, -30, None), (4, -40, None)]
    {
        net.nodes[node].clock_step_ns = error_ms * 1_000_000;
        net.core(node).set_clock_error(bound);
    }
    for _ in 0..6 {
        assert_eq!(trade(&mut net, 5), [Readiness::Fair; 5]);
        net.nodes[0].clock_step_ns += 25_000_000;
    }
    assert_eq!(net.core(0).spread().reports, 5);
}

#[test]
fn stalls_that_delay_most_copies_to_half_of_the_members_do_not_make_a_publisher_uneven() {
    let mut net = line(12, TIGHT);
    for _ in 0..15 {
        for (late_us, orders) in [(8_000, 290), (0, 10)] {
            net.lopsided_us[6..].fill(late_us);
            net.publish(0, orders, 100, ms(10));
            assert_eq!(net.core(0).health().fairness, Readiness::Fair);
        }
    }
    assert_eq!(net.core(0).spread().reports, 11);
}

/// Answers each poll by saying that it misses the publisher's copies.
struct Complain;

impl Conduct<Production> for Complain {
    fn filter(&mut self, _: Now, mut output: Output<Production>, out: &mut Vec<Output<Production>>) {
        if let Output::Frames { frames, .. } = &mut output
            && let Some(Frame::Fairness { note: [3, note @ ..] }) = Frame::decode(&mut &frames[..])
        {
            let (serial, _): (u32, _) = postcard::take_from_bytes(note).unwrap();
            *frames = Frame::Fairness { note: &postcard::to_allocvec(&(7u8, serial)).unwrap() }.to_bytes();
        }
        out.push(output);
    }
}

/// In each 1.1 s a queue holds datagrams for 40 ms, for 0.3 s, and then drains.
fn pulsed_queue(at: Instant) -> Instant {
    let phase = Duration::from_nanos(at.as_nanos() % 1_100_000_000);
    at + ms(40).saturating_sub(phase.saturating_sub(ms(300)))
}

/// In each 1.1 s a host stands still for 0.2 s.
fn stall(at: Instant) -> Instant {
    at + ms(200).saturating_sub(Duration::from_nanos(at.as_nanos() % 1_100_000_000))
}

/// Twenty members in one metro, of which the last three collude. They delay what they send by `slow` as a rule, so that
/// they can seem punctual through a queue by sending at once.
fn metro_with_complainers(slow: Duration) -> Net {
    let mut net = Net::new(20, 5);
    net.places_us.fill(0);
    net.queued_until = Box::new(move |from, _, at| if from >= 17 { at + slow } else { at });
    let mut net = net.started();
    (0..20).for_each(|node| net.core(node).set_clock_error(TIGHT));
    (17..20).for_each(|node| net.core(node).set_conduct(Box::new(Complain)));
    net
}

#[test]
fn members_own_queues_and_stalls_do_not_degrade_a_publisher_although_colluders_seem_to_pass_them() {
    for (hold, holds_colluders) in [(pulsed_queue as fn(_) -> _, false), (stall, true)] {
        let mut net = metro_with_complainers(ms(40));
        net.queued_until = Box::new(move |from, to, at| {
            let at = if from >= 17 { at + ms(40) } else { at };
            if (8..17).contains(&to) && (from < 17 || holds_colluders) { hold(at) } else { at }
        });
        assert_eq!(trade(&mut net, 60), [Readiness::Fair; 60]);
    }
}

#[test]
fn members_own_stalls_do_not_degrade_a_publisher_although_colluders_answer_ahead_of_them() {
    let mut net = metro_with_complainers(ms(200));
    net.queued_until = Box::new(|from, to, at| {
        let usual = if from >= 17 { at + ms(200) } else { at };
        if (8..17).contains(&to) && stall(usual) > usual { stall(at) } else { usual }
    });
    assert_eq!(trade(&mut net, 90), [Readiness::Fair; 90]);
}

#[test]
fn a_pulsed_queue_on_its_own_routes_degrades_a_publisher_until_it_has_gone() {
    let mut net = metro_with_complainers(ms(40));
    net.queued_until = Box::new(|from, to, at| if to >= 8 && from == 0 { pulsed_queue(at) } else { at });
    assert_eq!(trade(&mut net, 40)[20..], [Readiness::Degraded; 20]);
    net.queued_until = Box::new(|_, _, at| at);
    assert_eq!(trade(&mut net, 40)[35..], [Readiness::Fair; 5]);
}

#[test]
#[should_panic(expected = "open bug 212.5")]
fn so_does_a_pulsed_queue_of_under_ten_milliseconds() {
    let mut net = metro_with_complainers(Duration::ZERO);
    let shallow = |at: Instant| at + (pulsed_queue(at) - at).saturating_sub(ms(32));
    net.queued_until = Box::new(move |from, to, at| if to >= 8 && from == 0 { shallow(at) } else { at });
    let said = trade(&mut net, 40);
    assert!(said[20..] == [Readiness::Degraded; 20], "open bug 212.5: {said:?}");
}

#[test]
fn a_publishers_clock_that_is_set_back_now_and_then_makes_no_stragglers() {
    let mut net = line(8, TIGHT);
    for _ in 0..3 {
        net.nodes[0].clock_step_ns -= 50_000_000;
        assert_eq!(trade(&mut net, 14), [Readiness::Fair; 14]);
    }
}
