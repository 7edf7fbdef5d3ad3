//! A scenario file: named phases, and the events in each.

mod nodes;
mod posts;
mod routes;
mod stage;
mod verb;

use std::path::Path;

use anyhow::{anyhow, bail, ensure};
use serde::Deserialize;
use toml::{Spanned, Table, Value};

use crate::files::read_text;
use crate::nanos;
use crate::options::MAX_SECONDS;
use crate::timeline::Phase;
use crate::traffic::Stretch;
use crate::venue::Venue;
use stage::{Cue, Stage};
use verb::{Amount, Verb};

const MAX_FILE_BYTES: u64 = 1 << 20;
const MAX_CUES: usize = 100_000;

macro_rules! built_in {
    ($($name:literal),*) => { &[$(($name, include_str!(concat!("../../scenarios/", $name, ".toml")))),*] };
}

/// The name and text of each scenario that `--scenario` knows by name.
pub fn built_in_scenarios() -> &'static [(&'static str, &'static str)] {
    built_in![
        "burst",
        "bursts-and-faults",
        "churn",
        "faults",
        "join",
        "kill-tenth",
        "recovery",
        "restart",
        "route-change",
        "small-route-change",
        "stale",
        "storm"
    ]
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    phase: Vec<Spanned<PhaseTable>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PhaseTable {
    name: String,
    seconds: Amount<86_400>,
    /// Orders a second, in place of `--rate`.
    rate: Option<Amount<10_000_000>>,
    /// A multiple of `--rate`.
    load: Option<Amount<1000>>,
    #[serde(default)]
    event: Vec<Spanned<Table>>,
}

/// The keys that every event may have.
#[derive(Deserialize)]
struct Timing {
    #[serde(default)]
    at_s: Amount<86_400>,
    for_s: Option<Amount<86_400>>,
    every_s: Option<Amount<86_400>>,
}

pub(crate) struct Scenario {
    name: String,
    text: String,
    phases: Vec<Spanned<PhaseTable>>,
}

impl Scenario {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = match built_in_scenarios().iter().find(|(name, _)| path == Path::new(name)) {
            Some((_, text)) if !path.is_file() => (*text).to_owned(),
            _ => read_text(path, MAX_FILE_BYTES)?,
        };
        let mut scenario = Self { name: path.display().to_string(), text, phases: Vec::new() };
        let file: File = toml::from_str(&scenario.text).map_err(|error| {
            let start = error.span().unwrap_or_default().start;
            let cause = match scenario.text.get(start..).is_some_and(|rest| rest.starts_with('\u{a0}')) {
                true => "this line has a no-break space, where TOML needs a plain one",
                false => error.message(),
            };
            anyhow!("{}: {cause}", scenario.place(start))
        })?;
        ensure!(!file.phase.is_empty(), "{} has no [[phase]]", scenario.name);
        scenario.phases = file.phase;
        Ok(scenario)
    }

    fn place(&self, offset: usize) -> String {
        let line = 1 + self.text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
        format!("{} line {line}", self.name)
    }

    /// Gives the venue its phases, events, joiners and length, and returns each phase's rate.
    pub fn play(&self, venue: &mut Venue) -> anyhow::Result<Vec<Stretch>> {
        let (mut stretches, mut cues) = (Vec::new(), Vec::new());
        for table in &self.phases {
            let stretch = Self::add_phase(table.get_ref(), venue)
                .map_err(|cause| anyhow!("{}: {cause}", self.place(table.span().start)))?;
            stretches.push(stretch);
            for event in &table.get_ref().event {
                let place = self.place(event.span().start);
                add_cues(event.get_ref().clone(), &stretch, &place, &mut cues)
                    .map_err(|cause| anyhow!("{place}: {cause}"))?;
            }
        }
        let end_ns = stretches.last().map_or(0, |stretch| stretch.to_ns);
        let orders_end_ns = venue.orders.last().map_or(0, |order| order.at_ns + 1);
        venue.duration_ns = end_ns.max(orders_end_ns);
        Stage::new(venue).run(cues)?;
        Ok(stretches)
    }

    fn add_phase(table: &PhaseTable, venue: &mut Venue) -> anyhow::Result<Stretch> {
        let from_ns = venue.phases.last().map_or(0, |phase| phase.to_ns);
        let to_ns = from_ns + nanos(table.seconds.0);
        ensure!(to_ns > from_ns, "seconds must be above zero");
        ensure!(to_ns <= nanos(MAX_SECONDS), "the phases last over {MAX_SECONDS} seconds");
        let name = table.name.trim().to_owned();
        ensure!(!name.is_empty(), "a phase needs a name");
        ensure!(venue.phases.iter().all(|phase| phase.name != name), "two phases are called {name:?}");
        let per_s = match (table.rate, table.load) {
            (None, None) => venue.options.rate,
            _ if venue.options.workload.is_some() => {
                bail!("a phase cannot set the rate of a workload's orders")
            }
            (Some(rate), None) => rate.0,
            (None, Some(load)) => load.0 * venue.options.rate,
            (Some(_), Some(_)) => bail!("give rate or load, not both"),
        };
        venue.phases.push(Phase { name, from_ns, to_ns });
        Ok(Stretch { from_ns, to_ns, per_s })
    }
}

fn add_cues(mut table: Table, phase: &Stretch, place: &str, cues: &mut Vec<Cue>) -> anyhow::Result<()> {
    let one_line = |error: toml::de::Error| anyhow!(error.to_string().trim().replace('\n', " "));
    let timing: Timing = table.clone().try_into().map_err(one_line)?;
    table.retain(|key, _| !matches!(key, "at_s" | "for_s" | "every_s"));
    let Some(Value::String(name)) = table.remove("do") else {
        bail!("an event needs a key like do = \"kill\"");
    };
    // With the verb as the outer key, an error names the field that it is about.
    let verb: Verb =
        Value::Table(Table::from_iter([(name, Value::Table(table))])).try_into().map_err(one_line)?;

    let first_ns = phase.from_ns + nanos(timing.at_s.0);
    ensure!(first_ns < phase.to_ns, "at_s is {}, but the phase is over by then", timing.at_s.0);
    let for_ns = timing.for_s.map(|seconds| nanos(seconds.0));
    let every_ns = timing.every_s.map_or(u64::MAX, |seconds| nanos(seconds.0));
    ensure!(every_ns > 0, "every_s must be above zero");
    for at_ns in (first_ns..phase.to_ns).step_by(every_ns as usize) {
        ensure!(cues.len() < MAX_CUES, "a scenario holds at most {MAX_CUES} events");
        cues.push(Cue { at_ns, for_ns, phase_end_ns: phase.to_ns, verb: verb.clone(), place: place.into() });
    }
    Ok(())
}
