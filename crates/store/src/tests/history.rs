//! A batch goes by its place in the venue's history, though a catch-up writes the log in another order.

use evencast_types::Arrival;
use proptest::prelude::*;

use super::script::{PUBLISHERS, Script, Step, steps};
use super::*;

const RETENTION_BYTES: u64 = 1 << 20;
const ORDER_BYTES: usize = 4000;
/// So many batches fill the log.
const FULL: usize = 250;

/// Plays `runs` of (publisher, batches) on the log in `dir`, and lets retention finish.
fn write(dir: &Path, script: &mut Script, arrival: Arrival, runs: &[(u16, usize)]) {
    let mut log = open(dir, RETENTION_BYTES);
    script.arrival = Some(arrival);
    runs.iter().for_each(|&(publisher, batches)| script.extend(&mut log, publisher, ORDER_BYTES, batches));
    drop(log);
    // Each start has a round, and a round may stop at one segment.
    (0..4).for_each(|_| drop(open(dir, RETENTION_BYTES)));
}

/// How many batches of each of three publishers a replay gives, and the log's size in tenths of its retention.
fn held(dir: &Path) -> ([usize; 3], u64) {
    let log = open(dir, AMPLE_BYTES);
    let replayed = drain(&mut log.reader().replay(|_| Sequence::ZERO));
    let counts = [1, 2, 3].map(|publisher| batches_of(&replayed, NodeId(publisher)).len());
    (counts, log.reader().stats().retained_bytes * 10 / RETENTION_BYTES)
}

#[test]
fn a_quiet_chain_that_was_fetched_first_outlives_the_busy_ones_oldest_batches() {
    let (dir, script) = (tempfile::tempdir().unwrap(), &mut Script::default());
    script.arrival = Some(Arrival::Replayed);
    script.extend(&mut open(dir.path(), RETENTION_BYTES), 2, 10, 20);
    write(dir.path(), script, Arrival::Replayed, &[(1, FULL * 8 / 10)]);
    write(dir.path(), script, Arrival::OnTime, &[(1, FULL / 2), (2, 1)]);
    let ([busy, quiet, _], tenths) = held(dir.path());
    assert!(busy < FULL && quiet == 21 && tenths < 10, "{busy} {quiet} {tenths}");
    assert!(chain(&open(dir.path(), AMPLE_BYTES), NodeId(2), Sequence::ZERO) == script.chain(NodeId(2)));

    write(dir.path(), script, Arrival::OnTime, &[(1, FULL * 3 / 2)]);
    assert_eq!(held(dir.path()).0[1], 1);
}

#[test]
fn busy_chains_that_were_fetched_side_by_side_stay_until_enough_is_known_to_be_younger() {
    let (dir, script) = (tempfile::tempdir().unwrap(), &mut Script::default());
    write(dir.path(), script, Arrival::Replayed, &[(1, 2), (2, 2)].repeat(FULL / 5));
    write(dir.path(), script, Arrival::OnTime, &[(3, FULL * 4 / 10)]);
    assert_eq!(held(dir.path()), ([100, 100, 100], 11));

    write(dir.path(), script, Arrival::OnTime, &[(3, FULL * 6 / 10)]);
    let ([first, second, _], tenths) = held(dir.path());
    assert!(first + second < 20 && tenths <= 10, "{first} {second} {tenths}");
}

#[test]
fn a_timed_batch_outlives_the_older_ones_that_were_fetched_after_it() {
    for loses_tallies in [false, true] {
        let (dir, script) = (tempfile::tempdir().unwrap(), &mut Script::default());
        write(dir.path(), script, Arrival::OnTime, &[(2, 5)]);
        write(dir.path(), script, Arrival::Repaired, &[(1, FULL * 8 / 10)]);
        if loses_tallies {
            fs::remove_file(dir.path().join("history")).unwrap();
            write(dir.path(), script, Arrival::OnTime, &[]);
        }
        write(dir.path(), script, Arrival::OnTime, &[(3, FULL / 2)]);
        assert_eq!(held(dir.path()).0[1], 5);
    }
}

#[test]
fn a_log_stops_at_twice_its_retention_and_saves_its_smallest_chains() {
    let (dir, script) = (tempfile::tempdir().unwrap(), &mut Script::default());
    write(dir.path(), script, Arrival::Replayed, &[(3, 1), (1, FULL * 3 / 4)]);
    write(dir.path(), script, Arrival::Replayed, &[(2, FULL * 3 / 4), (4, FULL * 3 / 4), (3, 1)]);
    let ([first, _, quiet], tenths) = held(dir.path());
    assert!(first < FULL * 3 / 4 && quiet == 2 && (18..20).contains(&tenths), "{first} {quiet} {tenths}");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(30))]

    #[test]
    fn copies_bring_back_nothing_that_a_chain_has_gone_back_from(runs in prop::collection::vec(steps(100..300), 1..4)) {
        let (dir, mut script) = (tempfile::tempdir().unwrap(), Script::default());
        for run in runs {
            let mut log = open(dir.path(), 64 << 10);
            let steps = run.into_iter().filter(|step| !matches!(step, Step::Afresh { .. }));
            steps.for_each(|step| script.play(&mut log, step));
            drop(log);
            let log = open(dir.path(), AMPLE_BYTES);
            script.assert_kept(&log);
            for publisher in (0..PUBLISHERS).map(NodeId) {
                let (mut rest, mut after) = (script.chain(publisher).iter(), Sequence::ZERO);
                while let Some(batch) = log.reader().batch_after(publisher, after).unwrap() {
                    prop_assert!(rest.any(|it| *it == batch));
                    after = batch.header().end();
                }
                prop_assert!(rest.next().is_none());
            }
            prop_assert!(log.is_whole());
        }
    }
}

#[test]
fn a_catch_up_keeps_only_young_orders_and_own_ones_beyond_twice_the_limit() {
    for (age_s, is_cut) in [(100, true), (80, false)] {
        let dir = tempfile::tempdir().unwrap();
        let mut log = Log::open_on(options(dir.path(), 256 << 10), YOUNG, RealDisk, |_| ()).unwrap();
        let mut script = Script::default();
        (script.arrival, script.age) = (Some(Arrival::Replayed), Duration::from_secs(age_s));
        [Step::Sign, Step::Send].repeat(3).into_iter().for_each(|step| script.play(&mut log, step));
        log.confirm(Sequence::MAX);
        for _ in 0..300 {
            script.extend(&mut log, 1, 2000, 2);
            flush(&log);
        }
        match is_cut {
            true => wait_until(|| log.reader().stats().retained_bytes < 600 << 10),
            false => script.assert_whole(&log),
        }
        assert_eq!(chain(&log, ME, Sequence::ZERO), script.chain(ME));
    }
}

/// Fetches five times the log's limit of one chain, whose orders are so old. Says whether the log then sheds some soon.
fn sheds(
    patience: Patience,
    publisher: NodeId,
    age_s: u64,
    aged_at_peers: Sequence,
    limit: Duration,
) -> bool {
    let dir = tempfile::tempdir().unwrap();
    let mut log = Log::open_on(options(dir.path(), 256 << 10), patience, RealDisk, |_| ()).unwrap();
    let mut script = Script::default();
    (script.arrival, script.age) = (Some(Arrival::Replayed), Duration::from_secs(age_s));
    log.confirm(Sequence::MAX);
    log.note_aged_at_peers(aged_at_peers);
    script.extend(&mut log, publisher.0, 2000, 600);
    flush(&log);
    let (until, has_shed) = (Instant::now() + limit, || log.reader().stats().retained_bytes < 600 << 10);
    wait_until(|| has_shed() || Instant::now() > until);
    has_shed()
}

#[test]
fn a_catch_up_sheds_own_orders_only_if_peers_call_them_old() {
    assert!(sheds(YOUNG, ME, 200, Sequence::MAX, Duration::from_secs(50)));
    assert!(!sheds(YOUNG, ME, 200, Sequence(10), Duration::from_secs(2)));
}

#[test]
fn fetched_orders_wait_only_for_the_rest_of_the_least_age() {
    let patience = Patience { least_stay: Duration::ZERO, ..Patience::USUAL };
    assert!(sheds(patience, NodeId(1), 88, Sequence::ZERO, Duration::from_secs(50)));
}

#[test]
fn subscribers_get_time_to_read_old_orders_on_a_disk_that_has_room() {
    assert!(!sheds(Patience::USUAL, NodeId(1), 200, Sequence::ZERO, Duration::from_secs(3)));
}

#[test]
fn what_was_fetched_for_a_subscriber_stays_until_it_can_have_read_it() {
    let (whole, dir, mut peers) =
        (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap(), Script::default());
    peers.extend(&mut open(whole.path(), AMPLE_BYTES), 1, 2000, 600);
    let mut log = Log::open_on(options(dir.path(), 256 << 10), YOUNG, RealDisk, |_| ()).unwrap();
    log.append(peers.records[599].clone());
    let (all, an_hour_later) = (peers.chain(NodeId(1)), WallTime::ZERO + Duration::from_secs(3600));
    all[..599].iter().rev().for_each(|batch| log.fill(batch.clone(), an_hour_later));
    drop(log);
    assert!(chain(&open(dir.path(), AMPLE_BYTES), NodeId(1), Sequence::ZERO) == all);
}

#[test]
fn young_orders_stay_while_the_old_ones_around_them_go() {
    let (dir, mut script) = (tempfile::tempdir().unwrap(), Script::default());
    let mut log = Log::open_on(options(dir.path(), 256 << 10), YOUNG, RealDisk, |_| ()).unwrap();
    script.arrival = Some(Arrival::Replayed);
    for (publisher, age_s, batches) in [(1, 100, 2), (2, 20, 1)].repeat(200) {
        script.age = Duration::from_secs(age_s);
        script.extend(&mut log, publisher, 2000, batches);
    }
    flush(&log);
    wait_until(|| log.reader().stats().retained_bytes < 900 << 10);
    drop(log);
    let log = open(dir.path(), AMPLE_BYTES);
    assert!(chain(&log, NodeId(2), Sequence::ZERO) == script.chain(NodeId(2)));
    let replayed = drain(&mut log.reader().replay(|_| Sequence::ZERO));
    assert!(batches_of(&replayed, NodeId(2)) == script.chain(NodeId(2)));
}
