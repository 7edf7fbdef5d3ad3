//! An operator's word that a founding is real. A new venue and one that has lost its disks have the same files, and so
//! do an honest keeper's first signers and a thief's. A node therefore guesses neither.
//!
//! A permit lies in the data directory, so no backup holds it. A trial's lies beside its venue file, since its nodes
//! have no directories yet. The first block spends both.

use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, chown};
use std::path::{Path, PathBuf};

use evencast_roster::{Amendment, Chain, Signers};
use evencast_types::Roster;
use rustix::fs::{Access, access};

use crate::file::{self, FileError, beside, directory_of};
use crate::key::read_key;
use crate::node::NodeConfig;
use crate::venue::Venue;

const PERMIT: &str = "permit";
/// Is left by a run that was given its permit on the command line, once the tape has begun.
const GIVEN_ONCE: &str = "founded";
/// Holds the public half of the trial's key, as the node first saw it. It is empty if there was none.
const TRIAL_SIGNER: &str = "trial-signer";

/// The places where one node looks for a permit.
#[derive(Clone, Debug)]
pub struct Permit {
    venue_file: PathBuf,
    data_dir: PathBuf,
    /// The operator has given it for this run, whatever the files say.
    is_given: bool,
}

/// The key that signs a trial's changes.
pub fn trial_key_file(venue_file: &Path) -> PathBuf {
    beside(venue_file, "key")
}

/// Lets the nodes that read the file at `venue_file` make the first block of the venue `name`.
pub fn permit_trial(venue_file: &Path, name: &str) -> Result<(), FileError> {
    file::replace(&beside(venue_file, PERMIT), &trial_permit(name))
}

fn trial_permit(name: &str) -> String {
    format!("Nodes may make the first block of the venue {name:?}, and then delete this file.\n")
}

/// Lets a node make the first block of `venue`, and take its signers if it has run with none.
pub fn permit_node(node: &NodeConfig, venue: &Venue) -> Result<(), FileError> {
    make_data_dir(node).map_err(|error| FileError::new(&node.data_dir, error))?;
    let chain = venue.chain.as_ref().map(|it| format!(" with the signers of {}", it.digest()));
    let (roster, chain) = (hex::encode(venue.roster.digest()), chain.unwrap_or_default());
    let text = format!("This node may found the venue {roster}{chain}, and then deletes this file.\n");
    file::replace(&node.data_dir.join(PERMIT), &text)
}

/// The directory goes to the owner of the node's key, since root often runs the command for the node's own user.
fn make_data_dir(node: &NodeConfig) -> io::Result<()> {
    if node.data_dir.exists() {
        return Ok(());
    }
    let key = fs::metadata(&node.key_file)?;
    fs::create_dir_all(directory_of(&node.data_dir))?;
    DirBuilder::new().mode(0o700).create(&node.data_dir)?;
    if nix::unistd::geteuid().is_root() {
        chown(&node.data_dir, Some(key.uid()), Some(key.gid()))?;
    }
    file::sync_directory_of(&node.data_dir)
}

impl Permit {
    pub fn new(venue_file: &Path, data_dir: &Path) -> Self {
        Self { venue_file: venue_file.to_owned(), data_dir: data_dir.to_owned(), is_given: false }
    }

    #[must_use]
    pub fn given(self, is_given: bool) -> Self {
        Self { is_given, ..self }
    }

    /// Whether an earlier run on this disk was [given](Self::given) its permit, and saw the tape begin.
    pub fn was_given_before(&self) -> bool {
        self.data_dir.join(GIVEN_ONCE).exists()
    }

    pub fn venue_file(&self) -> &Path {
        &self.venue_file
    }

    pub fn data_dir(&self) -> &Path {
        &self.data_dir
    }

    pub fn file(&self) -> PathBuf {
        self.data_dir.join(PERMIT)
    }

    /// A trial's permit counts only where the node could spend it.
    fn trial_file(&self) -> Option<PathBuf> {
        Some(beside(&self.venue_file, PERMIT)).filter(|it| access(directory_of(it), Access::WRITE_OK).is_ok())
    }

    fn names_any(&self, mut digests: impl Iterator<Item = String>) -> bool {
        file::read_text(&self.file()).is_ok_and(|text| digests.any(|it| text.contains(&it)))
    }

    pub fn allows_first_block(&self, roster: &Roster) -> bool {
        let digests = (0..=roster.number()).filter_map(|it| roster.digest_of(it)).map(hex::encode);
        let is_trials = |path: PathBuf| {
            file::read_text(&path).is_ok_and(|text| text.contains(trial_permit(roster.name()).trim_end()))
        };
        self.is_given || self.names_any(digests) || self.trial_file().is_some_and(is_trials)
    }

    /// Call it once the tape has a block on this disk.
    pub fn spend(&self) -> Result<(), FileError> {
        for path in [self.file()].into_iter().chain(self.trial_file()).filter(|it| it.exists()) {
            match fs::remove_file(&path).and_then(|()| file::sync_directory_of(&path)) {
                Err(error) if error.kind() != ErrorKind::NotFound => {
                    return Err(FileError::new(&path, error));
                }
                _ => {}
            }
        }
        if self.is_given && !self.was_given_before() {
            file::replace(
                &self.data_dir.join(GIVEN_ONCE),
                "This node has run with --found, and refuses it now.\n",
            )?;
        }
        Ok(())
    }

    /// Notes the key that lies beside a file with no signers when the node first runs it. That key may sign later.
    pub fn remember_trial_signer(&self) -> Result<(), FileError> {
        let path = self.data_dir.join(TRIAL_SIGNER);
        if path.exists() {
            return Ok(());
        }
        let key = read_key(&trial_key_file(&self.venue_file));
        file::replace(&path, &key.map(|it| format!("{}\n", it.public())).unwrap_or_default())
    }

    /// For a node that has run with no signers, and is now offered `chain`.
    pub fn check_first_signers(&self, chain: &Chain) -> Result<(), FileError> {
        let later = chain.amendments().iter().map(Amendment::digest);
        let digests = [chain.founding_digest()].into_iter().chain(later).map(|it| it.to_string());
        if self.is_given || self.names_any(digests) || self.is_founded_by_trial_signer(chain) {
            return Ok(());
        }
        let cause = format!(
            "it names signers, who could replace any member's key, and this node has run with none. If another member \
             confirms the fingerprint {}, run `evencast venue permit` with this node's config",
            Venue::from(chain.clone()).fingerprint()
        );
        Err(FileError::new(&self.venue_file, cause))
    }

    /// Anybody can name a key, so that key must have signed roster 1.
    fn is_founded_by_trial_signer(&self, chain: &Chain) -> bool {
        let Signers { keys, .. } = chain.founding().signers();
        let known = file::read_text(&self.data_dir.join(TRIAL_SIGNER)).unwrap_or_default();
        matches!(&keys[..], [key] if key.to_string() == known.trim())
            && chain.amendments().first().is_some_and(|it| !it.signed_by(keys).is_empty())
    }
}
