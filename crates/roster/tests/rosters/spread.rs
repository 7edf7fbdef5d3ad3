//! Nodes on a line 150 ms long, in virtual time. 15% say nothing, and 1% of notes are lost.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_roster::{Chain, Gossip, History, Rotation};
use evencast_types::{Instant, NodeId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::venue::*;

type Note = (NodeId, Vec<u8>);

/// How long after node 0 is given `newer` every node that speaks has it.
fn spread(older: &Chain, newer: &Chain, nodes: u16, seed: u64) -> Duration {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let start = Instant::ZERO + Duration::from_secs(1);
    let mut all: Vec<_> = (0..nodes)
        .map(|id| {
            let began = start + Duration::from_millis(rng.random_range(0..1000));
            let gossip = (id % 20 < 17).then(|| Gossip::new(began, older.clone(), rng.random()));
            (gossip, rng.random_range(0..150_000u64), Instant::NEVER)
        })
        .collect();
    let history: History = newer.history();
    all[0].0.as_mut().unwrap().merge(&history).unwrap();
    let has_it = |it: &Gossip| {
        it.chain().digest() == newer.digest() && it.chain().rotations().count() == history.rotation.len()
    };
    let mut lacking = all.iter().flat_map(|node| &node.0).filter(|it| !has_it(it)).count();
    let mut events: BTreeMap<_, (usize, Option<Note>)> =
        (0..all.len()).map(|node| ((start, node), (node, None))).collect();
    let mut count = all.len();
    loop {
        let ((now, _), (node, note)) = events.pop_first().unwrap();
        assert!(now - start < Duration::from_secs(60), "{lacking} nodes never heard");
        let (Some(gossip), place_us, wake) = &mut all[node] else { continue };
        let had_it = has_it(gossip);
        note.iter().for_each(|(from, note)| drop(gossip.handle_note(now, *from, note)));
        gossip.handle_timeout(now);
        lacking -= usize::from(has_it(gossip) && !had_it);
        if lacking == 0 {
            return now - start;
        }
        let mut add = |at, event| {
            count += 1;
            events.insert((at, count), event);
        };
        if std::mem::replace(wake, gossip.timeout()) != *wake {
            add(*wake, (node, None));
        }
        let (place_us, notes) = (*place_us, std::iter::from_fn(|| gossip.poll_note()).collect::<Vec<_>>());
        for (to, note) in notes.into_iter().filter(|(to, _)| to.0 < nodes && rng.random_bool(0.99)) {
            assert!(note.len() <= 1200);
            let delay = Duration::from_micros(250 + place_us.abs_diff(all[to.index()].1));
            add(now + delay, (to.index(), Some((NodeId(node as u16), note))));
        }
    }
}

fn one_admission(nodes: u16, seed: u64) -> Duration {
    let older = founded(nodes);
    let mut newer = older.clone();
    amend(&mut newer, vec![admit(nodes)]);
    spread(&older, &newer, nodes, seed)
}

#[test]
fn an_amendment_reaches_everyone_in_five_seconds() {
    assert!(one_admission(300, 1) < Duration::from_secs(5));
}

#[test]
#[ignore = "a measurement, which needs 12 GiB"]
fn an_amendment_reaches_4000_nodes() {
    for seed in 1..=3 {
        let took = one_admission(4000, seed);
        println!("seed {seed}: {took:?}");
        assert!(took < Duration::from_secs(5));
    }
}

#[test]
fn nodes_that_were_away_walk_a_long_chain_and_take_its_rotations() {
    let older = founded(12);
    let mut newer = older.clone();
    for round in 0..3 {
        amend(&mut newer, (100 + round * 500..600 + round * 500).map(admit).collect());
        amend(
            &mut newer,
            (100 + round * 500..600 + round * 500).map(|id| evencast_roster::Change::Remove { id }).collect(),
        );
    }
    for id in [3, 4] {
        newer
            .rotate(&Rotation::begin(
                newer.founding_digest(),
                NodeId(id),
                &key(id.into()),
                &key(9000 + u32::from(id)),
            ))
            .unwrap();
    }
    assert!(spread(&older, &newer, 12, 2) < Duration::from_secs(30));
}
