//! Whether an anchor answers through more routers than a probe passes on its way there.

use evencast_distance::Ttl;
use evencast_distance::probe::{Heard, Query};
use evencast_types::NodeId;

use super::{AnchorId, Task, Tracker};

/// One probe may be lost.
const TRIES: u8 = 2;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Ways {
    /// The routers on the way back, when the rest was found.
    hops_back: u8,
    is_lopsided: bool,
    tries: u8,
}

impl Tracker {
    pub fn is_lopsided(&self, peer: NodeId) -> bool {
        let anchor = self.peers.get(peer.index()).and_then(|it| self.timed_at(it.subnet?));
        anchor.is_some_and(|id| self.anchors[&id].ways.is_lopsided)
    }

    /// An error says how far its probe went. An echo does not, so a post asks again with one hop too few
    /// for the way back.
    pub(super) fn compare_ways(&mut self, id: AnchorId, heard: Heard) {
        let (is_post, anchor) = (self.me.is_none(), self.anchor_mut(id));
        let (address, ways) = (anchor.address, &mut anchor.ways);
        if ways.hops_back != heard.hops_back {
            (ways.hops_back, ways.tries) = (heard.hops_back, 0);
        }
        match heard.depth {
            Some(depth) => ways.is_lopsided = depth <= Ttl(heard.hops_back),
            None if is_post && heard.hops_back > 0 && ways.tries < TRIES => {
                ways.tries += 1;
                self.send(Query::echo(address).at(Ttl(heard.hops_back)), Task::Outrun(id));
            }
            None => {}
        }
    }

    pub(super) fn handle_outrun(&mut self, id: AnchorId, has_arrived: bool) {
        let Some(ways) = self.anchors.get_mut(&id).map(|anchor| &mut anchor.ways) else { return };
        (ways.is_lopsided, ways.tries) = (has_arrived, if has_arrived { TRIES } else { ways.tries });
    }
}
