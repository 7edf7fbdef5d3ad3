//! Whether this node's roster is the venue's. A new or old disk may hold an old one.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Roster};

use crate::context::Context;
use crate::session::seal::first_word;
use crate::wire::RosterPrint;

/// With 15% lying, a third of so many peers lie once in 10,000 times.
const COMPARED: usize = 64;
/// What a peer said no longer counts once it has left a ping unanswered for this long.
const SILENCE: Duration = Duration::from_secs(2);
/// Members that this node has not heard of ping or greet it more often than this.
const LISTEN: Duration = Duration::from_secs(5);
const STRANGERS_COUNT_FOR: Duration = Duration::from_secs(30);

struct PeerRoster {
    peer: NodeId,
    print: RosterPrint,
    unanswered_since: Option<Instant>,
}

pub(crate) struct RosterCheck {
    /// Of the last peers to answer.
    answers: VecDeque<PeerRoster>,
    listens_until: Instant,
    /// When a datagram last named a sender that was never a member. It may be forged, so it is seldom heeded.
    stranger_at: Option<Instant>,
    /// The number of the last roster whose signatures this node has seen.
    pub signed: u32,
    /// How many of the answers differed in any way, at the last ping.
    others: usize,
}

impl RosterCheck {
    pub fn new(now: Instant) -> Self {
        Self {
            answers: VecDeque::new(),
            listens_until: now + LISTEN,
            stranger_at: None,
            signed: 0,
            others: 0,
        }
    }

    /// What peers said before tells nothing of the roster that this node has just taken up.
    pub fn follow_roster(&mut self, context: &mut Context) {
        let (members, terms) = prints(&context.roster);
        context.roster_print = RosterPrint { members, terms, ..context.roster_print };
        self.answers.clear();
        (self.stranger_at, self.others) = (None, 0);
    }

    pub fn handle_ping(&mut self, now: Instant, peer: NodeId) {
        let asked = self.answers.iter_mut().find(|answer| answer.peer == peer);
        asked.into_iter().for_each(|answer| _ = answer.unanswered_since.get_or_insert(now));
    }

    pub fn handle_pong(&mut self, peer: NodeId, print: RosterPrint) {
        self.answers.retain(|answer| answer.peer != peer);
        self.answers.truncate(COMPARED - 1);
        self.answers.push_front(PeerRoster { peer, print, unanswered_since: None });
    }

    pub fn handle_sender(&mut self, now: Instant, context: &Context, from: NodeId) {
        let roster = &context.roster;
        if self.listens(context) && roster.member(from).is_none() && !roster.retired_ids().contains(&from) {
            self.stranger_at = Some(now);
        }
    }

    /// Everything that arrived by `read` has been read.
    pub fn review(&mut self, read: Instant, context: &Context) {
        self.answers.retain(|answer| answer.unanswered_since.is_none_or(|since| read < since + SILENCE));
        self.stranger_at.take_if(|at| read >= *at + STRANGERS_COUNT_FOR);
        self.others = self.answers.iter().filter(|it| it.print.terms != context.roster_print.terms).count();
    }

    /// A member that is alone has nobody to ask whether its disk is an old copy, so it listens for members that joined
    /// later. A venue with no signers has had only one roster.
    fn listens(&self, context: &Context) -> bool {
        context.peer_count() == 0 && context.roster.has_signers()
    }

    /// Anybody can forge a stranger. So once a node has started, it takes the signers' signatures to stop it.
    pub fn hears_strangers(&self, context: &Context) -> bool {
        let is_starting = !context.roster_print.is_sure;
        (self.signed > context.roster.number() || self.stranger_at.is_some() && is_starting)
            && self.listens(context)
    }

    /// Whether a starting node has listened for long enough, and heard no stranger.
    pub fn passes(&self, now: Instant, context: &Context) -> bool {
        !(self.listens(context) && (now < self.listens_until || self.stranger_at.is_some()))
    }

    /// Whether a third of its peers hold a roster that differs in any way.
    pub fn differs(&self, context: &Context) -> bool {
        (self.others > 0 && 3 * self.others >= context.peer_count().min(COMPARED))
            || self.hears_strangers(context)
    }
}

fn prints(roster: &Roster) -> (u32, u32) {
    let mut hasher = blake3::Hasher::new_keyed(roster.seed());
    for member in roster.members() {
        hasher.update(&member.id.0.to_le_bytes());
        for key in &member.keys {
            hasher.update(&key.0);
        }
    }
    roster.clerks().iter().for_each(|id| _ = hasher.update(&id.0.to_le_bytes()));
    let members = first_word(&hasher.finalize()) as u32;
    let addresses: Vec<_> = roster.members().map(|member| member.address).collect();
    let mut sites: Vec<_> = roster.prefixes().iter().collect();
    sites.sort_by_key(|note| note.prefix);
    let terms = (roster.number(), roster.rules(), roster.tape(), addresses, sites);
    hasher.update(&postcard::to_allocvec(&terms).expect("a roster is plain data"));
    (members, first_word(&hasher.finalize()) as u32)
}
