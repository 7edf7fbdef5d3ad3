//! A note of the blocks that were lacking, so that a start knows which files to read at once. Without it the scrubber
//! finds the same holes a little later, so it is never synced.

use std::fs;
use std::ops::Range;
use std::path::Path;

use evencast_tape::{decode, encode};

const NAMES: [&str; 3] = ["awaited", "missing", "gone"];

#[derive(PartialEq, Eq)]
pub(super) struct Holes {
    pub leapt: Range<u64>,
    pub missing: Vec<Range<u64>>,
    pub gone: Vec<Range<u64>>,
}

impl Holes {
    pub fn read(dir: &Path) -> Self {
        let [leapt, missing, gone] = NAMES.map(|name| fs::read(dir.join(name)).unwrap_or_default());
        let [missing, gone] = [missing, gone].map(|it| decode(&it).unwrap_or_default());
        Self { leapt: decode(&leapt).unwrap_or_default(), missing, gone }
    }

    pub fn write(&self, dir: &Path) {
        let contents = [encode(&self.leapt), encode(&self.missing), encode(&self.gone)];
        NAMES.into_iter().zip(contents).for_each(|(name, bytes)| drop(fs::write(dir.join(name), bytes)));
    }
}
