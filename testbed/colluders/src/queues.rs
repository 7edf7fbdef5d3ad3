//! Queues that change while orders flow, most of them in a busy publisher's own uplink.

use std::time::Duration;

use evencast_netmodel::{Change, HostId, Role, RouterId};
use evencast_world::{Action, Venue};

use crate::liar::CREEP_PER_S;
use crate::seats::{Seat, busiest_publishers, schedule};
use crate::trick::Trick;

/// How long a pulsing queue is full, and then empty: enough for a busy sender to believe a rise.
const PULSE: Duration = Duration::from_secs(3);
const QUICK_PULSE: Duration = Duration::from_millis(200);
/// How long a flickering queue is full, and how often.
const FLICKER: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(50)];
const SECOND: Duration = Duration::from_secs(1);

impl Seat {
    /// Beside the busiest honest publisher whose link no `earlier` seat fills, since one queue would mask another.
    pub(crate) fn sit_beside_a_sender(&self, earlier: &[Seat], venue: &mut Venue) {
        let network = &venue.network;
        let router_of = |host: HostId| network.host(host).router;
        let rivals = earlier.iter().filter(|seat| seat.trick.is_some_and(Trick::queues_at_a_sender));
        let taken: Vec<_> = rivals.map(|seat| router_of(seat.host())).collect();
        let others = busiest_publishers(venue).into_iter().map(|(_, publisher)| publisher);
        let honest = [venue.busiest()].into_iter().chain(others).filter(|it| !venue.colludes[it.index()]);
        // A lender has rented its link for itself.
        let routers = honest.filter(|it| !venue.lenders.contains(it)).map(|it| router_of(it.into()));
        // A city's core router has no tenants, so with no sites it sits as the first form does.
        let border_above = |router| {
            let edge = network.edge_above(router);
            Some(edge).filter(|&edge| edge != router && network.router(edge).role == Role::Border)
        };
        let borders =
            routers.clone().filter(|_| self.trick == Some(Trick::QueueAtBorder)).filter_map(border_above);
        let free = borders.chain(routers).find(|router| !taken.contains(router));
        self.move_to_subnet_behind(free.unwrap_or(router_of(self.host())), &mut venue.network);
    }

    /// Puts on the timeline each change to the queue in its router's uplink, from `start` on.
    pub(crate) fn schedule_queue(&self, router: RouterId, start: Duration, venue: &mut Venue) {
        let (end, empty) = (Duration::from_nanos(venue.duration_ns), Duration::ZERO);
        let (out, inward, gone) = ([self.lie, empty], [empty, self.lie], [empty, empty]);
        let every =
            |period: Duration| (0..).map(move |nth| period * nth).take_while(move |&at| start + at < end);
        let pulses =
            |full, lasts, period| every(period).flat_map(|at| [(at, full), (at + lasts, gone)]).collect();
        let steps: Vec<(Duration, [Duration; 2])> = match self.trick {
            Some(Trick::PulsesBesidePublisher | Trick::PulsesBehindSilence) => {
                pulses(inward, PULSE, 2 * PULSE)
            }
            Some(Trick::PulsesOut) => pulses(out, PULSE, 2 * PULSE),
            Some(Trick::QuickPulsesOut) => pulses(out, QUICK_PULSE, SECOND),
            // A queue takes as long to empty as it is deep.
            Some(Trick::FlickerOut) => pulses([self.lie.min(FLICKER[0] / 2), empty], FLICKER[0], FLICKER[1]),
            Some(Trick::SuddenQueueOut | Trick::QueueThatTurns) => vec![(SECOND, out)],
            Some(Trick::SuddenQueueIn) => vec![(SECOND, inward)],
            Some(Trick::CreepingQueue | Trick::CreepingQueueOut) => {
                let seconds = every(SECOND).zip(0..).take_while(|&(_, nth)| CREEP_PER_S * nth < self.lie);
                seconds.map(|(at, nth)| (at, [CREEP_PER_S * (nth + 1), empty])).collect()
            }
            _ => Vec::new(),
        };
        for (at, queue) in steps.into_iter().filter(|&(at, _)| start + at < end) {
            let [up_ns, down_ns] = queue.map(|span| span.as_nanos() as u32);
            schedule(venue, start + at, Action::Network(Change::Queue { router, up_ns, down_ns }));
        }
    }
}
