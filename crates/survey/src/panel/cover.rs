//! Picks beacons whose voters make a quorum between them.
//!
//! A router has another address on each way in, so honest voters differ. One of such a set was named by an honest
//! voter, so the nearest is safe to credit. But colluders can add a near one, to make the member late.

use std::net::Ipv4Addr;

use smallvec::SmallVec;

use super::draw::{PANEL_SIZE, Ranks};

/// Every sender pings each of a finding's beacons.
pub(super) const MOST_BEACONS: usize = 6;

#[derive(Default)]
pub(super) struct Cover {
    pub beacons: SmallVec<[Ipv4Addr; 4]>,
    /// One bit for each beacon without which the rest still have a quorum.
    pub spares: u8,
    /// That holds for every one that colluders alone are likely to have named.
    pub is_sturdy: bool,
}

impl Cover {
    /// The fewest of `named`, which has the best supported first, that are sturdy, or else that have a quorum.
    pub fn of(named: &[(Ipv4Addr, Ranks)], is_quorum: impl Fn(Ranks) -> bool) -> Option<Self> {
        let cover = |count: usize| {
            let named = &named[..count];
            let voters = named.iter().fold(0, |all, it| all | it.1);
            let is_spare = |place: &usize| is_quorum(voters & !named[*place].1);
            let is_large = |place: usize| named[place].1.count_ones() as usize * 3 > PANEL_SIZE;
            is_quorum(voters).then(|| Self {
                beacons: named.iter().map(|it| it.0).collect(),
                spares: (0..count).filter(is_spare).map(|place| 1 << place).sum(),
                is_sturdy: count == 1 || (0..count).all(|place| is_large(place) || is_spare(&place)),
            })
        };
        (1..=named.len().min(MOST_BEACONS)).filter_map(cover).min_by_key(|it| !it.is_sturdy)
    }

    /// To cap a sender's own survey. In a wide fabric no few beacons have a quorum, and `at_last` the commonest do.
    pub fn cap(
        named: &[(Ipv4Addr, Ranks)],
        is_quorum: impl Fn(Ranks) -> bool,
        at_last: bool,
    ) -> Option<Self> {
        let beacons = named.iter().take(MOST_BEACONS).map(|it| it.0).collect();
        let are_enough = at_last && is_quorum(named.iter().fold(0, |all, it| all | it.1));
        Self::of(named, is_quorum).or(are_enough.then_some(Self { beacons, spares: 0x3f, is_sturdy: false }))
    }
}
