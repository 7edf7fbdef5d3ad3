//! From the claims of a member's watchers to a finding.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use evencast_distance::Micros;
use evencast_distance::liars::most_liars;
use evencast_distance::listed::watch::lot::SEATS;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Blind, Claim, Door, Hints, Proof, Shortfall};

/// A bit for each of a lot's watchers, in the order of the draw.
pub(super) type Seats = u32;
/// Every sender pings each of a finding's anchors.
pub(super) const MOST_ANCHORS: usize = 10;
/// A venue of up to this many has few lots to capture. But its watchers are often near a liar, which may fool them.
const SMALL_VENUE: usize = 256;

/// What stands in for the roster's facts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Finding {
    pub proof: Proof,
    /// An honest watcher has named one of them, so the nearest is safe to credit.
    pub anchors: SmallVec<[Ipv4Addr; 4]>,
    /// They are so near the member that they serve senders who come by any route.
    pub is_close: bool,
    pub hints: Hints,
    pub rest: Option<Micros>,
    /// At least what one honest watcher has found.
    pub rise: Micros,
}

impl From<&Claim> for Finding {
    fn from(claim: &Claim) -> Self {
        let Claim { proof, beacon, hints, rest, rise, .. } = *claim;
        let anchors = beacon.into_iter().filter(|_| matches!(proof, Proof::Upstream(_))).collect();
        Self { proof, anchors, is_close: true, hints, rest, rise }
    }
}

/// A finding adds to a credit, so it takes so many watchers that colluders are unlikely to hold all of their seats.
/// Watchers survey in the order of the draw, and the first few are enough if they agree.
#[derive(Clone, Default)]
pub(super) struct Quorum {
    /// For each count of leading seats, how many of them may collude.
    liars: [u8; SEATS + 1],
    /// So many more must agree before the other watchers are spared their surveys.
    spare: usize,
}

impl Quorum {
    pub fn among(members: usize) -> Self {
        let (odds, spare) = if members <= SMALL_VENUE { (100_000, 2) } else { (1_000_000, 1) };
        Self { liars: std::array::from_fn(|seats| most_liars(seats, members, odds) as u8), spare }
    }

    /// The fewest watchers that can settle a member.
    pub fn crew(&self) -> usize {
        self.least() + self.spare
    }

    /// The same with none to spare.
    pub fn least(&self) -> usize {
        (1..=SEATS).find(|&seats| usize::from(self.liars[seats]) < seats).unwrap_or(SEATS)
    }

    pub fn is_met(&self, seats: Seats) -> bool {
        (1..=SEATS).any(|leading| (seats << (32 - leading)).count_ones() > self.liars[leading].into())
    }

    pub fn is_met_with_spares(&self, seats: Seats) -> bool {
        self.will_be_met(0, seats, self.spare)
    }

    /// Whether those that are `done` make a quorum with those that are `coming`, even if so many of these never do.
    pub fn will_be_met(&self, done: Seats, coming: Seats, failing: usize) -> bool {
        let without_last = |seats: Seats, _| seats.checked_ilog2().map_or(0, |last| seats ^ 1 << last);
        // The rest may have lied.
        let false_ones = failing.saturating_sub(coming.count_ones() as usize);
        self.is_met((0..false_ones).fold(done, without_last) | (0..failing).fold(coming, without_last))
    }
}

pub(super) fn tally<T: Ord>(items: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    items.for_each(|it| *counts.entry(it).or_insert(0) += 1);
    counts
}

/// Each watcher's latest claim on one member.
pub(super) struct Count<'a> {
    pub claims: SmallVec<[(u8, &'a Claim); SEATS + 1]>,
    pub quorum: &'a Quorum,
}

impl Count<'_> {
    pub fn seats(&self, says: impl Fn(&Claim) -> bool) -> Seats {
        self.claims.iter().filter(|it| says(it.1)).fold(0, |all, it| all | 1 << it.0)
    }

    /// Each value that the claims give, with the seats that give it, the best supported first.
    fn by_support<T: Copy + Ord>(&self, value: impl Fn(&Claim) -> Option<T>) -> SmallVec<[(T, Seats); 4]> {
        let mut values: SmallVec<[(T, Seats); 4]> = SmallVec::new();
        for (value, seat) in self.claims.iter().filter_map(|it| Some((value(it.1)?, it.0))) {
            match values.iter_mut().find(|it| it.0 == value) {
                Some(known) => known.1 |= 1 << seat,
                None => values.push((value, 1 << seat)),
            }
        }
        values.sort_unstable_by_key(|it| (it.1.count_zeros(), it.0));
        values
    }

    /// The finding, and whether more claims are unlikely to change it. An honest watcher can be fooled, by a subnet on
    /// its way or a liar behind its own router, so a finding also takes most of those who have seen a route.
    /// `pin` is the broadcast address of the member's pinned subnet.
    pub fn finding(&self, pin: Option<Ipv4Addr>) -> Option<(Finding, bool)> {
        let seeing = self.seats(|it| !matches!(it.proof, Proof::OnLink | Proof::Nothing)).count_ones();
        let are_most = |seats: Seats| self.quorum.is_met(seats) && seats.count_ones() * 2 > seeing;
        let blinds = self.by_support(Claim::blind);
        let agreed = blinds.first().copied().filter(|it| are_most(it.1));
        // Watchers may split between a gateway and a broadcast address, and a pin says that the latter is blind.
        let pinned = pin
            .map(|address| (Blind { address, door: Door::Swallowed }, self.seats(|it| it.blind().is_some())));
        let (finding, seats, is_whole) = match agreed.or(pinned.filter(|it| are_most(it.1))) {
            Some((blind, seats)) => {
                let parent = |it: &Claim| it.beacon.filter(|_| it.is_close && it.beacon == it.hints.parent);
                // Those that a flood has kept from proving the address can still bear out the hop before it.
                let flooded = self.seats(|it| it.proof == Proof::Upstream(Shortfall::Flooded));
                let parents = self.among(seats | flooded).by_support(parent);
                let naming = parents.first().map_or(0, |it| it.1);
                let is_named = naming.count_ones() * 2 > seats.count_ones() && self.quorum.is_met(naming);
                let anchors = parents.first().filter(|_| is_named).map(|it| it.0).into_iter().collect();
                let is_whole =
                    agreed.is_some() && (is_named || naming.count_ones() * 4 <= seats.count_ones());
                (
                    Finding { anchors, ..self.among(seats | naming).describe(Proof::Blind(blind)) },
                    seats,
                    is_whole,
                )
            }
            None => {
                let cover = |is_close: bool| {
                    let naming =
                        self.among(self.seats(|it| it.beacon.is_some() && (it.is_close || !is_close)));
                    naming.cover(are_most).map(|it| (it.0, it.1, is_close))
                };
                let (anchors, seats, is_close) = cover(true).or_else(|| cover(false))?;
                let proofs = self.by_support(|it| matches!(it.proof, Proof::Upstream(_)).then_some(it.proof));
                let proof = proofs.first().map_or(Proof::Upstream(Shortfall::Unbacked), |it| it.0);
                let is_whole = anchors.len() == 1 && is_close;
                (Finding { anchors, is_close, ..self.among(seats).describe(proof) }, seats, is_whole)
            }
        };
        let is_firm = self.quorum.is_met_with_spares(seats) && seats.count_ones() * 3 >= seeing * 2;
        // Colluders may have set a rise, or watchers whose own routes have a long link or a filter.
        let is_plain = finding.rise == Micros::ZERO && !finding.hints.goes_on;
        Some((finding, is_firm && is_whole && is_plain))
    }

    /// The fewest anchors whose watchers are `enough`, and those watchers.
    fn cover(&self, enough: impl Fn(Seats) -> bool) -> Option<(SmallVec<[Ipv4Addr; 4]>, Seats)> {
        let mut named = self.by_support(|it| it.beacon);
        let seats = |named: &[(Ipv4Addr, Seats)]| named.iter().fold(0, |all, it| all | it.1);
        let mut count = (1..=named.len()).find(|&count| enough(seats(&named[..count])))?;
        if count > MOST_ANCHORS {
            // Where routers stand side by side, each watcher may meet another address. The first few stand for the rest.
            named.sort_by_key(|it| it.1.trailing_zeros());
            count = Some(MOST_ANCHORS).filter(|&count| self.quorum.is_met(seats(&named[..count])))?;
        }
        Some((named[..count].iter().map(|it| it.0).collect(), seats(&named[..count])))
    }

    /// Those that name the commonest anchor.
    pub fn agreeing(&self) -> Seats {
        self.by_support(|it| it.beacon).first().map_or(0, |it| it.1)
    }

    pub fn among(&self, seats: Seats) -> Self {
        Self { claims: self.claims.iter().copied().filter(|it| seats & 1 << it.0 != 0).collect(), ..*self }
    }

    /// What these watchers, who are a quorum, have seen besides.
    fn describe(&self, proof: Proof) -> Finding {
        let routers = self.by_support(|it| Some((it.hints.parent?, it.hints.router)));
        let (parent, router) = routers.first().filter(|it| self.quorum.is_met(it.1)).map(|it| it.0).unzip();
        let hints = Hints {
            router: router.flatten(),
            parent: parent.or(self.by_support(|it| it.hints.parent).first().map(|it| it.0)),
            prefix_len: self.by_support(|it| Some(it.hints.prefix_len)).first().and_then(|it| it.0),
            // It can only cap a credit.
            end: (self.by_support(|it| it.blind().or(it.hints.end)).first())
                .filter(|it| it.1.count_ones() as usize * 2 > self.claims.len())
                .map(|it| it.0),
            goes_on: self.seats(|it| it.hints.goes_on).count_ones() as usize * 2 > self.claims.len(),
        };
        let mut rests: SmallVec<[_; SEATS + 1]> = self.claims.iter().filter_map(|it| it.1.rest).collect();
        rests.sort_unstable();
        // Slowness shows to every watcher, so the least rise that a quorum has found at most will do.
        let rises = self.claims.iter().map(|it| it.1.rise);
        let rise = rises.filter(|&most| self.quorum.is_met(self.seats(|it| it.rise <= most))).min();
        let (rest, rise) = (rests.get(rests.len() / 2).copied(), rise.unwrap_or_default().max(Micros::ZERO));
        Finding { proof, anchors: SmallVec::new(), is_close: true, hints, rest, rise }
    }
}
