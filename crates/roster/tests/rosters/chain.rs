use evencast_roster::{Change, Refusal, Rotation};
use evencast_types::{NodeId, Rules};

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
        vec![admit(3), Change::SetPrefix { prefix, pinned: true, last_link_us: None, landmarks: vec![] }],
    );
}

#[test]
fn only_a_member_rotates_its_key_and_its_old_key_cannot_take_it_back() {
    let mut chain = founded(3);
    let (founding, me) = (chain.founding_digest(), NodeId(1));
    assert!(chain.rotate(&Rotation::begin(founding, me, &key(2), &key(9))).is_err());
    assert!(chain.rotate(&Rotation::begin(founded(4).founding_digest(), me, &key(1), &key(9))).is_err());
    assert!(chain.rotate(&Rotation::begin(founding, me, &key(1), &key(2))).is_err());
    let forged = Change::Rotate { rotation: Rotation::finish(founding, me, key(1).public(), &key(9)) };
    assert!(chain.amend(&next(&chain, vec![forged], &SIGNERS)).is_err());

    chain.rotate(&Rotation::begin(founding, me, &key(1), &key(9))).unwrap();
    assert_eq!(keys(&chain, 1), [key(1).public(), key(9).public()]);
    amend(&mut chain, vec![admit(3)]);
    chain.rotate(&Rotation::finish(founding, me, key(1).public(), &key(9))).unwrap();
    let theft = Rotation::begin(founding, me, &key(1), &key(10));
    assert_eq!(chain.rotate(&theft), Err(Refusal::TwoRotations(1)));
    assert_eq!(chain.terms().roster().former_keys(me).collect::<Vec<_>>(), [&key(1).public()]);

    let change = chain.propose(chain.terms()).unwrap().change;
    amend(&mut chain, change);
    assert_eq!((chain.rotations().count(), keys(&chain, 1)), (0, vec![key(9).public()]));
    let mut newcomer = founded(3);
    newcomer.rotate(&theft).unwrap();
    newcomer.merge(&chain.history()).unwrap();
    assert_eq!(newcomer.terms(), chain.terms());
}

#[test]
fn a_replacement_overrules_a_thiefs_rotation_and_keeps_no_former_key() {
    let mut chain = founded(3);
    let founding = chain.founding_digest();
    chain.rotate(&Rotation::begin(founding, NodeId(1), &key(1), &key(9))).unwrap();
    chain.rotate(&Rotation::finish(founding, NodeId(1), key(1).public(), &key(9))).unwrap();
    amend(&mut chain, vec![Change::ReplaceKey { id: 1, key: key(10).public().into() }]);
    assert_eq!(keys(&chain, 1), [key(10).public()]);
    assert_eq!(chain.terms().roster().former_keys(NodeId(1)).count(), 0);
}

#[test]
fn a_member_cannot_change_its_key_without_end() {
    let mut chain = founded(3);
    let founding = chain.founding_digest();
    let rotated = (0..100).take_while(|&round| {
        let (old, new) = (key(if round == 0 { 1 } else { 499 + round }), key(500 + round));
        chain.rotate(&Rotation::begin(founding, NodeId(1), &old, &new)).is_ok()
            && chain.rotate(&Rotation::finish(founding, NodeId(1), old.public(), &new)).is_ok()
    });
    assert_eq!(rotated.count(), 8);
}
