//! Converged estimates kept between runs, so that a later run of the same venue is a restart and no cold start.
//!
//! They are the daemons' own files, and a daemon checks again whatever it finds in one.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::Context;
use evencast_measure::Variant;

use crate::lab::Lab;

/// In a node's data directory.
const ESTIMATES: &str = "estimates";

pub(crate) struct State(PathBuf);

impl State {
    pub fn new(directory: &Path, variant: Variant) -> anyhow::Result<Self> {
        let directory = directory.join(variant.name());
        std::fs::create_dir_all(&directory).with_context(|| format!("making {}", directory.display()))?;
        Ok(Self(directory))
    }

    /// Call it before the nodes start. False if there was nothing to give them.
    pub fn give(&self, lab: &Lab) -> io::Result<bool> {
        self.files(lab).try_fold(false, |any, (kept, own)| Ok(copy_if_there(&kept, &own)? || any))
    }

    /// Takes what the nodes last saved.
    pub fn take(&self, lab: &Lab) -> io::Result<()> {
        self.files(lab).try_for_each(|(kept, own)| copy_if_there(&own, &kept).map(drop))
    }

    fn files(&self, lab: &Lab) -> impl Iterator<Item = (PathBuf, PathBuf)> {
        lab.hosted.nodes().map(|node| (self.0.join(node.to_string()), lab.disk(node).join(ESTIMATES)))
    }
}

fn copy_if_there(from: &Path, to: &Path) -> io::Result<bool> {
    match std::fs::copy(from, to) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        copied => copied.map(|_| true),
    }
}
