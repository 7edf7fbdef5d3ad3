use evencast_roster::{Chain, Change, Founding, Terms};
use evencast_types::{Anchor, Departure, NodeId, PrefixNote};

use crate::venue::*;

fn named(id: u16, name: &str, key_number: u32) -> Change {
    Change::Admit {
        id,
        name: name.into(),
        key: key(key_number).public().into(),
        address: address(id),
        gateway: None,
    }
}

fn suspicions(chain: &Chain, change: Vec<Change>) -> Vec<String> {
    chain.suspicions(&chain.propose(change).unwrap())
}

#[test]
fn a_key_that_was_expelled_is_flagged() {
    let mut chain = founded(3);
    amend(&mut chain, vec![Change::Remove { id: 2 }]);
    let replacement = Change::ReplaceKey { id: 1, key: key(2).public().into() };
    for change in [named(3, "newcomer", 2), replacement] {
        let found = suspicions(&chain, vec![change]);
        assert!(found.len() == 1 && found[0].contains("node 2's, and roster 1 expelled it"), "{found:?}");
    }
    assert!(suspicions(&chain, vec![named(3, "newcomer", 3)]).is_empty());
}

#[test]
fn a_name_that_looks_like_a_present_or_past_members_is_flagged() {
    let mut chain = founded(1);
    amend(&mut chain, vec![named(1, "amsterdam", 1), named(2, "berlin-1", 2), named(3, "Zürich", 3)]);
    amend(&mut chain, vec![Change::Remove { id: 2 }]);
    let lookalikes = [
        "\u{430}msterdam",
        "arnsterdam",
        "Amsterdam",
        "amster\u{200b}dam",
        "berlin-1",
        "berIin_l",
        "BERLIN 1",
        "zurich",
    ];
    for name in lookalikes {
        assert_eq!(suspicions(&chain, vec![named(4, name, 4)]).len(), 1, "{name}");
    }
    for name in ["amsterdam-2", "berlin-2", "東京"] {
        assert!(suspicions(&chain, vec![named(4, name, 4)]).is_empty(), "{name}");
    }
    let twins = vec![named(4, "oslo", 4), named(5, "0slo", 5)];
    assert_eq!(suspicions(&drafted(2, Founding::Signed), twins).len(), 1);
}

#[test]
fn a_key_that_one_roster_both_expels_and_admits_is_flagged() {
    let found = suspicions(&founded(3), vec![Change::Remove { id: 2 }, named(3, "newcomer", 2)]);
    assert!(found.len() == 1 && found[0].contains("node 2's, and roster 1 expelled it"), "{found:?}");
}

#[test]
fn a_key_that_was_revoked_before_the_founding_is_in_no_new_roster() {
    let stolen = key(7).public();
    let departure = Departure { id: NodeId(1), last_id: NodeId(2), key: Some(stolen) };
    let roster = founded(3).terms().roster().with_departures(vec![departure]);
    let mut chain = Chain::found(Terms::new(&roster, signers(SIGNERS), Founding::Unsigned));
    let replacement = Change::ReplaceKey { id: 1, key: stolen.into() };
    for change in [named(3, "newcomer", 7), replacement.clone()] {
        assert!(chain.propose(vec![change.clone()]).unwrap_err().to_string().contains("never comes back"));
        assert!(chain.enact(&next(&chain, vec![change], &SIGNERS)).is_err());
    }
    // A chain that holds such a change already still loads.
    let before = chain.terms().clone();
    amend(&mut chain, vec![replacement]);
    assert_eq!(before.changes_to(chain.terms()), Ok(Vec::new()));
}

/// A node of wire 4 cannot read an inlet, and must be able to read the roster that tells it to stop.
#[test]
fn inlets_wait_for_a_roster_after_the_switch_to_wire_5() {
    let site = |inlet: &str| {
        let prefix = "240.0.1.0/24".parse().unwrap();
        let anchors = vec![Anchor::beside("241.0.0.1".parse().unwrap())];
        let (gateway, inlets) = ("240.0.1.1".parse().ok(), Vec::from_iter(inlet.parse().ok()));
        Change::SetPrefix(
            (&PrefixNote { pinned: true, gateway, anchors, inlets, ..PrefixNote::on(prefix) }).into(),
        )
    };
    let (mut chain, switch) = (founded(3), Change::SetWire { wire: 5, from_block: 0 });
    let refusal = |chain: &Chain, changes| chain.propose(changes).unwrap_err().to_string();
    assert!(!serde_json::to_string(&chain.propose(vec![site("")]).unwrap()).unwrap().contains("inlet"));
    assert!(refusal(&chain, vec![site("241.0.0.2")]).contains("only on wire 5"));
    assert!(refusal(&chain, vec![switch.clone(), site("241.0.0.2")]).contains("in a later one"));
    amend(&mut chain, vec![switch]);
    assert!(refusal(&chain, vec![site("10.0.0.2")]).contains("private"));
    amend(&mut chain, vec![site("241.0.0.2")]);
    assert_eq!(
        chain.terms().roster().prefixes()[0].inlets,
        ["241.0.0.2".parse::<std::net::Ipv4Addr>().unwrap()]
    );
}
