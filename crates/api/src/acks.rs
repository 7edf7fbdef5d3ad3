//! One connection's orders, from submission to confirmation.

use std::collections::VecDeque;

use evencast_client::Message;
use evencast_types::OrderId;

use crate::blocks::Blocks;
use crate::outcomes::{Outcome, Outcomes, Search, Wait};

/// Every own sequence number below these is accepted, and confirmed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Watermarks {
    pub accepted: u64,
    pub confirmed: u64,
}

#[derive(Clone, Copy)]
pub struct Awaited {
    pub sequence: u64,
    pub id: OrderId,
    /// This attempt has published it.
    pub is_new: bool,
    /// A writer reads its outcomes in the blocks, since another node's copy may be the one that stands.
    pub is_a_writers: bool,
}

/// Orders that are final, and whose outcomes have yet to be told.
#[derive(Default)]
struct Finals {
    orders: VecDeque<Awaited>,
    search: Search,
}

/// The first two queues are sorted by sequence number.
#[derive(Default)]
pub struct Acks {
    /// Submissions that the core has yet to answer.
    pub unanswered: usize,
    unaccepted: VecDeque<Awaited>,
    unconfirmed: VecDeque<Awaited>,
    /// Retries and new orders, apart, so that a long search holds up no new order.
    finals: [Finals; 2],
    /// Those whose blocks the node has leapt over, and may await for long.
    in_holes: Finals,
}

impl Acks {
    pub fn open_orders(&self) -> usize {
        let finals: usize = self.finals.iter().map(|it| it.orders.len()).sum();
        self.unanswered + self.unaccepted.len() + self.unconfirmed.len() + finals + self.in_holes.orders.len()
    }

    pub fn expect(&mut self, order: Awaited) {
        insert(&mut self.unaccepted, order);
    }

    /// True if there is more to do at once.
    pub fn release(
        &mut self,
        marks: Watermarks,
        outcomes: &mut Outcomes<impl Blocks>,
        mut emit: impl FnMut(Message),
    ) -> bool {
        while let Some(order) = self.unaccepted.pop_front_if(|it| it.sequence < marks.accepted) {
            emit(Message::Accepted { id: order.id, sequence: order.sequence });
            insert(&mut self.unconfirmed, order);
        }
        while let Some(order) = self.unconfirmed.pop_front_if(|it| it.sequence < marks.confirmed) {
            if !order.is_a_writers {
                self.finals[usize::from(order.is_new)].orders.push_back(order);
            }
        }
        let mut has_more = false;
        for finals in &mut self.finals {
            has_more |= loop {
                match finals.tell(outcomes, &mut emit) {
                    Err(Wait::Hole) => self.in_holes.orders.extend(finals.orders.pop_front()),
                    other => break other == Err(Wait::Turn),
                }
            };
        }
        self.in_holes.tell(outcomes, emit) == Err(Wait::Turn) || has_more
    }
}

impl Finals {
    fn tell(
        &mut self,
        outcomes: &mut Outcomes<impl Blocks>,
        mut emit: impl FnMut(Message),
    ) -> Result<(), Wait> {
        while let Some(&Awaited { id, sequence, .. }) = self.orders.front() {
            emit(match outcomes.of(sequence, &mut self.search)? {
                Outcome::Confirmed => Message::Confirmed { id, sequence },
                Outcome::Expired => Message::Expired { id, sequence },
                Outcome::Unknown => Message::Unknown { id, sequence },
            });
            self.orders.pop_front();
        }
        // What it could not read may have been mended by the next time.
        self.search = Search::default();
        Ok(())
    }
}

/// Only a retry, which has its first attempt's number, goes anywhere but the back.
fn insert(queue: &mut VecDeque<Awaited>, entry: Awaited) {
    if queue.back().is_none_or(|last| last.sequence <= entry.sequence) {
        queue.push_back(entry);
    } else {
        queue.insert(queue.partition_point(|other| other.sequence <= entry.sequence), entry);
    }
}
