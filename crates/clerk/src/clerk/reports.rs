//! Gets each clerk's reports to the clerks that need them, which are the leader and the next one.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_tape::slot::{self, Slot};
use evencast_tape::{Report, Series, Tray};
use evencast_types::{Instant, NodeId};

use super::shorthand::Shorthand;
use crate::link::Links;

/// A clerk that asks for reports gets the new ones for so long, in case we are wrong about who leads.
const ASKER_LISTENS: Duration = Duration::from_secs(2);
/// No clerk is answered more often.
pub const ASK_EVERY: Duration = Duration::from_millis(150);
/// About what a new leader can have in flight. It asks for more as it needs them, so a backlog does not swamp it.
const PAGE: usize = 24;
/// A leader's work for each slot grows with the clerks, so half as many as this may send twice as much at once.
pub const MANY_CLERKS: usize = 28;
/// Short messages cost a leader's link little, so only its processor limits them.
const SHORT_STRIDE: usize = 4;
/// The link repeats what it loses, so until then a page that is asked for again is on its way, or waits to be read.
const PAGE_AGAIN_AFTER: Duration = Duration::from_secs(1);
const PAGE_ROWS: usize = 1 << 16;

#[derive(Default)]
struct Listener {
    /// It has been sent every report before this slot.
    next: Slot,
    asked: Option<Instant>,
    /// When it was last sent several at once, and the slot from which those lately sent are on their way.
    paged: Option<(Instant, Slot)>,
}

#[derive(Default)]
pub struct Reports {
    pub own: Series,
    pub tray: Tray,
    /// The last term in which this clerk waited for more than a quorum's and gained nothing, with a few of a slot's rows
    /// at stake, and with most.
    pub waited_in_vain: [Option<u64>; 2],
    listeners: BTreeMap<NodeId, Listener>,
}

impl Reports {
    pub fn add_own(&mut self, report: Report) {
        // It is for an earlier slot than the last only if the clock has been set back.
        self.own.forget_after(report.sighting.slot);
        self.listeners.values_mut().for_each(|it| it.next = it.next.min(report.sighting.slot));
        self.own.add(report);
    }

    pub fn forget_before(&mut self, slot: Slot) {
        self.own.forget_before(slot);
        self.tray.forget_before(slot);
    }

    /// Sends the leaders what they have not had. When the tape is stuck they get only the oldest page, and ask for more.
    pub fn push(
        &mut self,
        leaders: &[NodeId],
        taped: Slot,
        (links, shorthand): (&mut Links, &mut Shorthand),
        now: Instant,
    ) {
        for &id in leaders {
            self.listeners.entry(id).or_default();
        }
        for (&id, listener) in &mut self.listeners {
            let is_asking = listener.asked.is_some_and(|it| now < it + ASKER_LISTENS);
            if (is_asking || leaders.contains(&id)) && links.is_live(id, now) {
                listener.send(&self.own, taped, id, (links, shorthand), now);
            }
        }
    }

    pub fn answer(
        &mut self,
        to: NodeId,
        first: Slot,
        (links, shorthand): (&mut Links, &mut Shorthand),
        now: Instant,
    ) {
        let listener = self.listeners.entry(to).or_default();
        if listener.asked.is_none_or(|it| now >= it + ASK_EVERY / 2) {
            listener.asked = Some(now);
            // Reports that went to a clerk as it stopped are lost, and no page that it was sent on its return has them.
            if listener.on_its_way(now).is_none_or(|it| first < it) {
                listener.next = listener.next.min(first);
                listener.paged = listener.paged.map(|(at, _)| (at, 0));
            }
            listener.send(&self.own, first, to, (links, shorthand), now);
        }
    }

    /// Whether the reports from `first` on are overdue, so that a leader should ask for them.
    pub fn is_overdue(&self, first: Slot, open: Slot, travel: Duration) -> bool {
        let travel = travel.div_duration_f32(slot::LENGTH) as Slot;
        self.own.from(first).next().is_some_and(|it| it.sighting.slot + travel < open)
            || first + slot::HEARTBEAT + travel < open
    }
}

/// How many times its least size a page or a proposal may be.
pub fn stride(links: &Links, shorthand: &Shorthand) -> usize {
    let least = if shorthand.is_spoken { SHORT_STRIDE } else { 1 };
    (MANY_CLERKS / (links.peers().count() + 1)).max(least)
}

impl Listener {
    fn on_its_way(&self, now: Instant) -> Option<Slot> {
        self.paged.filter(|it| now < it.0 + PAGE_AGAIN_AFTER).map(|it| it.1)
    }

    /// Sends what it has not had of the page of `reports` that begins at `first`.
    fn send(
        &mut self,
        reports: &Series,
        first: Slot,
        to: NodeId,
        (links, shorthand): (&mut Links, &mut Shorthand),
        now: Instant,
    ) {
        let (mut rows, mut sent, from) = (0, 0, first.max(self.next));
        for report in reports.from(first).take(PAGE * stride(links, shorthand)) {
            if report.sighting.slot >= self.next {
                links.send(to, shorthand.report(report, reports.late_before(report.sighting.slot), now), now);
                (self.next, sent) = (report.sighting.slot + 1, sent + 1);
                rows += report.sighting.rows();
            }
            if rows > PAGE_ROWS {
                break;
            }
        }
        if sent > 1 {
            self.paged = Some((now, self.on_its_way(now).map_or(from, |it| it.min(from))));
        }
    }
}
