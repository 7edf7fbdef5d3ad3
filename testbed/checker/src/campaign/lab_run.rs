//! The record of a measured run in the lab, which may span machines.
//!
//! It holds every honest trader's steps, and all that some of the subscribers were shown. Each of those
//! writes its own part, packed, so that a large run's record can be brought to one machine.

use evencast_lab::{ClientRecord, Shown, Slip};
use evencast_types::NodeId;
use evencast_world::{Action, Disk};
use rayon::prelude::*;

use crate::record::{Fact, Note, Sight, Step, Ticket, TimedFact};

/// A [`evencast_lab::Scribe`]. A subscriber's number is its node's.
pub fn scribe(node: NodeId, at_ns: u64, shown: Shown, packed: &mut Vec<u8>) {
    let sight = match shown {
        Shown::Subscribed(cursor) => Some(Sight::Subscribed { node, cursor }),
        Shown::Event(event) => Sight::of(event),
    };
    if let Some(sight) = sight {
        let entry = TimedFact { at_us: at_ns / 1000, fact: Fact::Subscriber(node.0.into(), sight) };
        *packed = postcard::to_extend(&entry, std::mem::take(packed)).expect("a vector grows");
    }
}

/// Nothing is promised of colluders' orders, so they are left out.
pub fn record(clients: &ClientRecord) -> anyhow::Result<Vec<TimedFact>> {
    let is_honest = |node: NodeId| clients.venue.colludes.get(node.index()) != Some(&true);
    let mut entries = notes(clients);
    entries.extend(
        steps(clients).filter(|entry| matches!(entry.fact, Fact::Trader(it, _) if is_honest(it.publisher))),
    );
    for packed in &clients.subscribers {
        let is_judged = |entry: &TimedFact| matches!(&entry.fact, Fact::Subscriber(_, sight) if sight.publisher().is_none_or(is_honest));
        unpack(packed, |entry| entries.extend(Some(entry).filter(is_judged)))?;
    }
    entries.par_sort_by_key(|entry| entry.at_us);
    Ok(entries)
}

/// A machine's copy of the common clock is steered, and so can step back by a few microseconds. Times are kept
/// from falling, or sorting by them would change the order in which a subscriber was shown things.
fn unpack(mut packed: &[u8], mut take: impl FnMut(TimedFact)) -> postcard::Result<()> {
    let mut latest_us = 0;
    while !packed.is_empty() {
        let entry: TimedFact;
        (entry, packed) = postcard::take_from_bytes(packed)?;
        latest_us = entry.at_us.max(latest_us);
        take(TimedFact { at_us: latest_us, ..entry });
    }
    Ok(())
}

fn steps(clients: &ClientRecord) -> impl Iterator<Item = TimedFact> {
    let orders = &clients.venue.orders;
    let tickets: Vec<_> =
        orders.par_iter().map(|it| Ticket::new(it.publisher, it.id(), &it.payload())).collect();
    let mut is_noted = vec![false; orders.len()];
    clients.slips.iter().for_each(|slip| is_noted[slip.order as usize] = true);
    // A machine that was lost took its last slips with it, so those orders may have been submitted.
    let unnoted = orders.iter().filter(move |order| !is_noted[order.index as usize]).flat_map(|order| {
        let slip = |step| Slip { order: order.index, at_ns: clients.start_ns + order.at_ns, step };
        [evencast_lab::Step::Submitted, evencast_lab::Step::Unknown].map(slip)
    });
    clients.slips.iter().copied().chain(unnoted).map(move |Slip { order, at_ns, step }| {
        let step = match step {
            evencast_lab::Step::Submitted => Step::Submitted,
            evencast_lab::Step::Accepted(sequence) => Step::Accepted(sequence),
            evencast_lab::Step::Confirmed(sequence) => Step::Confirmed(sequence),
            evencast_lab::Step::Refused(why) => Step::Refused(why),
            evencast_lab::Step::NotSent => Step::NotSent,
            evencast_lab::Step::Unknown => Step::Unknown,
        };
        TimedFact { at_us: at_ns / 1000, fact: Fact::Trader(tickets[order as usize], step) }
    })
}

/// The disks that were lost. A machine that never came back took its nodes' disks with it.
fn notes(clients: &ClientRecord) -> Vec<TimedFact> {
    let mut lost = Vec::new();
    for (at_ns, action) in &clients.actions {
        match *action {
            Action::Restart { node, disk: Disk::Wiped | Disk::RolledBack { .. } } | Action::Leave(node) => {
                lost.push((*at_ns, node));
            }
            _ => {}
        }
    }
    let end_ns = clients.start_ns + clients.venue.duration_ns;
    for outage in clients.outages.iter().filter(|outage| !clients.kept_disks.contains(&outage.machine)) {
        let nodes = clients.venue.ids().filter(|node| clients.venue.machines[node.index()] == outage.machine);
        lost.extend(nodes.map(|node| (outage.until_ns.unwrap_or(end_ns), node)));
    }
    lost.into_iter()
        .map(|(at_ns, node)| TimedFact { at_us: at_ns / 1000, fact: Fact::Note(Note::DiskLost(node)) })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_steps_back_does_not_reorder_a_record() {
        let entry = |(at_us, node)| TimedFact { at_us, fact: Fact::Note(Note::DiskLost(NodeId(node))) };
        let pack = |entries: &[TimedFact]| -> Vec<u8> {
            entries.iter().flat_map(|entry| postcard::to_stdvec(entry).unwrap()).collect()
        };
        let mut read = Vec::new();
        unpack(&pack(&[(10, 0), (8, 1), (11, 2)].map(entry)), |entry| read.push(entry)).unwrap();
        read.par_sort_by_key(|entry| entry.at_us);
        assert_eq!(pack(&read), pack(&[(10, 0), (10, 1), (11, 2)].map(entry)));
    }
}
