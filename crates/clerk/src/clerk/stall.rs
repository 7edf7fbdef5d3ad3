//! Says what a clerk waits for while the tape is far behind. A line names publishers and places, and never an order.
//! crates/clerk/README.md explains its fields.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use evencast_batch::Suite;
use evencast_tape::{Bundle, slot};
use evencast_types::{Instant, Now};

use super::Clerk;
use crate::engine::Question;
use crate::store::Disk;

/// An idle tape has a block each 500 ms, and the death of a leader costs under a second.
const STALLED_AFTER: Duration = Duration::from_secs(2);
/// The time between two lines is a quarter of the stall's length so far, within these.
const TELL_EVERY: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];
/// A stall has ended once the tape has kept up for so long.
const ENDED_AFTER: Duration = Duration::from_secs(60);
const MOST_NAMED: usize = 4;

#[derive(Default)]
pub struct Stall {
    /// From when until when the tape has been behind.
    lasted: Option<(Instant, Instant)>,
    next_line: Instant,
    /// The views that the clerk has given up since its start, and the proposals that it has refused.
    pub given_up: u32,
    pub refused: u32,
}

impl Stall {
    /// The tape is behind. True if the clerk should say why.
    fn is_due(&mut self, now: Instant) -> bool {
        let began = self.lasted.filter(|it| now < it.1 + ENDED_AFTER).map_or(now, |it| it.0);
        self.lasted = Some((began, now));
        let is_due = now >= self.next_line;
        if is_due {
            self.next_line = now + ((now - began) / 4).clamp(TELL_EVERY[0], TELL_EVERY[1]);
        }
        is_due
    }
}

impl<S: Suite, D: Disk> Clerk<S, D> {
    pub(super) fn explain_stall(&mut self, now: Now) {
        let Some(engine) = &self.engine else { return };
        let lag = now.wall - self.ledger.tip().end;
        if lag < STALLED_AFTER || self.ledger.blocks() == 0 || !self.stall.is_due(now.mono) {
            return;
        }
        let (bench, taped) = (engine.bench(), slot::of(self.ledger.tip().end));
        let mut text = format!(
            "the tape is {} ms behind: clerk={} still={}ms blocks={} view={} leader={} declines={} given_up={} \
             refused={} stretch={} drag={} unread={}ms live={} prompt={} congested={} shut={} reports={} {}",
            lag.as_millis(),
            self.me,
            (now.mono - self.moved).as_millis(),
            self.ledger.blocks(),
            engine.view(),
            self.leaders(now.mono).first().map_or(u16::MAX, |it| it.0),
            self.fitness.own.declines,
            self.stall.given_up,
            self.stall.refused,
            self.tempo.stretch(),
            self.tempo.drag,
            (now.wall - self.report_until(now)).as_millis(),
            bench.ids().filter(|&id| self.links.is_live(id, now.mono)).count(),
            bench.ids().filter(|&id| self.links.is_prompt(id, now.mono)).count(),
            bench.ids().filter(|&id| self.links.is_congested(id)).count(),
            bench.ids().filter(|&id| !self.gate.is_open(id, now.mono)).count(),
            bench.ids().filter(|&id| self.reports.tray.covers(id, taped)).count(),
            self.shorthand.summary(),
        );
        for task in &self.tasks {
            let kind = if matches!(task.job.question, Question::Propose(_)) { "propose" } else { "verify" };
            let bundles = task.bundles.as_deref().unwrap_or_default();
            let mut lacked = BTreeMap::<_, Vec<_>>::new();
            for row in task.missing.iter().filter(|it| self.desk.lacks(it)) {
                lacked.entry(row.publisher).or_default().push(row);
            }
            let (view, age) = (task.job.view, (now.mono - task.began).as_millis());
            _ = write!(
                text,
                " | {kind} view={view} for={age}ms bundles={} chains={}",
                bundles.len(),
                lacked.len()
            );
            for (publisher, rows) in lacked.iter().take(MOST_NAMED) {
                let names = |it: &Bundle| it.tally(bench).iter().any(|it| it.row == *rows[0]);
                _ = write!(
                    text,
                    " [{publisher}{} rows={} end={} past_head={} asked={:?} in_bundle={:?}]",
                    if self.accused.contains(publisher) { " accused" } else { "" },
                    rows.len(),
                    rows[0].end.0,
                    rows[0].end.since(self.ledger.cut().end(*publisher)),
                    self.shelf.tries(rows[0]),
                    bundles.iter().position(names),
                );
            }
        }
        tracing::info!("{text}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_gets_a_line_each_second_at_first_and_one_a_minute_in_the_end() {
        let mut stall = Stall::default();
        let mut lines = |seconds: std::ops::Range<u64>| {
            let times = (seconds.start * 10..seconds.end * 10).map(|it| Duration::from_millis(100 * it));
            times.filter(|&it| stall.is_due(Instant::ZERO + it)).count()
        };
        assert_eq!(lines(0..5), 5);
        assert!(lines(5..600) < 30);
        assert_eq!(lines(600..1200), 10);
        assert_eq!(lines(2000..2005), 5);
    }
}
