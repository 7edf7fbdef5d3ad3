use evencast_roster::{Amendment, Chain, Change, Founding, History, Refusal, Rotation, Signers, Terms};
use evencast_types::{Departure, Ending, KeyEnd, NodeId, Rules};

use crate::venue::*;

#[test]
fn one_signer_changes_nothing_however_often_it_signs() {
    let mut chain = founded(3);
    let mut alone =
        next(&chain, vec![Change::ReplaceKey { id: 1, key: key(9).public().into() }], &[SIGNERS[0], 1, 2]);
    alone.signed.push(alone.signed[0]);
    assert_eq!(chain.amend(&alone), Err(Refusal::Incomplete { number: 1, signed: 1, threshold: 2 }));
    let mut altered = next(&chain, vec![admit(3)], &SIGNERS);
    altered.change = alone.change;
    assert!(matches!(chain.amend(&altered), Err(Refusal::Incomplete { signed: 0, .. })));
    assert_eq!(keys(&chain, 1), [key(1).public()]);
}

#[test]
fn a_damaged_signature_does_not_keep_enough_good_ones_from_being_submitted() {
    let mut chain = founded(3);
    let mut amendment = next(&chain, vec![admit(3)], &SIGNERS[1..]);
    amendment.signed.extend(next(&chain, vec![admit(4)], &SIGNERS[..1]).signed);
    assert_eq!(chain.enact(&amendment), Ok(()));
    assert_eq!(founded(3).merge(&chain.history()), Ok(()));
}

#[test]
fn an_older_a_forked_or_a_detached_roster_brings_nobody_back() {
    let (mut chain, mut other) = (founded(3), founded(3));
    amend(&mut chain, vec![admit(3)]);
    let older = chain.history();
    amend(&mut chain, vec![Change::Remove { id: 3 }]);
    assert_eq!(chain.merge(&older), Ok(()));

    other.merge(&older).unwrap();
    amend(&mut other, vec![admit(4)]);
    amend(&mut other, vec![admit(5)]);
    assert_eq!(chain.merge(&other.history()), Err(Refusal::Forked { number: 2 }));
    assert!(matches!(chain.amend(&other.amendments()[2]), Err(Refusal::Detached { .. })));
    assert!(matches!(chain.amend(&next(&chain, vec![admit(3)], &SIGNERS)), Err(Refusal::Invalid { .. })));
    assert_eq!((chain.number(), chain.terms().roster().ids().len()), (2, 3));
}

#[test]
fn each_roster_needs_the_signers_that_the_one_before_names() {
    let mut chain = founded(3);
    let handover = vec![Change::SetSigners { signers: signers([7, 8, 9]) }];
    assert!(chain.amend(&next(&chain, handover.clone(), &[7, 8, 9])).is_err());
    amend(&mut chain, handover);
    assert!(chain.amend(&next(&chain, vec![admit(3)], &SIGNERS)).is_err());
    assert_eq!(chain.amend(&next(&chain, vec![admit(3)], &[7, 9])), Ok(()));
}

#[test]
fn a_pinned_only_venue_admits_a_member_only_with_its_subnet() {
    let mut chain = founded(3);
    amend(&mut chain, vec![Rules { pinned_only: true, ..Rules::default() }.into()]);
    let refusal = chain.preview(&next(&chain, vec![admit(3)], &[])).unwrap_err();
    assert!(refusal.to_string().contains("needs its subnet"), "{refusal}");
    let prefix = "240.0.3.0/24".parse().unwrap();
    amend(
        &mut chain,
        vec![
            admit(3),
            Change::from(&evencast_types::PrefixNote {
                pinned: true,
                ..evencast_types::PrefixNote::on(prefix)
            }),
        ],
    );
}

fn asked(rotation: Rotation) -> Vec<Change> {
    vec![Change::Rotate { rotation }]
}

#[test]
fn the_signers_enact_only_a_rotation_that_the_member_has_asked_for() {
    let mut chain = founded(3);
    let (founding, me) = (chain.founding_digest(), NodeId(1));
    let forgeries = [
        Rotation::begin(founding, me, &key(2), &key(9)),
        Rotation::begin(founded(4).founding_digest(), me, &key(1), &key(9)),
        Rotation::begin(founding, me, &key(1), &key(2)),
        Rotation::finish(founding, me, key(1).public(), &key(9)),
    ];
    for forged in forgeries {
        assert!(chain.amend(&next(&chain, asked(forged), &SIGNERS)).is_err());
    }
    let begin = Rotation::begin(founding, me, &key(1), &key(9));
    amend(&mut chain, asked(begin));
    assert_eq!(keys(&chain, 1), [key(1).public(), key(9).public()]);
    amend(&mut chain, asked(Rotation::finish(founding, me, key(1).public(), &key(9))));
    for late in [begin, Rotation::begin(founding, me, &key(1), &key(10))] {
        assert!(chain.amend(&next(&chain, asked(late), &SIGNERS)).is_err());
    }
    let roster = chain.terms().roster();
    let spans = roster.key_spans(me).iter().map(|it| (it.key, it.from, it.end));
    let end = Some(KeyEnd { roster: 2, cause: Ending::Rotated });
    // In a venue of release 0.2.0, the member may have used the new key before any roster listed it.
    assert!(spans.eq([(key(1).public(), 0, end), (key(9).public(), 0, None)]));
}

#[test]
fn no_roster_holds_rival_rotations_or_one_key_for_two_members() {
    let chain = founded(3);
    let begin = |member: u16, new| {
        asked(Rotation::begin(chain.founding_digest(), NodeId(member), &key(member.into()), &key(new)))
    };
    assert!(chain.propose([begin(1, 9), begin(1, 9), begin(2, 10)].concat()).is_ok());
    assert!(chain.propose([begin(1, 9), begin(1, 10)].concat()).is_err());
    assert!(chain.propose([begin(1, 9), begin(2, 9)].concat()).is_err());
}

fn unnumbered(founding: evencast_roster::Digest) -> History {
    let begin = Rotation::begin(founding, NodeId(1), &key(1), &key(9));
    let finish = Rotation::finish(founding, NodeId(1), key(1).public(), &key(9));
    History { amendment: Vec::new(), rotation: vec![begin, finish] }
}

#[test]
fn a_stored_rotation_counts_until_a_roster_holds_it_or_overrules_it() {
    let mut chain = founded(3);
    let before = chain.fingerprint();
    chain.merge(&unnumbered(chain.founding_digest())).unwrap();
    assert_eq!(keys(&chain, 1), [key(9).public()]);
    assert_ne!(chain.fingerprint(), before);

    let mut overruled = chain.clone();
    amend(&mut overruled, vec![Change::ReplaceKey { id: 1, key: key(10).public().into() }]);
    assert_eq!(keys(&overruled, 1), [key(10).public()]);
    assert_eq!(overruled.terms().roster().former_keys(NodeId(1)).count(), 0);

    let change = chain.propose(vec![admit(3)]).unwrap().change;
    amend(&mut chain, change);
    assert_eq!((chain.history().rotation.len(), keys(&chain, 1)), (0, vec![key(9).public()]));
}

#[test]
fn a_venue_with_a_signed_founding_takes_no_key_from_a_file_alone() {
    let mut chain = drafted(3, Founding::Signed);
    chain.amend(&next(&chain, Vec::new(), &SIGNERS)).unwrap();
    assert!(chain.merge(&unnumbered(chain.founding_digest())).is_err());
    assert_eq!(keys(&chain, 1), [key(1).public()]);
}

#[test]
fn a_founding_needs_every_signer_and_shows_them_all_that_it_says() {
    let mut chain = drafted(3, Founding::Signed);
    assert_ne!(chain.fingerprint(), founded(3).fingerprint());
    let by_most = next(&chain, Vec::new(), &SIGNERS[..2]);
    assert_eq!(
        chain.amend(&by_most),
        Err(Refusal::Unproven { number: 1, key: key(SIGNERS[2]).public().into() })
    );
    assert!(chain.is_draft());
    let shown = chain.under_review(&by_most).change;
    assert!((0..3).all(|id| shown.contains(&admit(id))) && shown.contains(&Rules::default().into()));
    chain.amend(&next(&chain, Vec::new(), &SIGNERS)).unwrap();
    assert!(!chain.is_draft());

    let mut other_node = drafted(3, Founding::Signed);
    assert_eq!(other_node.merge(&chain.history()), Ok(()));
}

#[test]
fn a_new_signer_must_prove_that_it_holds_its_key() {
    let mut signed = drafted(3, Founding::Signed);
    signed.amend(&next(&signed, Vec::new(), &SIGNERS)).unwrap();
    let handover = vec![Change::SetSigners { signers: signers([SIGNERS[0], 8, 9]) }];
    let unproven = next(&signed, handover.clone(), &[SIGNERS[0], SIGNERS[1], 8]);
    assert!(matches!(signed.amend(&unproven), Err(Refusal::Unproven { .. })));
    for mut chain in [founded(3), signed] {
        let mut amendment = next(&chain, handover.clone(), &[SIGNERS[0], SIGNERS[1], 8]);
        assert!(matches!(chain.enact(&amendment), Err(Refusal::Unproven { .. })));
        amendment.sign(&key(9));
        assert_eq!(chain.enact(&amendment), Ok(()));
    }
}

#[test]
fn a_stale_proposal_cannot_disown_a_key_that_its_member_took_by_itself() {
    let mut chain = founded(3);
    let stale = next(&chain, vec![Change::Remove { id: 1 }], &SIGNERS);
    chain.merge(&unnumbered(chain.founding_digest())).unwrap();
    assert!(chain.enact(&stale).unwrap_err().to_string().contains("propose it again"));
    let fresh = next(&chain, chain.propose(stale.change).unwrap().change, &SIGNERS);
    chain.enact(&fresh).unwrap();
    assert!(chain.terms().roster().key_spans(NodeId(1)).iter().any(|it| it.key == key(9).public()));
}

#[test]
fn by_default_no_one_of_four_or_more_signers_can_fork_or_freeze_the_venue() {
    for count in 4..=64 {
        let threshold = usize::from(Signers::usual_threshold(count));
        assert!(2 * threshold - count >= 2 && threshold < count, "{threshold} of {count}");
    }
    assert_eq!([1, 2, 3].map(Signers::usual_threshold), [1, 2, 3]);
}

#[test]
fn an_id_never_goes_to_another_firm() {
    let mut chain = founded(3);
    amend(&mut chain, vec![Change::Remove { id: 2 }]);
    for id in [1, 2] {
        let (key, name) = (key(9).public().into(), "other".into());
        let admission = vec![Change::Admit { id, name, key, address: address(9), gateway: None }];
        let refusal = chain.amend(&next(&chain, admission, &SIGNERS)).unwrap_err();
        assert!(refusal.to_string().contains("needs a new id"), "{refusal}");
    }
}

#[test]
fn the_largest_proposal_has_room_for_its_signatures() {
    let chain = founded(3);
    let named = |length| {
        let (key, name) = (key(3).public().into(), "n".repeat(length));
        chain.propose(vec![Change::Admit { id: 3, name, key, address: address(3), gateway: None }])
    };
    let (mut most, mut too_many) = (1, evencast_roster::MAX_AMENDMENT_BYTES);
    while most + 1 < too_many {
        let middle = usize::midpoint(most, too_many);
        *if named(middle).is_ok() { &mut most } else { &mut too_many } = middle;
    }
    let largest = next(&chain, named(most).unwrap().change, &SIGNERS);
    assert_eq!(chain.clone().enact(&largest), Ok(()));
}

#[test]
fn many_rosters_taken_at_once_give_what_they_give_one_by_one() {
    let mut chain = founded(3);
    for id in 3..9 {
        amend(&mut chain, vec![admit(id)]);
        amend(&mut chain, vec![Change::Remove { id: id - 2 }]);
    }
    let at_once = |amendments: &[Amendment]| {
        let mut other = founded(3);
        (other.extend(amendments).map_err(|it| it.number()), other)
    };
    let (outcome, whole) = at_once(chain.amendments());
    assert!(outcome.is_ok() && whole.terms() == chain.terms() && whole.history() == chain.history());

    let mut forged = chain.amendments().to_vec();
    forged[5].signed.pop();
    let (outcome, start) = at_once(&forged);
    assert_eq!((outcome, start.terms().roster().number()), (Err(Some(6)), 5));
    let backwards = [&chain.amendments()[..4], &chain.amendments()[2..3]].concat();
    assert_eq!(at_once(&backwards).1.terms().roster().number(), 4);
}

#[test]
fn a_founding_keeps_the_departures_from_before_it_and_its_digest_covers_them() {
    let found = |last_id| {
        let departure = Departure { id: NodeId(7), last_id: NodeId(last_id), key: None };
        let roster = founded(3).terms().roster().with_departures(vec![departure]);
        Chain::found(Terms::new(&roster, signers(SIGNERS), Founding::Unsigned))
    };
    assert_eq!(found(1).terms().roster().departures().len(), 1);
    assert_ne!(found(1).founding_digest(), found(2).founding_digest());
}
