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

/// A certificate's blocks and openings must fit in what a member takes on trust.
#[test]
fn a_leader_adds_no_block_to_a_proposal_that_is_full_of_carried_batches() {
    let mut tape = Tape::new(4);
    let chain = std::iter::successors(Some(first(50, -900)), |it| Some(after(it, -900, "")));
    let chain = Vec::from_iter(chain.take(MOST_CARRIED + 100));
    let bundles = [(); 2].map(|()| {
        tape.slot += 1;
        tape.unanimous(&[], &[&chain[chain.len() - 1]])
    });
    let (held, ballot) = (Held::of(&chain), tape.ballot());
    let parent = Parent { bench: &tape.bench, roster: &tape.roster, ballot: &ballot, cut: tape.ledger.cut() };
    assert_eq!(Proposal::build(parent, &bundles, &[], &held).unwrap().blocks().count(), 1);
}

#[test]
fn a_report_names_a_small_offer_at_once_and_large_ones_each_in_turn() {
    let (mut tape, opening) = (Tape::new(1), first(99, 0));
    let (mut desk, heavy) = (desk(&mut tape), Vec::from_iter((50..56).map(|id| heavy_chain(id, 20))));
    for batch in heavy.iter().flatten().chain([&opening]) {
        desk.offer(batch.clone(), batch.hash(), at(0));
    }
    let mut turns = std::collections::BTreeSet::new();
    for slot in SLOT..SLOT + 300 {
        let late = sightings(&mut desk, slot..=slot).remove(0).late;
        let named =
            Vec::from_iter(late.chunk_by(|a, b| a.publisher == b.publisher).map(|it| it[0].publisher.0));
        assert!(matches!(named[..], [50..56, 99]), "{named:?}");
        turns.insert(named[0]);
        desk.advance(&tape.decide(&[], &[], &Held::default()).blocks[0]);
    }
    assert_eq!(turns.len(), heavy.len());
}
