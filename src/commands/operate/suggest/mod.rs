//! `evencast venue suggest`.

mod trace;

use std::time::Duration;

use anyhow::{Context, ensure};
use evencast_distance::Cause;
use evencast_node::status::{PeerStatus, Status};
use evencast_suggest::{Fact, LoneLink, Question, Site, lone_links, questions, sites};
use evencast_types::{NodeId, Roster};
use serde::Serialize;

use super::fetch;
use super::text::{counted, millis, print};
use crate::commands::trade::NodeArgs;

#[derive(clap::Args)]
pub struct Args {
    /// Give up tracing after this long. With 0, nothing is traced and CAP_NET_RAW is not needed
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    trace_limit: u32,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    node: NodeArgs,
}

#[derive(Serialize)]
struct Suggestions {
    questions: Vec<Question>,
    /// None if the paths were not traced to the end.
    lone_links: Option<Vec<LoneLink>>,
    /// The node has no verdict on these yet.
    unknown: Vec<NodeId>,
}

impl Args {
    pub fn run(self, roster: &Roster) -> anyhow::Result<()> {
        let (target, unreadable) =
            (self.node.target()?, "cannot read the node's answer; is it of another version?");
        let status: Status = serde_json::from_str(&fetch(&target, "/status")?).context(unreadable)?;
        ensure!(
            status.venue == roster.name(),
            "the node is in the venue {:?}, not {:?}",
            status.venue,
            roster.name()
        );
        let peers: Vec<PeerStatus> = serde_json::from_str(&fetch(&target, "/peers")?).context(unreadable)?;
        // A verdict on another address says nothing of the member in this file.
        let peers =
            peers.iter().filter(|peer| roster.member(peer.id).is_some_and(|it| it.address == peer.address));
        let verdicts: Vec<_> =
            peers.map(|peer| (peer.id, &peer.verdict)).chain([(status.node, &status.served)]).collect();
        let mut unknown = roster.ids().to_vec();
        let known: std::collections::HashSet<_> =
            verdicts.iter().filter(|(_, it)| it.cause != Some(Cause::Waiting)).map(|(id, _)| id).collect();
        unknown.retain(|id| !known.contains(id));

        let sites = sites(roster, verdicts.iter().copied());
        let lone_links = self.lone_links(roster, &sites)?;
        let found = Suggestions { questions: questions(roster, &sites), lone_links, unknown };
        print(&if self.json { serde_json::to_string(&found)? } else { found.text(roster) })?;
        Ok(())
    }

    fn lone_links(&self, roster: &Roster, sites: &[Site]) -> anyhow::Result<Option<Vec<LoneLink>>> {
        if self.trace_limit == 0 {
            return Ok(None);
        }
        let address =
            |site: &Site| roster.member(site.members[0].0).expect("sites hold only members").address;
        let targets: Vec<_> = sites.iter().map(address).collect();
        let paths = trace::trace(&targets, Duration::from_secs(self.trace_limit.into()))
            .context("cannot trace, which needs CAP_NET_RAW; `--trace-limit 0` goes without")?;
        Ok(paths.map(|paths| lone_links(roster, sites, &paths)))
    }
}

impl Suggestions {
    fn text(&self, roster: &Roster) -> String {
        let names = |ids: &[NodeId]| {
            let names =
                ids.iter().filter_map(|&id| roster.member(id)).map(|member| format!("{:?}", member.name));
            names.collect::<Vec<_>>().join(", ")
        };
        let mut parts = Vec::new();
        for Question { fact, members, ask } in &self.questions {
            let (lacks, then) = wording(*fact);
            parts.push(format!("{}: {lacks}\n  ask   {ask}\n  then  {then}", names(members)));
        }
        for LoneLink { members, from, to, at_stake_us } in self.lone_links.iter().flatten() {
            let from = from.map_or("this host".into(), |from| from.to_string());
            let rests =
                format!("{} of credit rests on links that no other path crosses", millis(*at_stake_us));
            let (ask, then) =
                (Question::new(roster, Fact::Subnet, members.clone()).ask, wording(Fact::Subnet).1);
            let or = "if it is routed to the member's host, remove the member or set pinned_only";
            parts.push(format!(
                "{}: {rests}, chiefly {from} to {to}\n  ask   {ask}\n  then  {then}; {or}",
                names(members)
            ));
        }
        parts.push(match parts.is_empty() {
            true => "This node sees nothing that the venue file lacks.".into(),
            false => "Ask the provider that the address registry names, never the member.".into(),
        });
        if self.lone_links.is_none() {
            parts.push(
                "Paths were not traced to the end, so lone links are not known. Raise --trace-limit.".into(),
            );
        }
        if !self.unknown.is_empty() {
            let count = counted(self.unknown.len(), "member");
            parts.push(format!("The node has no verdict yet on {count}: {}.", names(&self.unknown)));
        }
        parts.join("\n\n")
    }
}

/// What is lacking, and what to do with the answer.
fn wording(fact: Fact) -> (&'static str, &'static str) {
    let vouch = "evencast venue vouch PREFIX --last-link-us DELAY";
    match fact {
        Fact::Correction => ("the venue file contradicts what is measured", "mend or delete its [[prefix]]"),
        Fact::Subnet => ("served late, for want of a subnet and its last link", vouch),
        Fact::LastLink => ("served late, by more last link than is vouched for", vouch),
        Fact::Landmark => {
            ("served late, for want of a landmark", "add it to `landmarks` in a [[prefix]] for the subnet")
        }
    }
}
