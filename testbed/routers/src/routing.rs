//! Shortest paths over a plan. They fill the routers' tables, and tell the judge the truth.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::Ipv4Addr;
use std::time::Duration;

use crate::plan::{MachineId, Plan};

/// From one router to the next.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub to: MachineId,
    /// The next router's address on the link.
    pub via: Ipv4Addr,
    pub delay: Duration,
    /// There and back, with any queue.
    pub round_trip: Duration,
    /// What a slower ECMP branch beside it adds. Only [`path`] fills this in.
    pub slower: Duration,
}

/// For each machine, its equally good first steps to the nearest of `goals`.
pub fn steps_toward(plan: &Plan, goals: &[MachineId]) -> Vec<Vec<Step>> {
    let mut links = vec![Vec::new(); plan.machines.len()];
    for (segment, metric) in plan.segments.iter().filter_map(|segment| Some((segment, segment.metric?))) {
        let [upper, lower] = &segment.ports[..] else { unreachable!("a link has two ends") };
        let round_trip = lower.delay * 2 + upper.queue + lower.queue;
        for (near, far) in [(upper, lower), (lower, upper)] {
            let step = Step {
                to: near.machine,
                via: near.addresses[0],
                delay: lower.delay,
                round_trip,
                slower: Duration::ZERO,
            };
            links[near.machine.0].push((far.machine, step, metric));
        }
    }
    let mut costs = vec![None; plan.machines.len()];
    let mut steps = vec![Vec::new(); plan.machines.len()];
    let mut frontier: BinaryHeap<_> = goals.iter().map(|&goal| Reverse((Duration::ZERO, goal))).collect();
    while let Some(Reverse((cost, router))) = frontier.pop() {
        if costs[router.0].is_none() {
            costs[router.0] = Some(cost);
            frontier.extend(links[router.0].iter().map(|&(far, _, metric)| Reverse((cost + metric, far))));
        }
    }
    for &(far, step, metric) in links.iter().flatten() {
        if costs[step.to.0].is_some_and(|cost| Some(cost + metric) == costs[far.0]) {
            steps[far.0].push(step);
        }
    }
    steps
}

/// The quickest of the ways between two routers.
pub fn path(plan: &Plan, from: MachineId, to: MachineId) -> Vec<Step> {
    let steps = steps_toward(plan, &[to]);
    // Branches differ in delay only where they join the same two routers.
    let quicker = |a: Step, b: Step| match a.to == b.to {
        true => Step { slower: a.delay.abs_diff(b.delay), ..if b.delay < a.delay { b } else { a } },
        false => a,
    };
    let first = |router: MachineId| steps[router.0].iter().copied().reduce(quicker);
    std::iter::successors(first(from), |step| first(step.to)).collect()
}

/// By how much half a true round trip can exceed the quickest way. Linux sends all of a router's ICMP for one host
/// by one branch, so no sender can have a reply come back by another.
pub fn asymmetry(path: &[Step]) -> Duration {
    path.iter().map(|step| step.slower).sum::<Duration>() / 2
}
