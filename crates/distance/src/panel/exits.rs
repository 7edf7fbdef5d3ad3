//! Which routers lead out of this node's own town, as its traces for its panels show.

use std::net::Ipv4Addr;

use rustc_hash::{FxHashMap, FxHashSet};

use super::draw::Block;
use crate::note::Way;

/// The two routers above a gate.
const HOPS_TO_EXIT: usize = 2;
const FEWEST_BLOCKS: usize = 4;

#[derive(Default)]
pub(super) struct Exits {
    blocks: FxHashSet<Block>,
    /// For how many of them each router of this town was passed.
    passed: FxHashMap<Ipv4Addr, usize>,
}

impl Exits {
    /// The way without its exits, so that a panel need not wait for voters who go round those.
    pub fn strip(&mut self, to: Ipv4Addr, mut way: Way) -> Way {
        if self.blocks.insert(Block::of(to)) {
            way.home.iter().for_each(|&address| *self.passed.entry(address).or_default() += 1);
        }
        let enough = (self.blocks.len() / 2 + 1).max(FEWEST_BLOCKS);
        let is_exit = |address: &&Ipv4Addr| self.passed.get(address).is_some_and(|&count| count >= enough);
        // Colluders can aim their blocks at one panel, so no hop is left out that is deep enough to be theirs.
        let exits = way.home.iter().take(HOPS_TO_EXIT).take_while(is_exit).count();
        way.home.drain(..exits);
        way
    }
}
