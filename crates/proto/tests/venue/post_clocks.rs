//! A doubtful clock makes its host late and never early, and one that moves is seen.

use std::time::Duration;

use evencast_distance::Readiness;
use evencast_proto::post::{ClockState, Fitness};

use crate::loans::borrowing;
use crate::net::ms;
use crate::posts::{BOTH, FAIR_US, assert_fair, fleet};
use crate::posts_net::*;

/// A copy's time is rounded to a slot of the calendar.
const SLOT_NS: i64 = 16_000;

fn is_fair(line: &Line) -> bool {
    line.nodes[OWNER].health().fairness == Readiness::Fair
}

/// The host's wall clock has always been `off_ms` ahead, and its source gives this bound.
fn restart_with_clock(line: &mut Line, host: usize, off_ms: i64, bound: Duration) {
    let off = if off_ms < 0 { &mut line.lost_time } else { &mut line.clock_steps };
    off.insert(host, ms(off_ms.unsigned_abs()));
    if host < NODES {
        line.start_node(host);
    } else {
        line.start_post(host);
    }
    line.set_clock_error(host, Some(bound));
}

#[test]
fn with_true_bounds_no_copy_lands_before_its_instant_and_every_post_serves() {
    for (owner_ms, post_ms) in [(0, 8), (8, 0), (8, -8), (-8, 8), (30, 30)] {
        let mut line = Line::new(plan(&BOTH), true);
        let bound = |off_ms: i64| ms(off_ms.unsigned_abs());
        restart_with_clock(&mut line, OWNER, owner_ms, bound(owner_ms));
        line.set_fleet(OWNER, plan(&BOTH));
        restart_with_clock(&mut line, FAR_POST, post_ms, bound(post_ms));
        line.start_post(MIDDLE_POST);
        line.run(ms(6000));
        let (early_us, late_us) = line.try_out(OWNER);
        println!("{owner_ms} {post_ms}: {early_us} {late_us} {}", line.soonest_after_instant_ns);
        assert!(line.soonest_after_instant_ns >= -SLOT_NS);
        assert!(early_us + late_us <= 2000 * owner_ms.abs().max(post_ms.abs()) + FAIR_US);
        let status = line.nodes[OWNER].fleet();
        assert!(
            status.posts.iter().all(|post| post.standing == Fitness::Fit && post.peers == 2),
            "{status:?}"
        );
        assert!(status.late_for_a_clock > 0 && !is_fair(&line));
    }
}

/// The far post's clock has always been 8 ms ahead, and its source calls it exact.
fn with_an_unreported_offset() -> Line {
    let mut line = Line::new(plan(&BOTH), true);
    restart_with_clock(&mut line, FAR_POST, 8, Duration::ZERO);
    line.start_post(MIDDLE_POST);
    line.run(ms(6000));
    line
}

#[test]
fn members_with_good_clocks_tell_an_owner_of_an_offset_that_its_posts_source_does_not_report() {
    let mut line = with_an_unreported_offset();
    assert!(is_fair(&line));
    line.trade(OWNER, ms(18_000));
    assert!(!is_fair(&line) && line.nodes[OWNER].spread().is_uneven);
}

#[test]
#[should_panic(expected = "open bug 5.9")]
fn an_offset_that_a_posts_source_does_not_report_makes_nobody_early() {
    let (early_us, _) = with_an_unreported_offset().try_out(OWNER);
    assert!(early_us <= FAIR_US, "open bug 5.9: its peers read {early_us} us early");
}

#[test]
fn a_step_ahead_makes_its_host_wait_from_the_first_batch_on() {
    for host in [OWNER, FAR_POST] {
        let mut line = fleet(&BOTH);
        line.clock_steps.insert(host, ms(5));
        let orders = line.trade(OWNER, ms(4000));
        assert_fair(line.spread_us(OWNER, &orders));
        assert!(line.soonest_after_instant_ns >= -SLOT_NS && !is_fair(&line));
    }
}

/// All its clocks have always been 30 ms ahead.
fn fleet_that_can_step_back() -> Line {
    let mut line = Line::new(plan(&BOTH), true);
    for host in [OWNER, MIDDLE_POST, FAR_POST] {
        restart_with_clock(&mut line, host, 30, Duration::ZERO);
    }
    line.set_fleet(OWNER, plan(&BOTH));
    line.started()
}

#[test]
fn an_owners_step_back_makes_its_posts_wait_from_the_first_batch_on() {
    let mut line = fleet_that_can_step_back();
    line.clock_steps.remove(&OWNER);
    let mut orders = line.trade(OWNER, ms(20));
    assert!(!is_fair(&line));
    orders.extend(line.trade(OWNER, ms(4000)));
    assert_fair(line.spread_us(OWNER, &orders));
}

#[test]
fn an_owner_that_restarts_knows_whether_its_clock_has_stepped_back() {
    for (is_back_when_saved, is_back_at_the_start) in [(true, true), (false, true), (true, false)] {
        let mut line = fleet_that_can_step_back();
        line.clock_steps.insert(OWNER, ms(if is_back_when_saved { 0 } else { 30 }));
        line.run(ms(3000));
        let saved = line.nodes[OWNER].save_fleet().unwrap();
        restart_with_clock(&mut line, OWNER, if is_back_at_the_start { 0 } else { 30 }, Duration::ZERO);
        line.set_fleet(OWNER, plan(&BOTH));
        line.nodes[OWNER].recall_fleet(&saved);
        let deadline = line.now + ms(8000);
        while line.nodes[OWNER].health().refusal.is_some() && line.now < deadline {
            line.run(ms(10));
        }
        let orders = line.trade(OWNER, ms(2000));
        let (early_us, _) = line.spread_us(OWNER, &orders);
        assert!(early_us <= FAIR_US, "{early_us} us early: {is_back_when_saved} {is_back_at_the_start}");
        assert_fair(line.try_out(OWNER));
        assert_eq!(is_fair(&line), !is_back_at_the_start);
    }
}

#[test]
fn a_step_back_of_a_whole_fleet_is_forgotten_within_seconds() {
    let mut line = fleet_that_can_step_back();
    line.clock_steps.clear();
    line.run(ms(2500));
    assert!(is_fair(&line));
    assert_fair(line.try_out(OWNER));
}

fn lose_time(line: &mut Line, host: usize) {
    line.paused = Some(host);
    line.run(ms(60));
    line.lost_time.insert(host, ms(15));
    line.paused = None;
    line.run(ms(3000));
}

#[test]
fn an_owner_that_loses_time_unawares_is_seen_and_its_posts_wait_for_it() {
    for posts in [&[FAR_POST, MIDDLE_POST][..], &[FAR_POST, MIDDLE_POST, NEAR_POST, SPARE_POST]] {
        let mut line = fleet(posts);
        lose_time(&mut line, OWNER);
        assert_fair(line.try_out(OWNER));
        assert!(!is_fair(&line) && line.nodes[OWNER].fleet().posts[0].clock_moved_us.abs_diff(15_000) < 300);
    }
}

#[test]
fn a_post_that_loses_time_unawares_is_late_alone_and_seen() {
    let mut line = fleet(&BOTH);
    lose_time(&mut line, FAR_POST);
    let (early_us, late_us) = line.try_out(OWNER);
    assert!(early_us <= FAIR_US && late_us.abs_diff(15_000) < 300, "{early_us} {late_us}");
    assert_eq!((is_fair(&line), line.nodes[OWNER].fleet().late_for_a_clock), (false, FAR_PEERS.len()));
}

#[test]
fn a_post_whose_clock_creeps_ahead_waits_for_the_rest() {
    let (mut line, mut orders) = (fleet(&BOTH), Vec::new());
    // It gains 100 us a second, which no step shows.
    for tenth in 1..=300 {
        line.clock_steps.insert(FAR_POST, Duration::from_micros(10) * tenth);
        orders.extend(line.trade(OWNER, ms(20)));
        line.run(ms(80));
    }
    let (early_us, late_us) = line.spread_us(OWNER, &orders);
    assert!(early_us <= 600 && late_us <= FAIR_US && !is_fair(&line), "{early_us} {late_us}");
}

#[test]
fn borrowed_posts_are_late_by_their_bounds_too() {
    let mut line = borrowing();
    line.set_clock_error(FAR_POST, Some(ms(4)));
    line.trade(OWNER, ms(1500));
    let (early_us, late_us) = line.try_out(OWNER);
    assert!(early_us <= FAIR_US && late_us.abs_diff(4000) < 300, "{early_us} {late_us}");
    assert!(!is_fair(&line));
}

#[test]
fn a_borrower_that_loses_time_unawares_is_fair_again_within_seconds() {
    let mut line = borrowing();
    line.trade(OWNER, ms(1000));
    lose_time(&mut line, OWNER);
    line.trade(OWNER, ms(2000));
    assert_fair(line.try_out(OWNER));
}

#[test]
fn an_owner_whose_clock_steps_far_back_holds_no_order_for_long() {
    for phase_ms in (0..100).step_by(20) {
        let mut line = Line::new(plan(&BOTH), true);
        line.clock_steps.extend(BOTH.into_iter().chain([OWNER]).map(|host| (host, ms(20_000))));
        let mut line = line.started();
        line.trade(OWNER, ms(200 + phase_ms));
        line.clock_steps.remove(&OWNER);
        line.trade(OWNER, ms(1000));
        line.run(ms(2000));
        assert_eq!(line.nodes[OWNER].confirmed(), line.nodes[OWNER].accepted());
    }
}

#[test]
fn a_clock_is_good_enough_to_be_fair_up_to_a_millisecond() {
    let is_tight = |error_us, ahead_us| ClockState { error_us, ahead_us }.is_tight();
    assert!(is_tight(Some(1000), 0) && is_tight(Some(600), 400));
    assert!(!is_tight(Some(1001), 0) && !is_tight(Some(600), 401) && !is_tight(None, 0));
}

#[test]
fn posts_and_lenders_serve_whatever_the_venues_time_is() {
    for mut line in [fleet(&BOTH), borrowing()] {
        line.venue_ahead = Duration::from_secs(3600);
        line.run(ms(3000));
        assert_fair(line.try_out(OWNER));
        let status = line.nodes[OWNER].fleet();
        assert!(is_fair(&line) && (status.is_borrowing || status.posts[1].peers == 2), "{status:?}");
        assert!((line.soonest_after_instant_ns + 3_600_000_000_000).abs() < 1000 * FAIR_US);
    }
}

/// 123.4. A clerk vouches for no copy that comes 25 ms after its instant.
#[test]
fn a_step_ahead_that_the_venues_time_leaves_out_is_not_taken_off_the_instant_again() {
    for mut line in [fleet(&BOTH), borrowing()] {
        line.is_owners_step_known = true;
        line.clock_steps.insert(OWNER, ms(30));
        line.run(ms(10));
        for _ in 0..2 {
            line.soonest_after_instant_ns = i64::MAX;
            assert_fair(line.try_out(OWNER));
            let after_ns = line.soonest_after_instant_ns;
            assert!((-500_000..1_000_000).contains(&after_ns), "{after_ns}");
            line.run(ms(3000));
        }
    }
}

/// 123.5. An estimator takes a rise in every offset for a queue that points inward, which needs no margin.
#[test]
fn a_step_ahead_of_a_nodes_own_time_raises_no_offset() {
    let (mut line, reader) = (fleet(&BOTH), FAR_PEERS[0]);
    let offset_ns = |line: &mut Line| {
        line.try_out(OWNER);
        line.changes.lock().unwrap().offsets_ns[&reader]
    };
    let before_ns = offset_ns(&mut line);
    line.run(ms(2000));
    line.clock_steps.insert(reader, ms(40));
    let risen_ns = offset_ns(&mut line) - before_ns;
    assert!(risen_ns.abs() < 500_000, "{risen_ns}");
}
