//! The orders that a node's log held before the node kept a tape. They were acted on long ago, so no clerk offers them.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use evencast_types::{NodeId, Sequence};

const FILE: &str = "untaped.json";

/// Where each chain ended. It is written once, at the first start with a tape.
pub fn load_or_note(dir: &Path, ends: Vec<(NodeId, Sequence)>) -> io::Result<BTreeMap<NodeId, Sequence>> {
    let path = dir.join(FILE);
    match std::fs::read(&path).map(|bytes| serde_json::from_slice(&bytes)) {
        Ok(Ok(ends)) => return Ok(ends),
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
        _ => {}
    }
    let ends = BTreeMap::from_iter(ends);
    std::fs::create_dir_all(dir)?;
    evencast_config::replace(&path, &serde_json::to_string(&ends)?).map_err(io::Error::other)?;
    Ok(ends)
}
