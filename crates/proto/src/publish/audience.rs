//! The peers that a burst goes to, and when each one's copy is due.

use std::sync::Arc;
use std::time::Duration;

use evencast_distance::Estimator;
use evencast_types::NodeId;

use crate::context::Context;
use crate::publish::calendar::{Load, SLOT_NS, spread};

/// Own subscribers see an order this long after the nearest peer should have it.
pub(crate) const RELEASE_GUARD: Duration = Duration::from_millis(1);

/// When copies of one cost leave, once crowds are spread as the wire needs.
pub(crate) struct Layout {
    load: Load,
    /// Each wave's size, and how many slots before the last wave it leaves.
    pub waves: Vec<(u64, u32)>,
    /// How many slots past the instant the last wave leaves. A crowd at the near end spreads past it.
    pub tail: u64,
    /// How far the worst copy is from its time.
    pub smear: Duration,
}

/// The peers that are up and served from this host, the farthest first.
#[derive(Clone, Default)]
pub(crate) struct Audience {
    /// It also has the peers that this host's posts serve.
    is_whole: bool,
    revisions: Option<(u64, u64)>,
    pub peers: Vec<NodeId>,
    /// When each one's copy is due, counted from the instant, so never above zero.
    pub due_ns: Vec<i64>,
    delay_by_id_ns: Vec<u32>,
    /// The most that a copy leaves sooner than its credit asks, which holds the others back by as much.
    pub widest_margin: Duration,
    /// The last three that were made, such as a key's, a copy's and that of a copy that carries another.
    layouts: Vec<Arc<Layout>>,
}

impl Audience {
    pub fn whole() -> Self {
        Self { is_whole: true, ..Self::default() }
    }

    pub fn refresh(&mut self, context: &Context, estimator: &dyn Estimator) {
        let revisions = Some((context.peers_revision, estimator.revision()));
        if self.revisions == revisions {
            return;
        }
        // The last order is nearly right, which makes the sort cheap, unless the peers have changed.
        if self.revisions.is_none_or(|(peers_revision, _)| peers_revision != context.peers_revision) {
            self.peers = context
                .roster
                .ids()
                .iter()
                .copied()
                .filter(|&id| context.most_credit(id).is_some() || (self.is_whole && context.is_up(id)))
                .collect();
        }
        let delays = &mut self.delay_by_id_ns;
        delays.resize(context.peers.len(), 0);
        self.widest_margin = Duration::ZERO;
        for &id in context.roster.ids() {
            let cap = context
                .most_credit(id)
                .filter(|_| !self.is_whole)
                .unwrap_or(context.roster.rules().max_delay);
            let credit = estimator.one_way(id).unwrap_or_default();
            // A queue in this host's own uplink is no part of a distance, so only a fleet's lower cap covers it too.
            let most = if cap < context.roster.rules().max_delay { cap } else { 2 * cap };
            let delay = (credit.min(cap) + estimator.margin(id)).min(most);
            delays[id.index()] = delay.as_nanos() as u32;
            self.widest_margin = self.widest_margin.max(delay - credit.min(cap));
        }
        let due_ns = |id: &NodeId| -i64::from(delays[id.index()]);
        self.peers.sort_by_key(due_ns);
        self.due_ns.clear();
        self.due_ns.extend(self.peers.iter().map(due_ns));
        self.layouts.clear();
        self.revisions = revisions;
    }

    pub fn delay(&self, id: NodeId) -> Duration {
        Duration::from_nanos(self.delay_ns(id).into())
    }

    #[inline]
    pub fn delay_ns(&self, id: NodeId) -> u32 {
        self.delay_by_id_ns[id.index()]
    }

    /// Zero for a member that has joined since the last refresh.
    pub fn known_delay(&self, id: NodeId) -> Duration {
        self.delay_by_id_ns.get(id.index()).map_or(Duration::ZERO, |&ns| Duration::from_nanos(ns.into()))
    }

    pub fn farthest(&self) -> Duration {
        self.peers.first().map_or(Duration::ZERO, |&id| self.delay(id))
    }

    /// But for one peer in a hundred.
    pub fn nearly_farthest(&self) -> Duration {
        self.peers.get(self.peers.len() / 100).map_or(Duration::ZERO, |&id| self.delay(id))
    }

    pub fn nearest(&self) -> Duration {
        self.peers.last().map_or(Duration::ZERO, |&id| self.delay(id))
    }

    /// How long after the instant the first copy lands, where no peer is credited its whole way. It goes by the peers'
    /// own answers. Each can only slow its own, and the soonest counts. If posts serve them all, their legs count.
    pub fn first_landing(&self, context: &Context) -> Duration {
        let mut soonest = None;
        for &id in self.peers.iter().rev() {
            let Some(rtt) = context.peers[id.index()].rtt() else { continue };
            let landing = (rtt / 2).saturating_sub(self.delay(id));
            if landing <= RELEASE_GUARD {
                return Duration::ZERO;
            }
            soonest = Some(landing.min(soonest.unwrap_or(context.roster.rules().max_delay)));
        }
        let by_posts = || {
            let soonest_us =
                context.peers.iter().filter(|peer| peer.up).filter_map(|it| it.post_landing_us).min()?;
            Some(Duration::from_micros(soonest_us.into()).min(context.roster.rules().max_delay))
        };
        soonest.or_else(|| (context.serving_posts > 0).then(by_posts)?).unwrap_or_default()
    }

    /// `load` is what one peer's copy costs.
    pub fn layout(&mut self, load: Load) -> Arc<Layout> {
        let place =
            self.layouts.iter().position(|layout| layout.load.span_ns() == load.span_ns()).unwrap_or_else(
                || {
                    self.layouts.truncate(2);
                    self.layouts.insert(0, Arc::new(self.lay_out(load)));
                    0
                },
            );
        Arc::clone(&self.layouts[place])
    }

    fn lay_out(&self, load: Load) -> Layout {
        let mut offsets = spread(&self.due_ns, load.span_ns().into());
        let smear_ns = offsets.iter().zip(&self.due_ns).map(|(at, due)| at.abs_diff(*due)).max().unwrap_or(0);
        offsets.iter_mut().for_each(|ns| *ns = (*ns + SLOT_NS as i64 / 2).div_euclid(SLOT_NS as i64));
        let tail = offsets.last().map_or(0, |&offset| offset.max(0));
        let waves = offsets
            .chunk_by(PartialEq::eq)
            .map(|wave| ((tail - wave[0]) as u64, wave.len() as u32))
            .collect();
        Layout { load, waves, tail: tail as u64, smear: Duration::from_nanos(smear_ns) }
    }
}
