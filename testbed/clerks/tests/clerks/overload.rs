//! Clerks that are short of processor time.

use std::time::Duration;

use super::*;

/// Nineteen clerks keep up, until their processors are far slower for four seconds.
fn assert_recovers(check_us: u64, within_ms: u64) {
    let is_level = |venue: &Venue| (0..19).all(|at| venue.lag(at) < Duration::from_secs(1));
    let mut venue = Venue::new(plan(1, 19, 19));
    venue.check_us = check_us;
    let mut venue = warm(venue);
    venue.run(2000);
    assert!(is_level(&venue));
    venue.check_us = 5000;
    venue.run(4000);
    assert!(!is_level(&venue));
    venue.check_us = check_us;
    venue.run(within_ms);
    assert!(is_level(&venue), "the tape is {:?} behind", venue.lag(0));
}

#[test]
fn clerks_with_time_to_spare_work_off_a_backlog_within_five_seconds() {
    assert_recovers(250, 5000);
}

#[test]
fn clerks_that_barely_keep_up_still_work_off_a_backlog() {
    assert_recovers(500, 15_000);
}
