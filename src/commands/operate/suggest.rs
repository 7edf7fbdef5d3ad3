//! `evencast venue suggest`.

use std::collections::HashSet;

use anyhow::{Context, ensure};
use evencast_distance::Cause;
use evencast_node::status::{PeerStatus, Status};
use evencast_suggest::{Fact, Question, old_facts, questions, sites};
use evencast_types::{NodeId, Roster};
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::Serialize;

use super::fetch;
use super::text::{counted, print};
use crate::commands::trade::NodeArgs;

#[derive(clap::Args)]
pub struct Args {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    node: NodeArgs,
}

#[derive(Serialize)]
struct Suggestions {
    questions: Vec<Question>,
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
        let known: HashSet<_> =
            verdicts.iter().filter(|(_, it)| it.cause != Some(Cause::Waiting)).map(|(id, _)| id).collect();
        unknown.retain(|id| !known.contains(id));

        let mut questions = questions(roster, &sites(roster, verdicts.iter().copied()));
        questions.extend(old_facts(roster, Timestamp::now().to_zoned(TimeZone::UTC).date()));
        let found = Suggestions { questions, unknown };
        print(&if self.json { serde_json::to_string(&found)? } else { found.text(roster) })?;
        Ok(())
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
        for Question { fact, members, ask, then } in &self.questions {
            let then = then.join("\n  then  ");
            parts.push(format!("{}: {}\n  ask   {ask}\n  then  {then}", names(members), lack(*fact)));
        }
        parts.push(match (parts.is_empty(), roster.has_signers()) {
            (true, _) => "This node sees nothing that the roster lacks.".into(),
            (false, false) => ASK_THE_PROVIDER.into(),
            (false, true) => {
                format!("{ASK_THE_PROVIDER} The signers then review, sign and submit the proposal.")
            }
        });
        if !self.unknown.is_empty() {
            let count = counted(self.unknown.len(), "member");
            parts.push(format!("The node has no verdict yet on {count}: {}.", names(&self.unknown)));
        }
        parts.join("\n\n")
    }
}

const ASK_THE_PROVIDER: &str = "Ask the provider that the address registry names, never the member. Its answers replace the words in capitals.";

fn lack(fact: Fact) -> &'static str {
    match fact {
        Fact::Address => "served late, since its address is routed away from its listed subnet",
        Fact::Correction => "the roster contradicts what is measured",
        Fact::Subnet => "served late, for want of a subnet, its gateway and its last link",
        Fact::LastLink => "served late, by more last link than is vouched for",
        Fact::Anchor => "served late, for want of an anchor",
        Fact::Confirmation => "its facts are old or have no date, and a link may have shortened since",
    }
}
