//! One connection's orders, from submission to confirmation.

use std::collections::VecDeque;

use evencast_client::{Message, Terms};
use evencast_types::{Conditions, OrderId};

use crate::expiries::Expiries;

/// Every own sequence number below these is accepted, and confirmed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Watermarks {
    pub accepted: u64,
    pub confirmed: u64,
}

/// What a client is told once its order is final.
#[derive(Clone, Copy)]
pub enum Ending {
    Confirmed,
    ConfirmedOrExpired,
    /// One of those two, as the log's copy of the first attempt says.
    AsFirstAttempt,
    /// Nothing. A writer reads its outcomes in the blocks, since another node's copy may be the one that stands.
    InBlocks,
}

impl Ending {
    pub fn of(terms: &Terms) -> Self {
        match terms.conditions {
            Conditions { writer: Some(_), .. } => Self::InBlocks,
            Conditions { expires: Some(_), .. } => Self::ConfirmedOrExpired,
            _ if terms.is_retry => Self::AsFirstAttempt,
            _ => Self::Confirmed,
        }
    }
}

#[derive(Clone, Copy)]
pub struct Awaited {
    pub sequence: u64,
    pub id: OrderId,
    pub ending: Ending,
}

/// Both queues are sorted by sequence number.
#[derive(Default)]
pub struct Acks {
    /// Submissions that the core has yet to answer.
    pub unanswered: usize,
    unaccepted: VecDeque<Awaited>,
    unconfirmed: VecDeque<Awaited>,
    pub expiries: Expiries,
}

impl Acks {
    pub fn open_orders(&self) -> usize {
        self.unanswered + self.unaccepted.len() + self.unconfirmed.len() + self.expiries.waiting()
    }

    pub fn expect(&mut self, order: Awaited) {
        insert(&mut self.unaccepted, order);
    }

    pub fn release(&mut self, marks: Watermarks, mut emit: impl FnMut(Message)) {
        while let Some(order) = self.unaccepted.pop_front_if(|it| it.sequence < marks.accepted) {
            emit(Message::Accepted { id: order.id, sequence: order.sequence });
            insert(&mut self.unconfirmed, order);
        }
        while let Some(Awaited { sequence, id, ending }) =
            self.unconfirmed.pop_front_if(|it| it.sequence < marks.confirmed)
        {
            match ending {
                Ending::Confirmed => emit(Message::Confirmed { id, sequence }),
                Ending::ConfirmedOrExpired => self.expiries.add(id, sequence),
                Ending::AsFirstAttempt => self.expiries.retries.push_back((id, sequence)),
                Ending::InBlocks => {}
            }
        }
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
