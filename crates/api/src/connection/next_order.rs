//! What a client has said of its next order.

use std::time::Duration;

use evencast_client::Terms;
use evencast_types::{NodeId, WallTime};

/// A client's reckoning of the node's clock may be so far ahead. A time that is further ahead tells no age.
const MOST_LEAD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct NextOrder {
    pub terms: Terms,
    /// A `retry` has come, so the client knows `retry_refused`.
    pub has_said_retry: bool,
    first_sent: Option<WallTime>,
    /// Where the first attempt went.
    pub first_node: Option<NodeId>,
}

impl NextOrder {
    /// False if they contradict the earlier terms. The order can then not be published.
    pub fn add_terms(&mut self, terms: Terms) -> bool {
        let both = self.terms.and(terms);
        self.terms = both.unwrap_or(Terms { deadline: Terms::UNMEETABLE.deadline, ..self.terms });
        both.is_some()
    }

    /// False if an earlier one has named another node. The order can then not be published.
    pub fn add_retry(&mut self, first_sent: Option<WallTime>, node: Option<NodeId>) -> bool {
        (self.terms.is_retry, self.has_said_retry) = (true, true);
        self.first_sent = self.first_sent.into_iter().chain(first_sent).min();
        let agrees = node.is_none_or(|it| it == *self.first_node.get_or_insert(it));
        if !agrees {
            self.add_terms(Terms::UNMEETABLE);
        }
        agrees
    }

    /// How long before `now` it was first sent, if the client has said so.
    pub fn age(&self, now: WallTime) -> Option<Duration> {
        self.first_sent.filter(|&it| it <= now + MOST_LEAD).map(|it| now - it)
    }
}
