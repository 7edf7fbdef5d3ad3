//! How the tape works off a backlog.

use super::*;

const MOST_BYTES: usize = 32 << 20;

/// Each batch has about 28 KB.
fn heavy_chain(publisher: u16, count: usize) -> Vec<Batch> {
    let next = |previous: Place| {
        let mut draft = Draft::default();
        (0..7).for_each(|id| draft.push(OrderId(id), &[0; 4000]));
        let first = previous.end + if previous == Place::default() { 100 } else { 0 };
        let header = Header { publisher: NodeId(publisher), previous, first, count: 0, instant: at(-900) };
        draft.sign::<Production>(header, &key(publisher.into()), "venue")
    };
    let chain = std::iter::successors(Some(next(Place::default())), |it| Some(next(it.receipt().place())));
    chain.take(count).collect()
}

#[test]
fn a_block_is_cut_at_the_cost_of_its_heaviest_publisher_and_the_next_has_the_rest() {
    let (mut tape, heavy, light) = (Tape::new(4), heavy_chain(50, 1500), first(51, 20));
    let held = Held::of(heavy.iter().chain([&light]));
    let block = tape.decide(&[&light], &[&heavy[1499]], &held).blocks.remove(0);
    let bytes: usize = block.rows().map(|it| held.0[&it].bytes().len()).sum();
    assert!((MOST_BYTES - 30_000..=MOST_BYTES).contains(&bytes), "{bytes}");
    assert_eq!(entries(&block)[0], (row(&light), at(20)));
    let next = tape.decide(&[], &[&heavy[1499]], &held).blocks.remove(0);
    assert!(block.rows().skip(1).chain(next.rows()).eq(heavy.iter().map(row)));
}

#[test]
fn a_proposal_takes_no_further_block_once_it_is_heavy() {
    let (mut tape, heavy) = (Tape::new(4), heavy_chain(50, 1500));
    let bundles = [699, 1399, 1499].map(|last| {
        tape.slot += 1;
        tape.unanimous(&[], &[&heavy[last]])
    });
    let (held, ballot) = (Held::of(&heavy), tape.ballot());
    let parent = Parent { bench: &tape.bench, roster: &tape.roster, ballot: &ballot, cut: tape.ledger.cut() };
    let proposal = Proposal::build(parent, &bundles, &[], &held).unwrap();
    assert_eq!(proposal.blocks().count(), 2);
    assert!(tape.would_vote_for(&proposal, &held));
}

/// The slots of a leader's bundles after a stop of 1,000 slots, for each of which `speaking` of four clerks name a row.
fn slots_after_a_stop(speaking: usize) -> Vec<Slot> {
    let (bench, mut tray, mut own) = (Tape::new(4).bench, evencast_tape::Tray::default(), Series::default());
    let report = |seat, since, slot, late| {
        let sighting = Sighting { since, slot, on_time: Vec::new(), late };
        Report::sign::<Production>(sighting, Stance::default(), &bench, &key(seat))
    };
    own.add(report(0, SLOT, SLOT + 1000, Vec::new()));
    for seat in 1..4 {
        let reports = match seat <= speaking {
            true => {
                Vec::from_iter((SLOT..SLOT + 50).map(|it| report(seat, it, it, vec![row(&first(50, 0))])))
            }
            false => vec![report(seat, SLOT, SLOT + 1000, Vec::new())],
        };
        reports.into_iter().for_each(|it| tray.add(NodeId(seat as u16), it));
    }
    tray.bundles(&bench, (NodeId(0), &own), (SLOT, MOST_BLOCKS), false).iter().map(Bundle::slot).collect()
}

#[test]
fn a_stop_is_replayed_slot_by_slot_only_if_a_third_of_the_clerks_speak_of_it() {
    assert_eq!(slots_after_a_stop(1), [SLOT + 1000]);
    assert_eq!(slots_after_a_stop(2), Vec::from_iter(SLOT..SLOT + 40));
}
