//! How far ahead of the honest median each host read, kept so that twin runs can be compared.
//!
//! A host's lead depends mostly on who published. So runs are compared publisher by publisher, and an
//! order that only one of them carried does not pass for a gain.

use std::collections::BTreeMap;

use evencast_types::{Instant, NodeId};

use crate::batch::node;
use crate::input::{Peer, Plan};
use crate::quantiles::{Quantiles, rounded_micros};
use crate::report::{Gain, OnceSeen, Report, Twin};
use crate::unseen::Spells;

const LATE_NS: f64 = 1e6;
const PAIR_WINDOW_S: u32 = 10;
/// A pair with fewer orders than this in a window shows little but the jitter of single copies.
const BUSY_PAIR_ORDERS: f64 = 10.0;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Mean {
    sum_ns: i64,
    orders: u64,
}

impl Mean {
    pub fn add(&mut self, lead_ns: i64, orders: u64) {
        self.sum_ns += lead_ns * orders as i64;
        self.orders += orders;
    }

    fn with(self, more: Self) -> Self {
        Self { sum_ns: self.sum_ns + more.sum_ns, orders: self.orders + more.orders }
    }

    pub fn without(self, part: Self) -> Self {
        Self { sum_ns: self.sum_ns - part.sum_ns, orders: self.orders - part.orders }
    }

    pub fn nanos(self) -> Option<f64> {
        (self.orders > 0).then(|| self.sum_ns as f64 / self.orders as f64)
    }
}

/// The mean rise in a lead from one run to another.
#[derive(Clone, Copy, Default)]
struct Rise {
    sum_ns: f64,
    orders: f64,
}

impl Rise {
    fn add(&mut self, before: Mean, after: Mean) {
        if let (Some(from), Some(to)) = (before.nanos(), after.nanos()) {
            let orders = before.orders.min(after.orders) as f64;
            self.sum_ns += (to - from) * orders;
            self.orders += orders;
        }
    }

    fn micros(self) -> Option<f64> {
        (self.orders > 0.0).then(|| rounded_micros(self.sum_ns / self.orders))
    }
}

/// Which copies count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Copies {
    #[default]
    All,
    Unqueued,
}

/// One run's side of a comparison. It is empty unless the plan asked to keep it.
#[derive(Clone, Debug, Default)]
pub struct Leads {
    copies: Copies,
    /// The same without the copies that met a queue, if the run has one.
    unqueued: Option<Box<Self>>,
    colluders: Vec<usize>,
    owners: Vec<NodeId>,
    /// For each publisher: a mean for each host, and last the coalition's earliest reader's.
    by_publisher: BTreeMap<NodeId, Vec<Mean>>,
    /// For each publisher and second: a mean for each colluder.
    by_second: BTreeMap<(NodeId, u32), Vec<Mean>>,
    /// For each publisher and honest reader: the mean lead of the copies that queued on their way.
    queued: BTreeMap<(NodeId, usize), Mean>,
    /// For each publisher: a mean for each colluder, in which a read behind the median counts as level with it.
    ahead: BTreeMap<NodeId, Vec<Mean>>,
    /// For each batch: its publisher and submission, its head start outside queues, and its orders.
    head_starts: Vec<((NodeId, Instant), i64, u64)>,
    peers: Vec<Peer>,
    spells: Spells,
}

fn highest<T>(values: impl Iterator<Item = (Option<f64>, T)>) -> (f64, Option<T>) {
    let known = values.filter_map(|(value, whose)| Some((value?, Some(whose))));
    known.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or((0.0, None))
}

impl Leads {
    pub(crate) fn new(Plan { peers, fleets, .. }: &Plan) -> Self {
        let all = Self {
            colluders: (0..peers.len()).filter(|&index| peers[index].colluder).collect(),
            owners: fleets.keys().copied().collect(),
            peers: peers.clone(),
            ..Self::default()
        };
        let unqueued = || Box::new(Self { copies: Copies::Unqueued, ..all.clone() });
        Self { unqueued: peers.iter().any(|peer| peer.shares_queue).then(unqueued), ..all }
    }

    pub(crate) fn of(&mut self, copies: Copies) -> Option<&mut Self> {
        if copies == Copies::All { Some(self) } else { self.unqueued.as_deref_mut() }
    }

    fn of_unqueued(&self) -> &Self {
        self.unqueued.as_deref().unwrap_or(self)
    }

    /// Over the orders that went through posts.
    fn of_owners(&self) -> Self {
        let by_publisher = self.by_publisher.iter().filter(|(publisher, _)| self.owners.contains(publisher));
        let by_second = self.by_second.iter().filter(|((publisher, _), _)| self.owners.contains(publisher));
        Self {
            colluders: self.colluders.clone(),
            owners: self.owners.clone(),
            by_publisher: by_publisher.map(|(key, means)| (*key, means.clone())).collect(),
            by_second: by_second.map(|(key, means)| (*key, means.clone())).collect(),
            peers: self.peers.clone(),
            ..Self::default()
        }
    }

    /// `leads` has none for a read that is missing or counted apart.
    pub(crate) fn add(&mut self, publisher: NodeId, second: u32, leads: &[Option<i64>], orders: u64) {
        let add =
            |(mean, lead): (&mut Mean, Option<i64>)| lead.into_iter().for_each(|lead| mean.add(lead, orders));
        let of_colluders = || self.colluders.iter().map(|&index| leads[index]);
        let coalition = of_colluders().flatten().max();
        let hosts =
            self.by_publisher.entry(publisher).or_insert_with(|| vec![Mean::default(); leads.len() + 1]);
        hosts.iter_mut().zip(leads.iter().copied().chain([coalition])).for_each(add);
        let empty = || vec![Mean::default(); self.colluders.len()];
        let ahead = of_colluders().map(|lead| lead.map(|lead| lead.max(0)));
        self.ahead.entry(publisher).or_insert_with(empty).iter_mut().zip(ahead).for_each(add);
        self.by_second
            .entry((publisher, second))
            .or_insert_with(empty)
            .iter_mut()
            .zip(of_colluders())
            .for_each(add);
    }

    /// For a batch that [`Self::add`] has had.
    pub(crate) fn add_times(
        &mut self,
        publisher: NodeId,
        times: [Instant; 2],
        leads: &[Option<i64>],
        orders: u64,
    ) {
        self.spells.add(
            &self.peers,
            publisher,
            times,
            self.colluders.iter().map(|&it| (it, leads[it])),
            orders,
        );
    }

    pub(crate) fn add_head_start(&mut self, batch: (NodeId, Instant), head_start_ns: i64, orders: u64) {
        self.head_starts.push((batch, head_start_ns, orders));
    }

    pub(crate) fn add_loss(&mut self, publisher: NodeId, colluder: usize, submitted: Instant) {
        self.spells.add_loss(publisher, colluder, submitted);
    }

    pub(crate) fn add_queued(&mut self, publisher: NodeId, reader: usize, lead_ns: i64, orders: u64) {
        self.queued.entry((publisher, reader)).or_default().add(lead_ns, orders);
    }

    fn queued_since(&self, before: &Self) -> f64 {
        let mut falls = BTreeMap::<usize, Rise>::new();
        for (&(publisher, reader), &after) in &self.queued {
            let calm = before.by_publisher.get(&publisher).map_or(Mean::default(), |means| means[reader]);
            falls.entry(reader).or_default().add(after, calm);
        }
        highest(falls.into_values().map(|fall| (fall.micros(), ()))).0
    }

    /// What a colluder leads by with no change to hide: its lead in its worst second, if that is ahead.
    fn steady_lead_ns(&self, publisher: NodeId, colluder: usize) -> i64 {
        let Ok(place) = self.colluders.binary_search(&colluder) else { return 0 };
        let seconds = self.by_second.range((publisher, 0)..=(publisher, u32::MAX));
        seconds
            .filter_map(|(_, means)| means[place].nanos())
            .reduce(f64::min)
            .map_or(0, |ns| ns.max(0.0) as i64)
    }

    fn once_seen(&self, before: &Self) -> OnceSeen {
        let unseen = |run: &Self| {
            run.spells.unseen(&run.peers, run.copies, |from, to| before.steady_lead_ns(from, to))
        };
        let (earlier, later) = (unseen(before), unseen(self));
        let (mut by_colluder, mut pairs) = (vec![Rise::default(); self.colluders.len()], Vec::new());
        for &publisher in self.ahead.keys().filter(|it| before.ahead.contains_key(it)) {
            for (place, (&index, overall)) in self.colluders.iter().zip(&mut by_colluder).enumerate() {
                // A colluder that is late with no lie, or while its own route changes, reads when repair lets it.
                // That differs by milliseconds between any two runs, so only its reads ahead of the median count.
                let peer = &before.peers[index];
                let is_behind =
                    before.by_publisher[&publisher][index].nanos().is_some_and(|ns| ns < -LATE_NS);
                let is_late = is_behind || peer.barred || peer.upsets.iter().any(|it| !it.is_queue);
                let means = [(before, &earlier), (self, &later)].map(|(run, unseen)| {
                    let mean = if is_late {
                        run.ahead[&publisher][place]
                    } else {
                        run.by_publisher[&publisher][index]
                    };
                    mean.without(unseen.of(publisher, index))
                });
                let mut rise = Rise::default();
                [&mut rise, overall].into_iter().for_each(|rise| rise.add(means[0], means[1]));
                pairs.push((rise.micros(), (publisher, node(index))));
            }
        }
        let (pair_us, pair) = highest(pairs.into_iter());
        let [idle_after_ms, busy_after_ms] = later.longest.map(|span| span.as_millis() as f64);
        let gain_us = highest(by_colluder.into_iter().map(|rise| (rise.micros(), ()))).0;
        let seen = self.head_starts.iter().filter(|(batch, ..)| !later.batches.contains(batch));
        let head_start_us = Quantiles::of(seen.map(|&(_, head_start_ns, orders)| (head_start_ns, orders)));
        let lead = |&index: &usize| {
            let means =
                self.by_publisher.iter().map(|(&from, means)| means[index].without(later.of(from, index)));
            (means.fold(Mean::default(), Mean::with).nanos().map(rounded_micros), ())
        };
        let lead_us = highest(self.colluders.iter().map(lead)).0;
        OnceSeen { gain_us, pair_us, pair, lead_us, head_start_us, busy_after_ms, idle_after_ms }
    }

    /// What changed from `before` to this run.
    pub fn since(&self, before: &Self) -> Twin {
        let mut rises = Vec::new();
        for (publisher, after) in &self.by_publisher {
            rises.resize(after.len(), Rise::default());
            let before = before.by_publisher.get(publisher).into_iter().flatten();
            rises.iter_mut().zip(before.zip(after)).for_each(|(rise, (from, to))| rise.add(*from, *to));
        }
        let coalition_us = rises.pop().and_then(Rise::micros).unwrap_or(0.0);
        let hosts = || rises.iter().enumerate().map(|(index, rise)| (rise.micros(), index));
        let colludes = |index: usize| self.colluders.binary_search(&index).is_ok();
        let (best_colluder_us, best_colluder) = highest(hosts().filter(|host| colludes(host.1)));
        let worst_of = |counts: fn(&Peer) -> bool| {
            let honest = hosts().filter(|host| !colludes(host.1) && counts(&self.peers[host.1]));
            highest(honest.map(|(rise, index)| (rise.map(|rise| 0.0 - rise), index)))
        };
        let (harm_us, worst_off) = worst_of(|_| true);
        let (best_pair_us, best_pair) = self.best_pair(before, 1.0);
        Twin {
            best_colluder_us,
            best_colluder: best_colluder.map(node),
            coalition_us,
            best_pair_us,
            best_pair,
            best_busy_pair_us: self.best_pair(before, BUSY_PAIR_ORDERS).0,
            harm_us,
            worst_off: worst_off.map(node),
            once_seen: self.once_seen(before),
            queued_us: self.queued_since(before),
            held_back_us: worst_of(|peer| peer.shares_queue).0,
            others_harm_us: worst_of(|peer| !peer.shares_queue).0,
        }
    }

    /// A window is tried at every second, except where the end of the run would cut it short.
    fn best_pair(&self, before: &Self, least_orders: f64) -> (f64, Option<(NodeId, NodeId)>) {
        let seconds = self.by_second.keys().map(|key| key.1 + 1).max().unwrap_or(0);
        let last_start = seconds.saturating_sub(PAIR_WINDOW_S);
        // A window's contents change only where a second with orders enters or leaves it.
        let edges = |&(publisher, second): &(NodeId, u32)| {
            [second.saturating_sub(PAIR_WINDOW_S - 1), second + 1]
                .map(|start| (publisher, start.min(last_start)))
        };
        let mut windows: Vec<_> = self.by_second.keys().flat_map(edges).collect();
        windows.sort_unstable();
        windows.dedup();
        highest(windows.into_iter().flat_map(|(publisher, start)| {
            let mut rises = vec![Rise::default(); self.colluders.len()];
            for (key, after) in self.by_second.range((publisher, start)..(publisher, start + PAIR_WINDOW_S)) {
                let before = before.by_second.get(key).into_iter().flatten();
                rises.iter_mut().zip(before.zip(after)).for_each(|(rise, (from, to))| rise.add(*from, *to));
            }
            let busy =
                rises.into_iter().zip(&self.colluders).filter(move |(rise, _)| rise.orders >= least_orders);
            busy.map(move |(rise, &colluder)| (rise.micros(), (publisher, node(colluder))))
        }))
    }
}

impl Report {
    /// Fills in gain and harm. `honest` is the run with the same seed in which nobody attacks, and
    /// `rejittered` another such run that differs from it only in jitter.
    pub fn compare(&mut self, attacked: &Leads, honest: &Leads, rejittered: Option<&Leads>) {
        if let Some(posts) = &mut self.posts {
            let mut own = Self::default();
            own.compare(
                &attacked.of_owners(),
                &honest.of_owners(),
                rejittered.map(Leads::of_owners).as_ref(),
            );
            (posts.gain_us, posts.harm_us) = (own.gain_us, own.harm_us);
        }
        let twin = attacked.since(honest);
        let noise = rejittered.map(|rejittered| rejittered.since(honest));
        self.gain_us = Some(Gain {
            best_colluder: twin.best_colluder_us,
            coalition: twin.coalition_us,
            best_pair: twin.best_pair_us,
            noise: noise.as_ref().map(|noise| noise.best_colluder_us.abs().max(noise.coalition_us.abs())),
        });
        self.harm_us = Some(twin.harm_us);
        self.twin = Some(twin);
        self.unqueued_twin = Some(attacked.of_unqueued().since(honest.of_unqueued()));
        self.noise = noise;
    }
}
