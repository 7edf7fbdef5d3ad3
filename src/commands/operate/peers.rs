//! `evencast peers`.

use anyhow::{Context, ensure};
use evencast_node::status::PeerStatus;

use super::fetch;
use super::text::{millis, plain, print, table};
use crate::commands::trade::NodeArgs;

const HELP: &str = "\
Examples:
  evencast peers
  evencast peers --late
  evencast peers singapore --json

ONE WAY is the delay that a peer is credited with: half the round trip to its anchor, plus the length from there
that the roster vouches for, and never more than half the round trip to its gateway. A peer that is served late has
a number, which the list below the table explains. Name one peer to see the evidence for its anchor.";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    /// Only the peer with this name or id
    peer: Option<String>,
    /// Only the peers that are served late
    #[arg(long)]
    late: bool,
    /// Print every field, as a JSON array
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    node: NodeArgs,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let mut peers: Vec<PeerStatus> = serde_json::from_str(&fetch(&self.node.target()?, "/peers")?)
            .context("cannot read the node's peers; is it of another version?")?;
        if let Some(wanted) = &self.peer {
            peers.retain(|peer| peer.name == *wanted || peer.id.to_string() == *wanted);
            ensure!(!peers.is_empty(), "no peer has the name or id {wanted:?}");
        }
        peers.retain(|peer| !self.late || peer.verdict.late_because.is_some());
        print(&if self.json { serde_json::to_string(&peers)? } else { render(&peers) })?;
        Ok(())
    }
}

/// Many peers share a cause, which is a long sentence, so each is printed once.
fn render(peers: &[PeerStatus]) -> String {
    let mut causes = Vec::new();
    for cause in peers.iter().filter_map(|peer| peer.verdict.late_because.as_ref()) {
        causes.extend((!causes.contains(&cause)).then_some(cause));
    }
    let heading =
        ["ID", "NAME", "ADDRESS", "STATE", "RELEASE", "ONE WAY", "ANCHOR", "SERVED"].map(String::from);
    let mut parts = vec![table([heading].into_iter().chain(peers.iter().map(|peer| row(peer, &causes))))];
    parts.extend(causes.iter().zip(1..).map(|(cause, number)| plain(&format!("({number}) {cause}"))));
    if let [only] = peers {
        parts.push(plain(&format!("Evidence: {}", only.verdict.evidence)));
    }
    parts.join("\n\n")
}

fn row(
    PeerStatus { id, name, address, info, narrow, post, verdict }: &PeerStatus,
    causes: &[&String],
) -> [String; 8] {
    let other_wire = info.other_wire.map(|version| format!("wire-version-{version}"));
    let flags = [
        (info.up, "up"),
        (!info.up, "down"),
        (*narrow, "mtu-too-small"),
        (info.barred, "barred"),
        (info.feeder, "feeder"),
        (info.assessor, "assessor"),
    ];
    let state: Vec<_> = flags
        .into_iter()
        .filter_map(|(is_set, word)| is_set.then_some(word))
        .chain(other_wire.as_deref())
        .collect();
    let cause = causes.iter().position(|&cause| Some(cause) == verdict.late_because.as_ref());
    let mut served = cause.map_or("on time".into(), |place| format!("LATE ({})", place + 1));
    if let Some((name, credit_us)) = post {
        served += &format!("; the post {name:?} serves it, crediting {}", millis(*credit_us));
    }
    [
        id.to_string(),
        name.clone(),
        address.to_string(),
        state.join(","),
        info.release.map_or("-".into(), |it| it.to_string()),
        verdict.one_way_us.map_or("-".into(), millis),
        verdict.anchor.map_or("-".into(), |anchor| anchor.to_string()),
        served,
    ]
}
