//! The real keeper, replica and clerk together, on faulty disks and a modelled network, in virtual time.
//! `TAPE_SEEDS=100..200` tries other seeds.

mod campaign;
mod forger;
mod host;
mod operators;
mod process;
mod signers;
mod stream;
mod venue;

use std::ops::Range;

use campaign::AMPLE;
use venue::Venue;

fn seeds(usual: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var("TAPE_SEEDS") else { return usual };
    let (from, to) = text.split_once("..").expect("FROM..TO");
    from.parse().unwrap()..to.parse().unwrap()
}

#[test]
fn there_is_one_whole_tape_through_random_faults_and_it_goes_on_after_them() {
    seeds(0..4).for_each(campaign::run);
}

#[test]
fn a_tape_that_is_restarted_with_one_clerk_waits_for_no_absent_member() {
    let mut venue = Venue::found(0, 3, AMPLE);
    venue.name_clerks(&[0]);
    venue.admit();
    venue.run(3000);
    venue.hosts[0].process = None;
    venue.name_clerks(&[1]);
    venue.remove(0);
    assert!(venue.run_until(10, Venue::restart_as_advised));
    venue.assert_trades(10);
}
