//! What an archive says about itself.

use std::ops::Range;

use evencast_client::Endpoint;
use evencast_types::WallTime;
use serde::{Deserialize, Serialize};

use crate::metrics::Page;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveStatus {
    /// The venue's name.
    pub archive_of: String,
    pub version: String,
    pub uptime_s: u64,
    pub roster_number: u32,
    /// It holds the blocks `first..next`, but for those that are missing.
    pub first: u64,
    pub next: u64,
    pub missing: Vec<Range<u64>>,
    /// The disk fails or hangs. Release 0.4.0 does not say.
    #[serde(default)]
    pub disk_fails: bool,
    /// When its first block ended.
    pub oldest_ns: Option<WallTime>,
    /// How long ago its last block ended.
    pub lag_ms: u64,
    /// The source that is giving it blocks.
    pub source: Option<Endpoint>,
    pub behind_because: Option<String>,
    /// Why the config, as the last reload found it, is not wholly in use.
    pub config_error: Option<String>,
    /// Of the tokens in the last config that was taken up.
    #[serde(default)]
    pub tokens_digest: Option<String>,
    /// When the API's certificate runs out, in seconds since 1970.
    #[serde(default)]
    pub certificate_expiry_s: Option<i64>,
    pub connections: usize,
    pub api: evencast_api::Counters,
}

impl ArchiveStatus {
    pub(super) fn metrics(&self, disk_ok: bool) -> String {
        let mut page = Page::default();
        page.build(self.uptime_s);
        page.certificate(self.certificate_expiry_s);
        page.gauge("roster_number", "Of the newest roster that it has", self.roster_number);
        page.tape(self.first..self.next, self.lag_ms, self.oldest_ns);
        let missing: u64 = self.missing.iter().map(|it| it.end - it.start).sum();
        page.gauge("archive_missing_blocks", "Blocks that it has leapt over or found damaged", missing);
        page.gauge("disk_ok", "1 while the disk takes blocks and none is missing", u8::from(disk_ok));
        page.gauge("api_connections", "Clients connected", self.connections);
        page.counters("api_", &self.api);
        page.finish()
    }
}
