//! Checks that the way to a member is the way to the rest of its subnet.
//!
//! A fact belongs to an address. One that is routed out of a far subnet must not inherit that subnet's distance,
//! and no echo can show that. An audit begins at one depth, or is *whole*, and says which probe it needs next.
//! It can end in two ways. A *proof* is a router that many other addresses all miss, and needs nobody else's word.
//! A *ballot* names the routers that are on one way only, and counts once most of the member's auditors name the same.

use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_types::Instant;
use rustc_hash::FxHashMap;

use super::trace::MOST_TRIES;
use super::ways::{Mark, Parting, Target, Ways};
use crate::probe::Heard;
use crate::{Micros, Ttl};

/// Linux lets one prober have six errors at once, and then one a second.
pub(super) const ERROR_GAP: Duration = Duration::from_millis(1150);
/// The least time between two tries through a flood: of one audit, and for one target at one depth.
const TRY_GAPS: [Duration; 2] = [Duration::from_millis(4), Duration::from_millis(11)];
/// The first answers that stand for the subnet come from so many flows to the gateway, and the rest from controls.
const FLOWS: usize = 5;
/// With this many all alike, a difference is worth a look at every depth, and a mark of its own. It takes so many controls.
const DOUBTS: usize = 9;
const FEWEST_CONTROLS: usize = 3;
/// With this many the sender no longer says that it is fair.
const GRAVE_DOUBTS: usize = 12;
/// If the answers come from several routers, it takes as many as a proof does. If from more than this, no number will do.
const MOST_BRANCHES: usize = 4;
/// Where ECMP parts the ways in two by address, the controls among this many all miss a branch once in 2,000 times.
const PROOF: usize = 16;
/// A sender that knows of branches makes many audits that begin with a difference, and one in 30,000 would get that far.
const PROOF_AMONG_BRANCHES: usize = 24;
/// Silence on one way counts only once the other has answered this often in no more tries. Whatever a flood lets
/// through, it does that in about one look in a hundred at most, so colluders gain little by prompting many.
const LOPSIDED: u16 = 6;
/// A side is given up after this many times the tries that an answer has taken elsewhere.
const LONGER: u16 = 3;
/// ECMP branches are taken to differ by less than this part of their length.
const WIDEST_PART: i32 = 4;
/// A ballot has every stray router, or forged hops could crowd the real ones out, and this many of the missed ones.
const MOST_MISSED: usize = 4;
pub(super) const MOST_MARKS: usize = Ttl::DEEPEST.0 as usize + MOST_MISSED + 1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Scope {
    OneDepth,
    /// It tries that depth a few times, and becomes whole if it is flooded.
    UntilFlooded,
    Whole,
}

#[derive(Clone, Copy, Default)]
struct Tries {
    sent: u16,
    away: u16,
    answered: u16,
    /// When the last left, or if none has gone unanswered, when the next may.
    at: Instant,
}

impl Tries {
    fn misses(&self) -> u16 {
        self.sent - self.away - self.answered
    }

    /// After a miss, the pace is the one that would draw an error in each `ERROR_GAP`.
    fn due(&self) -> Instant {
        match (self.misses(), self.away) {
            (0, 0) => self.at,
            (0, _) => Instant::NEVER,
            _ => self.at + (ERROR_GAP * (self.answered + 1).into() / (self.sent + 1).into()).max(TRY_GAPS[1]),
        }
    }
}

/// A router on the member's way that none of the answers for the subnet has met at that depth.
#[derive(Clone, Copy)]
struct Doubt {
    depth: Ttl,
    parting: Parting,
    /// How many of those answers there are, and from how many routers.
    answers: usize,
    routers: usize,
    /// None of them is about as far as the member's.
    is_far_off: bool,
}

/// The probe that an audit needs next.
#[derive(Clone, Copy)]
pub(super) struct Turn {
    pub due: Instant,
    pub depth: Ttl,
    pub target: Target,
    /// How many such probes have been answered, and how many have not.
    pub answered: u16,
    pub misses: u16,
}

pub(super) struct Audit {
    /// Tells its probes from those of an audit that it has replaced.
    pub began: Instant,
    ways: Ways,
    tries: FxHashMap<(Ttl, Target), Tries>,
    pub scope: Scope,
    /// Whether it sends enough probes to get through a flood.
    pub is_patient: bool,
    /// Whether it follows up another sender's word. It then casts a ballot only to agree, or with a proof.
    pub is_prompted: bool,
    /// Whether it goes on to a proof once it has cast its ballot.
    pub wants_proof: bool,
    /// How many addresses the subnet has for controls.
    pub controls: usize,
    /// Routers that differ by less may be side by side, or on two branches.
    pub slack: Micros,
    pub gateway_rtt: Option<Micros>,
    /// The venue is tiny, and its routers have shown ECMP branches. Most of so few auditors can then meet the same
    /// difference by chance, so a ballot waits until the other flows have been tried.
    pub is_among_branches: bool,
    /// The marks on its latest ballot.
    cast: Vec<Mark>,
    tried_at: Instant,
    /// What `review` has found.
    pub turn: Option<Turn>,
    pub is_grave: bool,
    is_traced: bool,
    most_misses: u16,
}

impl Audit {
    /// Begins with `depth`, at `at`.
    pub fn new(scope: Scope, depth: Ttl, last: Ttl, last_router: Option<Ipv4Addr>, at: Instant) -> Self {
        let sides = [(depth, Default::default())].into();
        let mut audit = Self {
            began: at,
            ways: Ways { sides, last, last_router },
            tries: FxHashMap::default(),
            scope,
            is_patient: scope == Scope::Whole,
            is_prompted: false,
            wants_proof: true,
            controls: 0,
            slack: Micros::ZERO,
            gateway_rtt: None,
            is_among_branches: false,
            cast: Vec::new(),
            tried_at: Instant::ZERO,
            turn: None,
            is_grave: false,
            is_traced: false,
            most_misses: 1,
        };
        audit.review();
        audit
    }

    fn tries(&self, depth: Ttl, target: Target) -> Tries {
        self.tries.get(&(depth, target)).copied().unwrap_or(Tries { at: self.began, ..Tries::default() })
    }

    fn tries_mut(&mut self, depth: Ttl, target: Target) -> &mut Tries {
        let known = self.tries(depth, target);
        self.tries.entry((depth, target)).or_insert(known)
    }

    fn is_wide(&self) -> bool {
        self.controls >= PROOF - FLOWS
    }

    fn for_a_proof(&self) -> usize {
        if self.is_among_branches { PROOF_AMONG_BRANCHES } else { PROOF }
    }

    fn is_flooded(&self, depth: Ttl) -> bool {
        [Target::Member, self.ways.reference(depth)].iter().any(|&it| self.tries(depth, it).misses() > 6)
    }

    /// The deepest, and if possible one above the last router.
    fn doubt(&self) -> Option<Doubt> {
        let doubts = self.ways.strays().filter(|it| it.0 <= self.ways.last).filter_map(|(depth, mark)| {
            let own = &self.ways.side(depth, Target::Member)?.routers;
            let mut routers: Vec<_> = self.ways.answers(depth).map(|it| it.0).collect();
            let answers = routers.len();
            routers.sort_unstable();
            routers.dedup();
            // A longer branch shifts the gateway's way, but not the distance of the last router. Controls may have moved.
            let alike =
                if depth < self.ways.last { Ttl::FIRST.to(self.ways.last - 1) } else { depth.to(depth) };
            let sides = alike.filter_map(|depth| self.ways.side(depth, self.ways.reference(depth)));
            let is_far_off = sides.flat_map(|side| &side.routers).all(|&(_, other)| {
                (own[0].1 - other).abs() > self.slack + Micros(own[0].1.min(other).0 / WIDEST_PART)
            });
            let parting = if depth < self.ways.last { Parting::Above } else { Parting::AtLastRouter };
            let stands = (1..=MOST_BRANCHES).contains(&routers.len())
                && !routers.contains(&mark.router)
                && own.iter().all(|it| it.0 == mark.router);
            stands.then_some(Doubt { depth, parting, answers, routers: routers.len(), is_far_off })
        });
        doubts.max_by_key(|it| (it.parting, it.depth))
    }

    /// Whether one stage of ECMP would do this to one honest member in twelve at most.
    fn is_steady(&self, doubt: Doubt) -> bool {
        match doubt.routers {
            1 => doubt.answers >= DOUBTS && self.controls >= FEWEST_CONTROLS,
            _ => doubt.answers >= PROOF && self.is_wide(),
        }
    }

    /// Whether a difference is too large or too steady to be put down to ECMP at once.
    fn is_striking(&self) -> bool {
        self.doubt().is_some_and(|it| self.is_steady(it) || (it.answers >= FLOWS && it.is_far_off))
    }

    /// Whether only one of the two ways draws errors at some depth.
    fn is_lopsided(&self) -> bool {
        self.ways.sides.values().flatten().any(|it| it.is_mute_alone)
    }

    /// The target whose probes at `depth` are compared with those for `target`.
    fn counterpart(&self, depth: Ttl, target: Target) -> Option<Target> {
        let pair = [Target::Member, self.ways.reference(depth)];
        let nth = pair.iter().position(|&it| it == target).filter(|_| depth <= self.ways.last)?;
        Some(pair[1 - nth])
    }

    /// How many answers a side needs before the ways can be compared.
    fn needs(&self, depth: Ttl, target: Target) -> u16 {
        let Some(other) = self.counterpart(depth, target).map(|other| self.tries(depth, other)) else {
            // A probe for the gateway shows whether the last router's depth is right, and is not worth a siege.
            let checks = self.scope == Scope::Whole && target == Target::Gateway && depth == self.ways.last;
            return u16::from(
                target == Target::Member || (checks && self.tries(depth, target).misses() == 0),
            );
        };
        // Only the last two hops are the same for most senders.
        let is_lopsided =
            other.answered == 0 && other.misses() >= MOST_TRIES / 2 && depth + 1 >= self.ways.last;
        if is_lopsided { LOPSIDED } else { 1 }
    }

    /// How many probes in a row may go unanswered. A thin leak at any depth shows how long a flood may take.
    fn most_misses(&self) -> u16 {
        if !self.is_patient {
            return if self.scope == Scope::OneDepth { 1 } else { 3 };
        }
        let answered = self.tries.values().filter(|it| it.answered > 0);
        let taken = answered.map(|it| it.misses() / it.answered.div_ceil(LONGER)).max().unwrap_or(0);
        taken.saturating_mul(LONGER).clamp(MOST_TRIES, 6 * MOST_TRIES)
    }

    fn turn(&self, depth: Ttl, target: Target, needed: u16) -> Option<Turn> {
        let (tries, side) = (self.tries(depth, target), self.ways.side(depth, target)?);
        let is_over = || side.has_arrived || tries.misses() / (tries.answered + 1) >= self.most_misses;
        let is_flooded = tries.misses() > 0;
        let due = if is_flooded { tries.due().max(self.tried_at + TRY_GAPS[0]) } else { tries.due() };
        (tries.answered < needed && !is_over()).then_some(Turn {
            due,
            depth,
            target,
            answered: tries.answered,
            misses: tries.misses(),
        })
    }

    fn turns_to_trace(&self) -> impl Iterator<Item = Turn> {
        let targets = [Target::Member, Target::Gateway, Target::Control];
        let sides =
            self.ways.sides.keys().rev().flat_map(move |&depth| targets.map(|target| (depth, target)));
        sides.filter_map(|(depth, target)| self.turn(depth, target, self.needs(depth, target)))
    }

    /// The member's probe comes last, so that a route that has changed meanwhile proves nothing.
    fn turn_to_prove(&self) -> Option<Turn> {
        let doubt @ Doubt { depth, .. } = self.doubt()?;
        let has_enough = self.is_steady(doubt) || (depth == self.ways.last && self.is_flooded(depth));
        if !self.cast.is_empty() && has_enough && !(self.wants_proof && self.is_wide()) {
            return None;
        }
        let target = match doubt.answers {
            ..FLOWS => self.ways.reference(depth),
            answers if answers < self.for_a_proof() => Target::Control,
            _ => Target::Member,
        };
        let answered = self.tries(depth, target).answered;
        self.turn(depth, target, if target == Target::Member { 2 } else { answered + 1 })
    }

    /// Adds the depths that a whole audit has yet to try.
    fn add_depths(&mut self) {
        let ways = &mut self.ways;
        for depth in Ttl(2).to(ways.last) {
            ways.sides.entry(depth).or_default();
        }
        let Some((&deepest, [member, ..])) = ways.sides.last_key_value() else { return };
        let goes_on = member.is_known() && !member.has_arrived && (deepest == ways.last || !member.is_mute);
        if goes_on && deepest < Ttl::DEEPEST && ways.end().is_none_or(|end| end > deepest) {
            // Until the hop before the gateway is known, the member's way cannot be said to have missed it.
            if ways.side(ways.last - 1, Target::Gateway).is_none_or(|it| it.is_known())
                && ways.side(ways.last - 1, Target::Member).is_none_or(|it| it.is_known())
            {
                ways.sides.insert(deepest + 1, Default::default());
            }
        }
    }

    /// Works out what is known and what is needed, after any change.
    pub fn review(&mut self) {
        self.most_misses = self.most_misses();
        for (&(depth, target), tries) in self.tries.iter().filter(|it| it.1.misses() >= MOST_TRIES) {
            let other = self.counterpart(depth, target).map(|other| self.tries(depth, other));
            let is_outdone = other.is_some_and(|it| it.answered >= LOPSIDED && it.misses() <= tries.misses());
            let side = &mut self.ways.sides.entry(depth).or_default()[target as usize];
            side.is_mute = tries.answered == 0 && tries.misses() >= self.most_misses;
            side.is_mute_alone = side.is_mute && is_outdone;
        }
        let is_flooded = || self.ways.sides.keys().any(|&depth| self.is_flooded(depth));
        let overshoots = || self.ways.sides.keys().any(|&depth| self.overshoots(depth));
        let differs = || self.is_patient && (self.doubt().is_some() || self.is_lopsided() || overshoots());
        if self.scope == Scope::Whole {
            self.add_depths();
        } else if differs() || self.is_striking() || (self.scope == Scope::UntilFlooded && is_flooded()) {
            self.scope = Scope::Whole;
            return self.review();
        }
        let to_trace = self.turns_to_trace().min_by_key(|it| it.due);
        if to_trace.is_none() && !self.is_patient && self.is_striking() {
            self.is_patient = true;
            return self.review();
        }
        self.is_traced = to_trace.is_none();
        let to_prove = (self.is_traced || !self.is_prompted).then(|| self.turn_to_prove()).flatten();
        self.turn = to_trace.into_iter().chain(to_prove).min_by_key(|it| it.due);
        self.is_grave = !self.is_prompted
            && self.is_wide()
            && self.doubt().is_some_and(|it| it.routers == 1 && it.answers >= GRAVE_DOUBTS);
    }

    /// The turn's probe has left.
    pub fn take(&mut self, now: Instant, turn: Turn) {
        let tries = self.tries_mut(turn.depth, turn.target);
        (tries.sent, tries.away, tries.at) = (tries.sent + 1, tries.away + 1, now);
        if turn.misses > 0 {
            self.tried_at = now;
        }
        self.review();
    }

    /// The turn's router cannot be asked before `until`.
    pub fn put_off(&mut self, turn: Turn, until: Instant) {
        match turn.misses > 0 {
            true => self.tried_at = until,
            false => self.tries_mut(turn.depth, turn.target).at = until,
        }
        self.review();
    }

    pub fn handle(&mut self, depth: Ttl, target: Target, heard: Option<Heard>) {
        let tries = self.tries_mut(depth, target);
        let Some(away) = tries.away.checked_sub(1) else { return };
        (tries.away, tries.answered) = (away, tries.answered + u16::from(heard.is_some()));
        let side = &mut self.ways.sides.entry(depth).or_default()[target as usize];
        side.routers.extend(heard.filter(Heard::expired).map(|heard| (heard.from, heard.rtt)));
        side.has_arrived |= heard.is_some_and(|it| !it.expired());
        // The last router's depth was a guess.
        match heard.filter(|_| target == Target::Gateway && side.routers.len() <= 1) {
            Some(heard) if heard.expired() && depth == self.ways.last && depth < Ttl::DEEPEST => {
                self.ways.last = depth + 1
            }
            Some(heard) if heard.arrived() && side.routers.is_empty() => {
                self.ways.last = self.ways.last.min(depth)
            }
            _ => {}
        }
        self.review();
    }

    /// A new ballot, if one is due. `is_named` says whether another sender's has a mark. Silent hops take long to rule
    /// out, so the stray routers that are already sure go first.
    pub fn take_ballot(&mut self, is_named: impl Fn(&Mark) -> bool) -> Option<Vec<Mark>> {
        let may_be_refuted = self.is_among_branches
            && (!self.is_traced || self.doubt().is_some_and(|it| !self.is_steady(it) && self.turn.is_some()));
        if self.scope != Scope::Whole || !self.is_patient || may_be_refuted {
            return None;
        }
        let strays = self.ways.strays().filter(|it| self.is_traced || self.ways.is_known_around(it.0));
        let missed = self.ways.missed().take(if self.is_traced { MOST_MISSED } else { 0 });
        let marks: Vec<_> = strays.map(|it| it.1).chain(missed).chain(self.nameless_mark()).collect();
        let is_due = marks != self.cast
            && (!self.cast.is_empty()
                || self.leads()
                || marks.iter().any(is_named)
                || self.proof().is_some());
        is_due.then(|| {
            self.cast = marks.clone();
            self.review();
            marks
        })
    }

    /// A router has an address for each way into it, so a liar can pick one that few senders know by the same name.
    /// This mark says only that many probes for the subnet have all missed some router.
    fn nameless_mark(&self) -> Option<Mark> {
        let parting = self.doubt().filter(|&it| self.is_steady(it))?.parting;
        Some(Mark { router: Ipv4Addr::UNSPECIFIED, is_on_members_way: true, parting })
    }

    /// Whether what it has seen is worth the auditors' probes, with no other sender's word.
    fn leads(&self) -> bool {
        let is_beyond = |(depth, mark): (Ttl, Mark)| mark.parting == Parting::Above && self.overshoots(depth);
        !self.is_prompted && (self.is_striking() || self.is_lopsided() || self.ways.strays().any(is_beyond))
    }

    /// Whether the member's probe at `depth` has met a router far beyond the gateway, which no branch could pass.
    fn overshoots(&self, depth: Ttl) -> bool {
        let met = self.ways.side(depth, Target::Member).and_then(|side| side.routers.first());
        met.zip(self.gateway_rtt)
            .is_some_and(|(met, rtt)| met.1 > rtt + self.slack + Micros(rtt.0 / WIDEST_PART))
    }

    pub fn proof(&self) -> Option<Parting> {
        let doubt = self
            .doubt()
            .filter(|it| it.routers == 1 && it.answers >= self.for_a_proof() && self.is_wide())?;
        (self.tries(doubt.depth, Target::Member).answered >= 2).then_some(doubt.parting)
    }

    /// If it has ended for want of patience: whether any probe was answered, which may be a flood's doing.
    pub fn silence(&self) -> Option<bool> {
        let tries = || self.tries.values();
        (!self.is_patient && tries().any(|it| it.answered == 0 && it.misses() >= self.most_misses))
            .then(|| tries().any(|it| it.answered > 0))
    }

    /// Whether it has compared the last router, and found no difference.
    pub fn clears(&self) -> bool {
        let has_compared = self.ways.sides.get(&self.ways.last).is_some_and(|it| it[0].first().is_some());
        has_compared && self.silence().is_none() && self.ways.strays().next().is_none()
    }
}

#[cfg(test)]
mod tests;
