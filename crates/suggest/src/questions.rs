//! The facts that would help members who are served late, and those that have grown old.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use evencast_distance::Cause;
use evencast_types::{Date, NodeId, PrefixNote, Roster};
use serde::{Deserialize, Serialize};

use crate::Site;

/// A link can shorten, and a queue that the member holds would hide that for ever.
const FRESH_DAYS: i32 = 180;

/// What the roster lacks, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fact {
    /// The member is not in the subnet that holds its address.
    Address,
    /// Its entry contradicts what is measured.
    Correction,
    /// The subnet, its gateway, and the length of the link into its router.
    Subnet,
    /// The site is listed, and its link has no length or looks longer.
    LastLink,
    Anchor,
    /// The provider's word that the listed facts still hold.
    Confirmation,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub fact: Fact,
    /// Those whom the answer concerns.
    pub members: Vec<NodeId>,
    /// For their provider. It names only addresses from the roster.
    pub ask: String,
    /// The commands that state the answer, which takes the place of the words in capitals.
    pub then: Vec<String>,
}

pub fn questions(roster: &Roster, sites: &[Site]) -> Vec<Question> {
    let mut questions = Vec::new();
    for site in sites {
        let mut lacking = BTreeMap::<_, Vec<_>>::new();
        for &(id, verdict) in &site.members {
            if let Some(fact) = verdict.cause.and_then(|cause| Fact::that_mends(cause, roster.note_on(id))) {
                // Each member moves by itself.
                lacking.entry((fact, (fact == Fact::Address).then_some(id))).or_default().push(id);
            }
        }
        questions
            .extend(lacking.into_iter().map(|((fact, _), members)| Question::new(roster, fact, members)));
    }
    questions.sort_by_key(|question| (question.fact, Reverse(question.members.len())));
    questions
}

/// One question for each listed prefix that its provider has not confirmed for half a year. The oldest comes first.
pub fn old_facts(roster: &Roster, today: Date) -> Vec<Question> {
    let is_old = |note: &&PrefixNote| {
        note.lists() && note.checked.is_none_or(|it| (today - it).get_days() > FRESH_DAYS)
    };
    let mut old = BTreeMap::<_, Vec<_>>::new();
    for &id in roster.ids() {
        if let Some(note) = roster.note_on(id).filter(is_old) {
            old.entry((note.checked, note.prefix)).or_default().push(id);
        }
    }
    old.into_values().map(|members| Question::new(roster, Fact::Confirmation, members)).collect()
}

impl Question {
    /// `members` have one note, or none.
    fn new(roster: &Roster, fact: Fact, members: Vec<NodeId>) -> Self {
        let addresses = members.iter().filter_map(|&id| roster.member(id)).map(|member| *member.address.ip());
        let addresses: Vec<_> = addresses.collect();
        let hosts = addresses.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ");
        let note = roster.note_on(members[0]);

        let listed = note
            .map(|note| evencast_review::questions(&addresses, note, roster).join(" "))
            .unwrap_or_default();
        let prefix = note
            .filter(|note| note.pinned || fact != Fact::Subnet)
            .map_or("PREFIX".into(), |note| note.prefix.to_string());
        let link = "What is the least one-way delay of the uplinks of that router, in microseconds?";
        let subnet = format!(
            "Which subnet holds {hosts}? Is it on a router of yours, and not routed to a host? Which is that router's \
             own address in it? {link}"
        );
        let anchor = format!(
            "Which router of yours does every way to {hosts} pass, above every link that a customer can fill? It must \
             answer ping. What is the least one-way delay from it to the subnet's router, in microseconds?"
        );
        let site = "--gateway GATEWAY --last-link-us DELAY";
        let (ask, change) = match fact {
            Fact::Address => (subnet, format!("move {} ADDRESS:PORT --subnet PREFIX {site}", members[0])),
            Fact::Subnet => (subnet, format!("vouch {prefix} {site}")),
            Fact::LastLink => (
                format!("Which router of yours serves {hosts}? {link}"),
                format!("vouch {prefix} --last-link-us DELAY"),
            ),
            Fact::Anchor if note.is_none() => {
                (format!("{subnet} {anchor}"), format!("vouch PREFIX {site} --anchor ANCHOR=LENGTH"))
            }
            Fact::Anchor => (anchor, format!("vouch {prefix} --anchor ANCHOR=LENGTH")),
            Fact::Correction => (listed, format!("vouch {prefix} {site} --anchor ANCHOR=LENGTH")),
            Fact::Confirmation => (listed, format!("vouch {prefix} --checked YYYY-MM-DD")),
        };
        let propose = if roster.has_signers() { "propose " } else { "" };
        // An anchor that is wrong stays until it is taken back.
        let anchors = note.iter().flat_map(|note| &note.anchors).filter(|_| fact == Fact::Correction);
        let wrong: String = anchors.map(|anchor| format!(" --anchor {}", anchor.address)).collect();
        let changes =
            (!wrong.is_empty()).then(|| format!("unvouch {prefix}{wrong}")).into_iter().chain([change]);
        Self {
            fact,
            members,
            ask,
            then: changes.map(|change| format!("evencast venue {propose}{change}")).collect(),
        }
    }
}

impl Fact {
    fn that_mends(cause: Cause, note: Option<&PrefixNote>) -> Option<Self> {
        let has_gateway = note.is_some_and(|note| note.gateway.is_some());
        match cause {
            // These are the sender's to mend, or pass by themselves.
            Cause::Waiting | Cause::Branch | Cause::Uplink | Cause::NoPost => None,
            Cause::Astray => Some(Self::Address),
            Cause::AnchorLeft | Cause::FalseLink => Some(Self::Correction),
            Cause::Hidden | Cause::AnchorSilent => Some(Self::Anchor),
            _ if !has_gateway => Some(Self::Subnet),
            // From an anchor on, it is that length which counts.
            Cause::LastLink if note.is_some_and(|note| note.anchors.is_empty()) => Some(Self::LastLink),
            _ => Some(Self::Anchor),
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
            (Fact::Anchor, 2),
            (Fact::Anchor, 4),
        ];
        assert_eq!(facts, wanted);
    }

    #[test]
    fn facts_are_asked_for_again_after_half_a_year_and_the_oldest_first() {
        let dated = |member, date: &str| PrefixNote { checked: date.parse().ok(), ..pin(member) };
        let notes = vec![dated(0, "2026-07-05"), dated(1, "2026-07-04"), dated(2, "2020-01-01"), pin(3)];
        let old = old_facts(&roster(5, notes), Date::constant(2027, 1, 1));
        assert_eq!(Vec::from_iter(old.iter().map(|it| it.members[0].0)), [3, 2, 1]);
        assert_eq!(old[0].then, ["evencast venue vouch 240.3.0.0/24 --checked YYYY-MM-DD"]);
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
