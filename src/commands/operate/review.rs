//! A signer's own check of the addresses, links and landmarks in a proposal.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddrV4};

use evencast_distance::Report;
use evencast_roster::{Amendment, Change};
use evencast_types::{Member, NodeId, PrefixNote, Roster};
use ipnet::Ipv4Net;

use crate::commands::probe::survey;

/// How far one survey's figures may be off.
const SLACK_US: u32 = 500;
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
    findings.extend(last_link.map(|link| vouched_link(link.as_micros() as u32, &found)));
    for &at in landmarks {
        findings.push(landmark(at, &survey(SocketAddrV4::new(at, member.address.port()), None)?, &found));
    }
    Ok(findings)
}

fn address(found: &Report) -> Finding {
    match found.anchor.zip(found.one_way_us) {
        Some((router, us)) => {
            Outcome::Agrees.because(format!("its address lies behind {router}, {us} us from here"))
        }
        None => {
            Outcome::Unsettled.because(format!("no router on its path can be proven: {}", found.evidence))
        }
    }
}

/// A member that has the prefix routed to it can draw any of these replies, so agreement proves nothing.
fn subnet(prefix: Ipv4Net, found: &Report) -> Finding {
    match found.blind_address {
        Some(blind) if prefix.contains(&blind) && blind != prefix.broadcast() => Outcome::Contradicted
            .because(format!("{blind} is swallowed as a broadcast address, so {prefix} is not one subnet")),
        blind => Outcome::Unsettled.because(format!(
            "{prefix} {} one subnet; only the provider can say that it is, and that the router is its own and not the member's",
            if blind == Some(prefix.broadcast()) { "behaves as" } else { "does not show itself to be" }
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

/// A landmark is credited in full, so it must be no farther than the member's last proven router.
fn landmark(at: Ipv4Addr, of_landmark: &Report, of_member: &Report) -> Finding {
    let round_trip_us = |report: &Report| report.hops.iter().rev().find_map(|hop| hop.round_trip_us);
    let answered = |report: &Report| report.hops.last().is_some_and(|hop| hop.address == Some(report.target));
    match round_trip_us(of_landmark).zip(round_trip_us(of_member)) {
        Some((there, member)) if answered(of_member) && there > member + 2 * SLACK_US => {
            Outcome::Contradicted.because(format!(
                "the landmark {at} is {} us farther than the member itself",
                (there - member) / 2
            ))
        }
        Some((there, member)) => Outcome::Unsettled.because(format!(
            "the landmark {at} is {} us away and the member's path ends at {} us; a member can answer late, \
             so only the provider can say that the two are side by side",
            there / 2,
            member / 2
        )),
        None => {
            Outcome::Unsettled.because(format!("the landmark {at} or the member cannot be timed from here"))
        }
    }
}
