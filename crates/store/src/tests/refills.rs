//! Batches that come after all from inside a gap are read like any others.

use super::script::{Script, Step, chain_back};
use super::*;

const PEER: NodeId = NodeId(1);

#[test]
fn a_refilled_gap_is_given_to_peers_and_to_replays_and_holds_up_neither() {
    let whole = tempfile::tempdir().unwrap();
    let mut script = Script::default();
    script.extend(&mut open(whole.path(), AMPLE_BYTES), 1, 900, 90);
    let batches = script.chain(PEER);
    for (before, refilled_from) in [(0, 0), (0, 45), (30, 45), (30, 30)] {
        let dir = tempfile::tempdir().unwrap();
        let mut log = open(dir.path(), 1 << 20);
        [&script.records[..before], &script.records[60..]].concat().into_iter().for_each(|it| log.append(it));
        batches[refilled_from..60].iter().rev().for_each(|it| log.fill(it.clone(), WallTime::ZERO));
        let held = [&batches[..before], &batches[refilled_from..]].concat();
        for _ in 0..2 {
            assert!(batches_of(&drain(&mut log.reader().replay(|_| Sequence::ZERO)), PEER) == held);
            assert!(chain(&log, PEER, batches[before].header().first) == batches[refilled_from..]);
            assert!(chain_back(&log, PEER, batches[50].header().end()).last() == Some(&batches[50]));
            let resumed = drain(&mut log.reader().replay(|_| batches[50].header().first));
            assert!(batches_of(&resumed, PEER).ends_with(&batches[50..]) && log.is_whole());
            // The next start has them from a checkpoint.
            Script::default().extend(&mut log, 2, 4000, 40);
            drop(log);
            log = open(dir.path(), 1 << 20);
        }
    }
}

#[test]
fn a_read_backwards_passes_thousands_of_refills_that_damage_has_taken() {
    let (whole, dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let mut script = Script::default();
    script.extend(&mut open(whole.path(), AMPLE_BYTES), 1, 1, 10_000);
    let (batches, mut log) = (script.chain(PEER), open(dir.path(), AMPLE_BYTES));
    [0, 9_999].into_iter().for_each(|it| log.append(script.records[it].clone()));
    batches[1..9_999].iter().rev().for_each(|it| log.fill(it.clone(), WallTime::ZERO));
    drop(log);
    let (mut log, segment) = (open(dir.path(), AMPLE_BYTES), &segment_files(dir.path())[0]);
    let mut bytes = fs::read(segment).unwrap();
    bytes[2000..].fill(0);
    fs::write(segment, bytes).unwrap();
    let end = batches[9_900].header().end();
    while log.read_back(PEER, end, &mut |_| ControlFlow::Break(())).is_err() {
        answer_holes(&mut log, &Script::default());
    }
    assert!(chain_back(&log, PEER, end) == batches[..1]);
}

#[test]
fn the_log_says_where_its_unconfirmed_own_batches_begin() {
    let dir = tempfile::tempdir().unwrap();
    let (mut log, mut script) = (open(dir.path(), AMPLE_BYTES), Script::default());
    assert_eq!(log.unconfirmed_from(ME), Sequence::MAX);
    script.extend(&mut log, 0, 10, 3);
    log.confirm(Sequence(2));
    assert_eq!(log.unconfirmed_from(ME), Sequence(2));
    script.play(&mut log, Step::Afresh { publisher: 0 });
    script.extend(&mut log, 0, 10, 3);
    assert_eq!(log.unconfirmed_from(ME), Sequence(56));
}
