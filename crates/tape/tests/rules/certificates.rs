//! What a member checks.

use evencast_tape::Evidence;
use evencast_types::{Committee, Ending, KeyEnd, KeySpan, TapeEnd};

use super::*;

fn one_block(tape: &Tape) -> Proposal {
    let batch = first(50, 5);
    tape.propose(tape.unanimous(&[&batch], &[]), &Held::of([&batch])).unwrap()
}

fn leap(from: &Ledger, to: &Ledger, roster: &Roster) -> Result<(), Rejection> {
    from.admit::<Production>(Evidence::Checkpoint(to), roster)
}

fn join(checkpoint: &Ledger, roster: &Roster) -> Result<(), Rejection> {
    leap(&Ledger::genesis(roster), checkpoint, roster)
}

fn after_blocks(tape: &Tape, certified: &Certified) -> Ledger {
    let mut ledger = tape.ledger.clone();
    ledger.replay(certified).unwrap();
    ledger
}

/// Only the first founder is left. Each roster has named a committee, and some have restarted the tape.
fn restarted(tape: &Tape, restarts: &[Option<TapeEnd>]) -> Roster {
    let first = &tape.roster.committees()[0];
    let later = (1..).zip(restarts).map(|(from, &restart)| Committee { from, restart, ..first.clone() });
    roster("venue", 1)
        .with_history(restarts.len() as u32, Vec::new())
        .with_committees([first.clone()].into_iter().chain(later).collect())
        .with_digests(vec![tape.roster.digest(); restarts.len() + 1])
}

#[test]
fn a_certificate_needs_a_quorum_of_this_venues_clerks() {
    let tape = Tape::new(4);
    let proposal = one_block(&tape);
    let append = |seats: &[usize]| {
        let certified = tape.certify(&proposal, seats.iter().copied());
        tape.ledger.clone().append::<Production>(&certified, &tape.roster).map(<[Block]>::len)
    };
    assert_eq!(append(&[0, 2, 3]), Ok(1));
    for seats in [&[0, 2][..], &[0, 2, 2], &[0, 2, 4], &[]] {
        assert_eq!(append(seats), Err(Rejection::Uncertified));
    }
    assert!(tape.certify(&proposal, 0..4).check::<Production>(&roster("another venue", 4)).is_err());
}

#[test]
fn a_stretch_or_a_checkpoint_with_any_byte_changed_is_refused() {
    let mut tape = Tape::new(2);
    let (genesis, certified) = (tape.ledger.clone(), tape.certify(&one_block(&tape), 0..2));
    tape.ledger.append::<Production>(&certified, &tape.roster).unwrap();
    let changed = |bytes: Vec<u8>| {
        (0..bytes.len()).map(move |at| [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat())
    };
    for forged in changed(certified.encode()).filter_map(|it| Certified::decode(&it)) {
        assert!(!genesis.clone().append::<Production>(&forged, &tape.roster).is_ok_and(|it| !it.is_empty()));
    }
    assert_eq!(join(&Ledger::decode(&tape.ledger.encode()).unwrap(), &tape.roster), Ok(()));
    for forged in changed(tape.ledger.encode()).filter_map(|it| Ledger::decode(&it)) {
        assert!(join(&forged, &tape.roster).is_err());
    }
}

#[test]
fn a_ledger_skips_what_it_has_and_refuses_a_gap_or_a_fork() {
    let (mut tape, mut other, held) = (Tape::new(1), Tape::new(1), Held::default());
    let mut ledger = tape.ledger.clone();
    let [one, two] = [(); 2].map(|()| tape.decide(&[], &[], &held));
    let both =
        Certified { blocks: [&one.blocks[..], &two.blocks].concat(), certificate: two.certificate.clone() };
    other.slot += 9;
    let [_, forked] = [(); 2].map(|()| other.decide(&[], &[], &held));
    let mut append = |it| ledger.append::<Production>(it, &tape.roster).map(<[Block]>::len);
    let outcomes = [&two, &one, &forked, &both, &one].map(&mut append);
    assert_eq!(outcomes, [Err(Rejection::Gap), Ok(1), Err(Rejection::Fork), Ok(1), Ok(0)]);
}

#[test]
fn a_brief_expands_to_its_blocks_only_with_the_tapes_own_batches() {
    let (a, late) = (first(50, 10), first(300, 1));
    let carried = after(&a, 11, "");
    let last = after(&carried, 12, "buy");
    let mut tape = Tape::new(4);
    let (before, held) = (tape.ledger.clone(), Held::of([&a, &late, &carried, &last]));
    let certified = tape.decide(&[&a, &last], &[&late], &held);
    let find = |held: &Held, publisher, end| {
        held.0
            .iter()
            .find(|it| (it.0.publisher, it.0.end) == (publisher, end))
            .map(|it| (it.0.hash, it.1.header().instant))
    };
    let bytes = Brief::of(&certified, &before, |it| find(&held, it.publisher, it.end).unwrap().1).encode();
    let expand = |held: &Held| {
        Brief::decode(&bytes).unwrap().expand(&before, |publisher, end| find(held, publisher, end))
    };
    assert!(bytes.len() < encode(&certified.certificate).len() + 35);
    assert_eq!(expand(&held), Some(certified));
    assert_eq!(expand(&Held::of([&a, &late, &carried])), None);
    assert_eq!(expand(&Held::of([&a, &late, &carried, &after(&carried, 12, "sell")])), None);
}

#[test]
fn the_last_founder_in_the_venue_cannot_sign_for_the_founders_alone() {
    let tape = Tape::new(4);
    // Rosters 1, 2 and 3 have each removed one founder.
    let span = |id: u32| KeySpan {
        end: (id > 0).then_some(KeyEnd { roster: 4 - id, cause: Ending::Removed }),
        ..KeySpan::open(NodeId(id as u16), key(id as usize).public(), 0)
    };
    let founders = &tape.roster.committees()[0].clerks;
    let committees = (0..4).map(|from| Committee {
        from,
        clerks: founders[..4 - from as usize].to_vec(),
        restart: None,
        continues: None,
    });
    let now =
        roster("venue", 1).with_history(3, (0..4).map(span).collect()).with_committees(committees.collect());
    let now = now.with_digests(vec![tape.roster.digest(); 4]);
    assert_eq!(tape.certify(&one_block(&tape), 0..3).check::<Production>(&now), Ok(()));
    let append = |seats: &[usize]| {
        let certified = tape.certify(&one_block(&tape), seats.iter().copied());
        assert!(join(&after_blocks(&tape, &certified), &now).is_err());
        assert!(!certified.certificate.is_conclusive(&now));
        let is_taken = tape.ledger.clone().append::<Production>(&certified, &now).is_ok();
        assert_eq!(certified.check::<Production>(&now).is_ok(), is_taken);
        is_taken
    };
    // Release 0.4.0 let the two that roster 2 left go on, so later blocks may build on theirs.
    assert_eq!([&[0, 1][..], &[0, 2], &[0]].map(append), [true, false, false]);
}

#[test]
fn a_checkpoint_of_clerks_who_have_yet_to_hand_over_is_believed_while_their_keys_hold() {
    let mut tape = Tape::new(4);
    tape.decide(&[], &[], &Held::default());
    let committees = (0..4).map(|from| Committee { from, ..tape.roster.committees()[0].clone() });
    let is_believed = |members| {
        let now = roster("venue", members)
            .with_history(3, Vec::new())
            .with_committees(committees.clone().collect());
        join(&tape.ledger, &now.with_digests(vec![tape.roster.digest(); 4])).is_ok()
    };
    assert_eq!([2, 1].map(is_believed), [true, false]);
}

#[test]
fn the_checkpoint_that_a_restart_names_is_believed_whatever_became_of_its_clerks() {
    let mut tape = Tape::new(4);
    let [early, last] = [(); 2].map(|()| (tape.decide(&[], &[], &Held::default()), tape.ledger.clone()).1);
    let now = restarted(&tape, &[None, None, Some(last.tip().place())]);
    assert_eq!([&early, &last].map(|it| join(it, &now)), [Err(Rejection::Unproven), Ok(())]);
}

#[test]
fn a_second_restart_does_not_make_a_block_final_that_the_first_gave_up() {
    let mut tape = Tape::new(1);
    let [kept, lost] = [(); 2].map(|()| (tape.decide(&[], &[], &Held::default()), tape.ledger.clone()).1);
    let first = Some(kept.tip().place());
    assert_eq!(join(&lost, &restarted(&tape, &[first])), Err(Rejection::GivenUp));
    let twice = restarted(&tape, &[first, Some(TapeEnd { next: 90, parent: [9; 32] })]);
    assert_eq!([&kept, &lost].map(|it| join(it, &twice)), [Ok(()), Err(Rejection::Unproven)]);
    // Unless it names that very block.
    assert_eq!(join(&lost, &restarted(&tape, &[first, Some(lost.tip().place())])), Ok(()));
}

#[test]
fn no_ledger_leaps_onto_a_tape_that_was_begun_again() {
    let open = |tape: &mut Tape, next: u64| {
        let (publisher, first) = (NodeId(50), evencast_types::Sequence(next));
        let previous = tape.ledger.cut().head(publisher).unwrap_or_default();
        let header = Header { publisher, previous, first, count: 0, instant: at(5) };
        let opening = Draft::default().sign::<Production>(header, &key(50), "venue");
        tape.decide(&[], &[&opening], &Held::of([&opening]));
        assert_eq!(tape.ledger.cut().end(publisher), first);
        tape.ledger.clone()
    };
    let (mut old, mut new) = (Tape::new(1), Tape::new(1));
    let held = open(&mut old, 1 << 20);
    new.decide(&[], &[], &Held::default());
    assert_eq!(leap(&held, &open(&mut old, 2 << 20), &new.roster), Ok(()));
    assert_eq!(leap(&held, &open(&mut new, 2 << 20), &old.roster), Err(Rejection::Fork));
}

#[test]
fn any_two_quorums_under_any_two_rosters_share_a_third_of_the_seats() {
    for seats in 1..=10usize {
        let founding = roster("venue", seats as u16);
        // Seats are alike, so they leave in turn. Each bit says whether the next one waits for another roster.
        for pauses in 0..1u32 << (seats - 1) {
            let left_at = |seat: usize| 1 + (pauses & ((1 << seat) - 1)).count_ones();
            let (mut is_quorum, mut last) = (vec![false; 1 << seats], None);
            for number in 0..=left_at(seats - 1) {
                let span = |seat: usize| KeySpan {
                    end: Some(KeyEnd {
                        roster: left_at(seat),
                        cause: [Ending::Removed, Ending::Replaced][seat % 2],
                    })
                    .filter(|it| it.roster <= number),
                    ..KeySpan::open(NodeId(seat as u16), founding.committees()[0].clerks[seat].keys[0], 0)
                };
                let then = founding.clone().with_history(number, (0..seats).map(span).collect());
                let bench = Bench::of(&then, 0).unwrap();
                assert_eq!(bench.is_quorum(bench.ids().map(NodeId::index)), !bench.is_stranded());
                for (set, is_so) in is_quorum.iter_mut().enumerate() {
                    *is_so |= bench.is_quorum((0..seats).filter(|seat| set >> seat & 1 == 1));
                }
                last = Some(bench);
            }
            let quorums = Vec::from_iter((0..1usize << seats).filter(|&set| is_quorum[set]));
            let shared = quorums.iter().flat_map(|a| quorums.iter().map(move |b| (a & b).count_ones())).min();
            assert!(shared >= Some(seats.div_ceil(3) as u32), "{seats} seats, {pauses:b}");
            // In an epoch that began after some had left, those of them who sign are among the false.
            for began in 1..=left_at(seats - 1) {
                let gone: usize = (0..seats).filter(|&it| left_at(it) <= began).map(|it| 1 << it).sum();
                let bench = last.clone().unwrap().since_roster(began);
                let rests = (0..seats).filter(|&first| bench.is_quorum(first..seats));
                for rest in rests.map(|first| (1usize << seats) - (1 << first)) {
                    let false_ones =
                        quorums.iter().chain([&rest]).map(|it| (it & rest | (it | rest) & gone).count_ones());
                    assert!(
                        false_ones.min() >= Some(seats.div_ceil(3) as u32),
                        "{seats} seats, {pauses:b}, {began}"
                    );
                }
            }
        }
    }
}

#[test]
fn two_clerks_of_four_go_on_from_a_block_of_theirs_that_names_the_others_removal() {
    let tape = Tape::new(4);
    let mut spans = tape.roster.all_key_spans().to_vec();
    spans[2..].iter_mut().for_each(|it| it.end = Some(KeyEnd { roster: 1, cause: Ending::Removed }));
    let now = tape.roster.clone().with_history(1, spans).with_digests(vec![tape.roster.digest(); 2]);
    let goes_on = [0, 1].map(|number| {
        let mut proposal = one_block(&tape);
        proposal.ballot.tip.roster.number = number;
        let ledger = after_blocks(&tape, &tape.certify(&proposal, 0..2));
        (ledger.is_conclusive(&now), !ledger.bench(&now).unwrap().is_stranded())
    });
    assert_eq!(goes_on, [(false, false), (true, true)]);
}
