//! Which routers lead out of this node's own town, as its traces for its panels show.

use std::net::Ipv4Addr;

use rustc_hash::{FxHashMap, FxHashSet};

use super::draw::Block;
use crate::note::Way;
use crate::survey::Traced;

/// The two routers above a gate.
const HOPS_TO_EXIT: usize = 2;
const FEWEST_BLOCKS: usize = 4;
const MOST_HELD: usize = 64;

#[derive(Default)]
pub(super) struct Exits {
    blocks: FxHashSet<Block>,
    /// For how many of them each router of this town was passed.
    passed: FxHashMap<Ipv4Addr, usize>,
    /// Ways with a silent hop at home. They count once they are seen to leave by an exit.
    held: Vec<(Ipv4Addr, Traced)>,
}

impl Exits {
    /// The ways that can be shared now. Exits are left out of them, so that a panel need not wait for
    /// voters who go round those.
    pub fn pass(&mut self, to: Ipv4Addr, traced: Traced) -> Vec<(Ipv4Addr, Way)> {
        if self.blocks.insert(Block::of(to)) {
            traced.way.home.iter().for_each(|&address| *self.passed.entry(address).or_default() += 1);
        }
        let enough = (self.blocks.len() / 2 + 1).max(FEWEST_BLOCKS);
        let is_exit = |address: &Ipv4Addr| self.passed.get(address).is_some_and(|&count| count >= enough);
        self.held.truncate(MOST_HELD);
        self.held.insert(0, (to, traced));
        let is_clear = |it: &Traced| !it.has_silence_at_home || it.way.home.last().is_some_and(is_exit);
        let stripped = |(to, Traced { mut way, .. })| {
            // Colluders can aim their blocks at one panel, so no hop is left out that is deep enough to be theirs.
            let exits = way.home.iter().take(HOPS_TO_EXIT).take_while(|address| is_exit(address)).count();
            way.home.drain(..exits);
            (to, way)
        };
        self.held.extract_if(.., |(_, traced)| is_clear(traced)).map(stripped).collect()
    }
}
