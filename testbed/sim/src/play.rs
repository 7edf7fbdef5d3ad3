//! Plays a venue's orders and events, and measures them.

use std::collections::BTreeMap;

use evencast_measure::{EstimateErrors, Meter, Outcome, Peer, Plan};
use evencast_proto::crypto::Suite;
use evencast_types::Instant;
use rayon::prelude::*;
use serde_json::{Value, json};

use crate::ledger::Ledger;
use crate::post::TICK_NS;
use crate::shard::Shard;
use crate::simulation::Simulation;
use crate::spending::Reading;

/// How often reads are swept into the meter.
const SWEEP_NS: u64 = 50_000_000;
/// By then the first orders have arrived everywhere, so the load is steady.
const RAMP_NS: u64 = 200_000_000;
/// After the last order the run goes on until every copy is read: at least and at most this long.
const DRAIN_NS: (u64, u64) = (200_000_000, 10_000_000_000);

impl<S: Suite> Simulation<S> {
    /// Plays the venue's timeline from now on, and measures it. `watch` is called every 50 virtual
    /// milliseconds, with the time since this call.
    pub fn play(&mut self, keep_leads: bool, step_ns: u64, mut watch: impl FnMut(&mut Self, u64)) -> Outcome {
        self.agree_tape_terms();
        let (venue, origin_ns) = (self.venue.clone(), self.now_ns());
        let origin = Instant::from_nanos(origin_ns);
        let plan =
            Plan { expected_orders: self.world.orders.len() as u64, ..Plan::of(&venue, origin, keep_leads) };
        let mut ledger = Ledger::new(Meter::for_venue(plan, &venue), self.world.orders.len());
        (self.world.origin_ns, self.world.notes_reads) = (origin_ns, true);

        let (mut events, mut next_order) = (&venue.events[..], 0);
        let (mut reading, mut spent) = (Reading::take(self), None);
        for elapsed_ns in (1..).map(|sweeps| sweeps * SWEEP_NS) {
            while let Some(order) = self.world.orders.get(next_order).filter(|order| order.at_ns < elapsed_ns)
            {
                self.schedule_order(next_order, origin_ns + order.at_ns);
                next_order += 1;
            }
            while let Some(due_ns) = events
                .first()
                .map(|event| event.at_ns.next_multiple_of(TICK_NS))
                .filter(|&due_ns| due_ns < elapsed_ns)
            {
                self.run_in_steps(origin_ns + due_ns, step_ns);
                let due;
                (due, events) = events.split_at(events.partition_point(|event| event.at_ns <= due_ns));
                self.apply_all(due.iter().map(|event| &event.action));
                due.iter()
                    .for_each(|event| ledger.meter.apply(&event.action, Instant::from_nanos(self.now_ns())));
            }
            self.run_in_steps(origin_ns + elapsed_ns, step_ns);
            ledger.sweep(self);
            watch(self, elapsed_ns);

            if elapsed_ns == RAMP_NS && venue.duration_ns > RAMP_NS {
                reading = Reading::take(self);
            }
            let Some(overtime_ns) = elapsed_ns.checked_sub(venue.duration_ns) else { continue };
            spent.get_or_insert_with(|| reading.ordinary_and_busiest(self));
            if overtime_ns >= DRAIN_NS.1 || (overtime_ns >= DRAIN_NS.0 && ledger.is_settled(self.now_ns())) {
                break;
            }
        }
        self.world.notes_reads = false;

        let meter = ledger.finish(self);
        let estimate_error = self.estimate_errors(&meter).report();
        let mut outcome = meter.finish();
        let report = &mut outcome.report;
        let [ordinary, busiest, publisher] = spent.unwrap_or_default();
        report.driver = "sim".into();
        report.estimate_error = Some(estimate_error);
        report.probes_per_s = self.probe_rates();
        report.extra.insert("ordinary_node".into(), json!(ordinary));
        report.extra.insert("busiest_node".into(), json!(busiest));
        report.extra.insert("busiest_publisher".into(), json!(publisher));
        report.extra.insert("idle_node".into(), json!(self.idle[0]));
        report.extra.insert("busiest_idle_node".into(), json!(self.idle[1]));
        let hellos: u64 = self.nodes().map(|node| self.usage(node).hellos).sum();
        report.extra.insert("hellos_per_node".into(), (hellos / self.nodes().count() as u64).into());
        let overflowed: u64 = self.nodes().map(|node| self.usage(node).overflowed).sum();
        report.extra.insert("datagrams_overflowed".into(), overflowed.into());
        report.extra.insert("counters".into(), json!(self.counters()));
        let fleets = venue
            .owners()
            .into_iter()
            .filter_map(|owner| Some((owner.to_string(), self.core(owner)?.fleet())));
        let fleets: BTreeMap<_, _> = fleets.collect();
        report.extra.extend((!fleets.is_empty()).then(|| ("fleets".into(), json!(fleets))));
        let honest = self.hosts().filter(|host| !host.machine.colludes);
        let size_leads = honest.flat_map(|host| &host.machine.size_leads_ns).map(|&ns| (ns, 1));
        report.size_lead_us = evencast_measure::Quantiles::of(size_leads);
        let fed = || self.hosts().flat_map(|host| &host.machine.fed_ahead_ns).map(|&ns| (ns, 1));
        report.posts.iter_mut().for_each(|posts| posts.fed_ahead_us = evencast_measure::Quantiles::of(fed()));
        outcome
    }

    /// Between nodes that are up and have finished joining.
    fn estimate_errors(&mut self, meter: &Meter) -> EstimateErrors {
        let now = Instant::from_nanos(self.now_ns());
        let present: Vec<_> =
            self.nodes().zip(&meter.plan().peers).filter(|&(node, _)| meter.is_present(node, now)).collect();
        let addressees: Vec<_> = self.nodes().map(|node| self.addressee(node)).collect();
        let network = &self.world.network;
        let of_shard = |shard: &mut Shard<S>| {
            let mut errors = EstimateErrors::default();
            for host in shard
                .hosts
                .iter()
                .filter(|host| host.process().is_some())
                .filter(|host| !host.machine.colludes && meter.is_present(host.machine.id(), now))
            {
                let (from, Some(process)) = (host.machine.id(), host.process()) else { continue };
                for &(to, peer) in present.iter().filter(|(to, _): &&(_, &Peer)| *to != from) {
                    let credit = process.core.estimator().one_way(to);
                    errors.add_in(network, from, addressees[to.index()], peer, credit);
                }
            }
            errors
        };
        let merge = |mut all: EstimateErrors, more: EstimateErrors| {
            all.merge(&more);
            all
        };
        self.pool.install(|| self.shards.par_iter_mut().map(of_shard).reduce(EstimateErrors::default, merge))
    }

    /// The sums of honest nodes' own counters. They explain a run, and no measure uses them.
    fn counters(&self) -> BTreeMap<String, u64> {
        let mut sums = BTreeMap::new();
        for core in self.nodes().filter(|&node| !self.colludes(node)).filter_map(|node| self.core(node)) {
            let Value::Object(counters) = json!(core.counters()) else { continue };
            for (name, count) in counters {
                *sums.entry(name).or_default() += count.as_u64().unwrap_or(0);
            }
        }
        sums
    }
}
