//! Turns what the taps, the hub and the traders saw into the measures.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::time::Duration;

use evencast_measure::{Meter, Mishap, Outcome, Plan, Read, Reads};
use evencast_netmodel::Network;
use evencast_types::{Instant, NodeId};
use evencast_world::{Action, Order, Venue};
use rustc_hash::FxHashSet;

use crate::hub::Loss;
use crate::taps::Detour;
use crate::times::{TICK_NS, Times};
use crate::traders::{Book, Outcome as Told};

/// A lost batch holds up those behind it until it has been repaired, which takes less than this.
const LOSS_SHADOW_NS: u64 = 1_000_000_000;

/// All that was seen of one run.
pub(crate) struct Evidence<'a> {
    pub venue: &'a Venue,
    pub start_ns: u64,
    pub book: &'a Book,
    /// What the timeline did, and when.
    pub actions: &'a [(u64, Action)],
    /// Sorted.
    pub losses: &'a [Loss],
    pub detours: &'a FxHashSet<Detour>,
}

impl Evidence<'_> {
    /// A copy counts only if the host's subscriber was handed the order. Its time is the one in `reads`,
    /// or the subscriber's own where there is none.
    pub fn reckon(&self, reads: &Times, keep_leads: bool) -> Outcome {
        let mut meter = Meter::for_venue(
            Plan::of(self.venue, Instant::from_nanos(self.start_ns), keep_leads),
            self.venue,
        );
        self.actions.iter().for_each(|(at_ns, action)| meter.apply(action, Instant::from_nanos(*at_ns)));
        let mut network = self.venue.network.clone();
        let mut actions = self.actions.iter().peekable();
        let mut waiting = vec![VecDeque::new(); self.venue.colludes.len()];
        let taken: Vec<_> =
            self.venue.orders.iter().filter(|order| self.was_taken(order, &mut meter)).collect();
        taken.iter().for_each(|&order| waiting[order.publisher.index()].push_back(order));

        for order in taken {
            let queue = &mut waiting[order.publisher.index()];
            if queue.pop_front_if(|first| first.index == order.index).is_none() {
                continue;
            }
            let submitted_ns = self.submitted_ns(order);
            while let Some((_, action)) = actions.next_if(|(at_ns, _)| *at_ns <= submitted_ns) {
                if let Action::Network(change) = action {
                    network.apply(change);
                    meter.routes_changed();
                }
            }
            let times: Vec<_> = self.times(order, reads).collect();
            let mut batch = vec![order];
            batch.extend(std::iter::from_fn(|| {
                queue.pop_front_if(|next| self.is_read_at(next, &times, reads))
            }));
            batch.iter().for_each(|order| self.time_hand_overs(order, reads, &mut meter));
            let read = |(node, at_ns): (NodeId, Option<u64>)| Read {
                at: at_ns.map(Instant::from_nanos),
                mishap: at_ns.and_then(|at_ns| self.mishap(order, node, at_ns, &network)),
            };
            let batch = Reads {
                publisher: order.publisher,
                submitted: batch.iter().map(|order| Instant::from_nanos(self.submitted_ns(order))).collect(),
                by_node: self.venue.ids().zip(times).map(read).collect(),
            };
            meter.add(batch, &network);
        }

        for node in self.venue.ids().filter(|node| !self.venue.colludes[node.index()]) {
            let desk = &self.book.desks[node.index()];
            meter.duplicate(desk.duplicate.load(Ordering::Relaxed));
            meter.wrong(desk.wrong.load(Ordering::Relaxed));
        }
        meter.finish()
    }

    /// How many copies reached a subscriber without a time in `reads`.
    pub fn untapped(&self, reads: &Times) -> u64 {
        let is_untapped = |node: NodeId, order: &Order| {
            node != order.publisher
                && !self.venue.colludes[order.publisher.index()]
                && self.book.handed.get(node, order).is_some()
                && reads.get(node, order).is_none()
        };
        self.venue
            .ids()
            .map(|node| self.venue.orders.iter().filter(|order| is_untapped(node, order)).count() as u64)
            .sum()
    }

    fn submitted_ns(&self, order: &Order) -> u64 {
        self.book.slips[order.index as usize].submitted_ns.get().copied().unwrap_or(0)
    }

    /// An order that its trader was told would never be published, and that was, is a wrong delivery.
    fn was_taken(&self, order: &Order, meter: &mut Meter) -> bool {
        let submitted_ns = self.submitted_ns(order);
        let readers =
            || self.venue.ids().filter(|&node| self.book.handed.get(node, order).is_some()).count() as u64;
        let went_down = |(at_ns, action): &(u64, Action)| {
            *at_ns >= submitted_ns.saturating_sub(LOSS_SHADOW_NS)
                && matches!(*action, Action::Kill(node) | Action::Leave(node) if node == order.publisher)
        };
        match self.book.slips[order.index as usize].outcome.get() {
            Some(Told::Confirmed { .. }) => return true,
            // Nothing was promised for it, if its node went down before it could answer.
            Some(Told::Unknown) | None => return readers() > 0 || !self.actions.iter().any(went_down),
            Some(&Told::Refused(why)) => {
                meter.refuse(order.publisher, Instant::from_nanos(submitted_ns), why)
            }
            Some(Told::NotSent) => {}
        }
        if !self.venue.colludes[order.publisher.index()] {
            meter.wrong(readers());
        }
        false
    }

    fn times(&self, order: &Order, reads: &Times) -> impl Iterator<Item = Option<u64>> {
        self.venue.ids().map(move |node| {
            let (read_ns, handed_ns) = (reads.get(node, order), self.book.handed.get(node, order));
            match self.venue.colludes[node.index()] {
                // A colluder need not tell its subscriber what it has read.
                true => read_ns.or(handed_ns),
                false => handed_ns.map(|handed_ns| read_ns.unwrap_or(handed_ns)),
            }
        })
    }

    /// Whether `order` is of the batch that was read at `times`. Its publisher's own time means nothing.
    fn is_read_at(&self, order: &Order, times: &[Option<u64>], reads: &Times) -> bool {
        let is_same = |(node, (own, other)): (NodeId, (Option<u64>, &Option<u64>))| {
            node == order.publisher
                || own.zip(*other).is_some_and(|(own, other)| own.abs_diff(other) <= TICK_NS)
        };
        self.venue.ids().zip(self.times(order, reads).zip(times)).all(is_same)
    }

    fn time_hand_overs(&self, order: &Order, reads: &Times, meter: &mut Meter) {
        let submitted = Instant::from_nanos(self.submitted_ns(order));
        for node in self.venue.ids() {
            if let Some((read_ns, handed_ns)) = reads.get(node, order).zip(self.book.handed.get(node, order))
                && meter.awaits(node, submitted)
            {
                meter.hand_over(Duration::from_nanos(handed_ns.saturating_sub(read_ns)));
            }
        }
    }

    /// The hub cannot see into the datagrams that it loses. So a copy counts as lost if it came by way of
    /// another peer, shortly after the hub had lost a datagram from its publisher to its host.
    fn mishap(&self, order: &Order, to: NodeId, read_ns: u64, network: &Network) -> Option<Mishap> {
        let from = order.publisher;
        let lost_before = |sent_ns| self.losses.partition_point(|loss| *loss < Loss { from, to, sent_ns });
        let shadow_ns = self.submitted_ns(order).saturating_sub(LOSS_SHADOW_NS);
        if self.detours.contains(&Detour { node: to, order: order.index })
            && lost_before(read_ns) > lost_before(shadow_ns)
        {
            return Some(Mishap::Lost);
        }
        (network.queued_ns(from.into(), to.into()) > 0).then_some(Mishap::Queued)
    }
}
