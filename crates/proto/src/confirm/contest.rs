//! An opening that would withdraw orders is followed only if the publisher's witnesses let it.
//!
//! An honest publisher opens an epoch only once two thirds of them have said that they hold nothing newer. So
//! they consent. A confirmed order has been acknowledged by two thirds, and too many of those object.
//!
//! Those that consented may have stopped or left by the time that a holder of a stray asks. It is then enough that a
//! third say the opening is [settled](super::review), since one of them is honest and has counted for itself.

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, Sequence};

use crate::confirm::jury::{believable, decisive, witnesses_of};
use crate::context::Context;
use crate::crypto::Suite;
use crate::store::Store;
use crate::stream::Streams;
use crate::wire::batch::Receipt;
use crate::wire::{Frame, Stance};

const ASK_EVERY: Duration = Duration::from_millis(400);
/// A refused opening is put to the witnesses again, ever more rarely, since they may have changed.
const LONGEST_PAUSE: Duration = Duration::from_secs(120);
const ROUNDS_BEFORE_RECOUNT: u32 = 16;

#[derive(Default)]
struct Contest {
    /// The end of the opening.
    end: Sequence,
    /// Those that have not consented, and whether each has objected since it was last asked.
    pending: BTreeMap<NodeId, bool>,
    /// How many more must consent.
    needed: usize,
    /// How many more must say that it is settled, which does as well.
    short_of_settled: usize,
    /// The witnesses that have not said so.
    unsettled: Vec<NodeId>,
    pause: Duration,
    rounds: u32,
    due: Instant,
}

#[derive(Default)]
pub(crate) struct Contests {
    all: BTreeMap<NodeId, Contest>,
    next: Option<Instant>,
}

impl Contests {
    /// A publisher's further openings wait their turn, so that it cannot make this node ask without pause.
    pub fn open(&mut self, now: Instant, publisher: NodeId) {
        let contest = self.all.entry(publisher).or_insert(Contest { due: now, ..Contest::default() });
        contest.due = contest.due.min(now + 2 * ASK_EVERY);
        self.next = Some(self.next.map_or(contest.due, |next| next.min(contest.due)));
    }

    pub fn timeout(&self) -> Instant {
        self.next.unwrap_or(Instant::NEVER)
    }

    /// Returns the openings on which this node, as one of the witnesses, must answer itself.
    pub fn handle_timeout<L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &mut Streams<L>,
    ) -> Vec<Receipt> {
        let mut own = Vec::new();
        if now < self.timeout() {
            return own;
        }
        self.all.retain(|&publisher, contest| {
            if now < contest.due {
                return true;
            }
            let Some(opening) = streams.contested(publisher) else { return false };
            let consenting = contest.pending.values().filter(|&&objects| !objects).count();
            let is_new = contest.end != opening.header.end();
            let is_refused = !is_new && consenting < contest.needed;
            context.counters.openings_refused += u64::from(is_refused && contest.pause == ASK_EVERY);
            contest.pause = if is_refused { (contest.pause * 2).min(LONGEST_PAUSE) } else { ASK_EVERY };
            let witnesses = witnesses_of(&context.roster, publisher);
            if !is_new && contest.pending.len() - consenting >= believable(witnesses.len()) {
                streams.doubt_contested(publisher);
            }
            let has_left = contest.pending.keys().any(|id| witnesses.binary_search(id).is_err());
            // Those that have consented are asked again now and then, since they may have settled it since.
            contest.rounds += 1;
            if is_new || is_refused || has_left || contest.rounds.is_multiple_of(ROUNDS_BEFORE_RECOUNT) {
                (contest.end, contest.needed) = (opening.header.end(), decisive(witnesses.len()));
                contest.pending = witnesses.iter().map(|&id| (id, false)).collect();
                (contest.short_of_settled, contest.unsettled) = (believable(witnesses.len()), witnesses);
            }
            contest.due = now + contest.pause;
            own.extend(contest.pending.contains_key(&context.me).then_some(opening));
            let stray = streams.successor(publisher, opening.header.previous.end).unwrap_or_default();
            context.send_to_all(
                contest.pending.keys().copied(),
                &Frame::Contest { opening: Box::new(opening), stray },
            );
            true
        });
        self.next = self.all.values().map(|contest| contest.due).min();
        own
    }

    pub fn handle_stance<S: Suite, L: Store>(
        &mut self,
        now: Now,
        context: &mut Context,
        streams: &mut Streams<L>,
        from: NodeId,
        Stance { publisher, end, objects, is_settled }: Stance,
    ) {
        let Some(contest) = self.all.get_mut(&publisher).filter(|it| it.end == end) else { return };
        if objects {
            contest.pending.entry(from).and_modify(|objects| *objects = true);
            return;
        }
        if contest.pending.remove(&from).is_some() {
            contest.needed = contest.needed.saturating_sub(1);
        }
        let settling = contest.unsettled.extract_if(.., |witness| is_settled && *witness == from).count();
        contest.short_of_settled = contest.short_of_settled.saturating_sub(settling);
        if contest.needed == 0 || contest.short_of_settled == 0 {
            contest.end = Sequence::ZERO;
            streams.follow_contested::<S>(now, context, publisher, end);
        }
    }
}
