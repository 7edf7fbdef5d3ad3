//! Where the venue file lists most members, they bear witness for the rest.
//!
//! Probes cannot expose a host that has no blind address and replays real routers. But a listed member's anchor
//! is real, so an unlisted one that shares it is credited as far, and any other is credited nothing.

use evencast_types::{NodeId, Roster};

use super::standing::Progress;
use super::{AnchorId, Subnet, Tracker};
use crate::PANEL_SIZE;
use crate::credit::{Evidence, Link};

/// So few are left out that all of them may collude. In a venue of a few dozen, a share says too little.
pub(crate) fn lists_most(roster: &Roster) -> bool {
    let unlisted = roster.ids().iter().filter(|&&id| !is_listed(roster, id)).count();
    roster.ids().len() > PANEL_SIZE && unlisted * 5 <= roster.ids().len()
}

pub(crate) fn is_listed(roster: &Roster, id: NodeId) -> bool {
    roster.note_on(id).is_some_and(|note| note.pinned || !note.landmarks.is_empty())
}

impl Tracker {
    /// What is known of a peer, or else how it stands.
    pub(super) fn evidence(&self, id: NodeId, subnet: &Subnet) -> Result<(Evidence, Progress), Progress> {
        let measured = self.measured(id, subnet);
        let anchor = || self.peers[id.index()].subnet.and_then(|it| self.timed_at(it));
        match self.needs_witnesses && !is_listed(&self.roster, id) {
            true if measured.is_err() || anchor().is_some_and(|it| !self.is_witnessed(it)) => {
                Ok((Evidence { link: Link::Barred, ..Evidence::default() }, Progress::Done))
            }
            _ => measured,
        }
    }

    fn is_witnessed(&self, anchor: AnchorId) -> bool {
        self.anchors[&anchor].subnets.iter().map(|it| &self.subnets[it]).any(|subnet| {
            // Of several beacons, colluders may have named one.
            (subnet.own_anchor() == Some(anchor) || subnet.beacons[..] == [anchor])
                && subnet.peers.iter().any(|&peer| is_listed(&self.roster, peer))
        })
    }
}
