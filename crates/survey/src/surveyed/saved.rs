//! What a node keeps across a restart. A file of any other version is dropped, and its estimates found afresh.

use std::net::{Ipv4Addr, SocketAddrV4};

use evencast_types::{Instant, NodeId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Surveyed;
use crate::finding::Finding;
use crate::panel::Status;
use crate::track::Measures;

const VERSION: u8 = 7;

/// What a finding depends on: the member's address, and its pinned prefix.
type Premise = (Ipv4Addr, Option<(Ipv4Addr, u8)>);

#[derive(Serialize, Deserialize)]
struct Saved {
    source: SocketAddrV4,
    findings: Vec<(NodeId, Premise, Finding)>,
    measures: Measures,
}

impl Surveyed {
    fn premise(&self, id: NodeId) -> Option<Premise> {
        let pin = self.roster.note_on(id).filter(|note| note.pinned);
        Some((
            *self.roster.member(id)?.address.ip(),
            pin.map(|it| (it.prefix.network(), it.prefix.prefix_len())),
        ))
    }

    pub(super) fn seal(&self) -> Vec<u8> {
        let findings = self.roster.ids().iter().filter_map(|&id| {
            let (finding, status) = self.panels.as_ref()?.finding(id)?;
            matches!(status, Status::Proven | Status::Placed).then_some((
                id,
                self.premise(id)?,
                finding.clone(),
            ))
        });
        let saved =
            Saved { source: self.source, findings: findings.collect(), measures: self.tracker.save() };
        let body = postcard::to_stdvec(&saved).expect("estimates are plain data");
        [&[VERSION][..], blake3::hash(&body).as_bytes(), &body].concat()
    }

    pub(super) fn load(&mut self, now: Instant, saved: Option<&[u8]>) {
        let saved = saved.and_then(unseal);
        let has_moved = saved.as_ref().is_none_or(|it| it.source != self.source);
        let (findings, measures) = saved.map(|it| (it.findings, it.measures)).unzip();
        let holds = |(id, premise, finding): &(_, _, Finding)| {
            self.premise(*id) == Some(*premise) && !(has_moved && finding.is_own)
        };
        let mut known: FxHashMap<_, _> =
            findings.into_iter().flatten().filter(holds).map(|it| (it.0, it.2)).collect();
        self.panels.iter_mut().for_each(|it| it.set_roster(now, self.roster.clone(), |id| known.remove(&id)));
        self.pass_on_events(now);
        measures.into_iter().filter(|_| !has_moved).for_each(|measures| self.tracker.restore(now, measures));
    }
}

fn unseal(bytes: &[u8]) -> Option<Saved> {
    let (hash, body) = bytes.strip_prefix(&[VERSION])?.split_first_chunk::<32>()?;
    (blake3::hash(body) == *hash).then(|| postcard::from_bytes(body).ok())?
}
