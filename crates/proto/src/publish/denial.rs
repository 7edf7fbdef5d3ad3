//! Why an order is not taken, and which counter says so.

use evencast_types::Refusal;

use crate::status::Counters;

/// Picks the counter of one cause of `overloaded`.
pub(crate) type Cause = fn(&mut Counters) -> &mut u64;

pub(crate) struct Denial {
    pub refusal: Refusal,
    cause: Option<Cause>,
}

impl Denial {
    pub fn overloaded(cause: Cause) -> Self {
        Self { refusal: Refusal::Overloaded, cause: Some(cause) }
    }

    pub fn count(&self, counters: &mut Counters) {
        counters.orders_refused += 1;
        if let Some(cause) = self.cause {
            *cause(counters) += 1;
        }
    }
}

impl From<Refusal> for Denial {
    fn from(refusal: Refusal) -> Self {
        Self { refusal, cause: None }
    }
}

/// Whether the order only lacked room, which there may be in a moment.
pub fn is_for_want_of_room(refusal: Refusal) -> bool {
    matches!(refusal, Refusal::Overloaded | Refusal::OverRate)
}
