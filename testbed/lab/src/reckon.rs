//! Turns all machines' sheets, and what the traders were told, into the measures.

use evencast_measure::{Assessed, Meter, Mishap, Outcome, Plan, Read, Reads, Report, Spread};
use evencast_netmodel::{Change, Network};
use evencast_types::{Instant, NodeId};
use evencast_world::{Action, Order, Venue};
use rayon::prelude::*;

use crate::machines::Outage;
use crate::sample::Sample;
use crate::sheet::{LOSS_SHADOW_NS, Reading, Sheet};
use crate::traders::{Slip, Step};

/// Batches are assessed this many at a time.
const CHUNK: usize = 512;
/// A machine may still have been sending the orders of this last stretch before it was lost.
const SENDING_NS: u64 = 500_000_000;

/// What became of one order, as its trader was told.
#[derive(Clone, Copy, Default)]
pub(crate) struct Fate {
    pub submitted_ns: Option<u64>,
    pub outcome: Option<(u64, Step)>,
}

pub(crate) fn fates(orders: usize, slips: &[Slip]) -> Vec<Fate> {
    let mut fates = vec![Fate::default(); orders];
    for &Slip { order, at_ns, step } in slips {
        match step {
            Step::Submitted => fates[order as usize].submitted_ns = Some(at_ns),
            Step::Accepted(_) => {}
            _ => fates[order as usize].outcome = Some((at_ns, step)),
        }
    }
    fates
}

/// The node that an action is done to.
pub(crate) fn subject(action: &Action) -> Option<NodeId> {
    match *action {
        Action::Network(_) | Action::Attack(_) | Action::Post { .. } => None,
        Action::Join(node)
        | Action::Leave(node)
        | Action::Kill(node)
        | Action::Restart { node, .. }
        | Action::Pause(node)
        | Action::Resume(node)
        | Action::DiskFull { node, .. }
        | Action::ClockStep { node, .. } => Some(node),
    }
}

/// All that was seen of one run.
pub(crate) struct Reckoning<'a> {
    pub venue: &'a Venue,
    pub start_ns: u64,
    pub sample: &'a Sample,
    /// A machine that was lost has none, so its nodes count as down for the whole run.
    pub sheets: &'a [Sheet],
    pub fates: &'a [Fate],
    /// What the timeline did, and when.
    pub actions: &'a [(u64, Action)],
    /// On the lab's clock.
    pub outages: &'a [Outage],
    /// The machines whose hosts kept much of their time.
    pub unsteady: &'a [u16],
}

/// One way of counting, and the same with each datagram counted from when it was due.
pub(crate) struct Both<T> {
    pub real: T,
    pub punctual: Report,
}

pub(crate) struct Reckoned {
    pub all: Both<Outcome>,
    pub circles: Vec<Circle>,
    /// From each batch's submission until the last honest subscriber to get it had it.
    pub last_subscriber: Spread,
}

/// The same count without some nodes, as publishers or as readers.
pub(crate) struct Circle {
    pub name: &'static str,
    /// By id.
    pub left_out: Vec<bool>,
    pub reports: Both<Report>,
}

struct View {
    meter: Meter,
    is_punctual: bool,
    /// Publishers, by id.
    left_out: Vec<bool>,
}

/// Orders of one publisher that every host read together.
struct Batch<'a> {
    orders: Vec<&'a Order>,
    /// Where its row starts in each sheet.
    rows: Vec<u32>,
}

/// The part of the work on a batch that any thread can do.
#[derive(Default)]
struct Judged {
    /// For each view.
    assessed: Vec<Option<Assessed>>,
    interrupted: u64,
    wrong: u64,
    last_subscriber: Option<(i64, u64)>,
}

impl Reckoning<'_> {
    pub fn reckon(&self) -> Reckoned {
        let (lost, circles) = self.circles();
        let (mut views, mut network) = (self.views(&lost, &circles), self.venue.network.clone());
        for (order, fate) in self.venue.orders.iter().zip(self.fates) {
            if let Some((_, Step::Refused(why))) = fate.outcome {
                let submitted = Instant::from_nanos(self.submitted_ns(order));
                views.iter_mut().for_each(|view| view.meter.refuse(order.publisher, submitted, why));
            }
        }

        let (batches, mut actions) = (self.batches(), self.actions.iter().peekable());
        let (mut rest, mut interrupted, mut last_subscriber) = (&batches[..], 0, Spread::default());
        while let Some(first) = rest.first() {
            let time = |batch: &Batch| self.submitted_ns(batch.orders[0]);
            while let Some((_, action)) = actions.next_if(|(at_ns, _)| *at_ns <= time(first)) {
                if let Action::Network(change) = action {
                    network.apply(change);
                    views.iter_mut().for_each(|view| view.meter.routes_changed());
                }
            }
            let until_ns = actions.peek().map_or(u64::MAX, |(at_ns, _)| *at_ns);
            let chunk;
            (chunk, rest) =
                rest.split_at(rest.iter().take(CHUNK).take_while(|it| time(it) < until_ns).count());
            let judged: Vec<_> = chunk.par_iter().map(|batch| self.judge(batch, &views, &network)).collect();
            let mut by_view: Vec<_> = views.iter().map(|_| Vec::new()).collect();
            for judged in judged {
                interrupted += judged.interrupted;
                views[0].meter.wrong(judged.wrong);
                judged.last_subscriber.into_iter().for_each(|(ns, orders)| last_subscriber.add(ns, orders));
                by_view.iter_mut().zip(judged.assessed).for_each(|(all, assessed)| all.extend(assessed));
            }
            let record =
                |(view, all): (&mut View, Vec<_>)| all.into_iter().for_each(|it| view.meter.record(it));
            views.par_iter_mut().zip(by_view).for_each(record);
        }

        let mut outcomes =
            views.into_par_iter().map(|view| view.meter.finish()).collect::<Vec<_>>().into_iter();
        let mut next = || outcomes.next().expect("each count has two views");
        let mut all = Both { real: next(), punctual: next().report };
        all.real.report.interrupted += interrupted;
        let circle = |(name, left_out)| Circle {
            name,
            left_out,
            reports: Both { real: next().report, punctual: next().report },
        };
        Reckoned { all, circles: circles.into_iter().map(circle).collect(), last_subscriber }
    }

    /// The nodes of lost machines, and whom each circle leaves out. The `others` were never cut off or lost, and the
    /// `steady` are those of them whose machines were. A circle that would leave out no more nodes is not counted.
    fn circles(&self) -> (Vec<bool>, Vec<(&'static str, Vec<bool>)>) {
        let mut lost = vec![true; self.venue.colludes.len()];
        self.sheets.iter().flat_map(|sheet| &sheet.hosted).for_each(|node| lost[node.index()] = false);
        let mut troubled = lost.clone();
        for (_, action) in self.actions {
            if let Action::Network(Change::Partition { side, .. }) = action {
                side.iter().for_each(|host| troubled[self.venue.network.host(*host).owner.index()] = true);
            }
        }
        let is_shaken = |(&is_troubled, machine)| is_troubled || self.unsteady.contains(machine);
        let shaken = Vec::from_iter(troubled.iter().zip(&self.venue.machines).map(is_shaken));
        let steady = (shaken != troubled && shaken.contains(&false)).then_some(("steady", shaken));
        let others = troubled.contains(&true).then_some(("others", troubled));
        (lost, others.into_iter().chain(steady).collect())
    }

    fn views(&self, lost: &[bool], circles: &[(&str, Vec<bool>)]) -> Vec<View> {
        let nobody = vec![false; lost.len()];
        let view = |absent: &[bool], left_out: &[bool], is_punctual, keep_leads| {
            let mut plan = Plan::of(self.venue, Instant::from_nanos(self.start_ns), keep_leads);
            for (node, peer) in self.venue.ids().zip(&mut plan.peers) {
                peer.is_untimed = !self.sample.is_timed(node);
            }
            let mut meter = Meter::for_venue(plan, self.venue);
            self.venue.ids().filter(|it| absent[it.index()]).for_each(|it| meter.leave(it, Instant::ZERO));
            for (at_ns, action) in self.actions {
                if subject(action).is_none_or(|node| !absent[node.index()]) {
                    meter.apply(action, Instant::from_nanos(*at_ns));
                }
            }
            View { meter, is_punctual, left_out: left_out.to_vec() }
        };
        let mut views = vec![view(lost, &nobody, false, true), view(lost, &nobody, true, false)];
        for (_, left_out) in circles {
            views.extend([false, true].map(|is_punctual| view(left_out, left_out, is_punctual, false)));
        }
        views
    }

    fn batches(&self) -> Vec<Batch<'_>> {
        let (mut batches, mut ends) = (Vec::<Batch>::new(), vec![0; self.sheets.len()]);
        let mut latest: Vec<Option<usize>> = vec![None; self.venue.colludes.len()];
        for order in &self.venue.orders {
            let lengths = self.sheets.iter().map(|sheet| sheet.lengths[order.index as usize]);
            let latest = &mut latest[order.publisher.index()];
            if let Some(index) = latest.filter(|_| lengths.clone().all(|length| length == 0)) {
                batches[index].orders.push(order);
                continue;
            }
            let mut rows = latest.map_or_else(|| ends.clone(), |index| batches[index].rows.clone());
            for ((row, end), length) in rows.iter_mut().zip(&mut ends).zip(lengths).filter(|it| it.1 > 0) {
                (*row, *end) = (*end, *end + length);
            }
            *latest = Some(batches.len());
            batches.push(Batch { orders: vec![order], rows });
        }
        batches
    }

    fn judge(&self, batch: &Batch, views: &[View], network: &Network) -> Judged {
        let (publisher, mut judged) = (batch.orders[0].publisher, Judged::default());
        let mut readings = vec![Reading::Never; self.venue.colludes.len()];
        let mut handed_ns = vec![None; readings.len()];
        let read = |(sheet, &row): (&Sheet, &u32)| sheet.read(row as usize, &mut readings, &mut handed_ns);
        let last_handed_ns = self.sheets.iter().zip(&batch.rows).filter_map(read).max();
        let readers = readings.iter().filter(|reading| **reading != Reading::Never).count() as u64;

        let (is_honest, mut submitted) = (!self.venue.colludes[publisher.index()], Vec::new());
        for &order in &batch.orders {
            match self.fates[order.index as usize].outcome {
                // An order that its trader was told would never be published, and that was.
                Some((_, Step::Refused(_) | Step::NotSent)) => judged.wrong += u64::from(is_honest) * readers,
                _ if self.was_machine_lost(order) => {
                    judged.interrupted += u64::from(is_honest && readers > 0)
                }
                // Nothing was promised for it, if its node went down before it could answer.
                Some((_, Step::Unknown)) | None if readers == 0 && self.went_down_after(order) => {}
                _ => submitted.push(Instant::from_nanos(self.submitted_ns(order))),
            }
        }
        let Some(first) = submitted.first() else { return judged };
        judged.last_subscriber =
            last_handed_ns.map(|ns| (ns as i64 - first.as_nanos() as i64, submitted.len() as u64));

        let mishap = |(node, reading): (NodeId, &Reading)| match *reading {
            Reading::Read { was_lost: true, .. } => Some(Mishap::Lost),
            Reading::Read { .. } => {
                (network.queued_ns(publisher.into(), node.into()) > 0).then_some(Mishap::Queued)
            }
            Reading::Never | Reading::AtHome => None,
        };
        let mishaps: Vec<_> = self.venue.ids().zip(&readings).map(mishap).collect();
        let assess = |view: &View| {
            let read = |((reading, &mishap), handed_ns): ((&Reading, _), &Option<u64>)| match *reading {
                Reading::Read { punctual_ns, at_ns, .. } => Read {
                    at: Some(Instant::from_nanos(if view.is_punctual { punctual_ns } else { at_ns })),
                    handed: handed_ns.map(Instant::from_nanos),
                    mishap,
                },
                Reading::Never | Reading::AtHome => Read::default(),
            };
            let by_node = readings.iter().zip(&mishaps).zip(&handed_ns).map(read).collect();
            view.meter.assess(Reads { publisher, submitted: submitted.clone(), by_node }, network)
        };
        judged.assessed =
            views.iter().map(|view| (!view.left_out[publisher.index()]).then(|| assess(view))).collect();
        judged
    }

    fn submitted_ns(&self, order: &Order) -> u64 {
        self.fates[order.index as usize].submitted_ns.unwrap_or(self.start_ns + order.at_ns)
    }

    fn was_machine_lost(&self, order: &Order) -> bool {
        let (at_ns, machine) = (self.submitted_ns(order), self.venue.machines[order.publisher.index()]);
        let mut outages = self.outages.iter().filter(|outage| outage.machine == machine);
        outages
            .any(|outage| outage.from_ns <= at_ns + SENDING_NS && outage.until_ns.is_none_or(|ns| at_ns < ns))
    }

    fn went_down_after(&self, order: &Order) -> bool {
        let machine = self.venue.machines[order.publisher.index()];
        let went_down = |(at_ns, action): &(u64, Action)| {
            *at_ns + LOSS_SHADOW_NS >= self.submitted_ns(order)
                && matches!(*action, Action::Kill(node) | Action::Leave(node) if node == order.publisher)
        };
        self.actions.iter().any(went_down) || self.outages.iter().any(|outage| outage.machine == machine)
    }
}
