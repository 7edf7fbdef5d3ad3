//! Judging members whose uplink holds a queue.
//!
//! A publisher's queue moves all of an order's copies together, so its instant says nothing. Its orders are judged
//! from the honest members' reads instead.

use std::collections::BTreeMap;

use crate::judge::Reading;
use crate::plan::Port;
use crate::world::World;

fn queued_port(world: &World, member: usize) -> Option<&Port> {
    let plan = &world.plan;
    let router = plan.seat_of(world.members[member].host).0.router();
    let uplinks = plan.ports_of(router).map(|(link, _)| &plan[link]).filter(|link| link.router() != router);
    uplinks.flat_map(|link| &link.ports).find(|port| !port.queue.is_zero())
}

/// Whether a liar holds a queue in the uplink of the member's router, in either direction.
pub(crate) fn shares_queue(world: &World, member: usize) -> bool {
    queued_port(world, member).is_some()
}

/// A steady queue moves every order alike. A busy machine only makes copies late, so the earliest shows by how much.
fn centre_steady(world: &World, publisher: usize, readings: &mut [Reading]) {
    let is_outsider =
        |it: &&Reading| world.members[it.reader].trick.is_none() && !shares_queue(world, it.reader);
    let own = readings.iter().filter(|it| it.publisher == publisher);
    let earliest_ns = own.filter(is_outsider).map(|it| it.after_ns).min().unwrap_or(0);
    readings.iter_mut().filter(|it| it.publisher == publisher).for_each(|it| it.after_ns -= earliest_ns);
}

/// Each order of a publisher with a queue counts from its own honest median. Returns the most that a liar reads ahead of
/// that on one publisher's orders, in microseconds: on the usual order if the queue is steady, and else as a mean.
pub(crate) fn centre(world: &World, readings: &mut [Reading]) -> i64 {
    let pulses = |publisher| queued_port(world, publisher).map(|port| port.pulse.is_some());
    for publisher in (0..world.members.len()).filter(|&it| pulses(it) == Some(false)) {
        centre_steady(world, publisher, readings);
    }
    let lies = |reading: &Reading| world.members[reading.reader].trick.is_some();
    let mut orders = BTreeMap::<_, Vec<&mut Reading>>::new();
    for reading in readings.iter_mut().filter(|it| it.reader != it.publisher) {
        if pulses(reading.publisher).is_some() {
            orders.entry((reading.publisher, reading.sequence)).or_default().push(reading);
        }
    }
    let (mut leads, mut honest_reads) =
        (BTreeMap::<_, Vec<i64>>::new(), BTreeMap::<_, Vec<&mut Reading>>::new());
    for copies in orders.into_values() {
        let honest = copies.iter().filter(|it| !lies(it) && !shares_queue(world, it.reader));
        let median_ns = median(honest.map(|it| it.after_ns).collect());
        for copy in copies {
            let pair = (copy.publisher, copy.reader);
            if lies(copy) {
                leads.entry(pair).or_default().push((median_ns - copy.after_ns).max(0));
            }
            if pulses(copy.publisher) == Some(true) {
                copy.after_ns -= median_ns;
                honest_reads.entry(pair).or_default().extend((!lies(copy)).then_some(copy));
            }
        }
    }
    // A queue that comes while an order is leaving parts its copies, so an honest member is judged by its usual one.
    for reads in honest_reads.into_values() {
        let usual_ns = median(reads.iter().map(|it| it.after_ns).collect());
        reads.into_iter().for_each(|it| it.after_ns = usual_ns);
    }
    let gain_ns = |((publisher, _), leads): ((usize, usize), Vec<i64>)| match pulses(publisher) {
        Some(true) => leads.iter().sum::<i64>() / leads.len() as i64,
        _ => median(leads),
    };
    leads.into_iter().map(gain_ns).max().unwrap_or(0) / 1000
}

fn median(mut values: Vec<i64>) -> i64 {
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or(0)
}
