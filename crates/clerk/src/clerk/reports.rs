//! Gets each clerk's reports to the clerks that need them, which are the leader and the next one.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_tape::slot::{self, Slot};
use evencast_tape::{MOST_BLOCKS, Report, Series, Tray};
use evencast_types::{Instant, NodeId};

use crate::link::Links;
use crate::message::Message;

/// A clerk that asks for reports gets the new ones for so long, in case we are wrong about who leads.
const ASKER_LISTENS: Duration = Duration::from_secs(2);
/// No clerk is answered more often.
pub const ASK_EVERY: Duration = Duration::from_millis(150);
const PAGE: usize = 4 * MOST_BLOCKS;
const PAGE_ROWS: usize = 1 << 16;

#[derive(Default)]
struct Listener {
    /// It has been sent every report before this slot.
    next: Slot,
    asked: Option<Instant>,
    /// The first slot that it was last sent again, and when.
    repeated: Option<(Slot, Instant)>,
}

#[derive(Default)]
pub struct Reports {
    pub own: Series,
    pub tray: Tray,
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
    pub fn push(&mut self, leaders: &[NodeId], taped: Slot, links: &mut Links, now: Instant) {
        for &id in leaders {
            self.listeners.entry(id).or_default();
        }
        for (&id, listener) in &mut self.listeners {
            let is_asking = listener.asked.is_some_and(|it| now < it + ASKER_LISTENS);
            if (is_asking || leaders.contains(&id)) && links.is_live(id, now) {
                let page = self.own.from(taped).take(crate::x("page", PAGE as u32) as usize).skip_while(|it| it.sighting.slot < listener.next);
                listener.next = send(page, id, links, now).unwrap_or(listener.next);
            }
        }
    }

    pub fn answer(&mut self, to: NodeId, first: Slot, links: &mut Links, now: Instant) {
        let listener = self.listeners.entry(to).or_default();
        if listener.asked.is_none_or(|it| now >= it + ASK_EVERY / 2) {
            listener.asked = Some(now);
            // The link repeats what it loses, so a page that was just sent is on its way, or waits to be read.
            let is_sent = listener.repeated.is_some_and(|(from, at)| from <= first && now < at + Duration::from_millis(crate::x("again", 0).into()));
            if !is_sent {
                (listener.repeated, listener.next) = (Some((first, now)), first);
            }
            let page = self.own.from(first).take(crate::x("page", 160) as usize).skip_while(|it| it.sighting.slot < listener.next);
            listener.next = send(page, to, links, now).unwrap_or(listener.next);
        }
    }

    /// Whether the reports from `first` on are overdue, so that a leader should ask for them.
    pub fn is_overdue(&self, first: Slot, open: Slot, travel: Duration) -> bool {
        let travel = travel.div_duration_f32(slot::LENGTH) as Slot;
        self.own.from(first).next().is_some_and(|it| it.sighting.slot + travel < open)
            || first + slot::HEARTBEAT + travel < open
    }
}

/// Returns the slot after the last that it sent.
fn send<'a>(
    reports: impl Iterator<Item = &'a Report>,
    to: NodeId,
    links: &mut Links,
    now: Instant,
) -> Option<Slot> {
    let (mut next, mut rows) = (None, 0);
    for report in reports {
        links.send(to, Message::Report(report.clone()).encode(), now);
        (next, rows) = (Some(report.sighting.slot + 1), rows + report.sighting.rows());
        if rows > PAGE_ROWS {
            break;
        }
    }
    next
}
