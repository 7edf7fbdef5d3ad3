//! The facts that would help members who are served late.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use evencast_distance::Cause;
use evencast_types::{NodeId, PrefixNote, Roster};
use serde::{Deserialize, Serialize};

use crate::Site;

/// What the venue file lacks, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fact {
    /// Its entry contradicts what is measured.
    Correction,
    /// The subnet, and the length of the link into its router.
    Subnet,
    /// The subnet is pinned, and its link has no length or looks longer.
    LastLink,
    Landmark,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub fact: Fact,
    /// Those whom the answer would help.
    pub members: Vec<NodeId>,
    /// For their provider. It names only addresses from the venue file.
    pub ask: String,
}

pub fn questions(roster: &Roster, sites: &[Site]) -> Vec<Question> {
    let mut questions = Vec::new();
    for site in sites {
        let mut lacking = BTreeMap::<_, Vec<_>>::new();
        for &(id, verdict) in &site.members {
            if let Some(fact) = verdict.cause.and_then(|cause| Fact::that_mends(cause, roster.note_on(id))) {
                lacking.entry(fact).or_default().push(id);
            }
        }
        questions.extend(lacking.into_iter().map(|(fact, members)| Question::new(roster, fact, members)));
    }
    questions.sort_by_key(|question| (question.fact, Reverse(question.members.len())));
    questions
}

impl Question {
    pub fn new(roster: &Roster, fact: Fact, members: Vec<NodeId>) -> Self {
        let addresses = members.iter().filter_map(|&id| roster.member(id)).map(|member| *member.address.ip());
        Self { fact, ask: fact.ask(addresses), members }
    }
}

impl Fact {
    fn that_mends(cause: Cause, note: Option<&PrefixNote>) -> Option<Self> {
        let is_pinned = note.is_some_and(|note| note.pinned);
        match cause {
            Cause::Waiting | Cause::Branch => None,
            Cause::FalseLandmark | Cause::FalseLink => Some(Self::Correction),
            Cause::Hidden | Cause::AnchorSilent => Some(Self::Landmark),
            _ if !is_pinned => Some(Self::Subnet),
            Cause::LastLink => Some(Self::LastLink),
            _ => Some(Self::Landmark),
        }
    }

    fn ask(self, addresses: impl Iterator<Item = Ipv4Addr>) -> String {
        let hosts = addresses.map(|address| address.to_string()).collect::<Vec<_>>().join(", ");
        let link = "What is the least one-way delay of the link into that router?";
        match self {
            Self::Correction => format!("Is the venue file's entry for {hosts} still true?"),
            Self::Subnet => {
                format!(
                    "Which subnet holds {hosts}? Is it on a router of yours, and not routed to a host? {link}"
                )
            }
            Self::LastLink => format!("Which router of yours serves {hosts}? {link}"),
            // A landmark is believed in full, so a queue on the way to it would be too.
            Self::Landmark => {
                format!(
                    "Which address of yours near {hosts} answers ping, over links that no customer can fill?"
                )
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use evencast_distance::Verdict;

    use super::*;
    use crate::fixture::{pin, roster};
    use crate::sites;

    fn late(cause: Cause) -> Verdict {
        Verdict { cause: Some(cause), ..Verdict::default() }
    }

    fn asked(roster: &Roster, verdicts: &[Verdict]) -> Vec<Question> {
        questions(roster, &sites(roster, (0..).map(NodeId).zip(verdicts)))
    }

    #[test]
    fn each_cause_asks_for_the_fact_that_the_file_lacks() {
        let vouched = PrefixNote { last_link: Some(Duration::from_millis(9)), ..pin(5) };
        let roster = roster(7, vec![pin(1), pin(2), vouched]);
        let causes = [
            Cause::LastLink,
            Cause::LastLink,
            Cause::Silent,
            Cause::Waiting,
            Cause::Hidden,
            Cause::FalseLink,
        ];
        let verdicts: Vec<_> = causes.map(late).into_iter().chain([Verdict::default()]).collect();
        let facts: Vec<_> = asked(&roster, &verdicts).iter().map(|it| (it.fact, it.members[0].0)).collect();
        let wanted = [
            (Fact::Correction, 5),
            (Fact::Subnet, 0),
            (Fact::LastLink, 1),
            (Fact::Landmark, 2),
            (Fact::Landmark, 4),
        ];
        assert_eq!(facts, wanted);
    }

    #[test]
    fn nothing_that_probes_found_changes_a_question() {
        let probed = Verdict {
            one_way_us: Some(31_337),
            last_link_us: Some(15_000),
            subnet: "240.0.0.8/29".parse().ok(),
            gateway: "240.0.0.10".parse().ok(),
            last_router: "240.0.0.77".parse().ok(),
            anchor: "241.0.0.1".parse().ok(),
            ..late(Cause::LastLink)
        };
        let roster = roster(1, Vec::new());
        assert_eq!(asked(&roster, &[probed]), asked(&roster, &[late(Cause::LastLink)]));
    }

    #[test]
    fn members_of_one_subnet_share_a_question_unless_their_routers_differ() {
        let behind = |router: &str| Verdict {
            subnet: "240.0.0.0/14".parse().ok(),
            last_router: router.parse().ok(),
            ..late(Cause::LastLink)
        };
        let verdicts = ["241.0.0.1", "241.0.0.2", "241.0.0.2"].map(behind);
        let members: Vec<_> =
            asked(&roster(3, Vec::new()), &verdicts).into_iter().map(|it| it.members).collect();
        assert_eq!(members, [vec![NodeId(1), NodeId(2)], vec![NodeId(0)]]);
    }
}
