//! The unlisted members of one /24, what their watchers have said, and where that leaves each of them.

use std::net::Ipv4Addr;

use evencast_distance::listed::watch::lot::watchers;
use evencast_distance::{Micros, Ttl};
use evencast_types::{Instant, NodeId, Roster};

use super::count::{Count, Finding, Seats};
use super::poll::{Poll, Rules};
use crate::note::Word;
use crate::survey::{Outcome, could_share_a_link};
use crate::{Claim, Proof};

pub(super) fn lot_of(address: Ipv4Addr) -> Ipv4Addr {
    Ipv4Addr::from_bits(address.to_bits() & !0xff)
}

/// Those who survey an unlisted member at `address`, in the order of their turns.
pub fn watchers_of(roster: &Roster, address: Ipv4Addr) -> Vec<NodeId> {
    watchers(roster, lot_of(address))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Stage {
    /// More watchers are to survey it.
    #[default]
    Open,
    /// Silent hops have cut its watchers short, and they press on.
    Hidden,
    /// Its watchers are down, or on its own link, so each sender surveys it alone.
    Unwatched,
    Settled,
}

pub(super) struct Ward {
    pub id: NodeId,
    pub address: Ipv4Addr,
    pub stage: Stage,
    /// When its watchers' turns began.
    pub opened_at: Instant,
    pub finding: Option<Finding>,
    /// That finding stands in until its watchers have made a better one.
    pub is_provisional: bool,
    /// While it is hidden: whether its anchor has been found, and only has to be shown prompt.
    pub has_anchor: bool,
    /// The watchers who have yet to press on for the next step, and those who need not or have done so.
    pub cut_short: Seats,
    pub done: Seats,
    /// Those who are a step behind.
    pub reserves: Seats,
    /// Its first finding has yet to become a site.
    pub is_unlisted_news: bool,
    /// What the tracker credited it after this node's last survey.
    pub credit_us: Option<u64>,
    /// Of this node's own survey, if that has met a gap.
    pub outcome: Option<Box<Outcome>>,
    /// How many probes each of its watchers could have sent through the silence by now.
    pub pressed_for: f64,
    /// Some watcher has got through.
    pub has_leaked: bool,
    /// Of its gateway, from here.
    pub depth: Option<Ttl>,
    /// Another member lacks its finding.
    pub is_wanted: bool,
    /// When this node is to survey it again, and when it last did.
    pub review_at: Instant,
    pub surveyed_at: Instant,
}

#[derive(Default)]
pub(super) struct Lot {
    pub watchers: Vec<NodeId>,
    pub own_seat: Option<usize>,
    /// From 0 to 1. It spreads the surveys that would begin together.
    pub luck: f64,
    /// In order of address.
    pub wards: Vec<Ward>,
    /// This node's own are among them, whether or not it is a watcher.
    pub words: Vec<(NodeId, Word)>,
    pub has_news: bool,
}

impl Ward {
    pub fn new(id: NodeId, address: Ipv4Addr, now: Instant) -> Self {
        Self {
            id,
            address,
            stage: Stage::Open,
            opened_at: now,
            finding: None,
            is_provisional: false,
            has_anchor: false,
            outcome: None,
            pressed_for: 0.0,
            cut_short: 0,
            done: 0,
            has_leaked: false,
            reserves: 0,
            is_unlisted_news: false,
            credit_us: None,
            depth: None,
            is_wanted: false,
            review_at: Instant::NEVER,
            surveyed_at: now,
        }
    }

    /// True if senders are to go by something new.
    fn take(&mut self, mut new: Finding, is_provisional: bool) -> bool {
        if let Some(old) = &self.finding {
            // A flood cannot undo a proof. If the route to a blind address changes, the tracker's watchers see that.
            let is_weaker = is_provisional || (old.proof.blind().is_some() && new.proof.blind().is_none());
            if is_weaker && !self.is_provisional && old.proof != Proof::Nothing {
                return false;
            }
            // The tracker starts afresh on a site whose facts change.
            if (old.rise - new.rise).abs() < Micros::NOISE {
                new.rise = old.rise;
            }
        }
        self.is_provisional = is_provisional;
        self.is_unlisted_news |= self.finding.is_none();
        self.finding.replace(new) != self.finding
    }
}

impl Lot {
    /// A word replaces its author's earlier ones on the same members, which bounds the list.
    pub fn file(&mut self, author: NodeId, mut word: Word) {
        word.claim.beacon.take_if(|_| word.claim.proof == Proof::OnLink);
        let first = self.wards.iter().find(|it| word.covers(it.address));
        let Some(word) = first.map(|it| Word { first: it.address, ..word }) else { return };
        if !self.words.contains(&(author, word)) {
            self.words.retain(|it| it.0 != author || !word.covers(it.1.first));
            self.words.reserve_exact(1);
            self.words.push((author, word));
            self.has_news = true;
        }
    }

    /// How many of its wards come before those that wait for a hidden one, whose survey will probably cover them.
    /// It may be a liar, so they wait only for one whose turns began `since`.
    pub fn unblocked(&self, since: Instant) -> usize {
        let hidden = self
            .wards
            .iter()
            .position(|it| it.stage == Stage::Hidden && it.finding.is_none() && it.opened_at >= since);
        hidden.map_or(self.wards.len(), |nth| nth + 1)
    }

    pub fn claim(&self, author: NodeId, address: Ipv4Addr) -> Option<&Claim> {
        claim_in(&self.words, author, address)
    }

    /// Counts the words on each ward. One that is `overdue` waits for no more. True if any finding has changed.
    pub fn recount(&mut self, rules: &Rules, is_overdue: impl Fn(&Ward) -> bool) -> bool {
        let (has_news, mut has_changed) = (std::mem::take(&mut self.has_news), false);
        for ward in &mut self.wards {
            let is_overdue = is_overdue(ward);
            if !has_news && !(ward.stage == Stage::Open && is_overdue) {
                continue;
            }
            let claim = |id| claim_in(&self.words, id, ward.address);
            let claims = (0..).zip(&self.watchers).filter_map(|(seat, &id)| Some((seat, claim(id)?)));
            let all = Count { claims: claims.collect(), quorum: rules.quorum };
            let poll = Poll { all, own: claim(rules.me), seats: self.watchers.len(), is_overdue, rules };
            if let Some(mut finding) = poll.judge(ward) {
                finding.hints.end.take_if(|it| !could_share_a_link(it.address, ward.address));
                // Colluders have named it, and the member could play a route that seems to lead there.
                finding.anchors.retain(|it| finding.is_close || lot_of(*it) != lot_of(ward.address));
                has_changed |= ward.take(finding, ward.stage != Stage::Settled);
            }
        }
        has_changed
    }
}

fn claim_in(words: &[(NodeId, Word)], author: NodeId, address: Ipv4Addr) -> Option<&Claim> {
    words.iter().rfind(|it| it.0 == author && it.1.covers(address)).map(|it| &it.1.claim)
}
