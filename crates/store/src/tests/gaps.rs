//! A log knows the gaps that it has taken, so it tells damage beside one from the gap itself.

use std::collections::BTreeSet;

use proptest::prelude::*;

use super::damage::{damage_records, noted, settle};
use super::script::{Script, Step, chain_back};
use super::*;

const PUBLISHER: NodeId = NodeId(1);
const EXTEND: Step = Step::Extend { publisher: 1, order_bytes: 10 };
const AFRESH: Step = Step::Afresh { publisher: 1 };

/// Replays the log while too few peers are up to agree on anything, and one has all of `held`. Returns the records, and
/// for each batch that was asked for whether silent peers would be waited for.
fn replay_beside_one_peer(dir: &Path, held: &Script) -> (Vec<Record>, Vec<bool>) {
    let mut log = open(dir, AMPLE_BYTES);
    let (mut tail, mut records, mut asked) =
        (log.reader().replay(|_| Sequence::ZERO), Vec::new(), Vec::new());
    while !tail.is_caught_up() {
        let _ = tail.read(&mut records);
        while let Some(hole) = log.holes().pop() {
            asked.push(hole.is_damage);
            match held.chain(hole.publisher).iter().find(|batch| batch.receipt().place() == hole.last) {
                Some(batch) => log.fill(batch.clone(), WallTime::ZERO),
                None => log.give_up(hole, None),
            }
        }
    }
    (records, asked)
}

#[test]
fn one_peer_is_enough_to_mend_the_last_batch_before_a_gap() {
    let dir = tempfile::tempdir().unwrap();
    let script = noted(dir.path(), &[EXTEND, EXTEND, EXTEND, AFRESH, EXTEND]);
    let held = Script::of(&script.records[..3]);
    damage_records(dir.path(), &script, &[2]);
    let (records, asked) = replay_beside_one_peer(dir.path(), &held);
    assert!(batches_of(&records, PUBLISHER) == batches_of(&script.records, PUBLISHER));
    assert!(asked.iter().all(|&is_damage| is_damage));
    let (records, asked) = replay_beside_one_peer(dir.path(), &Script::default());
    assert_eq!((records.len(), asked), (5, vec![]));
}

#[test]
fn damage_to_another_chain_opens_no_hole_over_a_gap() {
    let dir = tempfile::tempdir().unwrap();
    let other = Step::Extend { publisher: 2, order_bytes: 10 };
    let script = noted(dir.path(), &[EXTEND, other, other, AFRESH]);
    damage_records(dir.path(), &script, &[1]);
    let (records, asked) = replay_beside_one_peer(dir.path(), &script);
    assert_eq!((records.len(), asked), (4, vec![true]));
}

#[test]
fn mending_stops_at_any_gap_that_it_comes_to() {
    let dir = tempfile::tempdir().unwrap();
    let script = noted(dir.path(), &[EXTEND, AFRESH, EXTEND, AFRESH, EXTEND]);
    damage_records(dir.path(), &script, &[1]);
    let (records, asked) = replay_beside_one_peer(dir.path(), &Script::of(&script.records[..3]));
    assert_eq!((records.len(), asked), (5, vec![true]));
}

#[test]
fn a_gap_that_has_since_been_filled_is_mended_like_any_other_part() {
    let (whole, mut peers) = (tempfile::tempdir().unwrap(), Script::default());
    peers.extend(&mut open(whole.path(), AMPLE_BYTES), 1, 10, 5);
    for is_restored in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let mut log = open(dir.path(), AMPLE_BYTES);
        [0, 3].into_iter().for_each(|it| log.append(peers.records[it].clone()));
        if is_restored {
            drop(log);
            fs::write(&segment_files(dir.path())[0], []).unwrap();
            log = open(dir.path(), AMPLE_BYTES);
            peers.records.iter().for_each(|record| log.append(record.clone()));
        } else {
            log.fill(peers.chain(PUBLISHER)[2].clone(), WallTime::ZERO);
        }
        drop(log);
        let log = open(dir.path(), AMPLE_BYTES);
        let state = log.reader().shared;
        let is_lost = |it: usize| {
            state.state.lock().damage.is_lost(PUBLISHER, peers.chain(PUBLISHER)[it].header().end())
        };
        assert_eq!([1, 2].map(is_lost), [!is_restored, false]);
    }
}

/// As release 0.3.0 left it, with a bit flipped in one record.
fn without_a_note(dir: &Path, steps: &[Step], victim: usize) -> Script {
    let script = noted(dir, steps);
    fs::remove_file(dir.join("gaps")).unwrap();
    damage_records(dir, &script, &[victim]);
    script
}

#[test]
#[should_panic(expected = "limit 13.7")]
fn one_peer_is_enough_before_a_gap_that_has_no_note() {
    let dir = tempfile::tempdir().unwrap();
    let script = without_a_note(dir.path(), &[EXTEND, EXTEND, EXTEND, AFRESH, EXTEND], 2);
    // As under an ended key, nothing vouches for the batch that the peer gives.
    let (records, _) = replay_beside_one_peer(dir.path(), &Script::of(&script.records[..3]));
    assert_eq!(records.len(), 5, "limit 13.7");
}

#[test]
fn the_batch_before_a_gap_that_has_no_note_comes_back_once_a_peer_names_it() {
    let dir = tempfile::tempdir().unwrap();
    let script = without_a_note(dir.path(), &[EXTEND, EXTEND, EXTEND, AFRESH, EXTEND], 2);
    let held = Script::of(&script.records[..3]);
    assert!(replay_beside_one_peer(dir.path(), &held).0.len() >= 4);
    let mut log = open(dir.path(), AMPLE_BYTES);
    let tail = log.reader().replay(|_| Sequence::ZERO).asking_peers();
    assert_eq!(follow_among(tail, &mut log, &held).len(), 5);
}

#[test]
fn no_silent_peer_is_waited_for_at_a_gap_that_has_no_note() {
    let dir = tempfile::tempdir().unwrap();
    let other = Step::Extend { publisher: 2, order_bytes: 10 };
    let script = without_a_note(dir.path(), &[EXTEND, other, other, AFRESH], 1);
    let (records, mut asked) = replay_beside_one_peer(dir.path(), &script);
    asked.sort_unstable();
    assert_eq!((records.len(), asked), (4, vec![false, true]));
    assert_eq!(replay_beside_one_peer(dir.path(), &script).1, []);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(60))]

    /// The log never had the batches in `missed`. Peers have all but those in `gone`.
    #[test]
    fn whatever_is_damaged_or_missed_a_replay_ends_and_lacks_only_what_peers_lack(
        runs in prop::collection::vec((1..4u16, 0..3000usize), 20..60),
        missed in prop::collection::btree_set(0..60usize, 0..12),
        damaged in prop::collection::btree_set(0..60usize, 0..6),
        gone in prop::collection::btree_set(0..60usize, 0..12),
        has_notes: bool,
    ) {
        let (whole, dir, mut all) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap(), Script::default());
        let mut log = open(whole.path(), AMPLE_BYTES);
        // Each chain begins and ends with a batch that is sound.
        let ends = || (1..4).map(|publisher| (publisher, 10));
        ends().chain(runs.iter().copied()).chain(ends()).for_each(|(it, bytes)| all.extend(&mut log, it, bytes, 1));
        let is_in = |set: &BTreeSet<usize>, at: usize| (3..3 + runs.len()).contains(&at) && set.contains(&(at - 3));
        let without = |set| all.records.iter().enumerate().filter(move |&(at, _)| !is_in(set, at));

        let mut held = Script::default();
        held.records = without(&missed).map(|(_, record)| record.clone()).collect();
        let mut log = Log::open_on(options(dir.path(), AMPLE_BYTES), YOUNG, RealDisk, |_| ()).unwrap();
        held.records.iter().for_each(|record| log.append(record.clone()));
        drop(log);
        drop(Log::open_on(options(dir.path(), AMPLE_BYTES), YOUNG, RealDisk, |_| ()).unwrap());
        let victims = without(&missed).enumerate().filter(|&(_, (at, _))| is_in(&damaged, at));
        damage_records(dir.path(), &held, &victims.map(|(at, _)| at).collect::<Vec<_>>());
        if !has_notes {
            drop(fs::remove_file(dir.path().join("gaps")));
        }
        let mut peers = Script::default();
        let at_peers: Vec<_> = without(&gone).map(|(_, record)| record.clone()).collect();
        peers.chains = (1..4).map(|it| (NodeId(it), batches_of(&at_peers, NodeId(it)))).collect();
        let is_lost = |at| is_in(&gone, at) && (is_in(&missed, at) || is_in(&damaged, at));
        let owed: Vec<_> = (0..all.records.len()).filter(|&at| !is_lost(at)).map(|at| all.records[at].clone()).collect();

        for _ in 0..2 {
            let mut log = Log::open_on(options(dir.path(), AMPLE_BYTES), YOUNG, RealDisk, |_| ()).unwrap();
            let replayed = follow_among(log.reader().replay(|_| Sequence::ZERO).asking_peers(), &mut log, &peers);
            let ends = |records, it| batches_of(records, it).iter().map(|it| it.header().end().0).collect::<Vec<_>>();
            for publisher in (1..4).map(NodeId) {
                prop_assert_eq!(ends(&replayed, publisher), ends(&owed, publisher));
            }
            settle(&mut log, &peers);
        }
    }
}

/// As the tape does, before any peer has answered.
fn restore_from(log: &Log, taped: &[Batch]) {
    let lacking = log.reader().lacking().remove(&PUBLISHER).unwrap_or_default();
    let is_lacking = |batch: &&Batch| lacking.iter().any(|it| it.contains(&(batch.header().end() - 1)));
    assert!(taped.iter().rev().filter(is_lacking).all(|batch| log.reader().restore(batch, WallTime::ZERO)));
}

#[test]
fn the_tape_is_enough_before_a_gap_that_has_no_note() {
    let dir = tempfile::tempdir().unwrap();
    let script = without_a_note(dir.path(), &[EXTEND, EXTEND, EXTEND, AFRESH, EXTEND], 2);
    let (mut log, all) = (open(dir.path(), AMPLE_BYTES), batches_of(&script.records, PUBLISHER));
    log.reader().shared.look_into_damage(true);
    restore_from(&log, &all[..3]);
    assert!(batches_of(&replay_among(&mut log, &Script::default()), PUBLISHER) == all);
}

#[test]
fn the_tape_fills_gaps_and_damage_with_no_peer_and_a_peers_late_copy_is_not_kept() {
    let (whole, dir, mut venue) =
        (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap(), Script::default());
    venue.extend(&mut open(whole.path(), AMPLE_BYTES), 1, 10, 10);
    let (mut log, mut held, all) = (open(dir.path(), AMPLE_BYTES), Script::default(), venue.chain(PUBLISHER));
    held.records = [2, 3, 6, 7, 8, 9].map(|it| venue.records[it].clone()).into();
    held.records.iter().for_each(|record| log.append(record.clone()));
    drop(log);
    damage_records(dir.path(), &held, &[4]);
    let mut log = open(dir.path(), AMPLE_BYTES);
    log.reader().shared.look_into_damage(true);
    restore_from(&log, all);
    let end = log.reader().end();
    log.fill(all[8].clone(), WallTime::ZERO);
    assert!(log.reader().lacking().is_empty() && log.reader().end() == end);
    assert!(batches_of(&drain(&mut log.reader().replay(|_| Sequence::ZERO)), PUBLISHER) == all);
    assert!(chain(&log, PUBLISHER, Sequence::ZERO) == all);
}

/// 11.3.
#[test]
fn batches_that_may_have_been_abandoned_in_a_gap_are_given_to_nobody_until_a_hash_leads_to_them() {
    use evencast_batch::jumps::Jump;
    use evencast_batch::store::Word;
    let (whole, dir, mut all) =
        (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap(), Script::default());
    all.extend(&mut open(whole.path(), AMPLE_BYTES), 1, 500, 50);
    let (publisher, batches) = (NodeId(1), all.chain(NodeId(1)));
    let (mut log, end) = (open(dir.path(), AMPLE_BYTES), |at: usize| batches[at].header().end());
    for first in [0, 20, 40] {
        all.records[first..first + 10].iter().for_each(|record| log.append(record.clone()));
        if first < 40 {
            let unproven = Jump { from: end(first + 6), to: end(first + 9) + 1 };
            log.append(Record::Word(Word {
                publisher,
                whole_from: end(first + 19),
                unproven,
                ..Word::default()
            }));
        }
    }
    log.append(Record::Word(Word { publisher, whole_from: end(39), ..Word::default() }));
    let resume = |log: &mut Log, peers: &Script| {
        batches_of(
            &follow_among(log.reader().replay(|_| Sequence::ZERO).asking_peers(), log, peers),
            publisher,
        )
    };
    for _ in 0..2 {
        assert!(
            resume(&mut log, &Script::default())
                == [&batches[..7], &batches[20..27], &batches[40..]].concat()
        );
        assert!(chain(&log, publisher, Sequence::ZERO) == batches[..7]);
        assert!(chain(&log, publisher, end(6)) == batches[20..27]);
        assert!(chain_back(&log, publisher, end(29)) == batches[20..27]);
        assert_eq!(
            [6, 7, 9, 20].map(|it| log.reader().may_be_stray(publisher, end(it))),
            [false, true, true, false]
        );
        let index = log.reader().shared.state.lock().index.clone();
        let (checkpoint, salt) =
            (crate::checkpoint::Checkpoint { position: 1 << 40, index }, crate::entry::Salt(0));
        let empty = crate::index::Index::new(checkpoint.index.own.me, Sequence::ZERO);
        let read = crate::checkpoint::Checkpoint::decode(salt, &checkpoint.encode(salt), empty).unwrap();
        assert!(read.index.doubts == checkpoint.index.doubts);
        drop(log);
        log = open(dir.path(), AMPLE_BYTES);
    }
    assert!(resume(&mut log, &all) == batches);
    assert!(chain(&log, publisher, Sequence::ZERO) == batches);
}

/// 207.2.
#[test]
fn a_batch_that_fills_the_gap_does_not_lead_to_another_version_with_the_same_end() {
    use evencast_batch::jumps::Jump;
    use evencast_batch::store::Word;
    let [mut stands, mut lost] = [(); 2].map(|()| Script::default());
    let [whole, dir] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (mut log, mut peers, publisher) =
        (open(dir.path(), AMPLE_BYTES), open(whole.path(), AMPLE_BYTES), NodeId(1));
    stands.extend(&mut peers, 1, 500, 20);
    lost.extend(&mut log, 1, 500, 5);
    lost.extend(&mut log, 1, 501, 1);
    let (batches, stray) = (stands.chain(publisher), lost.chain(publisher)[5].clone());
    let end = |at: usize| batches[at].header().end();
    assert!(stray.header().end() == end(5) && lost.chain(publisher)[..5] == batches[..5]);
    let unproven = Jump { from: end(4), to: end(5) + 1 };
    log.append(Record::Word(Word { publisher, whole_from: end(14), unproven, ..Word::default() }));
    stands.records[15..].iter().for_each(|record| log.append(record.clone()));
    for _ in 0..2 {
        let replay = log.reader().replay(|_| Sequence::ZERO).asking_peers();
        let shown = batches_of(&follow_among(replay, &mut log, &stands), publisher);
        assert!(shown.ends_with(&batches[6..]) && !shown.contains(&stray));
    }
}
