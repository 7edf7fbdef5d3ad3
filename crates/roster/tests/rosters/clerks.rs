use std::time::Duration;

use evencast_roster::{Chain, Change, Founding, Rotation};
use evencast_types::NodeId;

use crate::venue::{SIGNERS, admit, amend, drafted, founded, key, next};

fn clerks(chain: &Chain) -> Vec<u16> {
    chain.terms().roster().clerks().iter().map(|id| id.0).collect()
}

fn remove(id: u16) -> Change {
    Change::Remove { id }
}

#[test]
fn the_clerks_are_the_founders_that_remain_up_to_31_and_joiners_up_to_4() {
    let mut chain = founded(33);
    assert_eq!(clerks(&chain), Vec::from_iter(0..31));
    amend(&mut chain, vec![admit(40), remove(0)]);
    assert_eq!(clerks(&chain), Vec::from_iter(1..32));
    amend(&mut chain, (1..30).map(remove).collect());
    assert_eq!(clerks(&chain), [30, 31, 32, 40]);
    amend(&mut chain, vec![admit(41), remove(30), remove(31), remove(32)]);
    amend(&mut chain, vec![admit(42)]);
    assert_eq!(clerks(&chain), [40, 41, 42]);
}

#[test]
fn those_that_a_signed_founding_admits_are_founders() {
    for drafted_members in [0, 1] {
        let mut chain = drafted(drafted_members, Founding::Signed);
        chain.enact(&next(&chain, (drafted_members..5).map(admit).collect(), &SIGNERS)).unwrap();
        amend(&mut chain, vec![admit(5)]);
        assert_eq!(clerks(&chain), [0, 1, 2, 3, 4]);
        assert_eq!(chain.terms().roster().committees()[0].from, u32::from(1 - drafted_members));
    }
}

#[test]
fn named_clerks_are_members_and_never_none() {
    let name = |ids: &[u16]| Change::SetClerks { ids: ids.into() };
    let mut chain = founded(40);
    for (ids, cause) in
        [(&[][..], "1 to 128"), (&[1, 1], "named once"), (&[1, 77], "no member has the id 77")]
    {
        assert!(chain.propose(vec![name(ids)]).unwrap_err().to_string().contains(cause));
    }
    amend(&mut chain, vec![name(&Vec::from_iter(0..40))]);
    assert_eq!(clerks(&chain).len(), 40);
    let proposed = chain.propose(vec![admit(50), name(&[50, 3])]).unwrap().change;
    amend(&mut chain, proposed);
    assert_eq!(chain.propose(vec![remove(3)]).unwrap().change, [remove(3)]);
    amend(&mut chain, vec![remove(3)]);
    assert_eq!(clerks(&chain), [50]);
    assert!(chain.propose(vec![remove(50)]).unwrap_err().to_string().contains("the last clerk"));
}

#[test]
fn a_late_joiner_knows_every_committee_with_its_keys_and_every_digest() {
    let mut chain = founded(3);
    let rotation = Rotation::begin(chain.founding_digest(), NodeId(1), &key(1), &key(71));
    let tape = Change::SetTape { receipt_lead_ms: 20, hold_ms: Some(150), auction_ms: 0 };
    let mut seen = vec![chain.terms().roster()];
    for change in [admit(3), Change::Rotate { rotation }, tape, remove(0), admit(4)] {
        let proposed = chain.propose(vec![change]).unwrap().change;
        amend(&mut chain, proposed);
        seen.push(chain.terms().roster());
    }
    let mut late = founded(3);
    late.extend(chain.amendments()).unwrap();
    let late = late.terms().roster();
    assert_eq!(late.committees().iter().map(|it| it.from).collect::<Vec<_>>(), [0, 1, 2, 4, 5]);
    assert_eq!(late.committee_of(3).unwrap().clerks[1].keys, [key(1).public(), key(71).public()]);
    for roster in &seen {
        assert_eq!(late.committee_of(roster.number()), roster.committees().last());
        assert_eq!(late.digest_of(roster.number()), Some(roster.digest()));
    }
    assert_eq!((late.committee_of(6), late.tape().hold), (None, Some(Duration::from_millis(150))));
}
