//! Which of the venue's lenders a publisher takes.
//!
//! An order travels to its lenders first, so it takes the nearest. They are ranked by the shortest round trip that each has
//! ever shown. No lender can make that shorter, and no flood can make it longer, so nobody can steer the choice later.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use crate::context::Context;

pub const CHOSEN_LENDERS: usize = 5;

#[derive(Default)]
pub(super) struct Nearest {
    /// In whole milliseconds, so that jitter seldom changes the choice.
    shortest_ms: BTreeMap<SocketAddrV4, u128>,
}

impl Nearest {
    /// Their names, in order of id.
    pub fn choose(&mut self, context: &Context) -> Vec<String> {
        let others = context.roster.lenders().iter().filter(|&&id| id != context.me);
        let mut lenders: Vec<_> = others.filter_map(|&id| context.roster.member(id)).collect();
        let shortest = lenders.iter().map(|lender| {
            let now_ms = context.peers[lender.id.index()].rtt().map(|rtt| rtt.as_millis());
            let known_ms = now_ms.into_iter().chain(self.shortest_ms.get(&lender.address).copied());
            (lender.address, known_ms.min().unwrap_or(u128::MAX))
        });
        self.shortest_ms = shortest.collect();
        lenders.sort_by_key(|lender| self.shortest_ms[&lender.address]);
        lenders.truncate(CHOSEN_LENDERS);
        lenders.sort_by_key(|lender| lender.id);
        lenders.into_iter().map(|lender| lender.name.clone()).collect()
    }
}
