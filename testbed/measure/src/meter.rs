//! Takes a run's batches one at a time, and keeps only what the report needs.

use std::collections::BTreeMap;

use evencast_types::{Instant, NodeId, Refusal};

use crate::batch::{Assessed, Figures, Scene, Verdict, nanos, node};
use crate::input::{Mishap, Plan, Reads, Truth};
use crate::leads::{Copies, Leads, Mean};
use crate::overtaking::Race;
use crate::quantiles::{INFINITE, Spread, micros, rounded_micros, share, span};
use crate::report::{Arrivals, Deliveries, FORMAT_VERSION, Overtaking, Point, Posts, Report};
use crate::tables::{Line, Tables};
use crate::timely::{Timeliness, timely_shares};

const PICTURED_BATCHES: usize = 3;
const EARLY_NS: i64 = 1_000_000;

pub struct Meter {
    scene: Scene,
    tables: Tables,
    leads: Leads,
    bias: Vec<Mean>,
    /// The same over the orders that went through posts.
    bias_by_posts: Vec<Mean>,
    race: Race,
    deliveries: Deliveries,
    interrupted: u64,
    interrupted_head_start: Spread,
    refused_while_joining: u64,
    refused_by_reason: BTreeMap<String, u64>,
    timeliness: Timeliness,
    repair: Spread,
    lone_repair: Spread,
    by_cause: Vec<Mean>,
    /// Copies that an unheld reaction would overtake, and the copies that were tried.
    unheld: (u64, u64),
    picture: BTreeMap<u64, Arrivals>,
}

#[derive(Clone)]
pub struct Outcome {
    pub report: Report,
    pub leads: Leads,
}

impl Meter {
    pub fn new(plan: Plan) -> Self {
        let scene = Scene::new(plan);
        Self {
            tables: Tables::default(),
            leads: Leads::new(&scene.plan),
            bias_by_posts: vec![Mean::default(); scene.plan.peers.len()],
            bias: vec![Mean::default(); scene.plan.peers.len()],
            race: Race::default(),
            deliveries: Deliveries::default(),
            interrupted: 0,
            interrupted_head_start: Spread::default(),
            refused_while_joining: 0,
            refused_by_reason: BTreeMap::new(),
            timeliness: Timeliness::new(scene.plan.phases.len()),
            repair: Spread::default(),
            lone_repair: Spread::default(),
            by_cause: vec![Mean::default(); scene.causes.names.len()],
            unheld: (0, 0),
            picture: BTreeMap::new(),
            scene,
        }
    }

    pub fn plan(&self) -> &Plan {
        &self.scene.plan
    }

    /// `node` is down or cut off from `at`, or has yet to join. Say so before adding the batches of
    /// that time. Every node starts out present.
    pub fn leave(&mut self, node: NodeId, at: Instant) {
        self.scene.leave(node, at);
    }

    /// `node` is up and has finished joining.
    pub fn come_back(&mut self, node: NodeId, at: Instant) {
        self.scene.come_back(node, at);
    }

    /// Whether `node` would be missing an order submitted at `submitted`, if it never read it.
    pub fn awaits(&self, node: NodeId, submitted: Instant) -> bool {
        self.scene.counts(node.index(), submitted, None)
    }

    pub fn is_present(&self, node: NodeId, at: Instant) -> bool {
        !self.scene.was_away(node.index(), at, at)
    }

    /// The truth has changed, so remembered distances are stale.
    pub fn routes_changed(&mut self) {
        self.scene.forget_distances();
    }

    pub fn refuse(&mut self, publisher: NodeId, submitted: Instant, reason: Refusal) {
        if self.scene.plan.peers[publisher.index()].colluder {
            return;
        }
        if !self.is_present(publisher, submitted) {
            self.refused_while_joining += 1;
        } else {
            self.tables.refusals.push((submitted, publisher));
            let name = serde_json::to_value(reason).ok().and_then(|name| name.as_str().map(String::from));
            *self.refused_by_reason.entry(name.unwrap_or_default()).or_default() += 1;
        }
    }

    /// Honest peers were handed this many orders a second time.
    pub fn duplicate(&mut self, orders: u64) {
        self.deliveries.duplicate += orders;
    }

    /// Honest peers were handed this many orders that their honest publisher was never given.
    pub fn wrong(&mut self, orders: u64) {
        self.deliveries.wrong += orders;
    }

    /// Add every order that was taken, even one that nobody read, and in about the order of submission.
    pub fn add(&mut self, reads: Reads, truth: &dyn Truth) {
        self.record(self.assess(reads, truth));
    }

    /// The costly half of [`Self::add`].
    pub fn assess(&self, reads: Reads, truth: &dyn Truth) -> Assessed {
        let picture_below = self.picture.keys().nth(PICTURED_BATCHES - 1).copied().unwrap_or(u64::MAX);
        self.scene.assess(reads, truth, picture_below)
    }

    pub fn record(&mut self, batch: Assessed) {
        match &batch.verdict {
            Verdict::Void => {}
            Verdict::Interrupted { head_start_ns } => {
                let orders = batch.reads.submitted.len() as u64;
                self.interrupted += orders;
                if let Some(head_start_ns) = *head_start_ns {
                    self.interrupted_head_start.add(head_start_ns, orders);
                }
            }
            Verdict::FromColluder => self.race.keep(&batch, true),
            Verdict::Measured(figures) => {
                self.race.keep(&batch, false);
                self.record_measured(&batch, figures);
                self.record_sample(&batch, figures);
                self.record_picture(&batch.reads, figures);
            }
        }
    }

    /// What befell a host's copy, if that keeps its read from counting among these `copies`.
    fn mishap(&self, reads: &Reads, index: usize, copies: Copies) -> Option<Mishap> {
        let peers = &self.scene.plan.peers;
        let peer = &peers[index];
        let owner_of_link = if peer.shares_queue { peer } else { &peers[reads.publisher.index()] };
        let may_have_queued = !peer.colluder && owner_of_link.has_queue_changing(reads.submitted[0]);
        let mishap = reads.by_node[index].mishap.or(may_have_queued.then_some(Mishap::Queued))?;
        let is_behind = !peer.colluder && peer.has_inward_queue;
        (mishap == Mishap::Lost || copies == Copies::Unqueued || is_behind).then_some(mishap)
    }

    /// How far ahead of the honest median each host read.
    fn record_leads(&mut self, batch: &Assessed, figures: &Figures, copies: Copies) {
        let (reads, keeps) = (&batch.reads, self.scene.plan.keep_leads);
        let sets_bias = copies == Copies::Unqueued;
        if !(sets_bias || keeps) {
            return;
        }
        let (publisher, submitted, orders) =
            (reads.publisher, reads.submitted[0], reads.submitted.len() as u64);
        let (mut leads, mut queued, mut lost) = (vec![None; reads.by_node.len()], Vec::new(), Vec::new());
        for (index, time) in reads.times().into_iter().enumerate() {
            if time == INFINITE || figures.median == INFINITE {
                continue;
            }
            let (lead, mishap) = (figures.median - time, self.mishap(reads, index, copies));
            let was_away = || self.scene.was_away(index, submitted, Instant::from_nanos(time as u64));
            match (self.scene.plan.peers[index].colluder, mishap) {
                // Whatever befell a colluder's timed copy, reading ahead of the median is never excused.
                (true, _) if lead > 0 => leads[index] = Some(lead),
                (true, None) if !was_away() => leads[index] = Some(lead),
                (true, Some(Mishap::Lost)) => lost.push(index),
                (false, None) if batch.counted[index] => leads[index] = Some(lead),
                (false, Some(Mishap::Queued)) if batch.counted[index] => queued.push((index, lead)),
                _ => {}
            }
        }
        let plan = &self.scene.plan;
        if sets_bias {
            let is_posted = plan.fleets.contains_key(&publisher);
            for (index, lead) in leads.iter().enumerate().filter_map(|(index, it)| Some((index, (*it)?))) {
                self.bias[index].add(lead, orders);
                self.bias_by_posts[index].add(lead, orders * u64::from(is_posted));
            }
        }
        let Some(kept) = self.leads.of(copies).filter(|_| keeps) else { return };
        queued.into_iter().for_each(|(index, lead)| kept.add_queued(publisher, index, lead, orders));
        lost.into_iter().for_each(|index| kept.add_loss(publisher, index, submitted));
        let head_start_ns = match copies {
            Copies::All => settled_head_start_ns(plan, reads, figures),
            // Some copies of this batch may have met a queue on the way out, and others not.
            Copies::Unqueued => Some(span(figures.earliest, figures.late_unqueued))
                .filter(|_| !plan.peers[publisher.index()].has_queue_changing(submitted)),
        };
        head_start_ns.into_iter().for_each(|ns| kept.add_head_start((publisher, submitted), ns, orders));
        kept.add(publisher, (submitted - plan.span.start).as_secs() as u32, &leads, orders);
        kept.add_times(publisher, [submitted, Instant::from_nanos(figures.median as u64)], &leads, orders);
    }

    fn record_measured(&mut self, batch: &Assessed, figures: &Figures) {
        let reads = &batch.reads;
        let orders = reads.submitted.len() as u64;
        let (mut missing, mut copies, mut early_copies) = (0, 0, 0);
        let is_posted = self.scene.plan.fleets.contains_key(&reads.publisher);
        for (index, time) in reads.times().into_iter().enumerate() {
            if batch.counted[index] {
                self.deliveries.expected += orders;
                missing += u64::from(time == INFINITE);
                if let Some(mishap) = self.mishap(reads, index, Copies::Unqueued) {
                    self.record_mishap(index, mishap, span(figures.median, time), orders);
                }
            }
            if time != INFINITE && figures.median != INFINITE {
                copies += 1;
                early_copies += u64::from(figures.median - time > EARLY_NS);
            }
        }
        self.deliveries.missing += missing * orders;
        self.record_leads(batch, figures, Copies::All);
        self.record_leads(batch, figures, Copies::Unqueued);
        let unqueued_head_start_ns = span(figures.earliest, figures.late_unqueued);
        let settled_head_start_ns = settled_head_start_ns(&self.scene.plan, reads, figures);
        let orders = reads.submitted.iter().zip(timely_shares(batch, figures));
        self.tables.lines.extend(orders.map(|(&submitted, timely_share)| Line {
            submitted,
            timely_share,
            publisher: reads.publisher,
            is_posted,
            head_start_ns: span(figures.earliest, figures.late),
            unqueued_head_start_ns,
            settled_head_start_ns,
            early_side_ns: span(figures.earliest, figures.median),
            floor_ns: figures.sampled.as_ref().map(|sampled| sampled.floor_ns),
            added_delay_ns: span(submitted.as_nanos() as i64 + figures.longest_ns, figures.median),
            own_added_delay_ns: span(submitted.as_nanos() as i64 + figures.farthest_ns, figures.median),
            missing: missing as u16,
            copies: copies as u16,
            early_copies: early_copies as u16,
        }));
    }

    fn record_mishap(&mut self, index: usize, mishap: Mishap, after_median_ns: i64, orders: u64) {
        match mishap {
            Mishap::Queued => self.deliveries.queued += orders,
            Mishap::Lost => {
                self.deliveries.lost += orders;
                let has_neighbour = self.scene.has_honest_neighbour[index];
                let repairs = if has_neighbour { &mut self.repair } else { &mut self.lone_repair };
                repairs.add(after_median_ns, 1);
            }
        }
    }

    fn record_sample(&mut self, batch: &Assessed, figures: &Figures) {
        let Some(sampled) = &figures.sampled else { return };
        let orders = batch.reads.submitted.len() as u64;
        for (mean, &added_ns) in self.by_cause.iter_mut().zip(&sampled.by_cause_ns) {
            mean.add(added_ns, orders);
        }
        self.timeliness.add(&self.scene.plan.phases, batch, figures);
        self.unheld.0 += sampled.overtaken_by_unheld_reaction * orders;
        self.unheld.1 += batch.counted.iter().filter(|counted| **counted).count() as u64 * orders;
    }

    fn record_picture(&mut self, reads: &Reads, figures: &Figures) {
        let Some(distances) = figures.distances.as_ref().filter(|_| figures.median != INFINITE) else {
            return;
        };
        let (plan, submitted) = (&self.scene.plan, reads.submitted[0]);
        let point = |(index, time): (usize, i64)| Point {
            node: node(index),
            colluder: plan.peers[index].colluder,
            distance_us: rounded_micros(nanos(distances[index]) as f64),
            read_us: micros(span(submitted.as_nanos() as i64, time)),
            after_median_us: micros(span(figures.median, time)),
        };
        let points = reads.times().into_iter().enumerate().map(point);
        let arrivals = Arrivals {
            publisher: reads.publisher,
            submitted_s: (submitted - plan.span.start).as_secs_f64(),
            points: points.filter(|point| point.node != reads.publisher).collect(),
        };
        self.picture.insert(figures.key, arrivals);
        if self.picture.len() > PICTURED_BATCHES {
            self.picture.pop_last();
        }
    }

    pub fn finish(mut self) -> Outcome {
        let plan = &self.scene.plan;
        let mut report = Report {
            version: FORMAT_VERSION,
            nodes: plan.peers.len(),
            colluders: plan.peers.iter().filter(|peer| peer.colluder).count(),
            seconds: (plan.span.end - plan.span.start).as_secs_f64(),
            interrupted: self.interrupted,
            interrupted_head_start_us: self.interrupted_head_start.quantiles(),
            refused_while_joining: self.refused_while_joining,
            refused_by_reason: self.refused_by_reason,
            causes: crate::tables::causes(&self.scene.causes.names, &self.by_cause),
            repair_us: self.repair.quantiles(),
            lone_repair_us: self.lone_repair.quantiles(),
            deliveries: self.deliveries,
            bias_us: crate::tables::bias(&plan.peers, &self.bias),
            overtaking: Overtaking {
                reaction: self.race.reactions(),
                earlier_order: self.race.earlier_orders(),
                unheld_reaction: share(self.unheld.0, self.unheld.1),
            },
            arrivals: self.picture.into_values().collect(),
            ..Report::default()
        };
        self.tables.fill(&mut report, plan, &self.bias);
        self.timeliness.fill(&mut report);
        report.posts = Posts::of(&self.tables, plan, &self.bias_by_posts);
        Outcome { report, leads: self.leads }
    }
}

fn settled_head_start_ns(plan: &Plan, reads: &Reads, figures: &Figures) -> Option<i64> {
    let on_its_way = [reads.submitted[0], Instant::from_nanos(figures.median as u64)];
    let is_new = plan.peers[reads.publisher.index()].has_new_queue(on_its_way);
    (!is_new).then(|| span(figures.earliest, figures.late_past_queues))
}
