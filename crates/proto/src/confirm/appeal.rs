//! A node may have followed an opening that the venue has refused, because it lacked what the opening passed over. A
//! dishonest publisher can arrange that, and so can the thief of a key whose revocation has yet to arrive.
//!
//! The sign is a peer whose head the opening passes over. The node then puts the opening to the witnesses after all. It
//! goes back only if two thirds object, for then nothing after the opening can have been confirmed. Members may have left
//! since a confirmation, so an opening that this node knows to be settled is never put to them.
//!
//! A publisher learns in the same way that its own opening is refused. Going back withdraws orders that its traders are
//! waiting on, so it only stops taking more, and goes back at its next start.

use std::time::Duration;

use evencast_types::{Instant, NodeId, Sequence};

use crate::confirm::jury::{blocking, witnesses_of};
use crate::context::{Context, quorum};
use crate::store::Store;
use crate::stream::Streams;
use crate::wire::batch::Receipt;
use crate::wire::fork::Fork;
use crate::wire::{Frame, Head};

/// One appeal is open at a time, for this long, so false heads cost the venue little.
const PATIENCE: Duration = Duration::from_secs(2);

struct Appeal {
    opening: Receipt,
    unanswered: Vec<NodeId>,
    /// The first batch that each objector would lose.
    passed: Vec<Receipt>,
}

#[derive(Default)]
pub(crate) struct Appeals {
    open: Option<Appeal>,
    until: Instant,
    has_appealed_at_start: bool,
    /// So many witnesses object to an opening of this node's own that nothing after it can be confirmed.
    pub is_own_refused: bool,
}

impl Appeals {
    /// A peer's chain ends at `theirs`, short of this node's.
    pub fn handle_lower_head<L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &Streams<L>,
        theirs: Head,
    ) {
        if now >= self.until {
            self.appeal(now, context, streams, theirs);
        }
    }

    fn appeal<L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &Streams<L>,
        theirs: Head,
    ) -> Option<()> {
        let next = streams
            .batch_after(theirs.publisher, theirs.end)
            .filter(|it| it.header().passes_over(theirs.end))?;
        if next.header().end() <= streams.word(theirs.publisher).settled {
            return None;
        }
        let (opening, unanswered) = (next.receipt(), witnesses_of(&context.roster, theirs.publisher));
        let question = Frame::Contest { opening: Box::new(opening), stray: Sequence::ZERO };
        context.send_to_all(unanswered.iter().copied(), &question);
        (self.open, self.until) = (Some(Appeal { opening, unanswered, passed: Vec::new() }), now + PATIENCE);
        Some(())
    }

    /// Whether this node must wait before it builds on its own chain, which most witnesses say ends at `theirs`.
    pub fn holds_up_start<L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &Streams<L>,
        theirs: Sequence,
    ) -> bool {
        let me = context.me;
        let is_own = |appeals: &Self| {
            appeals.open.as_ref().is_some_and(|it| it.opening.header.publisher == me) && now < appeals.until
        };
        if !self.has_appealed_at_start && theirs < streams.head(me).end {
            self.has_appealed_at_start =
                self.appeal(now, context, streams, Head { publisher: me, end: theirs }).is_some();
        }
        self.has_appealed_at_start && is_own(self)
    }

    /// `from` stands by `passed`, against the opening that ends at `end`. This node `may_go_back` unless it leads that chain.
    /// None unless it has gone back.
    pub fn handle_objection<L: Store>(
        &mut self,
        context: &mut Context,
        streams: &mut Streams<L>,
        from: NodeId,
        end: Sequence,
        passed: Receipt,
        may_go_back: bool,
    ) -> Option<()> {
        let appeal = self.open.as_mut()?;
        let header = appeal.opening.header;
        let fits = (header.publisher, header.end()) == (passed.header.publisher, end)
            && header.passes_over(passed.header.end());
        let seat = appeal.unanswered.iter().position(|&witness| witness == from && fits)?;
        appeal.unanswered.swap_remove(seat);
        appeal.passed.push(passed);
        let witnesses = appeal.passed.len() + appeal.unanswered.len();
        if !may_go_back && header.publisher == context.me && appeal.passed.len() >= blocking(witnesses) {
            self.is_own_refused = true;
        }
        let Appeal { opening, passed, .. } =
            self.open.take_if(|it| may_go_back && it.passed.len() >= quorum(witnesses))?;
        let commonest = passed.iter().max_by_key(|&it| passed.iter().filter(|&other| other == it).count())?;
        let fork = Fork::between(*commonest, opening)
            .filter(|_| streams.is_in_chain(header.publisher, opening.place()) == Ok(true))?;
        context.counters.openings_refused += 1;
        streams.rewind(fork, header.previous);
        Some(())
    }
}
