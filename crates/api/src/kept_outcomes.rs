//! The file that keeps outcomes through a restart, while the tape is too short to. Without it they are only unknown.

use serde::{Deserialize, Serialize};

use crate::kept_file::KeptFile;
use crate::outcomes::Outcome;

#[derive(Default, Serialize, Deserialize)]
pub struct Kept {
    /// The last roster that had restarted the tape.
    pub restart: Option<u32>,
    /// The first number of each run, its end and its outcome.
    pub runs: Vec<(u64, (u64, Outcome))>,
}

impl KeptFile for Kept {
    const NAME: &str = "outcomes";
    const HEADING: &str = "evencast outcomes 1";
}
