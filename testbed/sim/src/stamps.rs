//! When a batch that a node hands over became readable on its wire, however long the node took to get to it.

use evencast_types::NodeId;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct Stamps {
    /// When the latest datagram to be read arrived.
    heard_ns: u64,
    /// During a backlog, when the last timed datagram to be read from each publisher arrived.
    timed_ns: FxHashMap<NodeId, u64>,
    /// During a backlog, when each publisher's last batch was readable. Datagrams are then read out of order, so the
    /// repair of a hole can overtake the batches behind it, which were not readable until the repair came.
    readable_ns: FxHashMap<NodeId, u64>,
    has_backlog: bool,
    /// The publisher of the last batch that the present input has released.
    released: Option<NodeId>,
}

impl Stamps {
    pub fn hear(&mut self, arrived_ns: u64) {
        self.heard_ns = self.heard_ns.max(arrived_ns);
    }

    pub fn hear_timed(&mut self, from: NodeId, arrived_ns: u64) {
        self.timed_ns.insert(from, arrived_ns);
    }

    pub fn end_backlog(&mut self) {
        self.timed_ns.clear();
        self.readable_ns.clear();
    }

    /// Call this before stamping the batches that one input has released.
    pub fn begin(&mut self, has_backlog: bool) {
        (self.has_backlog, self.released) = (has_backlog, None);
    }

    /// When the publisher's next batch was readable, and whether the core had held it for the one before.
    pub fn stamp(&mut self, publisher: NodeId, input_ns: u64) -> (u64, bool) {
        // A key can be read before shards that came ahead of it, and the batch needs both.
        let earlier = [&self.timed_ns, &self.readable_ns].into_iter().filter_map(|it| it.get(&publisher));
        let readable_ns = earlier.copied().fold(input_ns, u64::max);
        if self.has_backlog {
            self.readable_ns.insert(publisher, readable_ns);
        }
        let waited = self.released.replace(publisher) == Some(publisher);
        (if waited { self.heard_ns.max(readable_ns) } else { readable_ns }, waited)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_that_waited_in_a_backlog_is_not_read_before_the_repair_that_overtook_it() {
        let (mut stamps, [holed, whole]) = (Stamps::default(), [NodeId(1), NodeId(2)]);
        let mut read = |publisher, arrived_ns, has_backlog| {
            stamps.hear(arrived_ns);
            stamps.begin(has_backlog);
            stamps.stamp(publisher, arrived_ns).0
        };
        assert_eq!(read(holed, 900, true), 900);
        assert_eq!(read(holed, 200, true), 900);
        assert_eq!(read(whole, 300, true), 300);
        assert_eq!(read(holed, 400, false), 900);
        assert_eq!(read(holed, 950, false), 950);
    }
}
