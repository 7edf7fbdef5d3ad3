//! What a leader sends and receives, and what colluders can add to that.

use super::*;

const COLLUDERS: Range<u16> = 340..400;

/// Seven clerks, and 390 other members who publish 4,000 orders a second.
fn busy_on(wire: WireSwitch, change: impl FnOnce(&mut Venue)) -> Venue {
    let mut venue = on_wire(Venue::new(Plan { members: 400, ..plan(60, 7, 7) }), wire);
    venue.set_publishers((10..400).map(|id| (NodeId(id), 1.0)));
    change(&mut venue);
    venue.start_all();
    venue.run(1500);
    venue.orders_per_s = 4000.0;
    venue.run(1500);
    venue
}

fn busy(change: impl FnOnce(&mut Venue)) -> Venue {
    busy_on(WireSwitch::NEWEST, change)
}

/// The most KB that an honest clerk sends in one of the next three seconds, and the mean wait for a block in ms.
fn costs(mut venue: Venue) -> (u64, u64) {
    let (since, mut most) = (venue.now, 0);
    for _ in 0..3 {
        let before = Vec::from_iter(venue.hosts.iter().map(|it| it.bytes_sent));
        venue.run(1000);
        let honest = venue.hosts.iter().zip(before).filter(|it| it.0.conduct == Conduct::Honest);
        most = honest.map(|(host, before)| host.bytes_sent - before).fold(most, u64::max);
    }
    assert!(venue.lag(1).as_millis() < 1000, "{:?}", venue.lag(1));
    let taped = venue.record.batches.values().filter(|it| it.lands > since);
    let waits = Vec::from_iter(taped.map(|it| venue.record.finals[it.block as usize][0].1 - it.lands));
    (most / 1000, waits.iter().sum::<u64>() / waits.len() as u64)
}

fn colluders() -> Vec<NodeId> {
    COLLUDERS.map(NodeId).collect()
}

#[test]
fn a_leader_sends_a_fraction_of_what_the_last_wire_took_and_no_colluders_undo_that() {
    let (whole_kb, whole_ms) = costs(busy_on(WireSwitch::default(), |_| ()));
    let calm = costs(busy(|_| ()));
    let withheld = costs(busy(|venue| venue.withholders = colluders()));
    let misdated = costs(busy(|venue| venue.misdaters = colluders()));
    let stuffed = costs(busy(|venue| {
        (venue.hosts[5].conduct, venue.hosts[6].conduct) = (Conduct::Stuffing, Conduct::Stuffing);
        venue.confidants = colluders();
    }));
    assert!(calm.0 < whole_kb / 4 && calm.1 < whole_ms + 10, "{calm:?} against {whole_kb} and {whole_ms}");
    // Withheld batches must themselves be sent.
    for ((kb, ms), most_kb) in [(withheld, 4 * calm.0), (misdated, 2 * calm.0), (stuffed, 2 * calm.0)] {
        assert!(
            kb < most_kb && ms < calm.1 * 3 / 2,
            "{withheld:?} {misdated:?} {stuffed:?} against {calm:?}"
        );
    }
}

#[test]
fn the_clerks_switch_wires_under_load_and_no_order_is_late() {
    let mut venue = busy_on(WireSwitch::default(), |_| ());
    let late = |venue: &Venue| venue.record.batches.values().filter(|it| it.is_late).count();
    let (before, block) = (late(&venue), venue.hosts[0].ledger.blocks() + 20);
    venue.signers.wire = WireSwitch::new(5, block).unwrap();
    venue.sign_roster();
    for _ in 0..4 {
        venue.run(200);
        assert_live(&mut venue, 700);
    }
    assert!(venue.hosts[0].ledger.blocks() > block + 5);
    assert_eq!(late(&venue), before);
}
