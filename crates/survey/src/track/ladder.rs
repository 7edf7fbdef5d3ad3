//! How far the way to a member is shown to follow the way to its beacon.
//!
//! The member's host can play any hop past its last router, and can slow that router. So a hop on its way counts only if a
//! witness, which is a probe for the beacon, has met the same router, and no host can have played the reply. Either the reply's
//! IP id is in that router's series, or its ids show nothing and every hop before it has been met too. Silence shows nothing.

use std::net::Ipv4Addr;

use evencast_distance::probe::{Heard, Query};
use evencast_distance::{Micros, Ttl};
use rustc_hash::FxHashSet;

use super::border::IN_SITE;
use super::standing::OWN_SITE;

/// Every way begins at this node's own router.
pub(super) const FIRST_COMPARED: Ttl = Ttl(2);
/// The first depth that is not borne out is asked again in this many rounds, each with one more witness. Later ones get fewer.
const RETRIES: [u8; 2] = [4, 2];
/// Linux adds at most one to its IP ids in each millisecond, and a host that guesses is this near once in 500 times.
const SERIES: u16 = 64;

/// Whether one router has numbered both replies, which must have left together.
pub(super) fn are_in_series(a: Heard, b: Heard) -> bool {
    let is_near = |(a, b): (u16, u16)| a != b && a.wrapping_sub(b).wrapping_add(SERIES) < 2 * SERIES;
    a.from == b.from && a.serial.zip(b.serial).is_some_and(is_near)
}

/// The hops that witnesses have met in this node's own site, with their depths. A fabric there has dozens of addresses at one
/// depth, which the witnesses of one ladder cannot all meet.
pub(super) type Fabric = FxHashSet<(Ttl, Ipv4Addr)>;

/// The replies from one depth.
#[derive(Clone, Debug, Default)]
struct Rung {
    own: Option<Heard>,
    witnesses: Vec<(Query, Heard)>,
    /// `own` was in its router's series.
    is_genuine: bool,
    /// `own` is in the [`Fabric`].
    is_in_fabric: bool,
    retries: u8,
}

pub(super) struct Ladder {
    /// The orders' own flow, which no filter stops.
    own: Query,
    /// The kind of probe that the beacon is timed by, so that no filter stops the one and not the other.
    witness: Query,
    /// A beacon on this node's own way out shows another address to this side.
    way_out: Query,
    rungs: Vec<Rung>,
    /// Routers whose IP ids make no series.
    unnumbered: Vec<Ipv4Addr>,
}

impl Ladder {
    /// The member's branch may have a hop more than the beacon's `depth`.
    pub fn new(own: Query, [witness, way_out]: [Query; 2], depth: Ttl) -> Self {
        let rungs = FIRST_COMPARED.to((depth + 1).min(Ttl::DEEPEST)).map(|_| Rung::default()).collect();
        Self { own, witness, way_out, rungs, unnumbered: Vec::new() }
    }

    pub fn first_round(&self) -> Vec<Query> {
        (0..self.rungs.len()).flat_map(|at| [self.own, self.witness].map(|it| it.at(depth(at)))).collect()
    }

    /// The replies to one round.
    pub fn take(&mut self, replies: &[(Query, Option<Heard>)], fabric: &mut Fabric) {
        let is_own = |query: Query| query.to == self.own.to;
        let heard = replies.iter().filter_map(|&(query, heard)| Some((query, heard?)));
        let (own, mut real): (Vec<_>, Vec<_>) = heard.partition(|it| is_own(it.0));
        let is_routers = |query: Query| {
            [self.witness.to, self.way_out.to].iter().any(|it| it.ip() == query.to.ip())
                || query.ttl == Ttl::FULL
        };
        real.retain(|it| it.1.expired() || (it.1.arrived() && is_routers(it.0)));
        for (nth, &(query, heard)) in real.iter().enumerate() {
            let next = real[nth + 1..].iter().find(|it| it.1.from == heard.from);
            if heard.serial.is_none() || next.is_some_and(|it| !are_in_series(heard, it.1)) {
                self.unnumbered.push(heard.from);
            }
            // A ping to a hop has the full TTL, and shows only its series.
            let rung = self.rungs.get_mut(place(query));
            rung.into_iter().for_each(|rung| rung.witnesses.push((query, heard)));
        }
        for (query, heard) in own {
            let rung = &mut self.rungs[place(query)];
            if !rung.is_genuine {
                rung.own = Some(heard);
                rung.is_genuine = real.iter().any(|it| are_in_series(heard, it.1));
            }
        }
        let edge = self.rungs[0].witnesses.iter().map(|it| it.1.rtt).min().unwrap_or_default() + IN_SITE;
        for (at, rung) in self.rungs.iter_mut().enumerate() {
            let near = rung.witnesses.iter().filter(|it| it.1.expired() && it.1.rtt <= edge);
            fabric.extend(near.map(|it| (depth(at), it.1.from)));
            rung.is_in_fabric = rung.own.is_some_and(|it| fabric.contains(&(depth(at), it.from)));
        }
    }

    /// The hop on the member's way, and a witness that has met its address.
    fn named(&self, at: usize) -> Option<(Heard, Query)> {
        let own = self.rungs[at].own.filter(Heard::expired)?;
        let mut witnesses = self.rungs.iter().flat_map(|it| &it.witnesses);
        Some((own, witnesses.find(|it| it.1.from == own.from)?.0))
    }

    /// The routers of this node's own site are on every way, so its other probes often leave them no errors.
    fn is_mute_at_home(&self, at: usize) -> bool {
        let Rung { own, witnesses, .. } = &self.rungs[at];
        depth(at) <= OWN_SITE && (own.is_none() || witnesses.is_empty())
    }

    /// How many rungs lead up to the last that is genuine, or that follows on from the start or from such a one by name.
    pub fn chain(&self) -> usize {
        let is_genuine = |&at: &usize| self.rungs[at].is_genuine && self.named(at).is_some();
        let start = (0..self.rungs.len()).rfind(is_genuine).map_or(0, |at| at + 1);
        let is_excused = |at: usize| self.rungs[at].is_in_fabric || self.is_mute_at_home(at);
        let end = (start..self.rungs.len()).find(|&at| self.named(at).is_none() && !is_excused(at));
        (start..end.unwrap_or(self.rungs.len()))
            .rfind(|&at| self.named(at).is_some())
            .map_or(start, |at| at + 1)
    }

    /// How many rungs are shown to be real routers on both ways.
    pub fn height(&self) -> usize {
        let is_sure = |&at: &usize| {
            self.named(at).is_some_and(|it| self.rungs[at].is_genuine || self.unnumbered.contains(&it.0.from))
        };
        (0..self.chain()).rfind(is_sure).map_or(0, |at| at + 1)
    }

    /// The round trip to the top of so many rungs. A router is only slow if anything past it answers sooner.
    pub fn round_trip(&self, height: usize) -> Micros {
        let Some((_, witness)) = height.checked_sub(1).and_then(|at| self.named(at)) else {
            return Micros::ZERO;
        };
        let own = self.rungs[height - 1..].iter().filter_map(|it| it.own.filter(Heard::expired));
        let witnesses = self.rungs[place(witness)..].iter().flat_map(|it| &it.witnesses).map(|it| it.1);
        own.chain(witnesses).map(|it| it.rtt).min().unwrap_or_default()
    }

    /// Whether replies, and not a silence, have ended the chain.
    pub fn has_parted(&self) -> bool {
        let next = self.rungs.get(self.chain());
        next.is_some_and(|it| it.own.is_some() && !it.witnesses.is_empty())
    }

    /// A reply may have been lost, or have come from a spine beside the witness's. Empty once all tries are spent.
    pub fn next_round(&mut self, mut flow: impl FnMut() -> u8) -> Vec<Query> {
        let (height, chain, mut queries) = (self.height(), self.chain(), Vec::new());
        let beacon = self.rungs.iter().position(|it| it.witnesses.iter().any(|it| it.1.arrived()));
        for at in height..self.rungs.len() {
            let (named, rung) = (self.named(at), &mut self.rungs[at]);
            let is_first = at == chain;
            let is_beacons_depth = Some(at) == beacon;
            let is_settled = match named {
                Some((own, _)) => at + 1 < chain || self.unnumbered.contains(&own.from),
                None => !is_first && !is_beacons_depth && rung.own.is_some() && !rung.witnesses.is_empty(),
            };
            if is_settled || rung.retries >= RETRIES[usize::from(!is_first && at + 1 != chain)] {
                continue;
            }
            rung.retries += 1;
            let [own, witness] = [self.own, self.witness].map(|it| it.at(depth(at)));
            // A router may have only one error to spare, and echoes cost it none.
            match (named, rung.own) {
                (Some((hop, witness)), _) => queries.extend([own, Query::echo(hop.from), witness]),
                (None, None) => {
                    queries.extend([own].into_iter().chain(rung.witnesses.is_empty().then_some(witness)))
                }
                (None, Some(_)) => {
                    queries.extend(rung.witnesses.is_empty().then_some(witness));
                    if rung.witnesses.iter().any(|it| it.1.arrived()) {
                        let across = across(*witness.to.ip(), rung.retries).at(depth(at));
                        let others = [self.way_out.at(depth(at)), across];
                        queries.extend(others.into_iter().filter(|_| is_beacons_depth));
                        continue;
                    }
                    let others = (0..if is_first { rung.retries } else { 0 }).map(|_| flow());
                    queries
                        .extend(others.map(|flow| Query::closed_port(*witness.to.ip(), flow).at(depth(at))));
                }
            }
        }
        queries
    }
}

/// The beacon answers from the address that it is asked by. A probe for the far end of that link shows its address on this side.
fn across(beacon: Ipv4Addr, nth: u8) -> Query {
    Query::echo(Ipv4Addr::from_bits(beacon.to_bits() ^ if nth % 2 == 1 { 3 } else { 1 }))
}

fn place(query: Query) -> usize {
    query.ttl.hops_past(FIRST_COMPARED).into()
}

fn depth(at: usize) -> Ttl {
    FIRST_COMPARED + at as u8
}
