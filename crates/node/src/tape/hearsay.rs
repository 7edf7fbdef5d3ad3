//! What other nodes last said about their releases and their clerks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use evencast_clerk::Input as ToClerk;
use evencast_tape::Bench;
use evencast_types::{Committee, Instant, NodeId, Roster};

/// A starved clerk says so once for each claim of reach, and this outlasts the wait for the next.
const STARVED_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Hearsay {
    /// The members that take the blocks of short-handed clerks, and those that refuse them.
    taking: BTreeSet<NodeId>,
    refusing: BTreeSet<NodeId>,
    /// Those that have said, as clerks, that all take them.
    vouching: BTreeSet<NodeId>,
    starved_at: BTreeMap<NodeId, Instant>,
}

impl Hearsay {
    pub fn handle_release(&mut self, member: NodeId, takes_short_handed: bool, vouches: bool) {
        if vouches {
            self.vouching.insert(member);
        } else {
            self.vouching.remove(&member);
        }
        if takes_short_handed {
            self.refusing.remove(&member);
            self.taking.insert(member);
        } else {
            self.refusing.insert(member);
        }
    }

    /// None if nobody refuses, but a clerk in office has yet to say, and no third of a committee vouches in its place.
    pub fn may_go_short_handed(&self, roster: &Roster, bench: &[NodeId]) -> Option<ToClerk> {
        if self.refusing.iter().any(|&id| roster.member(id).is_some()) {
            return Some(ToClerk::MayGoShortHanded(false));
        }
        if bench.iter().all(|id| self.taking.contains(id)) {
            return Some(ToClerk::MayGoShortHanded(true));
        }
        let vouches = |it: &Committee| {
            3 * it.clerks.iter().filter(|it| self.vouching.contains(&it.id)).count() >= it.clerks.len()
        };
        roster.committees().iter().any(vouches).then_some(ToClerk::OthersMayGoShortHanded)
    }

    pub fn handle_starved(&mut self, now: Instant, clerk: NodeId) {
        self.starved_at.insert(clerk, now);
    }

    /// Whether so many clerks say so that one of them is honest.
    pub fn is_starved(&self, now: Instant, bench: &Bench) -> bool {
        let said_at = bench.ids().filter_map(|id| self.starved_at.get(&id));
        said_at.filter(|&&at| now < at + STARVED_FOR).count() >= bench.third()
    }
}
