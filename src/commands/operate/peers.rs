//! `evencast peers`.

use anyhow::{Context, ensure};
use evencast_node::status::PeerStatus;

use super::fetch;
use super::text::{millis, print, table};
use crate::commands::trade::NodeArgs;

const HELP: &str = "\
Examples:
  evencast peers
  evencast peers --late
  evencast peers singapore --json

ONE WAY is the delay that a peer is credited with: half the round trip to its anchor. That is the gate
of its town, unless the venue file vouches for its subnet or names a landmark.";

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
        let heading = ["ID", "NAME", "ADDRESS", "STATE", "ONE WAY", "ANCHOR", "EVIDENCE"].map(String::from);
        let rows = [heading].into_iter().chain(peers.iter().map(row));
        print(&if self.json { serde_json::to_string(&peers)? } else { table(rows) })?;
        Ok(())
    }
}

fn row(PeerStatus { id, name, address, info, narrow, post, verdict }: &PeerStatus) -> [String; 7] {
    let flags = [
        (info.up, "up"),
        (!info.up, "down"),
        (*narrow, "mtu-too-small"),
        (info.barred, "barred"),
        (info.feeder, "feeder"),
        (info.witness, "witness"),
    ];
    let state: Vec<_> = flags.into_iter().filter_map(|(is_set, word)| is_set.then_some(word)).collect();
    let evidence = match &verdict.late_because {
        Some(cause) => format!("LATE: {cause} ({})", verdict.evidence),
        None => verdict.evidence.clone(),
    };
    let evidence = match post {
        Some((name, credit_us)) => {
            format!("the post {name:?} serves it, crediting {}; {evidence}", millis(*credit_us))
        }
        None => evidence,
    };
    [
        id.to_string(),
        name.clone(),
        address.to_string(),
        state.join(","),
        verdict.one_way_us.map_or("-".into(), millis),
        verdict.anchor.map_or("-".into(), |anchor| anchor.to_string()),
        evidence,
    ]
}
