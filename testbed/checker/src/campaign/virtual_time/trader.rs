//! A trader in virtual time. It retries as `docs/trading.md` tells a client to.

use evencast_types::{NodeId, Refusal};

use super::{Log, Nodes};
use crate::campaign::workload::Order;
use crate::record::{Fact, Step};

const TIMEOUT_MS: u64 = 30_000;
const RETRY_AFTER_MS: u64 = 100;

#[derive(Clone, Copy)]
enum State {
    Waiting { until_ms: u64 },
    Taken(u64),
    Accepted(u64),
    Done,
}

struct Open {
    order: Order,
    state: State,
    deadline_ms: u64,
    /// An earlier attempt may have published it.
    is_retry: bool,
    /// The present connection has not carried it yet.
    is_fresh: bool,
}

pub(super) struct Trader {
    node: NodeId,
    open: Vec<Open>,
    /// What the node's present process has announced.
    pub accepted: u64,
    pub confirmed: u64,
}

impl Trader {
    pub fn new(node: NodeId, nodes: &Nodes) -> Self {
        let (accepted, confirmed) =
            nodes.core(node).map_or((0, 0), |core| (core.accepted().0, core.confirmed().0));
        Self { node, open: Vec::new(), accepted, confirmed }
    }

    pub fn submit(&mut self, order: Order, now_ms: u64) {
        self.open.push(Open::new(order, now_ms, false));
    }

    pub fn disconnect(&mut self, retry_from_ms: u64) {
        (self.accepted, self.confirmed) = (0, 0);
        for open in &mut self.open {
            if let State::Taken(_) | State::Accepted(_) = open.state {
                (open.state, open.is_retry, open.is_fresh) =
                    (State::Waiting { until_ms: retry_from_ms }, true, true);
            }
        }
    }

    pub fn send(&mut self, nodes: &mut Nodes, log: &mut Log) {
        if !nodes.is_running(self.node) {
            return;
        }
        for open in &mut self.open {
            if !matches!(open.state, State::Waiting { until_ms } if until_ms <= log.now_ms) {
                continue;
            }
            let ticket = open.order.ticket;
            if std::mem::take(&mut open.is_fresh) {
                log.add(Fact::Trader(ticket, Step::Submitted));
            }
            let send = if open.is_retry { Nodes::retry } else { Nodes::submit };
            open.state = match send(nodes, self.node, ticket.id, &open.order.bytes) {
                Some(Ok(sequence)) => State::Taken(sequence),
                Some(Err(reason))
                    if !open.is_retry || matches!(reason, Refusal::TooLarge | Refusal::IdReused) =>
                {
                    log.add(Fact::Trader(ticket, Step::Refused(reason)));
                    State::Done
                }
                Some(Err(_)) | None => State::Waiting { until_ms: log.now_ms + RETRY_AFTER_MS },
            };
        }
    }

    pub fn listen(&mut self, nodes: &Nodes, log: &mut Log) {
        let (is_running, mut encores) = (nodes.is_running(self.node), Vec::new());
        for open in &mut self.open {
            let ticket = open.order.ticket;
            if let State::Taken(sequence) = open.state
                && is_running
                && sequence < self.accepted
            {
                log.add(Fact::Trader(ticket, Step::Accepted(sequence)));
                open.state = State::Accepted(sequence);
            }
            match open.state {
                State::Accepted(sequence) if is_running && sequence < self.confirmed => {
                    log.add(Fact::Trader(ticket, Step::Confirmed(sequence)));
                    let again =
                        |(encore, after_ms)| Open::new(open.order.again(encore), log.now_ms + after_ms, true);
                    encores.extend(open.order.encore.map(again));
                }
                State::Done => {}
                _ if log.now_ms >= open.deadline_ms => log.add(Fact::Trader(ticket, Step::Unknown)),
                _ => continue,
            }
            open.state = State::Done;
        }
        self.open.retain(|open| !matches!(open.state, State::Done));
        self.open.append(&mut encores);
    }
}

impl Open {
    fn new(order: Order, from_ms: u64, is_retry: bool) -> Self {
        let state = State::Waiting { until_ms: from_ms };
        Self { order, state, deadline_ms: from_ms + TIMEOUT_MS, is_retry, is_fresh: true }
    }
}
