//! Makes a publisher build on orders that its own last restart passed over.
//!
//! That takes a partition between the opening of an epoch and its first copy, which no fault drawn in advance hits.

use evencast_netmodel::Change;
use evencast_proto::Record;
use evencast_types::NodeId;
use evencast_world::{Action, Disk};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Nodes;
use crate::campaign::plan::{Cue, Move};
use crate::record::Note;

/// Every fault of a revival has ended by this time.
pub const REVIVAL_MS: u64 = 25_000;
const GIVE_UP_MS: u64 = 12_000;
/// Less than a sync takes, and no copy leaves before that.
const GLANCE_NS: usize = 20_000;

pub(super) struct Revival {
    pub publisher: NodeId,
    /// The one peer that the second epoch reaches.
    pub follower: NodeId,
    /// When the second disk is lost. It is in the future until that is known.
    pub second_loss_ms: u64,
    /// The publisher's trader may be slow to retry, so that only the revival brings its orders.
    pub retries_from_ms: u64,
    /// From when the second epoch may open, until it has.
    watch_from_ms: Option<u64>,
    second_run_ms: u64,
    follower_away_ms: u64,
}

impl Revival {
    /// The cues strand the first run's last orders at one peer, and take the first disk.
    pub fn draw(nodes: &[NodeId], rng: &mut impl Rng) -> (Self, Vec<Cue>) {
        // The first node is given the most orders.
        let publisher = nodes[0];
        let [holder, follower] = nodes[1..].choose_multiple_array(rng).expect("a venue has 4 nodes");
        let lost_ms = 2_000 + rng.random_range(300..900);
        let mut cues = vec![cut(2_000, &[publisher, holder])];
        cues.extend(lose_disk(lost_ms, publisher, holder));
        let revival = Self {
            publisher,
            follower,
            second_loss_ms: u64::MAX,
            retries_from_ms: if rng.random() { 0 } else { GIVE_UP_MS + 4_000 },
            watch_from_ms: Some(lost_ms + 5),
            second_run_ms: rng.random_range(100..2_000),
            // The third epoch takes about 5.5 s to open, so the follower's return sometimes races it.
            follower_away_ms: rng.random_range(5_000..8_000),
        };
        (revival, cues)
    }

    /// Runs `nodes` up to `until_ns` at most. Once the second epoch has opened, returns the remaining cues.
    pub fn watch(&mut self, nodes: &mut Nodes, now_ms: u64, until_ns: u64) -> Option<Vec<Cue>> {
        self.watch_from_ms.filter(|&from_ms| from_ms < now_ms)?;
        let has_opened = (nodes.now_ns()..until_ns).step_by(GLANCE_NS).any(|at_ns| {
            let known = nodes.disk(self.publisher).records().len();
            nodes.run_until(until_ns.min(at_ns + GLANCE_NS as u64));
            nodes.disk(self.publisher).records()[known..].iter().any(|it| matches!(it, Record::Signed(_)))
        });
        if !has_opened && now_ms < GIVE_UP_MS {
            return None;
        }
        self.watch_from_ms = None;
        nodes.apply(&partition(&[self.publisher, self.follower]));
        let lost_ms = now_ms + self.second_run_ms;
        self.second_loss_ms = lost_ms;
        let mut cues = Vec::from(lose_disk(lost_ms, self.publisher, self.follower));
        let what = Move::Do(Action::Network(Change::Heal));
        cues.push(Cue { at_ms: lost_ms + self.follower_away_ms, what });
        Some(cues)
    }
}

fn partition(side: &[NodeId]) -> Action {
    Action::Network(Change::Partition { side: side.iter().map(|&it| it.into()).collect(), one_way: false })
}

fn cut(at_ms: u64, side: &[NodeId]) -> Cue {
    Cue { at_ms, what: Move::Do(partition(side)) }
}

/// The publisher starts again among everyone but `away`.
fn lose_disk(at_ms: u64, node: NodeId, away: NodeId) -> [Cue; 4] {
    [
        Cue { at_ms, what: Move::Do(Action::Kill(node)) },
        cut(at_ms, &[away]),
        Cue { at_ms, what: Move::Say(Note::DiskLost(node)) },
        Cue { at_ms, what: Move::Do(Action::Restart { node, disk: Disk::Wiped }) },
    ]
}
