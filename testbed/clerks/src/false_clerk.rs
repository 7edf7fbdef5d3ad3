//! A hostile clerk for a real daemon.

use std::collections::BTreeMap;

use bytes::Bytes;
use evencast_clerk::wiretap;
use evencast_proto::wire::Frame;
use evencast_proto::{Conduct, Output, Production};
use evencast_types::{NodeId, Now};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// It shows its proposals to only half of the clerks. Before each note to a clerk or a replica it sends a mangled copy,
/// and now and then an old note.
pub struct FalseClerk {
    rng: ChaCha8Rng,
    old: BTreeMap<NodeId, Bytes>,
}

impl FalseClerk {
    pub fn new(seed: u64) -> Self {
        Self { rng: ChaCha8Rng::seed_from_u64(seed), old: BTreeMap::new() }
    }

    fn mangle(&mut self, note: &[u8]) -> Vec<u8> {
        let mut mangled = note.to_vec();
        mangled[self.rng.random_range(..note.len())] = self.rng.random();
        mangled
    }
}

impl Conduct<Production> for FalseClerk {
    fn filter(&mut self, _: Now, output: Output<Production>, out: &mut Vec<Output<Production>>) {
        let &Output::Frames { to, ref frames } = &output else { return out.push(output) };
        let mangled = match Frame::decode(&mut &frames[..]) {
            Some(Frame::Clerk { note })
                if to.0 % 2 == 0 && wiretap::has_proposal(&frames.slice_ref(note)) =>
            {
                return;
            }
            Some(Frame::Clerk { note }) => Frame::Clerk { note: &self.mangle(note) }.to_bytes(),
            Some(Frame::Tape { note }) => Frame::Tape { note: &self.mangle(note) }.to_bytes(),
            _ => return out.push(output),
        };
        let old = self.rng.random_ratio(1, 20).then(|| self.old.insert(to, frames.clone())).flatten();
        out.extend(old.into_iter().chain([mangled]).map(|frames| Output::Frames { to, frames }));
        out.push(output);
    }
}
