//! `evencast fairness`.

mod advice;
mod page;

use std::path::PathBuf;

use anyhow::Context;
use evencast_node::status::{FairnessReport, PublisherStanding};

pub use self::advice::headline;
use self::advice::{advice, label, offset, own_clock};
use super::fetch;
use super::text::{millis, plain, print, table};
use crate::commands::trade::NodeArgs;

const HELP: &str = "\
Examples:
  evencast fairness
  evencast fairness --html fairness.html
  evencast fairness singapore --json

VS FIRST, VS VENUE and VS NEIGHBOURS are how much later (+) or sooner (-) this node reads a publisher's orders than the
first readers, the median peer and the median neighbour. They rest on peers' reports, and the earliest are passed over,
since they could be lies. ITS CLOCK is how long before the instant the median peer reads.
A publisher is listed for five minutes after its last order.";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    /// Only the publisher with this name or id
    publisher: Option<String>,
    /// Print every field, as one JSON object
    #[arg(long, conflicts_with = "html")]
    json: bool,
    /// Write one page that needs nothing else
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    #[command(flatten)]
    node: NodeArgs,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let mut report: FairnessReport = serde_json::from_str(&fetch(&self.node.target()?, "/fairness")?)
            .context("cannot read the node's report; is it of another version?")?;
        if let Some(wanted) = &self.publisher {
            report.publishers.retain(|it| it.name == *wanted || it.standing.publisher.to_string() == *wanted);
            anyhow::ensure!(
                !report.publishers.is_empty(),
                "no publisher with the name or id {wanted:?} has been heard lately"
            );
        }
        let distance =
            |it: &PublisherStanding| std::cmp::Reverse(it.standing.behind_first_us.map(i32::unsigned_abs));
        report.publishers.sort_by_key(|it| (it.standing.finding, distance(it)));
        let text = match self.html {
            Some(path) => {
                let is_page = |old: Vec<u8>| old.is_empty() || old.starts_with(b"<");
                let is_free = !path.is_file() || std::fs::read(&path).is_ok_and(is_page);
                anyhow::ensure!(is_free, "{} exists, and is no page", path.display());
                std::fs::write(&path, page::render(&report)).with_context(|| path.display().to_string())?;
                format!("wrote {}", path.display())
            }
            None if self.json => serde_json::to_string(&report)?,
            None => render(&report),
        };
        print(&text)?;
        Ok(())
    }
}

const HEADING: [&str; 8] = [
    "Publisher",
    "Finding",
    "Vs first",
    "Vs venue",
    "Vs neighbours",
    "Its clock",
    "Credits",
    "Half round trip",
];

fn cells(PublisherStanding { name, standing: it }: &PublisherStanding) -> [String; 8] {
    let span = |us: Option<u32>| us.map_or("-".into(), |us| millis(us.into()));
    [
        name.clone(),
        label(it.finding).to_owned(),
        offset(it.behind_first_us),
        offset(it.behind_venue_us),
        offset(it.behind_neighbours_us),
        offset(it.clock_us),
        span(it.credit_us),
        span(it.half_round_trip_us),
    ]
}

fn render(report: &FairnessReport) -> String {
    let mut parts = vec![format!("{}: {}", plain(&report.name), headline(&report.summary))];
    parts.extend(own_clock(&report.summary));
    if !report.publishers.is_empty() {
        parts.push(table(
            [HEADING.map(str::to_uppercase)].into_iter().chain(report.publishers.iter().map(cells)),
        ));
    }
    parts.extend(advice(report).iter().map(|(whom, text)| plain(&format!("{whom}: {text}"))));
    parts.join("\n\n")
}
