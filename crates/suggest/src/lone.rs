//! Credit that rests on a link which no other site's path crosses.
//!
//! A member with several prefixes routed to it can play routers that no probe tells from real ones. Its long
//! link then leads to nobody else. Nor does the link to an honest site that is alone in its city, so this
//! only says whom to ask about.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::{NodeId, Roster};
use serde::{Deserialize, Serialize};

use crate::Site;

/// Less credit than this is not worth a question.
const NOTICEABLE: Duration = Duration::from_micros(500);

/// A router that answered on the way to a site.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hop {
    pub address: Ipv4Addr,
    pub round_trip: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoneLink {
    pub members: Vec<NodeId>,
    /// The ends of the longest such link. The first is none if it starts at the tracing host.
    pub from: Option<Ipv4Addr>,
    pub to: Ipv4Addr,
    /// What the members win if all their lone links are forged.
    pub at_stake_us: u64,
}

type Link = (Option<Ipv4Addr>, Ipv4Addr);

/// `paths` has each site's hops, nearest first. Sites that the venue file lists are not named.
pub fn lone_links(roster: &Roster, sites: &[Site], paths: &[Vec<Hop>]) -> Vec<LoneLink> {
    let mut crossings = HashMap::<Link, Vec<usize>>::new();
    for (site, path) in paths.iter().enumerate() {
        links(path, Duration::MAX).for_each(|(link, _)| crossings.entry(link).or_default().push(site));
    }
    let lone_link = |(index, (site, path)): (usize, (&Site, &Vec<Hop>))| {
        let is_listed = |id| roster.note_on(id).is_some_and(|note| note.pinned || !note.landmarks.is_empty());
        let unlisted = site.members.iter().filter(|(id, _)| !is_listed(*id));
        let credit = Duration::from_micros(unlisted.clone().filter_map(|(_, it)| it.one_way_us).max()?);
        let is_lone = |(link, _): &(Link, Duration)| crossings[link].iter().all(|&site| site == index);
        let lone: Vec<_> = links(path, credit).filter(is_lone).collect();
        let at_stake: Duration = lone.iter().map(|(_, length)| *length).sum();
        let &((from, to), _) =
            lone.iter().max_by_key(|(_, length)| *length).filter(|_| at_stake > NOTICEABLE)?;
        let members = unlisted.map(|(id, _)| *id).collect();
        Some(LoneLink { members, from, to, at_stake_us: at_stake.as_micros() as u64 })
    };
    let mut found: Vec<_> = sites.iter().zip(paths).enumerate().filter_map(lone_link).collect();
    found.sort_by_key(|lone| std::cmp::Reverse(lone.at_stake_us));
    found
}

/// Each link of a path, and how much of `credit` lies on it.
fn links(path: &[Hop], credit: Duration) -> impl Iterator<Item = (Link, Duration)> {
    // A router that is slow to answer is no farther than any behind it.
    let reach =
        move |depth: usize| path[depth..].iter().map(|hop| hop.round_trip / 2).fold(credit, Duration::min);
    (0..path.len()).map(move |depth| {
        let before = depth.checked_sub(1);
        let length = reach(depth) - before.map_or(Duration::ZERO, reach);
        ((before.map(|it| path[it].address), path[depth].address), length)
    })
}

#[cfg(test)]
mod tests {
    use evencast_distance::Verdict;

    use super::*;
    use crate::fixture::{pin, roster};
    use crate::sites;

    /// Routers by their last byte, with their one-way delays in ms.
    fn path(hops: &[(u8, u64)]) -> Vec<Hop> {
        let hop = |&(last, ms)| Hop {
            address: Ipv4Addr::new(241, 0, 0, last),
            round_trip: Duration::from_millis(2 * ms),
        };
        hops.iter().map(hop).collect()
    }

    #[test]
    fn only_credited_links_that_lead_to_one_unlisted_site_are_named() {
        let cases = [
            (10, path(&[(1, 0), (2, 10), (3, 10)])),
            // Its long last link earns nothing, and its city's slow router adds nothing.
            (10, path(&[(1, 0), (2, 10), (4, 40), (5, 10), (6, 18)])),
            (25, path(&[(1, 0), (2, 10), (7, 10), (8, 25), (9, 25)])),
            // It replays a hop of the others, from another router.
            (25, path(&[(1, 0), (10, 0), (2, 10), (11, 25)])),
            (30, path(&[(1, 0), (12, 30), (13, 30)])),
        ];
        let roster = roster(5, vec![pin(4)]);
        let verdicts =
            cases.each_ref().map(|(ms, _)| Verdict { one_way_us: Some(ms * 1000), ..Verdict::default() });
        let found =
            lone_links(&roster, &sites(&roster, (0..).map(NodeId).zip(&verdicts)), &cases.map(|it| it.1));
        let found: Vec<_> =
            found.iter().map(|it| (it.members[0].0, it.to.octets()[3], it.at_stake_us)).collect();
        assert_eq!(found, [(3, 11, 25_000), (2, 8, 15_000)]);
    }
}
