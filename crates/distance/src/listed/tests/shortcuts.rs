//! What members' early answers do to the credit of the others at their site.

use evencast_types::{Member, PublicKey, Rules};

use super::bench::{Bench, Shape};
use crate::listed::*;

const LIARS: [NodeId; 2] = [NodeId(3), NodeId(4)];

/// Two more members share the far peer's subnet, which is 60 ms away.
fn with_liars() -> Bench {
    let mut bench = Bench::new(Shape { has_anchors: true, has_others: true }, 0);
    let liar = |id: NodeId| Member {
        id,
        name: id.to_string(),
        keys: vec![PublicKey([id.0 as u8; 32])],
        address: SocketAddrV4::new([198, 51, 101, id.0 as u8].into(), 7400),
        gateway: None,
    };
    let few = bench.listed.roster.clone();
    let members = few.members().cloned().chain(LIARS.map(liar)).collect();
    let roster = Roster::new("test".into(), [7; 32], Rules::default(), members, few.prefixes().to_vec());
    bench.listed.set_roster(bench.listed.now, Arc::new(roster.unwrap()));
    bench.gateway_answers = true;
    assert_eq!(bench.run(60).pop(), Some(Some(60)));
    bench
}

/// The far peer's credit once these members have answered as if from 10 ms away.
fn credit_ms_after(bench: &mut Bench, liars: &[NodeId]) -> u128 {
    let key = bench.listed.peers[1].place.unwrap();
    for &liar in liars {
        bench.listed.count_early_answer(key, liar, Micros(20_000));
    }
    bench.listed.one_way(NodeId(1)).unwrap().as_millis()
}

#[test]
fn early_answers_and_notes_move_nothing_until_a_router_has_shown_a_fall() {
    let mut bench = with_liars();
    for _ in 0..20 {
        bench.listed.handle_note(bench.listed.now, NodeId(2), &Note::Nearer(NodeId(1)).encode());
        assert_eq!(credit_ms_after(&mut bench, &LIARS), 60);
        assert_eq!(bench.run(1), [Some(60)]);
    }
}

#[test]
fn two_members_then_take_no_more_than_that_fall_and_only_until_their_station_is_timed() {
    let mut bench = with_liars();
    bench.listed.prove_shortcut(NodeId(2), None, Micros(10_000));
    assert_eq!(credit_ms_after(&mut bench, &[LIARS[0]; 2]), 60);
    assert_eq!(credit_ms_after(&mut bench, &LIARS), 55);
    assert_eq!(bench.run(1).pop(), Some(Some(60)));
}
