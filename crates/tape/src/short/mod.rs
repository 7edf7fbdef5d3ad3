//! The short forms of a report and of a proposal, which name each row by what every clerk should hold already.
//!
//! The reader of a [`Short`] makes a [`Guess`] at its rows from its own [`RowIndex`]. Signatures and ballots cover whole
//! rows, so they show whether it was right. If not, its [`Doubt`] lets the writer tell which rows to send whole.
//! journal/short-rows.md has the reasons.

mod gaps;
mod index;
mod listing;
mod round;
mod runs;

use evencast_types::WallTime;
use serde::{Deserialize, Serialize};

use crate::slot::Slot;
use crate::{Ballot, Cut, Entry, Proposal, Report, Row, Sighting};
use index::{Print, print_of};
pub use index::{RowIndex, RowName};
use listing::{Listing, Writer};
use round::ShortRound;
use runs::Run;

/// A message with more rows goes whole, so that a few bytes cannot cause much work.
pub const MOST_SHORT_ROWS: usize = 1 << 16;
/// A batch that is late at one clerk may not have reached the leader yet. While a report has no more new late rows than
/// this, they go whole, which spares the leader a round trip.
const FEW_LATE_ROWS: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Form {
    /// The report has no rows. Those that are on time are listed first.
    Report(Report, Box<[Listing; 2]>),
    Proposal(Ballot, #[serde(deserialize_with = "crate::proposal::rounds")] Vec<ShortRound>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Short {
    salt: u64,
    form: Form,
}

/// What a [`Short`] stands for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Whole {
    Report(Report),
    Proposal(Proposal),
}

/// The rows that a [`Short`] names, with their instants. Its writer keeps them for readers that have a [`Doubt`].
#[derive(Default)]
pub struct Meaning(Vec<Entry>);

/// A print of each row as its reader has it, and the places of those that it lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    salt: u64,
    #[serde(deserialize_with = "crate::at_most::<_, _, MOST_SHORT_ROWS>")]
    prints: Vec<Print>,
    #[serde(deserialize_with = "crate::at_most::<_, _, MOST_SHORT_ROWS>")]
    lacking: Vec<usize>,
}

impl Short {
    /// The `salt` must be drawn afresh. The late rows of the writer's last report are `named_before`.
    pub fn of_report(report: &Report, named_before: &[Row], index: &RowIndex, salt: u64) -> (Self, Meaning) {
        let Sighting { since, slot, ref on_time, ref late } = report.sighting;
        let mut writer = Writer { index, salt, meaning: Meaning::default() };
        let is_old = |row: &Row| named_before.binary_search(row).is_ok();
        let are_few = late.iter().filter(|it| !is_old(it)).count() <= FEW_LATE_ROWS;
        let is_common = |at: usize| !are_few || is_old(&late[at]);
        let listings =
            [writer.list(on_time, slot, |_| true, |_| false), writer.list(late, slot, is_common, |_| false)];
        let sighting = Sighting { since, slot, ..Sighting::default() };
        let rest = Report { sighting, stance: report.stance.clone(), signature: report.signature };
        (Self { salt, form: Form::Report(rest, listings.into()) }, writer.meaning)
    }

    /// The `cut` is that before the proposal or after it. None if it is too large.
    pub fn of_proposal(
        proposal: &Proposal,
        cut: &Cut,
        index: &RowIndex,
        salt: u64,
    ) -> Option<(Self, Meaning)> {
        let mut writer = Writer { index, salt, meaning: Meaning::default() };
        let rounds = proposal.rounds.iter().map(|it| ShortRound::of(it, cut, &mut writer)).collect();
        let short = Self { salt, form: Form::Proposal(proposal.ballot.clone(), rounds) };
        (writer.meaning.rows() <= MOST_SHORT_ROWS).then_some((short, writer.meaning))
    }

    /// None if it is a report.
    pub fn ballot(&self) -> Option<&Ballot> {
        if let Form::Proposal(ballot, _) = &self.form { Some(ballot) } else { None }
    }

    /// The report without its rows.
    pub fn report(&self) -> Option<&Report> {
        if let Form::Report(report, _) = &self.form { Some(report) } else { None }
    }

    /// The last slot of which it speaks.
    pub fn slot(&self) -> Option<Slot> {
        self.listings().last().map(|it| it.0)
    }

    fn listings(&self) -> Vec<(Slot, &Listing)> {
        match &self.form {
            Form::Report(report, listings) => listings.iter().map(|it| (report.sighting.slot, it)).collect(),
            Form::Proposal(_, rounds) => rounds.iter().map(|it| (it.slot, &it.rows)).collect(),
        }
    }
}

impl Meaning {
    /// That of any short form of the report. A report has no instants.
    pub fn of_report(report: &Report) -> Self {
        let entry = |&Row { publisher, end, hash }| Entry { publisher, end, hash, time: Default::default() };
        Self(report.sighting.on_time.iter().chain(&report.sighting.late).map(entry).collect())
    }

    pub fn rows(&self) -> usize {
        self.0.len()
    }

    /// The rows that the reader lacks or has misread, by their places.
    pub fn answer(&self, doubt: &Doubt, index: &mut RowIndex) -> Vec<(usize, Entry)> {
        let (mut lacking, mut answer) = (doubt.lacking.iter().peekable(), Vec::new());
        for (at, (entry, print)) in self.0.iter().zip(&doubt.prints).enumerate() {
            if lacking.next_if_eq(&&at).is_some() {
                answer.push((at, *entry));
            } else if print_of(&entry.hash, doubt.salt) != *print {
                index.note_misread(entry.publisher);
                answer.push((at, *entry));
            }
        }
        answer
    }
}

/// A [`Short`], as far as its reader has made it out.
pub struct Guess {
    pub short: Short,
    rows: Vec<Entry>,
    /// Where each listing's rows end.
    ends: Vec<usize>,
    lacking: Vec<(usize, RowName)>,
    runs: Vec<Run>,
}

impl Guess {
    /// None if it is malformed, or is a report of over `most_reported` rows.
    pub fn new(short: Short, most_reported: usize) -> Option<Self> {
        let most_rows = if short.ballot().is_some() { MOST_SHORT_ROWS } else { most_reported };
        let (mut rows, mut ends, mut lacking) = (Vec::new(), Vec::new(), Vec::new());
        for (slot, listing) in short.listings() {
            listing.read((slot, short.salt), most_rows, &mut rows, &mut lacking)?;
            ends.push(rows.len());
        }
        let mut runs = Vec::new();
        if let Form::Proposal(_, rounds) = &short.form
            && lacking.iter().any(|it| matches!(it.1, RowName::Printed { .. }))
        {
            // Which listing has each row as an entry, counted from 1.
            let mut entered = vec![0u8; rows.len()];
            for (nth, (round, (&from, &to))) in
                (1..).zip(rounds.iter().zip([0].iter().chain(&ends).zip(&ends)))
            {
                round.entries(to - from)?.into_iter().for_each(|at| entered[from + at] = nth);
            }
            runs =
                Run::take_all(&mut lacking, &rows, |at| entered[at] != 0 && entered[at] == entered[at + 1]);
        }
        Some(Self { short, rows, ends, lacking, runs })
    }

    pub fn rows(&self) -> usize {
        self.rows.len()
    }

    /// What it costs to spell it out, in rows.
    pub fn weight(&self) -> usize {
        match &self.short.form {
            Form::Report(..) => self.rows(),
            Form::Proposal(_, rounds) => {
                rounds.iter().zip(self.listed()).map(|(it, rows)| it.weight(rows.len())).sum()
            }
        }
    }

    /// Looks for the rows that it still lacks.
    pub fn fill(&mut self, index: &RowIndex) {
        let mut finder = index.finder();
        self.lacking.retain(|&(at, name)| finder.find(name).map(|entry| self.rows[at] = entry).is_none());
        self.runs.retain_mut(|run| {
            run.fill(&mut self.rows, index, self.short.salt);
            !run.prints.is_empty()
        });
    }

    /// Looks for a report's late rows among those that its writer has `named_before`, which are in rising order.
    pub fn recall(&mut self, named_before: &[Row]) {
        if named_before.is_empty() {
            return;
        }
        self.lacking.retain(|&(at, name)| {
            let RowName::Printed { publisher, salt, print } = name else { return true };
            let own = named_before[named_before.partition_point(|it| it.publisher < publisher)..].iter();
            let found = own.take(3).find(|it| it.publisher == publisher && print_of(&it.hash, salt) == print);
            found.map(|row| (self.rows[at].end, self.rows[at].hash) = (row.end, row.hash)).is_none()
        });
    }

    /// Whether the row at that place was found in the index, unless it has been corrected.
    pub fn was_found(&self, at: usize) -> bool {
        self.rows[at].time != WallTime::ZERO
    }

    pub fn lacking(&self) -> impl ExactSizeIterator<Item = RowName> {
        self.lacking.iter().map(|it| it.1)
    }

    /// The rows whose ancestors it lacks, and has no names for.
    pub fn lacking_runs(&self) -> impl ExactSizeIterator<Item = Row> {
        self.runs.iter().map(|it| self.rows[it.end()].row())
    }

    /// For each row that it lacks, and then each run, the first of `seats` whose report within the proposal names it.
    pub fn first_namers(&self, seats: &[usize]) -> Vec<Option<usize>> {
        let mut all = Vec::new();
        if let Form::Proposal(_, rounds) = &self.short.form {
            for (round, rows) in rounds.iter().zip(self.listed()) {
                all.extend(round.first_namers(rows.len(), seats).unwrap_or_else(|| vec![None; rows.len()]));
            }
        }
        let places = self.lacking.iter().map(|it| it.0).chain(self.runs.iter().map(Run::end));
        places.map(|at| *all.get(at)?).collect()
    }

    pub fn doubt(&self, salt: u64) -> Doubt {
        let prints = self.rows.iter().map(|it| print_of(&it.hash, salt)).collect();
        let in_runs = self.runs.iter().flat_map(|it| it.first..it.end());
        let mut lacking = Vec::from_iter(self.lacking.iter().map(|it| it.0).chain(in_runs));
        lacking.sort_unstable();
        Doubt { salt, prints, lacking }
    }

    /// Takes the writer's [answer](Meaning::answer).
    pub fn correct(&mut self, answer: &[(usize, Entry)]) {
        for (at, entry) in answer {
            if let Some(row) = self.rows.get_mut(*at) {
                *row = *entry;
            }
        }
        self.lacking.clear();
        self.runs.clear();
    }

    fn listed(&self) -> impl Iterator<Item = &[Entry]> {
        [0].iter().chain(&self.ends).zip(&self.ends).map(|(&from, &to)| &self.rows[from..to])
    }

    /// None if a row is lacking, or a proposal is not what its ballot says. A report's signature is still to be checked.
    pub fn whole(&self) -> Option<Whole> {
        if !(self.lacking.is_empty() && self.runs.is_empty()) {
            return None;
        }
        match &self.short.form {
            Form::Report(rest, _) => {
                let mut lists = self.listed().map(|rows| rows.iter().map(Entry::row).collect::<Vec<Row>>());
                let sighting = Sighting { on_time: lists.next()?, late: lists.next()?, ..rest.sighting };
                Some(Whole::Report(Report { sighting, ..rest.clone() }))
            }
            Form::Proposal(ballot, rounds) => {
                let rounds = rounds.iter().zip(self.listed()).map(|(round, rows)| round.whole(rows));
                let proposal = Proposal { ballot: ballot.clone(), rounds: rounds.collect::<Option<_>>()? };
                proposal.is_whole().then_some(Whole::Proposal(proposal))
            }
        }
    }
}
