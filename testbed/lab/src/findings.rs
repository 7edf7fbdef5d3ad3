//! The end of a run: each machine sums up what it saw, and the first makes one report of it all.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use evencast_measure::report::ProbeRates;
use evencast_measure::{Meter, Outcome, Plan};
use evencast_types::{Instant, NodeId};
use evencast_world::{Action, Venue};
use serde::{Deserialize, Serialize};

use crate::accounts::{Account, Accounts};
use crate::cores::Load;
use crate::finality::Finality;
use crate::lab::Lab;
use crate::machines::{ClockError, Outage};
use crate::nodes::{self, Costs};
use crate::reckon::{Reckoning, fates, subject};
use crate::sheet::{Evidence, Sheet};
use crate::taps::{Readings, Taps};
use crate::traders::{Book, Slip, SubscriberView, locked};
use crate::warm_up::Started;

pub struct Findings {
    pub outcome: Outcome,
    pub clients: ClientRecord,
}

/// What clients sent and got back, and the faults that were made. Times are on the lab's clock.
pub struct ClientRecord {
    pub venue: Venue,
    pub start_ns: u64,
    /// Every trader's, but for the last tenth of a second of a machine that was lost.
    pub slips: Vec<Slip>,
    /// What the scribe wrote for each recorded subscriber that lived to the end.
    pub subscribers: Vec<Vec<u8>>,
    pub actions: Vec<(u64, Action)>,
    pub outages: Vec<Outage>,
    /// Machines that came back with their nodes' disks.
    pub kept_disks: Vec<u16>,
}

/// What one machine hands in.
#[derive(Serialize, Deserialize)]
struct Part {
    place: u16,
    /// When it began each of the timeline's actions.
    began_ns: Vec<u64>,
    /// A machine that came back has lost most of what it saw.
    figures: Option<(Account, Sheet)>,
    subscribers: Vec<Vec<u8>>,
    kept_disks: bool,
    finality: Option<Finality>,
}

/// One machine, once the last order has been delivered.
pub(crate) struct Ending {
    pub lab: Lab,
    pub book: Arc<Book>,
    pub taps: Taps,
    pub readings: Readings,
    pub start_ns: u64,
    pub actions: Vec<(u64, Action)>,
    pub costs: Costs,
    pub own_cpu: Duration,
    pub load: Load,
    pub clock: ClockError,
    pub started: Started,
    pub finality: Option<Finality>,
}

impl Ending {
    pub fn findings(self) -> anyhow::Result<Option<Findings>> {
        let (start_ns, started, mut actions) = (self.start_ns, self.started, self.actions.clone());
        let (lab, part) = self.sum_up()?;
        let (parts, outages) = (lab.machines.gather(part)?, outages(&lab));
        // Only now may the others leave, or they would count as lost.
        lab.machines.agree((), |_| ())?;
        let Some(mut parts) = parts else { return Ok(None) };
        let finality = Vec::from_iter(parts.iter_mut().filter_map(|part| part.finality.take()));

        let venue = lab.venue();
        let (mut accounts, mut sheets, mut subscribers, mut kept_disks) = (vec![], vec![], vec![], vec![]);
        for part in parts {
            for ((at_ns, action), began_ns) in actions.iter_mut().zip(part.began_ns) {
                if subject(action).is_some_and(|node| venue.machines[node.index()] == part.place) {
                    *at_ns = began_ns;
                }
            }
            if let Some((account, sheet)) = part.figures {
                accounts.push(account);
                sheets.push(sheet);
            }
            subscribers.extend(part.subscribers);
            kept_disks.extend(part.kept_disks.then_some(part.place));
        }
        let slips = lab.machines.take_letters::<Vec<Slip>>()?.concat();
        let fates = fates(venue.orders.len(), &slips);
        let unsteady = Vec::from_iter(accounts.iter().filter(|it| !it.is_steady()).map(|it| it.place));
        let seen = Reckoning {
            venue,
            start_ns,
            sample: &lab.sample,
            sheets: &sheets,
            fates: &fates,
            actions: &actions,
            outages: &outages,
            unsteady: &unsteady,
        };
        let mut outcome =
            Accounts { machines: &accounts, seen: &seen, peer: lab.peer.as_deref(), started }.report();
        if !finality.is_empty() {
            outcome.report.extra.insert("tape".into(), Finality::report(&finality, venue, &fates));
        }
        let clients =
            ClientRecord { venue: venue.clone(), start_ns, slips, subscribers, actions, outages, kept_disks };
        Ok(Some(Findings { outcome, clients }))
    }

    fn sum_up(self) -> anyhow::Result<(Lab, Part)> {
        let Self {
            mut lab,
            book,
            taps,
            readings,
            start_ns,
            actions,
            costs,
            own_cpu,
            load,
            clock,
            finality,
            ..
        } = self;
        let asked = if lab.peer.is_none() { nodes::ask(&lab) } else { Default::default() };
        // A node that outlived its peers would think again about their distances.
        lab.machines.agree((), |_| ())?;
        let record = lab.stop();
        let detours = taps.finish().into_iter().collect();

        let (venue, hosted, cores) = (lab.venue(), &lab.hosted, &lab.cores);
        let (readings, handed, losses) = (&readings, &book.handed, &record.losses);
        let evidence = Evidence {
            venue,
            hosted,
            sample: &lab.sample,
            start_ns,
            readings,
            handed,
            losses,
            detours: &detours,
        };
        let honest = || hosted.nodes().filter(|node| !venue.colludes[node.index()]);
        let desk = |node: NodeId| &book.desks[node.index()];
        let sum = |count: fn(&SubscriberView) -> &AtomicU64| {
            honest().map(|it| count(desk(it)).load(Ordering::Relaxed)).sum()
        };
        let figures = lab.returned_to.is_none().then(|| {
            let mut meter = Meter::for_venue(Plan::of(venue, Instant::from_nanos(start_ns), false), venue);
            actions.iter().for_each(|(at_ns, action)| meter.apply(action, Instant::from_nanos(*at_ns)));
            let ((hand_over, untapped), sheet) =
                rayon::join(|| evidence.hand_overs(&meter), || evidence.sheet());
            let by_node = honest().map(|node| &record.probes_by_node[node.index()]);
            let probes = ProbeRates::of(by_node, &record.probes_by_router, record.lived_s);
            let account = Account {
                place: lab.machines.place(),
                cores: cores.count,
                cores_kept_by_hub: if cores.spin { cores.hub.len() } else { 0 },
                crowded: cores.crowded,
                load,
                clock,
                traffic: record.traffic.clone(),
                costs,
                own_cpu,
                asked,
                honest_nodes: honest().count(),
                probes_per_s: (probes.node_max, probes.node_mean, probes.router_max),
                handed: hosted.nodes().map(|node| desk(node).handed.load(Ordering::Relaxed)).sum(),
                duplicate: sum(|desk| &desk.duplicate),
                wrong: sum(|desk| &desk.wrong),
                hand_over,
                untapped: if lab.peer.is_none() { untapped } else { 0 },
            };
            (account, sheet)
        });
        let records = hosted.nodes().map(|node| std::mem::take(&mut *locked(&desk(node).record)));
        let part = Part {
            place: lab.machines.place(),
            began_ns: actions.iter().map(|(at_ns, _)| *at_ns).collect(),
            figures,
            subscribers: records.filter(|record| !record.is_empty()).collect(),
            kept_disks: lab.kept_disks,
            finality,
        };
        Ok((lab, part))
    }
}

/// Those that touch this run, on its clock.
fn outages(lab: &Lab) -> Vec<Outage> {
    let clock = lab.clock();
    let on_clock = |outage: Outage| Outage {
        from_ns: clock.at_monotonic(outage.from_ns),
        until_ns: outage.until_ns.map(|ns| clock.at_monotonic(ns)),
        ..outage
    };
    lab.machines.outages().into_iter().map(on_clock).filter(|outage| outage.until_ns != Some(0)).collect()
}
