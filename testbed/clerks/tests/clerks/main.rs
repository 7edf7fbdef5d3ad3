//! The real engine under faults, on fixed seeds.

mod auctions;
mod backlogs;
mod batches;
mod calm;
mod changes;
mod chaos;
mod charged;
mod cheats;
mod disks;
mod hostile;
mod outages;
mod overload;
mod slow;
mod traffic;
mod witnesses;

use std::ops::Range;

use evencast_clerk::Standing;
use evencast_clerks::{Conduct, Plan, Venue};
use evencast_types::{NodeId, TapeRules, WireSwitch};

const PUBLISHERS: Range<u16> = 10..16;

/// Up to ten hosts, 1-100 ms apart.
fn plan(seed: u64, clerks: usize, hosts: usize) -> Plan {
    let delay_ms = Box::new(|a: NodeId, b: NodeId| f64::from((a.0 * 37 % 100).abs_diff(b.0 * 37 % 100) + 1));
    let terms = TapeRules::default();
    Plan {
        seed,
        members: 20,
        hosts,
        clerks,
        delay_ms,
        hold_ms: 112,
        loss: 0.001,
        sync_ms: 2,
        real_signatures: false,
        terms,
    }
}

/// No host is started, and no order flows.
fn venue(seed: u64, clerks: usize, hosts: usize) -> Venue {
    let mut venue = Venue::new(plan(seed, clerks, hosts));
    venue.set_publishers(PUBLISHERS.map(|id| (NodeId(id), 1.0)));
    venue
}

/// Every host is up, and six other members have published 100 orders a second for two seconds.
fn running(seed: u64, clerks: usize, hosts: usize) -> Venue {
    warm(venue(seed, clerks, hosts))
}

/// Call it before any host starts.
fn on_wire(mut venue: Venue, wire: WireSwitch) -> Venue {
    if venue.signers.wire != wire {
        venue.signers.wire = wire;
        venue.sign_roster_for([]);
    }
    venue
}

fn warm(mut venue: Venue) -> Venue {
    venue.set_publishers(PUBLISHERS.map(|id| (NodeId(id), 1.0)));
    venue.start_all();
    venue.run(1500);
    venue.orders_per_s = 100.0;
    venue.run(2000);
    venue
}

/// Within `ms`, every batch that had landed by now is final at every honest host that is up.
#[track_caller]
fn assert_live(venue: &mut Venue, ms: u64) {
    let (since, blocks) = (venue.now, venue.record.blocks.len() as u64);
    let mut needed = None;
    while venue.now < since + ms {
        venue.run(50);
        if needed.is_none() && venue.untaped(since) == 0 {
            needed = Some((venue.record.blocks.len() as u64).max(blocks + 1));
        }
        let mut honest = venue.hosts.iter().filter(|it| it.is_up() && it.conduct == Conduct::Honest);
        if needed.is_some_and(|needed| honest.all(|it| it.ledger.blocks() >= needed)) {
            return;
        }
    }
    let hosts: Vec<_> = (0..venue.hosts.len()).map(|at| format!("{:?}", venue.status(at))).collect();
    panic!("at {} ms, {} batches are not final:\n{}", venue.now, venue.untaped(since), hosts.join("\n"));
}

fn late(venue: &Venue) -> usize {
    venue.record.batches.values().filter(|it| it.is_late && PUBLISHERS.contains(&it.publisher.0)).count()
}

fn is_voting(venue: &Venue, at: usize) -> bool {
    venue.status(at).is_some_and(|it| it.is_voting())
}
