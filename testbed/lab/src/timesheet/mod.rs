//! Where a run's time goes: when each node passed each milestone, and what all threads did meanwhile.
//!
//! The first machine writes the page anew at each step, so a run that fails leaves one too.

mod page;
pub(crate) mod refusals;
mod threads;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::cores::{Load, Ticks};
use crate::hub::Sent;
use crate::lab::Lab;
use crate::traders::locked;
use refusals::Refusals;
use threads::{ByKind, Threads};

const LEAST_PAUSE: Duration = Duration::from_millis(250);
/// Looking at the threads takes at most one part in so many of a core.
const PAUSE_PER_LOOK: u32 = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Milestone {
    Answers,
    HasMetPeers,
    TakesOrders,
    SaysFair,
    /// It counts from when the lab asked for that block.
    HasLastBlock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// Until 90% of the honest founders take orders.
    Start,
    RestOfStart,
    Flow,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Passage {
    at_ns: Option<u64>,
    /// What the node last said before that.
    reason: String,
}

/// One machine in one stage.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Shift {
    seconds: f64,
    by_kind: ByKind,
    /// Of the cores that the nodes may use.
    load: Load,
    sent: Sent,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Part {
    place: u16,
    passages: BTreeMap<(Milestone, NodeId), Passage>,
    shifts: BTreeMap<Stage, Shift>,
    refusals: Refusals,
}

pub(crate) struct Timesheet {
    path: PathBuf,
    threads: Arc<Mutex<Threads>>,
    own: Part,
    /// The stage that is being counted, and the counts at its beginning.
    stage: Option<(Stage, Instant, Ticks, Sent)>,
    /// On the first machine. One that is lost keeps what it had handed in.
    parts: BTreeMap<u16, Part>,
}

impl Timesheet {
    pub fn start(path: PathBuf) -> std::io::Result<Self> {
        let threads = Arc::new(Mutex::new(Threads::new()));
        let watched = Arc::downgrade(&threads);
        std::thread::Builder::new().name("lab-timesheet".into()).spawn(move || {
            while let Some(threads) = watched.upgrade() {
                let began = Instant::now();
                locked(&threads).look();
                drop(threads);
                std::thread::sleep(LEAST_PAUSE.max(began.elapsed() * PAUSE_PER_LOOK));
            }
        })?;
        Ok(Self { path, threads, own: Part::default(), stage: None, parts: BTreeMap::new() })
    }

    pub fn follow(&self, daemon: u32) {
        locked(&self.threads).daemons.push(daemon);
    }

    /// Only the first time counts, and the last reason before it.
    pub fn note(&mut self, milestone: Milestone, node: NodeId, at_ns: Option<u64>, reason: Option<&str>) {
        let passage = self.own.passages.entry((milestone, node)).or_default();
        passage.at_ns = passage.at_ns.or(at_ns);
        if let (None, Some(reason)) = (passage.at_ns, reason) {
            passage.reason = reason.into();
        }
    }

    pub fn note_refusals(&mut self, refusals: Refusals) {
        self.own.refusals = refusals;
    }

    /// Brings the present stage's figures up to date.
    fn count(&mut self, lab: &Lab) {
        let mut threads = locked(&self.threads);
        threads.look();
        if let Some((stage, began, ticks, sent)) = self.stage {
            let (seconds, by_kind) = (began.elapsed().as_secs_f64(), threads.by_kind.clone());
            let (load, sent) = (Ticks::now(&lab.cores.nodes).since(ticks), lab.hub().sent().since(sent));
            self.own.shifts.insert(stage, Shift { seconds, by_kind, load, sent });
        }
    }

    fn merge(&mut self, part: Part) {
        let kept = self.parts.entry(part.place).or_default();
        kept.place = part.place;
        kept.passages.extend(part.passages);
        kept.shifts.extend(part.shifts);
        kept.refusals.extend(part.refusals);
    }
}

impl Lab {
    /// Ends the present stage, unless it is `next`.
    pub(crate) fn begin_stage(&mut self, next: Option<Stage>) {
        let is_another = |sheet: &mut Timesheet| sheet.stage.map(|it| it.0) != next;
        let Some(mut sheet) = self.timesheet.take_if(is_another) else { return };
        sheet.count(self);
        locked(&sheet.threads).by_kind.clear();
        sheet.stage = next.map(|it| (it, Instant::now(), Ticks::now(&self.cores.nodes), self.hub().sent()));
        self.timesheet = Some(sheet);
    }

    /// Every machine must call it.
    pub(crate) fn write_timesheet(&mut self) -> anyhow::Result<()> {
        let Some(mut sheet) = self.timesheet.take() else { return Ok(()) };
        sheet.count(self);
        sheet.own.place = self.machines.place();
        if let Some(parts) = self.machines.gather(sheet.own.clone())? {
            parts.into_iter().for_each(|part| sheet.merge(part));
            std::fs::write(&sheet.path, page::write(&sheet.parts, |node| self.cast().member(node).name)?)?;
        }
        self.timesheet = Some(sheet);
        Ok(())
    }
}
