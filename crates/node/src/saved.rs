//! What a node has learnt and saves for its next start, but can start without.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// The last byte is the format's version. A hash of the state follows, then the state.
const MAGIC: &[u8] = b"evencast estimates\x01";

#[derive(Clone)]
pub struct SavedFile(PathBuf);

impl SavedFile {
    /// The estimator's state, so that a restart need not survey again.
    pub fn estimates(data_dir: &Path) -> Self {
        Self(data_dir.join("estimates"))
    }

    /// How near each of this node's posts was to each peer.
    pub fn post_estimates(data_dir: &Path) -> Self {
        Self(data_dir.join("post-estimates"))
    }

    /// The venue's time against the host's clocks.
    pub fn clock(data_dir: &Path) -> Self {
        Self(data_dir.join("clock"))
    }

    /// See [`evencast_roster::Handovers`].
    pub fn handovers(data_dir: &Path) -> Self {
        Self(data_dir.join("handovers"))
    }

    /// A file that cannot be used does not stop the node.
    pub fn load(&self) -> Option<Vec<u8>> {
        let cause = match std::fs::read(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return None,
            Err(error) => error.to_string(),
            Ok(bytes) => match bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk) {
                Some((hash, state)) if blake3::hash(state) == *hash => return Some(state.to_vec()),
                _ => "it is damaged, or from another version".to_owned(),
            },
        };
        tracing::warn!("starting without {}, which cannot be used: {cause}", self.0.display());
        None
    }

    pub fn save(&self, state: &[u8]) {
        if let Err(error) = replace(&self.0, &[MAGIC, blake3::hash(state).as_bytes(), state].concat()) {
            tracing::warn!("cannot save {}: {error}", self.0.display());
        }
    }
}

/// The new file is on disk before it replaces the old, so a power loss leaves one or the other.
fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    std::fs::rename(&draft, path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_intact_file_is_loaded() {
        let dir = tempfile::tempdir().unwrap();
        let file = SavedFile::estimates(dir.path());
        assert_eq!(file.load(), None);
        file.save(b"anchors");
        assert_eq!(file.load().unwrap(), b"anchors");

        let whole = std::fs::read(&file.0).unwrap();
        for place in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[place] ^= 1;
            for damaged in [&flipped[..], &whole[..place]] {
                std::fs::write(&file.0, damaged).unwrap();
                assert_eq!(file.load(), None);
            }
        }
    }
}
