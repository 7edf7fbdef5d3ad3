//! What the server counts, for the node's metrics.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

#[derive(Default)]
pub(crate) struct Count(AtomicU64);

impl Count {
    pub fn add(&self, count: u64) {
        self.0.fetch_add(count, Relaxed);
    }
}

macro_rules! counters {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Totals since the start.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(default)]
        pub struct Counters {
            $($(#[$doc])* pub $name: u64,)*
        }

        #[derive(Default)]
        pub(crate) struct Tally {
            $(pub $name: Count,)*
        }

        impl Tally {
            pub fn read(&self) -> Counters {
                Counters { $($name: self.$name.0.load(Relaxed),)* }
            }
        }
    };
}

counters! {
    /// Connections dropped because there were too many.
    connections_shed,
    /// Connections with a wrong credential, with a token that lacks a scope, or from a web page.
    connections_denied,
    orders_submitted,
    orders_refused,
    /// One for each order and subscriber.
    orders_handed_over,
    /// Malformed or oversized frames and requests.
    bad_frames,
    slow_readers_cut,
    /// To find where a replaced key's orders end.
    signatures_checked,
}
