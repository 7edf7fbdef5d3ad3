//! Which clerks a node takes the time from, and when it knows it.

use std::sync::atomic::Ordering;

use super::campaign::AMPLE;
use super::process::Process;
use super::venue::Venue;

const MINUTE_NS: i64 = 60_000_000_000;

fn node(venue: &Venue, at: usize) -> &Process {
    venue.hosts[at].process.as_ref().unwrap()
}

fn knows_time(venue: &Venue, at: usize) -> bool {
    node(venue, at).desk.terms.load().as_ref().is_some_and(|it| it.knows_time)
}

fn is_right(venue: &Venue, at: usize) -> bool {
    node(venue, at).clocks.of_venue(venue.now()).wall.nanos_after(venue.now().wall).abs() < 100_000_000
}

fn four_clerks_and_a_member() -> Venue {
    let mut venue = Venue::found(0, 5, AMPLE);
    venue.name_clerks(&[0, 1, 2, 3]);
    venue.run(5000);
    venue
}

#[test]
fn the_clerks_in_office_correct_a_clock_while_the_next_ones_do_not_run() {
    let mut venue = four_clerks_and_a_member();
    let absent = [(); 4].map(|()| venue.admit());
    venue.name_clerks(&absent);
    venue.run(5000);
    node(&venue, 4).clock_error_ns.store(MINUTE_NS, Ordering::Relaxed);
    venue.run(5000);
    assert!(is_right(&venue, 4) && knows_time(&venue, 4));
}

#[test]
fn a_lone_clerk_knows_the_time_while_half_of_the_next_ones_do_not_run() {
    let mut venue = Venue::found(0, 1, AMPLE);
    let absent = [(); 3].map(|()| venue.admit());
    venue.name_clerks(&[0, absent[0], absent[1], absent[2]]);
    venue.start(absent[0]);
    venue.run(2000);
    venue.start(0);
    venue.run(5000);
    node(&venue, absent[0]).clock_error_ns.store(MINUTE_NS, Ordering::Relaxed);
    venue.run(5000);
    assert!(is_right(&venue, absent[0]));
    assert!(knows_time(&venue, 0) && knows_time(&venue, absent[0]));
}

#[test]
fn a_node_that_starts_with_a_wrong_clock_knows_the_time_only_once_it_is_right() {
    let mut venue = four_clerks_and_a_member();
    venue.start(4);
    node(&venue, 4).clock_error_ns.store(MINUTE_NS, Ordering::Relaxed);
    for _ in 0..200 {
        venue.run(10);
        assert!(is_right(&venue, 4) || !knows_time(&venue, 4));
    }
    assert!(knows_time(&venue, 4));
}

#[test]
fn a_long_outage_of_the_clerks_ends_the_knowledge_of_the_time_only_if_the_clock_steps() {
    let mut venue = four_clerks_and_a_member();
    (0..3).for_each(|at| venue.hosts[at].process = None);
    venue.run(45_000);
    assert!(knows_time(&venue, 4));
    node(&venue, 4).clock_error_ns.store(MINUTE_NS, Ordering::Relaxed);
    venue.run(1000);
    assert!(!knows_time(&venue, 4));
    (0..3).for_each(|at| venue.start(at));
    venue.run(5000);
    assert!(is_right(&venue, 4) && knows_time(&venue, 4));
}

#[test]
fn a_member_that_reaches_half_of_the_clerks_goes_by_the_tape_unless_its_clock_is_far_ahead() {
    for error_ns in [0, MINUTE_NS] {
        let mut venue = four_clerks_and_a_member();
        (venue.hosts[0].process, venue.dead_path) = (None, Some([1, 4]));
        venue.start(4);
        node(&venue, 4).clock_error_ns.store(error_ns, Ordering::Relaxed);
        assert_eq!(venue.run_until(15, |it| knows_time(it, 4)), error_ns == 0);
    }
}
