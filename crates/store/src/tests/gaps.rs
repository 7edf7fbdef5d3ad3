//! A log knows the gaps that it has taken, so it tells damage beside one from the gap itself.

use evencast_proto::store::History;

use super::damage::{damage_records, noted};
use super::script::{Script, Step};
use super::*;

const PUBLISHER: NodeId = NodeId(1);
const EXTEND: Step = Step::Extend { publisher: 1, order_bytes: 10 };
const AFRESH: Step = Step::Afresh { publisher: 1 };

/// Replays the log while too few peers are up to agree on anything, and one has all of `held`. Returns the records, and
/// the history of each batch that was asked for.
fn replay_beside_one_peer(dir: &Path, held: &Script) -> (Vec<Record>, Vec<History>) {
    let mut log = open(dir, AMPLE_BYTES);
    let (mut tail, mut records, mut asked) =
        (log.reader().replay(|_| Sequence::ZERO), Vec::new(), Vec::new());
    while !tail.is_caught_up() {
        let _ = tail.read(&mut records);
        while let Some(hole) = log.holes().pop() {
            asked.push(log.history_of(hole));
            match held.chain(hole.publisher).iter().find(|batch| batch.receipt().place() == hole.last) {
                Some(batch) => log.mend(batch.clone(), WallTime::ZERO),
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
    assert_eq!(asked[..2], [History::GivenUp, History::Damaged]);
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
    assert_eq!((records.len(), asked), (4, vec![History::Damaged]));
}

#[test]
fn mending_waits_for_no_peer_at_any_gap_that_it_comes_to() {
    let dir = tempfile::tempdir().unwrap();
    let script = noted(dir.path(), &[EXTEND, AFRESH, EXTEND, AFRESH, EXTEND]);
    damage_records(dir.path(), &script, &[1]);
    let (records, asked) = replay_beside_one_peer(dir.path(), &Script::of(&script.records[..3]));
    assert_eq!((records.len(), asked), (5, vec![History::Damaged, History::GivenUp]));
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
            log.refill(peers.chain(PUBLISHER)[2].clone(), WallTime::ZERO);
        }
        drop(log);
        let log = open(dir.path(), AMPLE_BYTES);
        let history = |it: usize| {
            let last = peers.chain(PUBLISHER)[it].receipt().place();
            log.history_of(evencast_proto::store::Hole { publisher: PUBLISHER, after: Sequence::ZERO, last })
        };
        let first = if is_restored { History::Damaged } else { History::GivenUp };
        assert_eq!([1, 2].map(history), [first, History::Damaged]);
    }
}

/// As an earlier build left it, with a bit flipped in one record.
fn without_a_note(dir: &Path, steps: &[Step], victim: usize) -> Script {
    let script = noted(dir, steps);
    fs::remove_file(dir.join("gaps")).unwrap();
    damage_records(dir, &script, &[victim]);
    script
}

#[test]
#[should_panic(expected = "open bug 13.7")]
fn one_peer_is_enough_before_a_gap_that_has_no_note() {
    let dir = tempfile::tempdir().unwrap();
    let script = without_a_note(dir.path(), &[EXTEND, EXTEND, EXTEND, AFRESH, EXTEND], 2);
    let (records, _) = replay_beside_one_peer(dir.path(), &Script::of(&script.records[..3]));
    assert_eq!(records.len(), 5, "open bug 13.7");
}

#[test]
#[should_panic(expected = "open bug 17.3")]
fn no_hole_is_opened_over_a_gap_that_has_no_note() {
    let dir = tempfile::tempdir().unwrap();
    let other = Step::Extend { publisher: 2, order_bytes: 10 };
    let script = without_a_note(dir.path(), &[EXTEND, other, other, AFRESH], 1);
    let (records, asked) = replay_beside_one_peer(dir.path(), &script);
    assert_eq!(records.len(), 4);
    assert_eq!(asked, [History::Damaged], "open bug 17.3");
}
