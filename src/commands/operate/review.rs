//! A signer's own check of the addresses, links and landmarks in a proposal.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddrV4};

use evencast_distance::{HopReport, Report, Standing};
use evencast_roster::{Amendment, Change};
use evencast_types::{Member, NodeId, PrefixNote, Roster};
use ipnet::Ipv4Net;

use super::text::counted;
use crate::commands::probe::survey;

/// How far one survey's figures may be off.
const SLACK_US: u32 = 500;
/// No two routers of one town are farther apart.
const TOWN_US: u32 = 2000;
const SURVEYS_AT_ONCE: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Agrees,
    /// Only the provider can say.
    Unsettled,
    Contradicted,
}

pub struct Finding {
    pub outcome: Outcome,
    pub text: String,
}

impl Outcome {
    pub fn label(self) -> &'static str {
        match self {
            Self::Agrees => "agrees",
            Self::Unsettled => "cannot settle",
            Self::Contradicted => "CONTRADICTED",
        }
    }

    fn because(self, text: String) -> Finding {
        Finding { outcome: self, text }
    }
}

/// The findings on each member whose address or prefix the amendment sets. `roster` is as it would be.
pub fn check(amendment: &Amendment, roster: &Roster) -> anyhow::Result<Vec<(Member, Vec<Finding>)>> {
    let touches = |change: &Change, member: &Member| match *change {
        Change::Admit { id, .. } | Change::Move { id, .. } => member.id == NodeId(id),
        Change::SetPrefix { prefix, .. } => {
            roster.note_on(member.id).is_some_and(|note| note.prefix == prefix)
        }
        _ => false,
    };
    let mut seen = BTreeSet::new();
    let touched =
        roster.members().filter(|member| amendment.change.iter().any(|change| touches(change, member)));
    let members: Vec<_> = touched.filter(|member| seen.insert(*member.address.ip())).collect();
    let mut all = Vec::new();
    for members in members.chunks(SURVEYS_AT_ONCE) {
        std::thread::scope(|scope| {
            let spawn = |&member| scope.spawn(move || check_member(member, roster));
            for (thread, &member) in members.iter().map(spawn).collect::<Vec<_>>().into_iter().zip(members) {
                all.push((member.clone(), thread.join().expect("a survey does not panic")?));
            }
            anyhow::Ok(())
        })?;
    }
    Ok(all)
}

fn check_member(member: &Member, roster: &Roster) -> anyhow::Result<Vec<Finding>> {
    let (note, found) = (roster.note_on(member.id), survey(member.address, None)?);
    let mut findings = vec![address(&found)];
    let Some(PrefixNote { prefix, pinned, last_link, landmarks }) = note else { return Ok(findings) };
    findings.extend(pinned.then(|| subnet(*prefix, &found)));
    // From here on it is timed as senders would time it.
    let found = if *pinned { survey(member.address, Some(*prefix))? } else { found };
    findings.extend(last_link.map(|link| vouched_link(link.as_micros() as u32, &found)));
    for &at in landmarks {
        findings.push(landmark(at, &survey(SocketAddrV4::new(at, member.address.port()), None)?, &found));
    }
    Ok(findings)
}

fn address(found: &Report) -> Finding {
    let doubted =
        found.hops.iter().filter(|hop| matches!(hop.standing, Standing::Unbacked | Standing::Unproven));
    match (found.anchor.zip(found.one_way_us), doubted.count()) {
        _ if found.is_unrouted => {
            Outcome::Contradicted.because("a router has no route to its address".into())
        }
        _ if found.own_us.is_none() => {
            Outcome::Unsettled.because("nothing answers ping at its address, so it may be mistyped".into())
        }
        (Some((router, us)), 0) => {
            Outcome::Agrees.because(format!("a host answers there, behind {router}, {us} us from here"))
        }
        (Some((router, us)), doubted) => Outcome::Unsettled.because(format!(
            "it lies behind {router}, {us} us from here; {} past that may be forged",
            counted(doubted, "hop")
        )),
        (None, _) => {
            Outcome::Unsettled.because(format!("no router on its path can be proven: {}", found.evidence))
        }
    }
}

/// A member that has the prefix routed to it can draw any of these replies, so agreement proves nothing.
fn subnet(prefix: Ipv4Net, found: &Report) -> Finding {
    match found.blind_address {
        Some(blind) if prefix.contains(&blind) && blind != prefix.broadcast() => Outcome::Contradicted
            .because(format!("{blind} is swallowed as a broadcast address, so {prefix} is not one subnet")),
        _ => Outcome::Unsettled.because(format!(
            "no probe contradicts {prefix}; only the provider can say that it is one subnet, and that the router is \
             its own and not the member's"
        )),
    }
}

fn vouched_link(vouched_us: u32, found: &Report) -> Finding {
    match found.last_link_us {
        Some(us) if us + SLACK_US < vouched_us => {
            Outcome::Contradicted.because(format!("its last link takes at most {us} us, and {vouched_us} us is vouched for"))
        }
        us => Outcome::Unsettled.because(format!(
            "its last link {}; a held queue looks the same, so only the provider can say that it is {vouched_us} us long",
            us.map_or("cannot be timed".into(), |us| format!("looks like {us} us"))
        )),
    }
}

/// A landmark is credited in full, so it must be no farther than the member, and on the way there or beside it.
fn landmark(at: Ipv4Addr, of_landmark: &Report, of_member: &Report) -> Finding {
    let Some(there) = of_landmark.own_us else {
        return Outcome::Contradicted.because(format!("the landmark {at} does not answer ping"));
    };
    // A member can answer late, but not in the name of the router that swallows its broadcast address.
    let router = of_member.one_way_us.filter(|_| of_member.blind_address.is_some());
    let Some(member) = router.into_iter().chain(of_member.own_us).min() else {
        return Outcome::Unsettled
            .because(format!("the member cannot be timed from here, so nor can {at} be judged"));
    };
    let is_shared = |hop: &&HopReport| {
        hop.address == Some(at) || of_landmark.hops.iter().any(|it| it.address == hop.address)
    };
    let fork =
        of_member.hops.iter().filter(is_shared).filter_map(|hop| hop.round_trip_us).max().unwrap_or(0) / 2;
    if there > member + SLACK_US {
        Outcome::Contradicted
            .because(format!("the landmark {at} is {} us farther than the member", there - member))
    } else if there + SLACK_US < member && there > fork + TOWN_US {
        Outcome::Contradicted
            .because(format!("the landmark {at} lies {} us off the way to the member", there - fork))
    } else {
        Outcome::Unsettled.because(format!(
            "the landmark {at} is {there} us away and the member at most {member} us; a member can answer late, \
             so only the provider can say that the two are side by side"
        ))
    }
}
