//! The counters that have come in each lane.

use super::seal::ReplayWindow;
use super::wide_window::WideWindow;
use crate::wire::{Envelope, Lane};

#[derive(Default)]
pub(crate) struct Seen {
    control: WideWindow,
    /// A body may leave ahead of those before it, and each takes up to 200 counters.
    body: WideWindow,
    pub timed: ReplayWindow,
    /// Only lenders send shares.
    share: Option<Box<ReplayWindow>>,
}

impl Seen {
    pub fn is_new(&self, Envelope { lane, counter, .. }: Envelope) -> bool {
        match lane {
            Lane::Control => self.control.is_new(counter),
            Lane::Body => self.body.is_new(counter),
            Lane::Timed => self.timed.is_new(counter),
            Lane::Share => self.share.as_ref().is_none_or(|it| it.is_new(counter)),
            Lane::Clerk | Lane::Notice => false,
        }
    }

    pub fn insert(&mut self, Envelope { lane, counter, .. }: Envelope) {
        match lane {
            Lane::Control => self.control.insert(counter),
            Lane::Body => self.body.insert(counter),
            Lane::Timed => self.timed.insert(counter),
            Lane::Share => self.share.get_or_insert_default().insert(counter),
            Lane::Clerk | Lane::Notice => unreachable!("only a clerk's channel opens these"),
        }
    }
}

#[cfg(test)]
mod tests {
    use evencast_types::NodeId;

    use super::*;

    #[test]
    fn a_shard_that_twenty_full_bodies_have_overtaken_is_taken_once() {
        let shard = |counter| Envelope { lane: Lane::Body, from: NodeId(0), counter };
        let mut seen = Seen::default();
        (1..=20).for_each(|body| seen.insert(shard(200 * body)));
        assert!(seen.is_new(shard(7)));
        seen.insert(shard(7));
        assert!(!seen.is_new(shard(7)));
    }
}
