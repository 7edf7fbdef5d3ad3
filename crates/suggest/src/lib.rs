//! Holds a roster against the calendar and against what a node has measured, and says what to ask providers.
//!
//! A member can shape every measure of its own seat, so measures only choose whom to ask about. No prefix,
//! length or address that probes found is ever offered as a fact.

mod questions;

use std::collections::BTreeMap;

use evencast_distance::Verdict;
use evencast_types::{NodeId, Roster};

pub use questions::{Fact, Question, old_facts, questions};

/// Members that seem to share a subnet, so that one answer may serve them all.
#[derive(Clone, Debug)]
pub struct Site<'a> {
    /// Never empty.
    pub members: Vec<(NodeId, &'a Verdict)>,
}

/// Leaves out verdicts on those who are not in `roster`.
pub fn sites<'a>(
    roster: &Roster,
    verdicts: impl IntoIterator<Item = (NodeId, &'a Verdict)>,
) -> Vec<Site<'a>> {
    let mut sites = BTreeMap::<_, Vec<_>>::new();
    for (id, verdict) in verdicts {
        let Some(member) = roster.member(id) else { continue };
        let subnet = verdict.subnet.unwrap_or_else(|| (*member.address.ip()).into());
        let listed = roster.note_on(id).map(|note| note.prefix);
        // By its routers too, or a member could hide among others by posing as part of their subnet.
        sites.entry((subnet, listed, verdict.anchor, verdict.last_router)).or_default().push((id, verdict));
    }
    sites.into_values().map(|members| Site { members }).collect()
}

#[cfg(test)]
mod fixture {
    use std::net::{Ipv4Addr, SocketAddrV4};

    use evencast_types::{Member, NodeId, PrefixNote, PublicKey, Roster, Rules};

    /// Member `n` is at 240.n.0.9.
    pub fn roster(members: u8, notes: Vec<PrefixNote>) -> Roster {
        let member = |id: u8| Member {
            id: NodeId(id.into()),
            name: format!("m{id}"),
            keys: vec![PublicKey([id; 32])],
            address: SocketAddrV4::new(Ipv4Addr::new(240, id, 0, 9), 7400),
            gateway: None,
        };
        Roster::new("test".into(), [0; 32], Rules::default(), (0..members).map(member).collect(), notes)
            .unwrap()
    }

    pub fn pin(member: u8) -> PrefixNote {
        let prefix = format!("240.{member}.0.0/24").parse().unwrap();
        PrefixNote { pinned: true, gateway: Some(Ipv4Addr::new(240, member, 0, 1)), ..PrefixNote::on(prefix) }
    }
}
