//! Blocks with batches of which the members' streams have another version, or none.

use std::time::Duration;

use evencast_replica::{Note, PatchNote};
use evencast_types::{NodeId, Sequence};

use crate::SECOND;
use crate::venue::Venue;

const CLERKS: usize = 2;
const BATCHES: usize = 500;
/// Eight orders of this size nearly fill a batch.
const LARGE: usize = 4000;

/// The last members of a settled venue, which have yet to fork.
fn with_forkers(others: u16, clerks: u16, forkers: u16) -> (Venue, Vec<NodeId>) {
    let mut venue = Venue::new(others + forkers, clerks);
    venue.run(SECOND);
    venue.nodes.iter_mut().for_each(|it| (it.received_bytes, it.syncs) = (0, false));
    (venue, Vec::from_iter((others..others + forkers).map(NodeId)))
}

/// Replicas learn their round trips as they start.
fn set_delay(venue: &mut Venue, one_way_ms: u64) {
    venue.one_way = Duration::from_millis(one_way_ms);
    for node in 0..venue.nodes.len() {
        venue.nodes[node].replica = None;
        venue.start(node);
    }
    venue.run(3 * SECOND);
    venue.nodes.iter_mut().for_each(|it| it.received_bytes = 0);
}

fn accuse(venue: &mut Venue, accused: &[NodeId]) {
    venue.nodes.iter_mut().for_each(|it| it.replica.as_mut().unwrap().set_accused(accused));
    venue.barred = accused.to_vec();
}

/// Each wave forks in a block of its own, and so many blocks follow. Gives the most blocks that a member was behind.
fn fork_in_waves<'a>(
    venue: &mut Venue,
    waves: impl Iterator<Item = &'a [NodeId]>,
    calm_blocks: usize,
) -> u64 {
    let play = |wave: &[NodeId]| {
        venue.forkers = wave.to_vec();
        venue.run(SECOND / 20);
        (0..venue.nodes.len()).map(|it| venue.behind(it)).max().unwrap()
    };
    waves.chain(std::iter::repeat_n(&[][..], calm_blocks)).map(play).max().unwrap()
}

fn most_received(venue: &Venue) -> usize {
    venue.nodes[venue.roster.clerks().len()..].iter().map(|it| it.received_bytes).max().unwrap()
}

/// A busy tape, on which so many members fork in each of four blocks. Gives the most bytes that a member is sent.
fn play(forkers: u16, prepare: impl FnOnce(&mut Venue, &[NodeId])) -> usize {
    let (mut venue, all) = with_forkers(4, CLERKS as u16, 4 * forkers);
    prepare(&mut venue, &all);
    venue.orders_per_block = BATCHES;
    fork_in_waves(&mut venue, all.chunks(forkers.into()), 0);
    venue.assert_all_agree();
    most_received(&venue)
}

#[test]
fn the_forks_of_accused_members_cost_the_others_less_than_one_whole_block() {
    let bytes = play(3, accuse);
    assert!(bytes < BATCHES * 200, "{bytes}");
}

#[test]
fn so_do_forks_that_nobody_has_yet_seen() {
    let bytes = play(1, |_, _| {});
    assert!(bytes < BATCHES * 200, "{bytes}");
}

#[test]
fn and_forks_whose_versions_end_apart_even_on_a_lossy_network() {
    let bytes = play(1, |venue, _| (venue.fork_orders, venue.loss) = ([2, 3], 0.05));
    assert!(bytes < BATCHES * 200, "{bytes}");
}

#[test]
fn a_series_of_forks_costs_two_round_trips_and_no_more() {
    let (mut venue, all) = with_forkers(2, CLERKS as u16, 30);
    venue.orders_per_block = 40;
    set_delay(&mut venue, 40);
    let behind = fork_in_waves(&mut venue, all.chunks(1), 10);
    assert!(behind <= 6, "{behind}");
    venue.assert_all_agree();
}

/// Together the members need three times what the clerks may send.
#[test]
fn a_series_of_large_forks_keeps_no_member_a_second_behind() {
    let (mut venue, all) = with_forkers(2, CLERKS as u16, 60);
    set_delay(&mut venue, 40);
    (venue.fork_orders, venue.fork_bytes) = ([8; 2], LARGE);
    let behind = fork_in_waves(&mut venue, all.chunks(2), 20);
    assert!(behind < 20, "{behind}");
    venue.assert_all_agree();
}

/// One clerk would need 4 s to give them to everyone.
#[test]
fn members_pass_large_forked_batches_on_to_each_other() {
    for are_accused in [false, true] {
        let (mut venue, all) = with_forkers(30, CLERKS as u16, 30);
        accuse(&mut venue, if are_accused { &all } else { &[] });
        (venue.fork_orders, venue.fork_bytes) = ([8; 2], LARGE);
        let clerks_sent = std::rc::Rc::new(std::cell::Cell::new(0));
        let sent = clerks_sent.clone();
        venue.meddler = Box::new(move |_, from, _, note| {
            sent.set(sent.get() + if from < CLERKS { note.len() } else { 0 });
            Some(note)
        });
        let behind = fork_in_waves(&mut venue, all.chunks(30), 20);
        let (forked, sent) = (30 * 8 * LARGE, clerks_sent.get());
        assert!(behind <= 12 && sent < 20 * forked, "{behind} blocks behind, and the clerks sent {sent}");
        assert!(most_received(&venue) < forked * 3 / 2, "{}", most_received(&venue));
        venue.assert_all_agree();
    }
}

#[test]
fn a_peer_that_gives_false_marks_or_false_batches_costs_one_turn() {
    for lie in 0..3 {
        let (mut venue, all) = with_forkers(6, 3, 1);
        venue.orders_per_block = BATCHES;
        let feed = venue.nodes[4].replica.as_ref().unwrap().feed().unwrap().index();
        venue.meddler = Box::new(move |_, from, _, note| {
            let mut spoilt = note.to_vec();
            *spoilt.last_mut().unwrap() ^= 1;
            Some(match Note::decode(&note).filter(|_| from == feed) {
                Some(Note::Patch(PatchNote::Differing { block, places, .. })) if lie == 0 => {
                    Note::Patch(PatchNote::Differing { block, places, marks: &[] }).encode().into()
                }
                Some(Note::Patch(PatchNote::Differing { .. })) if lie == 1 => spoilt.into(),
                Some(Note::Patch(PatchNote::Batches { .. })) if lie == 2 => spoilt.into(),
                _ => note,
            })
        });
        fork_in_waves(&mut venue, all.chunks(1), 0);
        venue.is_ticking = false;
        venue.run(SECOND / 2);
        assert!(venue.behind(4) == 0 && venue.nodes[4].received_bytes < BATCHES * 200, "lie {lie}");
        venue.assert_all_agree();
    }
}

#[test]
fn answers_that_come_late_still_count() {
    let (mut venue, all) = with_forkers(4, CLERKS as u16, 1);
    (venue.orders_per_block, venue.one_way) = (BATCHES, 5 * venue.one_way);
    fork_in_waves(&mut venue, all.chunks(1), 0);
    venue.assert_all_agree();
    assert!(most_received(&venue) < BATCHES * 200, "{}", most_received(&venue));
}

#[test]
fn among_peers_of_the_last_release_the_whole_entry_is_fetched() {
    let (mut venue, all) = with_forkers(4, CLERKS as u16, 1);
    venue.meddler = Box::new(|_, _, _, note| {
        let is_known = !matches!(Note::decode(&note), Some(Note::Patch(_)));
        is_known.then_some(note)
    });
    let behind = fork_in_waves(&mut venue, all.chunks(1), 40);
    assert!(behind <= 25, "{behind}");
    venue.assert_all_agree();
}

/// Its stream brings a tenth of the chains in each 200 ms, but for the last, which never comes.
#[test]
fn a_member_that_returns_fetches_only_what_its_stream_does_not_bring() {
    let (mut venue, _) = with_forkers(3, CLERKS as u16, 0);
    venue.orders_per_block = BATCHES;
    let last = Sequence(venue.blocks.last().unwrap().entries.last().unwrap().end.0 + 20 * BATCHES as u64);
    venue.meddler = Box::new(|_, from, to, note| (from != CLERKS && to != CLERKS).then_some(note));
    venue.run(SECOND);
    let (back_at, node) = (venue.now(), &mut venue.nodes[CLERKS]);
    node.in_touch.start = back_at;
    node.has_batch = Box::new(move |now, end| {
        end > last || end.0 % 10 < 9 && now >= back_at + SECOND / 5 * (1 + end.0 % 10) as u32
    });
    (venue.meddler, venue.orders_per_block) = (Box::new(|_, _, _, note| Some(note)), 3);
    venue.run(3 * SECOND);
    let (behind, bytes) = (venue.behind(CLERKS), venue.nodes[CLERKS].received_bytes);
    assert!(behind <= 1 && bytes < 20 * BATCHES * 200 / 3, "{behind} blocks behind, and sent {bytes}");
    venue.assert_all_agree();
}

#[test]
fn accused_members_cannot_make_a_brief_too_long_to_read() {
    let mut venue = Venue::new(3, CLERKS as u16);
    venue.run(SECOND);
    for node in &mut venue.nodes {
        node.received_bytes = 0;
        node.replica.as_mut().unwrap().set_accused(&[venue.publisher]);
    }
    (venue.orders_per_block, venue.order_bytes) = (5000, 1000);
    venue.run(SECOND / 20);
    venue.assert_all_agree();
    assert!(venue.nodes[CLERKS].received_bytes < 100_000);
}

/// The figures in `journal/patches.md`. `FORKS` is the forkers in each block, and the orders and their bytes in each batch.
#[test]
#[ignore = "a measurement, which takes minutes and writes gigabytes"]
fn a_thousand_members_of_whom_150_fork() {
    let shape = std::env::var("FORKS").unwrap_or("150 1 200".into());
    let shape = Vec::from_iter(shape.split(' ').map(|it| it.parse::<usize>().unwrap()));
    let (mut venue, all) = with_forkers(850, 31, 150);
    set_delay(&mut venue, 75);
    (venue.orders_per_block, venue.fork_orders, venue.fork_bytes) = (50, [shape[1]; 2], shape[2]);
    let behind = fork_in_waves(&mut venue, all.chunks(shape[0]), 80);
    let still = (0..venue.nodes.len()).filter(|&it| venue.behind(it) > 6).count();
    println!(
        "{shape:?}: at worst {behind} blocks behind and {} bytes; {still} still behind",
        most_received(&venue)
    );
}
