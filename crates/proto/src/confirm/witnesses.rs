//! A publisher's witnesses: the peers whose disks confirm its orders, and whom it asks after a start.

use std::ops::Range;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, Sequence, WallTime};
use rand::Rng;

use crate::confirm::attendance::Attendance;
use crate::confirm::ceiling::highest_to_clear;
use crate::confirm::jury::{print_of, witnesses_of};
use crate::context::{Context, quorum};
use crate::wire::{Frame, Recovered};

/// The most orders that a publisher has out without confirmation.
pub const MAX_UNCONFIRMED: u64 = 1 << 18;
/// How far an opening jumps past every number known to be used or promised. It also clears the numbers that a lost
/// disk took with it.
pub(crate) const OPENING_JUMP: u64 = 2 * MAX_UNCONFIRMED;
const DOUBTFUL_STEP: u64 = 1 << 28;
const HIGHEST_GUESS: Sequence = Sequence(Sequence::LIMIT.0 / 2);
const RECOVER_EVERY: Duration = Duration::from_millis(350);
/// How long after a quorum the other witnesses get. They may hold unconfirmed orders worth keeping.
const STRAGGLER_GRACE: Duration = Duration::from_millis(400);
/// Strays that differ are passed over only after this long, in which any that can be fetched is.
const STRAYS_GRACE: Duration = Duration::from_secs(5);
/// Longer than the farthest round trip and a witness's sync. Solicits then come farther and farther
/// apart, because a witness that is only slow is made slower by it.
const SOLICIT_AFTER: Duration = Duration::from_millis(400);
/// Also the longest time between solicits.
const STALLED_AFTER: Duration = Duration::from_millis(1500);
/// A witness can lose its disk unseen, so an acknowledgement counts for only this long. Solicits renew it before then.
const ACK_LIFE: Duration = Duration::from_secs(2);
const RENEW_AFTER: Duration = ACK_LIFE.saturating_sub(STALLED_AFTER);
/// Witnesses that were only slow have acknowledged by the shorter of these. The longer makes up for a loss.
const SETTLE_AFTER: [Duration; 2] = [Duration::from_secs(1), Duration::from_millis(50)];

#[derive(Default)]
struct Witness {
    id: NodeId,
    /// The part of the chain that it has taken without a hole.
    acked: Range<Sequence>,
    acked_at: Instant,
    /// The print of this node's witnesses by its roster then.
    jury: u32,
    answer: Option<Recovered>,
}

/// Every start is taken to be from an old disk, since a node cannot tell that it is not.
struct Recovery {
    proposal: Sequence,
    since: Instant,
    quorum_since: Option<Instant>,
}

pub(crate) struct Witnesses {
    /// In order of id.
    all: Vec<Witness>,
    /// These witnesses, and then all that this node has had since its start, each with their print. A witness that names
    /// any other may have a newer roster, under which the next start would ask others.
    juries: Vec<(u32, Vec<NodeId>)>,
    recovery: Option<Recovery>,
    /// Acknowledgements count from here on. A lower one may be of a tail that this epoch passed over.
    opening: Sequence,
    /// Where the chain ended when this epoch opened.
    inherited: Sequence,
    /// When to ask the witnesses to settle this epoch's opening, the latest first. None until it is confirmed.
    settle_at: Option<Vec<Instant>>,
    /// The end of that opening, once it has been sent.
    opening_end: Option<Sequence>,
    pub attendance: Attendance,
    confirmed: Sequence,
    /// Since when a batch that has been sent has gone without any progress in confirmation.
    waiting_since: Option<Instant>,
    is_stalled: bool,
    /// Where the unconfirmed batches begin that the log has kept from before this start.
    kept_from: Option<Sequence>,
    next_request: Instant,
}

impl Witnesses {
    pub fn new(now: Instant) -> Self {
        let recovery = Some(Recovery { proposal: Sequence::ZERO, since: now, quorum_since: None });
        Self {
            all: Vec::new(),
            juries: Vec::new(),
            recovery,
            opening: Sequence::MAX,
            inherited: Sequence::ZERO,
            settle_at: None,
            opening_end: None,
            attendance: Attendance::default(),
            confirmed: Sequence::ZERO,
            waiting_since: None,
            is_stalled: false,
            kept_from: None,
            next_request: now,
        }
    }

    pub fn follow_roster(&mut self, now: Instant, context: &mut Context, head: Sequence) {
        let ids = witnesses_of(&context.roster, context.me);
        self.attendance.follow_roster();
        let jury = print_of(&ids);
        self.juries.retain(|(earlier, _)| *earlier != jury);
        self.juries.insert(0, (jury, ids.clone()));
        let solicit = Frame::Solicit { end: self.current(head) };
        self.all.retain(|witness| ids.binary_search(&witness.id).is_ok());
        for (place, id) in ids.into_iter().enumerate() {
            if self.all.get(place).is_none_or(|witness| witness.id != id) {
                self.all.insert(place, Witness { id, ..Witness::default() });
                context.send(id, &solicit);
            }
        }
        if self.recovery.is_none() {
            self.handle_released(now, head);
        }
    }

    /// The peer may have started again, on another disk.
    pub fn handle_session(&mut self, context: &mut Context, peer: NodeId, head: Sequence) {
        let (end, to_settle) = (self.current(head), self.opening_end.filter(|_| self.is_in_doubt()));
        if let Some(witness) = self.get_mut(peer) {
            witness.acked = Range::default();
            context.send(peer, &Frame::Solicit { end });
            to_settle.into_iter().for_each(|end| context.send(peer, &Frame::Settle { end }));
        }
    }

    /// What a witness may be asked to stand by. Before this epoch's opening, the head may be a stray.
    fn current(&self, head: Sequence) -> Sequence {
        if head >= self.opening { head } else { Sequence::ZERO }
    }

    /// A witness that has neither attested to this start nor acknowledged its opening may hold a stray. The others are
    /// then asked to settle the opening, while those that confirmed it are still there to say so.
    pub fn ask_to_settle(&mut self, now: Instant, context: &mut Context) {
        let Some(end) = self.opening_end.filter(|_| self.confirmed >= self.opening) else { return };
        let times = self
            .settle_at
            .get_or_insert_with(|| SETTLE_AFTER.map(|wait| now + wait + context.slowness()).into());
        if times.pop_if(|at| *at <= now).is_some() && self.is_in_doubt() {
            context.send_to_all(self.all.iter().map(|witness| witness.id), &Frame::Settle { end });
        }
    }

    fn is_in_doubt(&self) -> bool {
        !self.all.iter().all(|it| it.acked.end >= self.opening || it.attests(self.opening, self.inherited))
    }

    /// There is `cause` if some peer has lately been silent.
    pub fn call_the_roll(&mut self, now: Instant, context: &mut Context, cause: bool) {
        if self.waiting_since.is_none() {
            self.attendance.review(now, context, self.all.iter().map(|witness| witness.id), cause);
        }
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn contains(&self, id: NodeId) -> bool {
        self.all.binary_search_by_key(&id, |witness| witness.id).is_ok()
    }

    fn get_mut(&mut self, id: NodeId) -> Option<&mut Witness> {
        let place = self.all.binary_search_by_key(&id, |witness| witness.id).ok()?;
        Some(&mut self.all[place])
    }

    pub fn confirmed(&self) -> Sequence {
        self.confirmed
    }

    /// This epoch's opening confirms all before it, so witnesses must have taken what was still unconfirmed at the start.
    /// `kept_from` says where that begins.
    pub fn review_holes(&mut self, now: Instant, kept_from: impl FnOnce() -> Sequence) {
        let is_due = self.kept_from.is_none() || now >= self.next_request;
        if self.recovery.is_none() && self.confirmed < self.inherited && is_due {
            self.kept_from = Some(kept_from().min(self.inherited));
        }
    }

    /// A witness that has given up a hole past this has no say, until it has fetched what was in it after all.
    fn unconfirmed_from(&self) -> Sequence {
        self.confirmed.max(self.kept_from.unwrap_or_default())
    }

    /// The end of this epoch's opening, once witnesses have confirmed it.
    pub fn settled(&self) -> Option<Sequence> {
        self.opening_end.filter(|&end| self.confirmed >= end && !self.all.is_empty())
    }

    pub fn is_confirming(&self) -> bool {
        !self.attendance.is_short && (self.waiting_since.is_none() || !self.is_stalled)
    }

    pub fn timeout(&self) -> Instant {
        self.settle_at.iter().flatten().copied().fold(self.next_request, Instant::min)
    }

    /// `head` is the end of this node's own chain as far as it has been handed over, and `signed`
    /// the end of all that it knows it signed before this start.
    pub fn handle_timeout(&mut self, now: Now, context: &mut Context, head: Sequence, signed: Sequence) {
        self.ask_to_settle(now.mono, context);
        if now.mono < self.next_request {
            return;
        }
        let Some(recovery) = &mut self.recovery else {
            let waited = self.waiting_since.map(|since| now.mono - since);
            self.is_stalled = waited >= Some(STALLED_AFTER);
            self.next_request = waited.map_or(Instant::NEVER, |waited| match self.is_stalled {
                true => now.mono + STALLED_AFTER,
                false => now.mono + waited.min(STALLED_AFTER - waited),
            });
            // A slow venue is asked no sooner than it can have answered.
            let allowance = 2 * context.slowness() + context.rest_after(self.all.len()) / 2;
            let is_due = waited >= Some((SOLICIT_AFTER + allowance).min(STALLED_AFTER));
            let is_behind = |it: &Witness| it.acked.end < head || now.mono >= it.acked_at + RENEW_AFTER;
            let behind = self.all.iter().filter(|witness| is_due && is_behind(witness));
            let after = self.unconfirmed_from();
            let with_gaps = self.all.iter().filter(|witness| is_due && witness.acked.start > after);
            context.send_to_all(with_gaps.map(|witness| witness.id), &Frame::Refill { after });
            let solicit = Frame::Solicit { end: self.current(head) };
            return context.send_to_all(behind.map(|witness| witness.id), &solicit);
        };
        self.next_request = now.mono + RECOVER_EVERY;

        // Its own unfinished starts lie a little above all that it, or a thief, can have signed.
        let most = highest_to_clear(&context.roster, context.me).max(signed) + DOUBTFUL_STEP;
        let promised =
            highest_promise(&self.all, recovery.proposal, head, now.mono >= recovery.since + STRAYS_GRACE)
                .min(most);
        let floor = (signed.max(promised) + OPENING_JUMP).max(better_guess(&self.all, recovery, now.mono));
        if recovery.proposal < floor {
            // The lot tells apart two starts that know the same, so that one promise cannot serve both.
            let lot = context.rng.random_range(0..OPENING_JUMP / 4);
            let proposal = floor.max(number_at(now.wall)).max(recovery.proposal + OPENING_JUMP) + lot;
            *recovery = Recovery { proposal, since: now.mono, quorum_since: None };
            self.all.iter_mut().for_each(|witness| witness.answer = None);
        }
        let proposal = recovery.proposal;
        let pending = self.all.iter().filter(|witness| !witness.attests(proposal, head));
        context.send_to_all(pending.map(|witness| witness.id), &Frame::Recover { proposal, head });
    }

    /// False if the answer is not to the question now asked.
    pub fn handle_recovered(&mut self, from: NodeId, answer: Recovered) -> bool {
        let is_current = self.recovery.as_ref().map_or(self.opening, |it| it.proposal) == answer.proposal;
        self.get_mut(from).filter(|_| is_current).map(|witness| witness.answer = Some(answer)).is_some()
    }

    /// Where the chain ends at the middle one of the witnesses that have answered this start.
    pub fn usual_head(&self) -> Sequence {
        let mut heads: Vec<_> = self.all.iter().filter_map(|witness| Some(witness.answer?.head)).collect();
        heads.sort_unstable();
        heads.get(heads.len() / 2).copied().unwrap_or(Sequence::MAX)
    }

    /// Returns the first sequence number of this epoch, once a quorum has promised it and has nothing
    /// past `head`. That quorum meets every quorum that ever confirmed an order.
    pub fn finish_recovery(&mut self, now: Instant, head: Sequence, signed: Sequence) -> Option<Sequence> {
        let recovery =
            self.recovery.as_mut().filter(|recovery| recovery.proposal >= signed + OPENING_JUMP)?;
        let attesting = self.all.iter().filter(|witness| witness.attests(recovery.proposal, head)).count();
        let outvoted = if now < recovery.since + STRAYS_GRACE {
            0
        } else {
            off_the_largest_branch(&self.all, recovery.proposal, head)
        };
        if attesting + outvoted < quorum(self.all.len())
            || better_guess(&self.all, recovery, now) > recovery.proposal
        {
            return None;
        }
        if attesting < self.all.len() && now < *recovery.quorum_since.get_or_insert(now) + STRAGGLER_GRACE {
            return None;
        }
        (self.opening, self.inherited) = (recovery.proposal, head);
        (self.recovery, self.next_request) = (None, Instant::NEVER);
        Some(self.opening)
    }

    pub fn handle_ack(
        &mut self,
        now: Instant,
        from: NodeId,
        (acked, jury): (Range<Sequence>, u32),
        head: Sequence,
        sent: Sequence,
    ) {
        let end = acked.end;
        let counts = (self.opening..=sent).contains(&end);
        let is_news = |it: &Witness| end >= it.acked.end || now >= it.acked_at + ACK_LIFE;
        if let Some(witness) = self.get_mut(from).filter(|witness| counts && is_news(witness)) {
            (witness.acked, witness.acked_at, witness.jury) = (acked, now, jury);
            self.tally(now, head, end > self.confirmed);
        }
    }

    /// This node's own chain has reached `head`.
    pub fn handle_released(&mut self, now: Instant, head: Sequence) {
        self.opening_end = self.opening_end.or((head >= self.opening).then_some(head));
        if self.all.is_empty() {
            self.confirmed = head;
        }
        self.tally(now, head, true);
    }

    fn tally(&mut self, now: Instant, head: Sequence, recount: bool) {
        let needed = quorum(self.all.len());
        let next = self.unconfirmed_from();
        let holds = |it: &&Witness| {
            it.acked.end > self.confirmed && it.acked.start <= next && now < it.acked_at + ACK_LIFE
        };
        // The venue may have gone back to earlier witnesses. So one that names them counts only as far as a quorum of
        // those holds the chain.
        let is_named = |(print, _): &&(u32, _)| recount && self.all.iter().any(|it| it.jury == *print);
        let reach_of = |(print, ids): &(u32, Vec<NodeId>)| {
            let theirs = self.all.iter().filter(holds).filter(|it| ids.binary_search(&it.id).is_ok());
            let mut ends: Vec<_> = theirs.map(|it| it.acked.end).collect();
            ends.sort_unstable_by(|a, b| b.cmp(a));
            Some((*print, *ends.get(quorum(ids.len()).saturating_sub(1))?))
        };
        let earlier: Vec<_> = self.juries.iter().skip(1).filter(is_named).filter_map(reach_of).collect();
        let reach = |it: &Witness| match earlier.iter().find(|(print, _)| *print == it.jury) {
            Some(&(_, reach)) => Some(reach.min(it.acked.end)),
            None => (it.jury == self.juries[0].0).then_some(it.acked.end),
        };
        let ahead = || self.all.iter().filter(holds).filter_map(reach);
        if recount && needed > 0 && ahead().count() >= needed {
            let mut acks: Vec<_> = ahead().collect();
            self.confirmed = *acks.select_nth_unstable_by(needed - 1, |a, b| b.cmp(a)).1;
            self.waiting_since = None;
            self.attendance.handle_quorum(now);
        }
        if self.confirmed >= head {
            (self.waiting_since, self.next_request) = (None, Instant::NEVER);
        } else if self.waiting_since.is_none() {
            (self.waiting_since, self.next_request) = (Some(now), now + SOLICIT_AFTER);
            self.is_stalled = false;
        }
    }
}

/// A first guess at a number that is above all earlier ones. The promises decide, so a wrong clock only costs time.
pub(crate) fn number_at(now: WallTime) -> Sequence {
    Sequence(now.as_nanos() / 1000).min(HIGHEST_GUESS)
}

/// What the clocks of most witnesses suggest, if the proposal came from a slower one, or else zero. It keeps numbers
/// rising when so many disks are lost that no promise is left.
fn better_guess(witnesses: &[Witness], recovery: &Recovery, now: Instant) -> Sequence {
    let mut guesses: Vec<_> = witnesses.iter().filter_map(|witness| Some(witness.answer?.guess)).collect();
    guesses.sort_unstable_by(|a, b| b.cmp(a));
    let expected = recovery.proposal + (now - recovery.since).as_micros() as u64 + OPENING_JUMP;
    let guess = guesses.get(witnesses.len() / 2).map(|&guess| guess.min(HIGHEST_GUESS));
    guess.filter(|&guess| guess > expected).unwrap_or(Sequence::ZERO)
}

/// Of the witnesses that hold batches past `head`, how many do not hold the branch that most of them do. With
/// those that hold nothing they can show that no branch was ever confirmed, though none can be fetched.
fn off_the_largest_branch(witnesses: &[Witness], proposal: Sequence, head: Sequence) -> usize {
    let answers = witnesses.iter().filter_map(|witness| witness.answer);
    let ahead = answers.filter(|it| {
        it.promised == proposal && it.head > head && it.after == head && it.next != Sequence::ZERO
    });
    let mut branches: Vec<_> = ahead.map(|it| it.next).collect();
    branches.sort_unstable();
    branches.len() - branches.chunk_by(PartialEq::eq).map(<[_]>::len).max().unwrap_or(0)
}

/// The promise that a new proposal must clear, or zero if `proposal` can still win a quorum.
fn highest_promise(witnesses: &[Witness], proposal: Sequence, head: Sequence, has_waited: bool) -> Sequence {
    let answers = witnesses.iter().filter_map(|witness| witness.answer);
    let mut others: Vec<_> = answers.map(|it| it.promised).filter(|&it| it != proposal).collect();
    others.sort_unstable_by(|a, b| b.cmp(a));
    // One that names batches which never come is no more use than one that is silent.
    let is_of_no_use = |it: &&Witness| it.answer.is_none_or(|it| it.promised == proposal && it.head > head);
    let silent = witnesses.iter().filter(is_of_no_use).count();
    let unanswered = witnesses.iter().filter(|it| it.answer.is_none()).count();
    let third = witnesses.len() / 3;
    match (others.get(third), others.last()) {
        (Some(&promised), _) => promised,
        // These few may all be liars, who must not be able to use up the numbers, so they
        // count only when no quorum has come without them, and one can with them.
        (None, Some(&promised)) if has_waited && unanswered <= third && others.len() + silent > third => {
            promised.min(proposal + DOUBTFUL_STEP)
        }
        _ => Sequence::ZERO,
    }
}

impl Witness {
    fn attests(&self, proposal: Sequence, head: Sequence) -> bool {
        self.answer.is_some_and(|answer| answer.promised == proposal && answer.head <= head)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proposal_is_raised_once_outbid_witnesses_and_those_ahead_are_over_a_third() {
        let promise = |answers: [(u64, u64); 6]| {
            let witness = |(promised, head)| Witness {
                answer: Some(Recovered {
                    proposal: Sequence(50),
                    head: Sequence(head),
                    promised: Sequence(promised),
                    after: Sequence(7),
                    next: Sequence::ZERO,
                    guess: Sequence::ZERO,
                }),
                ..Witness::default()
            };
            highest_promise(&answers.map(witness), Sequence(50), Sequence(7), true)
        };
        assert_eq!(promise([(50, 7), (50, 7), (50, 7), (50, 7), (90, 7), (90, 7)]), Sequence::ZERO);
        assert_eq!(promise([(50, 7), (50, 7), (50, 7), (50, 8), (90, 7), (90, 7)]), Sequence(90));
    }
}
