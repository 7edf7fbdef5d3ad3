//! One line for each order, and the ways in which the report groups them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use evencast_types::{Instant, NodeId};

use crate::batch::{nanos, node};
use crate::input::{Peer, Plan};
use crate::leads::Mean;
use crate::quantiles::{Quantiles, percentile, rounded_micros, share, span};
use crate::report::{Bias, Cause, City, Node, Report, Slice};

const MOST_REFUSED_SHARE: f64 = 0.001;
const MOST_ADDED_DELAY_US: f64 = 15_000.0;
const MOST_ADDED_DELAY_BY_POSTS_US: f64 = 30_000.0;
const MOST_STEPS: u32 = 60;
const STEPS_MS: [u64; 12] = [50, 100, 250, 500, 1000, 2000, 5000, 10_000, 30_000, 60_000, 300_000, 3_600_000];
const FIVE_MINUTES: Duration = Duration::from_secs(300);

#[derive(Clone)]
pub(crate) struct Line {
    pub submitted: Instant,
    pub publisher: NodeId,
    /// Its publisher has posts.
    pub is_posted: bool,
    pub head_start_ns: i64,
    pub unqueued_head_start_ns: i64,
    /// None while a queue is new to its publisher.
    pub settled_head_start_ns: Option<i64>,
    pub early_side_ns: i64,
    pub floor_ns: Option<i64>,
    pub added_delay_ns: i64,
    pub own_added_delay_ns: i64,
    /// Of the honest subscribers.
    pub timely_share: f32,
    pub missing: u16,
    pub copies: u16,
    pub early_copies: u16,
}

#[derive(Default)]
pub(crate) struct Tables {
    pub lines: Vec<Line>,
    pub refusals: Vec<(Instant, NodeId)>,
}

fn quantiles<'a>(
    lines: impl IntoIterator<Item = &'a Line>,
    figure: impl Fn(&Line) -> Option<i64>,
) -> Quantiles {
    Quantiles::of(lines.into_iter().filter_map(figure).map(|value| (value, 1)))
}

fn head_start(line: &Line) -> Option<i64> {
    Some(line.head_start_ns)
}

fn unqueued_added_delay(plan: &Plan, line: &Line) -> Option<i64> {
    Some(span(nanos(plan.peers[line.publisher.index()].outward_queue), line.added_delay_ns))
}

/// The part of `sorted` that falls in `span`.
fn within<'a, T>(sorted: &'a [T], span: &Range<Instant>, at: impl Fn(&T) -> Instant) -> &'a [T] {
    let start = sorted.partition_point(|item| at(item) < span.start);
    &sorted[start..sorted.partition_point(|item| at(item) < span.end).max(start)]
}

impl Tables {
    pub fn fill(&mut self, report: &mut Report, plan: &Plan, leads: &[Mean]) {
        self.lines.sort_by_key(|line| line.submitted);
        self.refusals.sort_unstable();
        let whole = self.slice(plan, "", Instant::ZERO..Instant::NEVER);
        report.orders = whole.orders;
        report.refused = whole.refused;
        report.counts = whole.counts;
        report.timely_share = whole.timely_share;
        report.head_start_us = whole.head_start_us;
        report.floor_us = whole.floor_us;
        report.added_delay_us = whole.added_delay_us;
        report.own_added_delay_us = quantiles(&self.lines, |line| Some(line.own_added_delay_ns));
        report.unqueued_added_delay_us = whole.unqueued_added_delay_us;
        report.early_copies_share = whole.early_copies_share;
        report.early_side_us = whole.early_side_us;
        report.unqueued_head_start_us = whole.unqueued_head_start_us;
        report.settled_head_start_us = quantiles(&self.lines, |line| line.settled_head_start_ns);
        report.late_side_us =
            quantiles(&self.lines, |line| Some(span(line.early_side_ns, line.head_start_ns)));

        report.phases =
            plan.phases.iter().map(|phase| self.slice(plan, &phase.name, phase.span.clone())).collect();
        let length = plan.span.end - plan.span.start;
        let step = STEPS_MS.map(Duration::from_millis).into_iter().find(|step| *step * MOST_STEPS >= length);
        report.series = self.series(plan, step.unwrap_or(length / MOST_STEPS));
        if length > FIVE_MINUTES {
            report.five_minutes = self.series(plan, FIVE_MINUTES);
        }

        let mut by_publisher = vec![Vec::new(); plan.peers.len()];
        self.lines.iter().for_each(|line| by_publisher[line.publisher.index()].push(line));
        report.by_city = by_city(&plan.peers, leads, &by_publisher);
        let mut refused = vec![0; plan.peers.len()];
        self.refusals.iter().for_each(|(_, publisher)| refused[publisher.index()] += 1);
        let describe = |(index, peer): (usize, &Peer)| Node {
            id: node(index),
            city: peer.city.clone(),
            colluder: peer.colluder,
            obstacle: peer.obstacle.clone(),
            access_us: rounded_micros(nanos(peer.access) as f64),
            lead_us: leads[index].nanos().map(rounded_micros),
            head_start_us: quantiles(by_publisher[index].iter().copied(), head_start),
            refused: refused[index],
        };
        report.by_node = plan.peers.iter().enumerate().map(describe).collect();
    }

    fn series(&self, plan: &Plan, step: Duration) -> Vec<Slice> {
        let starts = (0..).map(|index| plan.span.start + step * index).take_while(|&at| at < plan.span.end);
        starts.map(|start| self.slice(plan, "", start..(start + step).min(plan.span.end))).collect()
    }

    fn slice(&self, plan: &Plan, name: &str, span: Range<Instant>) -> Slice {
        let lines = within(&self.lines, &span, |line| line.submitted);
        let (orders, refused) = (lines.len() as u64, within(&self.refusals, &span, |it| it.0).len() as u64);
        let sum = |count: fn(&Line) -> u16| lines.iter().map(|line| u64::from(count(line))).sum();
        let added_delay_us = quantiles(lines, |line| Some(line.added_delay_ns));
        let is_prompt = |is_posted: bool, most_us: f64| {
            let delays = quantiles(
                lines.iter().filter(|it| {
                    (it.is_posted || plan.borrowers.binary_search(&it.publisher).is_ok()) == is_posted
                }),
                |it| Some(it.added_delay_ns),
            );
            delays.count == 0 || delays.p99.is_some_and(|p99| p99 <= most_us)
        };
        Slice {
            name: name.into(),
            from_s: (span.start - plan.span.start).as_secs_f64(),
            until_s: (span.end.min(plan.span.end) - plan.span.start).as_secs_f64(),
            orders,
            refused,
            timely_share: lines.iter().fold(0.0, |sum, line| sum + f64::from(line.timely_share))
                / (orders + refused).max(1) as f64,
            hand_over_us: None,
            age_us: None,
            missing: sum(|line| line.missing),
            counts: share(refused, orders + refused) < MOST_REFUSED_SHARE
                && orders > 0
                && is_prompt(false, MOST_ADDED_DELAY_US)
                && is_prompt(true, MOST_ADDED_DELAY_BY_POSTS_US),
            head_start_us: quantiles(lines, head_start),
            floor_us: quantiles(lines, |line| line.floor_ns),
            unqueued_head_start_us: quantiles(lines, |line| Some(line.unqueued_head_start_ns)),
            added_delay_us,
            unqueued_added_delay_us: quantiles(lines, |line| unqueued_added_delay(plan, line)),
            early_side_us: quantiles(lines, |line| Some(line.early_side_ns)),
            early_copies_share: share(sum(|line| line.early_copies), sum(|line| line.copies)),
        }
    }
}

fn by_city(peers: &[Peer], leads: &[Mean], by_publisher: &[Vec<&Line>]) -> Vec<City> {
    let mut members = BTreeMap::<&str, Vec<usize>>::new();
    for (index, peer) in peers.iter().enumerate() {
        members.entry(&peer.city).or_default().push(index);
    }
    let describe = |(name, members): (&str, Vec<usize>)| {
        let honest = members.iter().filter(|&&index| !peers[index].colluder);
        let leads: Vec<_> = honest.filter_map(|&index| leads[index].nanos()).collect();
        let lines = || members.iter().flat_map(|&index| by_publisher[index].iter().copied());
        City {
            name: name.into(),
            nodes: members.len(),
            lead_us: (!leads.is_empty())
                .then(|| rounded_micros(leads.iter().sum::<f64>() / leads.len() as f64)),
            head_start_us: quantiles(lines(), head_start),
            floor_us: quantiles(lines(), |line| line.floor_ns),
        }
    };
    let mut cities: Vec<_> = members.into_iter().map(describe).collect();
    cities.sort_by_key(|city| std::cmp::Reverse(city.nodes));
    cities
}

pub(crate) fn bias(peers: &[Peer], leads: &[Mean]) -> Bias {
    let of = |colluder: bool| {
        let chosen = peers.iter().zip(leads).filter(move |(peer, _)| peer.colluder == colluder);
        chosen.filter_map(|(peer, lead)| Some((lead.nanos()?, nanos(peer.access))))
    };
    let highest = |values: &mut dyn Iterator<Item = f64>| values.max_by(f64::total_cmp).map(rounded_micros);
    let mut links: Vec<_> = of(false).map(|(_, access)| access).collect();
    let typical_link = if links.is_empty() { 0 } else { percentile(&mut links, 500) };
    let unexplained = |(lead, access): (f64, i64)| (lead + (access - typical_link) as f64).abs();
    Bias {
        honest_most_ahead: highest(&mut of(false).map(|(lead, _)| lead)).unwrap_or(0.0),
        honest_most_behind: highest(&mut of(false).map(|(lead, _)| -lead)).unwrap_or(0.0),
        beyond_access: highest(&mut of(false).map(unexplained)).unwrap_or(0.0),
        best_colluder: highest(&mut of(true).map(|(lead, _)| lead)),
    }
}

pub(crate) fn causes(names: &[String], added: &[Mean]) -> Vec<Cause> {
    let total_ns: f64 = added.iter().filter_map(|mean| mean.nanos()).sum();
    let describe = |(name, mean): (&String, &Mean)| {
        let added_ns = mean.nanos()?;
        let share = if total_ns == 0.0 { 0.0 } else { added_ns / total_ns };
        Some(Cause { name: name.clone(), mean_us: rounded_micros(added_ns), share })
    };
    let mut causes: Vec<_> = names.iter().zip(added).filter_map(describe).collect();
    causes.sort_by(|a, b| b.mean_us.total_cmp(&a.mean_us));
    causes
}
