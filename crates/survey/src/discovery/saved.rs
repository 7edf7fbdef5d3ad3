//! The findings that a node keeps across a restart. A file of any other version is dropped, and they are asked for afresh.

use std::net::Ipv4Addr;

use evencast_types::NodeId;
use ipnet::Ipv4Net;

use super::Discovery;
use super::count::Finding;
use super::lot::{Stage, lot_of};

const VERSION: u8 = 8;

/// With what the finding depends on: the member's address, and its pinned prefix.
type Saved = Vec<(NodeId, Ipv4Addr, Option<Ipv4Net>, Finding)>;

impl Discovery {
    fn pin(&self, id: NodeId) -> Option<Ipv4Net> {
        self.roster.note_on(id).filter(|it| it.pinned).map(|it| it.prefix)
    }

    /// Only a blind address lets the tracker see whether a route has changed meanwhile.
    pub fn save(&self) -> Vec<u8> {
        let sound = self.wards().filter(|it| !it.is_provisional && it.stage != Stage::Unwatched);
        let findings = sound.filter_map(|it| Some((it.id, it.address, self.pin(it.id), it.finding.clone()?)));
        let saved: Saved = findings.filter(|it| it.3.proof.blind().is_some()).collect();
        if saved.is_empty() {
            return Vec::new();
        }
        let body = postcard::to_stdvec(&saved).expect("findings are plain data");
        [&[VERSION][..], blake3::hash(&body).as_bytes(), &body].concat()
    }

    pub(super) fn load(&mut self, bytes: &[u8]) {
        for (id, address, pin, finding) in unseal(bytes).unwrap_or_default() {
            let holds = pin == self.pin(id);
            let mut wards = self.lots.get_mut(&lot_of(address)).into_iter().flat_map(|it| &mut it.wards);
            if let Some(ward) = wards.find(|it| (it.id, it.address) == (id, address) && holds) {
                ward.finding = Some(finding);
            }
        }
    }
}

fn unseal(bytes: &[u8]) -> Option<Saved> {
    let (hash, body) = bytes.strip_prefix(&[VERSION])?.split_first_chunk::<32>()?;
    (blake3::hash(body) == *hash).then(|| postcard::from_bytes(body).ok())?
}
