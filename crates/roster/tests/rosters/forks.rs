//! Two nodes whose notes reach each other at once.

use evencast_roster::{Chain, Change, Gossip, Refusal, Signers};
use evencast_types::{Instant, NodeId};

use crate::venue::*;

/// Each node after some rounds, with the proofs that it has found. The second writes under the id `alias`.
fn talk(chains: [&Chain; 2], alias: u16) -> [(Gossip, Vec<Refusal>); 2] {
    let mut nodes = chains.map(|chain| (Gossip::new(Instant::ZERO, chain.clone(), [0; 32]), Vec::new()));
    for second in 0..5 {
        let now = Instant::ZERO + std::time::Duration::from_secs(second);
        nodes.iter_mut().for_each(|(gossip, _)| drop(gossip.handle_timeout(now)));
        while let Some((from, (_, note))) = (0..2).find_map(|it| Some((it, nodes[it].0.poll_note()?))) {
            let (gossip, proofs) = &mut nodes[1 - from];
            proofs.extend(
                gossip.handle_note(now, NodeId([0, alias][from]), &note).err().filter(Refusal::is_proof),
            );
        }
    }
    nodes
}

fn with_admissions(ids: &[u16]) -> Chain {
    let mut chain = founded(2);
    ids.iter().for_each(|&id| amend(&mut chain, vec![admit(id)]));
    chain
}

#[test]
fn both_sides_of_a_fork_find_its_proof_however_far_each_has_gone_on() {
    for (one, other) in
        [(&[5, 6][..], &[5, 7, 8][..]), (&[5, 6, 7, 8], &[5, 9, 10, 11]), (&[5, 6, 7], &[5, 8, 9, 10, 11])]
    {
        for (_, proofs) in talk([&with_admissions(one), &with_admissions(other)], 1) {
            assert_eq!(proofs.first(), Some(&Refusal::Forked { number: 2 }), "{one:?} and {other:?}");
        }
    }
    assert!(talk([&with_admissions(&[5]), &with_admissions(&[5, 6, 7])], 1).iter().all(|it| it.1.is_empty()));
}

#[test]
fn a_roster_is_passed_on_only_once_a_member_holds_it() {
    let mut chain = founded(2);
    amend(&mut chain, vec![Change::Reseed { seed: [2; 32] }]);
    assert_eq!([1, u16::MAX].map(|alias| talk([&chain, &chain], alias)[0].0.passed_on()), [1, 0]);
}

#[test]
fn by_default_one_of_three_signers_cannot_fork_the_roster() {
    let is_enacted = |id, honest| {
        let mut chain = founded(2);
        let signers = Signers { threshold: Signers::usual_threshold(3), ..signers(SIGNERS) };
        amend(&mut chain, vec![Change::SetSigners { signers }]);
        chain.amend(&next(&chain, vec![admit(id)], &[SIGNERS[0], honest])).is_ok()
    };
    assert!(!(is_enacted(5, SIGNERS[1]) && is_enacted(6, SIGNERS[2])));
}

/// Earlier releases founded such venues, whose chains must still open.
#[test]
#[should_panic(expected = "limit 4.6")]
fn nor_can_one_where_two_of_three_are_enough() {
    let is_enacted = |id, honest| {
        let mut chain = founded(2);
        assert!(chain.terms().signers().weakness().is_some_and(|it| it.contains("can split the venue")));
        chain.amend(&next(&chain, vec![admit(id)], &[SIGNERS[0], honest])).is_ok()
    };
    assert!(!(is_enacted(5, SIGNERS[1]) && is_enacted(6, SIGNERS[2])), "limit 4.6");
}
