//! A real chain of rosters.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;

use evencast_proto::SecretKey;
use evencast_roster::{Amendment, Chain, Change, Founding, Signers, Terms};
use evencast_types::{Member, NodeId, Roster, Rules};

pub const VENUE: &str = "venue";
const SIGNER: u64 = u64::MAX;

pub fn key(number: u64) -> SecretKey {
    SecretKey::from_bytes(blake3::hash(&number.to_le_bytes()).into())
}

fn member(id: u16) -> Member {
    let address = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1 + id as u8), 7400);
    Member {
        id: NodeId(id),
        name: format!("m{id}"),
        keys: vec![key(id.into()).public()],
        address,
        gateway: None,
    }
}

pub fn found(members: u16) -> Chain {
    let members = (0..members).map(member).collect();
    let roster = Roster::new(VENUE.into(), [1; 32], Rules::default(), members, Vec::new()).unwrap();
    let signers = Signers { threshold: 1, keys: vec![key(SIGNER).public().into()] };
    Chain::found(Terms::new(&roster, signers, Founding::Unsigned))
}

pub fn admission(id: u16) -> Change {
    let Member { name, keys, address, gateway, .. } = member(id);
    Change::Admit { id, name, key: keys[0].into(), address, gateway }
}

pub fn amend(chain: &mut Chain, change: Vec<Change>) -> Arc<Roster> {
    let mut amendment =
        Amendment { number: chain.number() + 1, previous: chain.digest(), change, signed: Vec::new() };
    amendment.sign(&key(SIGNER));
    chain.amend(&amendment).unwrap();
    chain.terms().roster().into()
}
