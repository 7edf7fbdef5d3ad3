//! A publisher, or the thief of its key, can give one number two meanings. This node may then hold one version of the
//! chain while the witnesses have confirmed another.
//!
//! A peer that holds another version is the *guide* of a bisection for the place where the two part. It may lie, which
//! only wastes a turn. The node goes back there only if two thirds of the witnesses have acknowledged the guide's batch,
//! for then its own cannot have been confirmed. As in an [appeal](super::appeal), it never leaves a settled batch.

use std::ops::Range;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Sequence};

use crate::confirm::jury::{decisive, witnesses_of};
use crate::context::{Context, quorum};
use crate::store::Store;
use crate::stream::Streams;
use crate::stream::embargo::embargo_for;
use crate::wire::Frame;
use crate::wire::batch::Receipt;
use crate::wire::fork::Fork;

/// One dispute is open at a time, for this long after its last question, so false heads cost the venue little.
const PATIENCE: Duration = Duration::from_secs(1);

enum Stage {
    /// The last place that the two chains have in common ends in this span.
    Search {
        guide: NodeId,
        span: Range<Sequence>,
    },
    Vote {
        theirs: Box<Receipt>,
        unanswered: Vec<NodeId>,
        needed: usize,
    },
}

struct Dispute {
    publisher: NodeId,
    /// Of the question that is out.
    after: Sequence,
    stage: Stage,
}

#[derive(Default)]
pub(crate) struct Disputes {
    open: Option<Dispute>,
    until: Instant,
}

impl Disputes {
    pub fn is_busy(&self, now: Instant) -> bool {
        now < self.until
    }

    /// `guide` seems to hold another version of `publisher`'s chain.
    pub fn open<L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &Streams<L>,
        publisher: NodeId,
        guide: NodeId,
    ) {
        if !self.is_busy(now) {
            self.search(now, context, publisher, guide, Sequence::ZERO..streams.head(publisher).end);
        }
    }

    fn search(
        &mut self,
        now: Instant,
        context: &mut Context,
        publisher: NodeId,
        guide: NodeId,
        span: Range<Sequence>,
    ) {
        let after = span.start + span.end.since(span.start) / 2;
        self.until = now + PATIENCE + context.slowness();
        self.open =
            (!span.is_empty()).then_some(Dispute { publisher, after, stage: Stage::Search { guide, span } });
        if self.open.is_some() {
            // A search takes many steps, and one loss ends it.
            context.send_to_all([guide; 2], &Frame::Compare { publisher, after });
        }
    }

    /// Returns the fork at which this node is to go back.
    pub fn handle_answer<L: Store>(
        &mut self,
        now: Instant,
        context: &mut Context,
        streams: &Streams<L>,
        from: NodeId,
        after: Sequence,
        (theirs, is_acknowledged): (Receipt, bool),
    ) -> Option<Fork> {
        let (publisher, previous) = (theirs.header.publisher, theirs.header.previous);
        let dispute = self.open.as_mut().filter(|it| (it.publisher, it.after) == (publisher, after))?;
        match &mut dispute.stage {
            Stage::Search { guide, span } if *guide == from => {
                let span = span.clone();
                self.open = None;
                let own = streams.batch_after(publisher, previous.end).map(|batch| batch.receipt());
                // What either of the two has retired is taken to be common.
                let is_retired =
                    previous.end > after || own.is_some_and(|it| it.header.previous.end > previous.end);
                if fork_at(streams, theirs).is_some() {
                    self.put_to_the_vote(now, context, theirs, streams.is_barred(publisher));
                } else if own.is_some_and(|own| own.hash() == theirs.hash()) {
                    self.search(now, context, publisher, from, theirs.header.end().max(after + 1)..span.end);
                } else if is_retired {
                    self.search(now, context, publisher, from, previous.end.max(after + 1)..span.end);
                } else {
                    self.search(now, context, publisher, from, span.start..previous.end);
                }
                None
            }
            Stage::Vote { theirs: proposed, unanswered, needed }
                if is_acknowledged && proposed.hash() == theirs.hash() =>
            {
                *needed -= unanswered.extract_if(.., |witness| *witness == from).count();
                self.open.take_if(|it| matches!(it.stage, Stage::Vote { needed: 0, .. }))?;
                fork_at(streams, theirs)
            }
            _ => None,
        }
    }

    fn put_to_the_vote(&mut self, now: Instant, context: &mut Context, theirs: Receipt, is_barred: bool) {
        let (publisher, after) = (theirs.header.publisher, theirs.header.previous.end);
        let unanswered = witnesses_of(&context.roster, publisher);
        context.send_to_all(unanswered.iter().copied(), &Frame::Compare { publisher, after });
        // Where members have left, one witness may be all that there are. The rest of the margin guards an honest
        // publisher against the holders of its stray, and a barred one has no such claim.
        let needed = if is_barred { decisive } else { quorum }(unanswered.len()).max(2);
        let stage = Stage::Vote { theirs: Box::new(theirs), unanswered, needed };
        (self.open, self.until) =
            (Some(Dispute { publisher, after, stage }), now + PATIENCE + context.slowness());
    }
}

/// The fork between `theirs` and an unsettled batch here that builds on the same place.
fn fork_at<L: Store>(streams: &Streams<L>, theirs: Receipt) -> Option<Fork> {
    let (publisher, previous) = (theirs.header.publisher, theirs.header.previous);
    let own = streams.batch_after(publisher, previous.end)?.receipt();
    let is_open = own.header.previous == previous && own.header.end() > streams.word(publisher).settled;
    Fork::between(own, theirs).filter(|_| is_open)
}

/// Tells `to` of the batch that follows `after` here, or else of the last that it may know of.
pub(crate) fn answer<L: Store>(
    now: Instant,
    context: &mut Context,
    streams: &Streams<L>,
    to: NodeId,
    publisher: NodeId,
    after: Sequence,
) {
    let released = streams.released(now, publisher, embargo_for(context.rtt(to)));
    let batch = streams.batch_after(publisher, after.min(released - 1));
    if let Some(receipt) = batch.map(|it| Box::new(it.receipt())).filter(|it| it.header.end() <= released) {
        let is_acknowledged = receipt.header.end() <= streams.word(publisher).acknowledged;
        context.send(to, &Frame::Compared { after, receipt, is_acknowledged });
    }
}
