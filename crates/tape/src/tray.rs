//! The reports that a clerk holds for slots that are not yet final, from which it bundles when it leads.

use std::collections::BTreeMap;

use evencast_types::NodeId;

use crate::bundle::count;
use crate::choice::choose;
use crate::proposal::{FULL_ROWS, MOST_BLOCKS};
use crate::slot::{HEARTBEAT, STUCK, Slot};
use crate::{Bench, Bundle, Report, Row};

/// What is kept of one other clerk's reports. The earliest stay, and the rest are asked for again.
const MOST_REPORTS: usize = 1024;
const MOST_ROWS: usize = 1 << 18;

/// How many of a slot's rows a third of the clerks call on time, and how many more could yet get that many.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Witnesses {
    pub on_time: usize,
    pub doubtful: usize,
}

/// One clerk's reports, by slot.
#[derive(Clone, Debug, Default)]
pub struct Series {
    reports: BTreeMap<Slot, Report>,
    rows: usize,
}

impl Series {
    pub fn add(&mut self, report: Report) {
        let sighting = &report.sighting;
        // An empty report is dropped once a later one covers all of its slots, which keeps an idle stall small.
        if let Some((&slot, earlier)) = self.reports.range(..sighting.slot).next_back()
            && earlier.sighting.rows() == 0
            && earlier.sighting.since >= sighting.since
        {
            self.reports.remove(&slot);
        }
        self.rows += sighting.rows();
        self.rows -= self.reports.insert(sighting.slot, report).map_or(0, |it| it.sighting.rows());
    }

    pub fn from(&self, slot: Slot) -> impl Iterator<Item = &Report> {
        self.reports.range(slot..).map(|it| it.1)
    }

    /// Whether it has a report on the same slot with the same signature.
    pub fn has_signed(&self, report: &Report) -> bool {
        self.reports.get(&report.sighting.slot).is_some_and(|it| it.signature == report.signature)
    }

    /// The last late rows that it has named in the heartbeat before `slot`.
    pub fn late_before(&self, slot: Slot) -> &[Row] {
        let earlier = self.reports.range(slot.saturating_sub(HEARTBEAT)..slot).rev();
        earlier.map(|it| &it.1.sighting.late[..]).find(|it| !it.is_empty()).unwrap_or_default()
    }

    pub fn forget_before(&mut self, slot: Slot) {
        while let Some(entry) = self.reports.first_entry().filter(|it| *it.key() < slot) {
            self.rows -= entry.remove().sighting.rows();
        }
    }

    pub fn forget_after(&mut self, slot: Slot) {
        while let Some(entry) = self.reports.last_entry().filter(|it| *it.key() > slot) {
            self.rows -= entry.remove().sighting.rows();
        }
    }

    fn covering(&self, slot: Slot) -> Option<&Report> {
        self.from(slot).find(|it| it.sighting.covers(slot))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Tray(BTreeMap<NodeId, Series>);

impl Tray {
    /// The report must be sound.
    pub fn add(&mut self, clerk: NodeId, report: Report) {
        let series = self.0.entry(clerk).or_default();
        // Its clock has been set back, and it takes back what it said of the future.
        let slot = report.sighting.slot;
        if series.covering(slot).is_some_and(|it| it.sighting.slot > slot.saturating_add(STUCK)) {
            series.forget_after(slot);
        }
        series.add(report);
        while series.reports.len() > MOST_REPORTS || series.rows > MOST_ROWS {
            series.rows -= series.reports.pop_last().map_or(0, |it| it.1.sighting.rows());
        }
    }

    pub fn forget_before(&mut self, slot: Slot) {
        self.0.values_mut().for_each(|it| it.forget_before(slot));
    }

    /// Drops the reports that may bear a key which `new` does not know. A leader asks for them again.
    pub fn reseat(&mut self, old: &Bench, new: &Bench) {
        for seat in old.seats() {
            let keys = new.seat_of(seat.id).map_or(&[][..], |at| &new.seats()[at].keys);
            if !seat.keys.iter().all(|it| keys.contains(it)) {
                self.0.remove(&seat.id);
            }
        }
    }

    pub fn has(&self, clerk: NodeId, report: &Report) -> bool {
        self.0.get(&clerk).and_then(|it| it.reports.get(&report.sighting.slot)) == Some(report)
    }

    pub fn of(&self, clerk: NodeId) -> Option<&Series> {
        self.0.get(&clerk)
    }

    pub fn covers(&self, clerk: NodeId, slot: Slot) -> bool {
        self.0.get(&clerk).is_some_and(|it| it.covering(slot).is_some())
    }

    /// Whether a quorum have reported on `slot` or a later one.
    pub fn has_quorum_for(&self, bench: &Bench, own: &Series, slot: Slot) -> bool {
        let all = bench.ids().filter_map(|id| self.0.get(&id)).chain([own]);
        all.filter(|it| it.from(slot).next().is_some()).count() >= bench.quorum()
    }

    /// How the rows of `slot` stand, if so many clerks are `unheard` on it.
    pub fn witnesses(&self, bench: &Bench, own: &Series, slot: Slot, unheard: usize) -> Witnesses {
        let all = bench.ids().filter_map(|id| self.0.get(&id)).chain([own]);
        let named = count(all.filter_map(|it| it.reports.get(&slot)).map(|it| &it.sighting.on_time[..]));
        let rows_with = |votes: usize| named.iter().filter(|it| it.1 >= votes).count();
        let on_time = rows_with(bench.third());
        Witnesses { on_time, doubtful: rows_with(bench.third().saturating_sub(unheard)) - on_time }
    }

    /// Bundles for as many slots from `first` on as have a quorum, up to the `most` or a full proposal. A stuffed
    /// report that no order needs is used only if there is no quorum without it, and only when `is_pressed` or no other can
    /// come.
    pub fn bundles(
        &self,
        bench: &Bench,
        (me, own): (NodeId, &Series),
        (mut first, most): (Slot, usize),
        is_pressed: bool,
    ) -> Vec<Bundle> {
        let (mut bundles, mut rows) = (Vec::new(), 0);
        let series = |at: usize| match bench.seats()[at].id {
            id if id == me => Some(own),
            id => self.0.get(&id),
        };
        let report_on = |at, slot| series(at)?.reports.get(&slot);
        while bundles.len() < most.min(MOST_BLOCKS) && rows < FULL_ROWS {
            let staying = bench.seats().iter().enumerate().filter(|it| !it.1.has_left());
            let covering = staying.clone().filter_map(|(at, _)| Some((at, series(at)?.covering(first)?)));
            let covering = Vec::from_iter(covering);
            let has_all = covering.len() == staying.count();
            let Some(bundle) = choose(bench, covering, report_on, is_pressed || has_all) else { break };
            (first, rows) = (bundle.slot().saturating_add(1), rows + bundle.rows.len());
            bundles.push(bundle);
        }
        bundles
    }
}
