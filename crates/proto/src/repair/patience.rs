//! How much longer than usual the venue now takes to answer. Whatever judges a peer's silence adds this, so
//! that a slow venue is not asked more often than a quick one.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::NodeId;

/// Of so many random peers, two thirds must be slow. With 15% lying, that happens about once in 100,000 times.
const PEERS: usize = 15;
/// Those that were asked last may be slower still.
const MARGIN: u32 = 3;
/// Less is the network's jitter, which every timeout allows for.
const LEAST: Duration = Duration::from_millis(2);
const MOST: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Patience {
    /// How much longer than their usual round trips the last peers took.
    delays: VecDeque<(Duration, NodeId)>,
    extra: Duration,
}

impl Patience {
    /// `peer` was drawn at random.
    pub fn handle_answer(&mut self, peer: NodeId, delay: Duration) {
        self.delays.retain(|&(_, other)| other != peer);
        self.delays.truncate(PEERS - 1);
        self.delays.push_front((delay, peer));
        let mut sorted = Vec::from(self.delays.clone());
        let usual = sorted.select_nth_unstable(self.delays.len() / 3).1.0;
        self.extra = if usual < LEAST { Duration::ZERO } else { (usual * MARGIN).min(MOST) };
    }

    pub fn extra(&self) -> Duration {
        self.extra
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_most_peers_to_make_a_node_patient() {
        let (mut patience, slow) = (Patience::default(), Duration::from_millis(100));
        (0..15).for_each(|id| patience.handle_answer(NodeId(id), Duration::ZERO));
        (0..100).for_each(|turn| patience.handle_answer(NodeId(turn % 9), slow));
        assert_eq!(patience.extra(), Duration::ZERO);
        patience.handle_answer(NodeId(20), slow);
        assert_eq!(patience.extra(), 3 * slow);
    }
}
