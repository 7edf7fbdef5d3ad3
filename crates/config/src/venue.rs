//! The venue file, which every member holds a copy of.

use std::collections::HashSet;
use std::path::Path;

use evencast_roster::{Chain, History, Terms};
use evencast_types::{NodeId, Roster};

use crate::file::{self, FileError, Source};
use crate::written::{WrittenVenue, venue_text};

/// The first part of a venue file can be a valid roster of fewer members. So a file that these commands
/// wrote announces its last line. Both are comments, and a file with neither is still read.
const OPENING: &str =
    "# Keep this line and the line \"# end of venue file\": they show that the file is whole.";
const ENDING: &str = "# end of venue file";

/// What a venue file holds.
#[derive(Clone, Debug)]
pub struct Venue {
    /// The one in force.
    pub roster: Roster,
    /// Present if the venue names signers.
    pub chain: Option<Chain>,
}

impl From<Chain> for Venue {
    fn from(chain: Chain) -> Self {
        Self { roster: chain.terms().roster(), chain: Some(chain) }
    }
}

pub fn read_venue(path: &Path) -> Result<Roster, FileError> {
    read_venue_file(path, &[]).map(|venue| venue.roster)
}

/// `before` are the members of the reader's last roster. A file that cannot show
/// that it is whole may drop one of them only by naming it in `retired_ids`.
pub fn read_venue_file(path: &Path, before: &[NodeId]) -> Result<Venue, FileError> {
    parse_file(Source { path, text: &file::read_text(path)? }, before)
}

/// As `read_venue`, with the text already in hand. `path` only labels errors.
pub fn parse_venue(path: &Path, text: &str) -> Result<Roster, FileError> {
    parse_file(Source { path, text }, &[]).map(|venue| venue.roster)
}

pub(crate) fn parse_file(source: Source, before: &[NodeId]) -> Result<Venue, FileError> {
    let has_line = |wanted| source.text.lines().any(|line| is_line(line, wanted));
    let is_whole = has_line(ENDING);
    if has_line(OPENING) && !is_whole {
        return Err(FileError::new(
            source.path,
            format!("the file is cut short: it lacks the line {ENDING:?}"),
        ));
    }
    let mut written = source.parse::<WrittenVenue>()?;
    let history = History {
        amendment: std::mem::take(&mut written.amendment),
        rotation: std::mem::take(&mut written.rotation),
    };
    let signers = written.signers.clone();
    let retired: HashSet<_> = written.retired_ids.iter().copied().collect();
    let roster = written.check(source)?;
    if let Some(signers) = signers {
        signers.get_ref().check().map_err(|cause| source.error(signers.span(), cause))?;
        let mut chain = Chain::found(Terms::new(&roster, signers.into_inner()));
        chain.merge(&history).map_err(|refusal| FileError::new(source.path, refusal))?;
        return Ok(chain.into());
    }
    if history != History::default() {
        return Err(FileError::new(source.path, "the file has amendments or rotations, but no [signers]"));
    }
    match before.iter().find(|&&id| !is_whole && roster.member(id).is_none() && !retired.contains(&id)) {
        Some(id) => Err(FileError::new(
            source.path,
            format!(
                "member {id} is gone, so the file may be cut short; if it has left, put it in retired_ids"
            ),
        )),
        None => Ok(Venue { roster, chain: None }),
    }
}

fn is_line(line: &str, wanted: &str) -> bool {
    line.trim_start_matches('\u{feff}').trim() == wanted
}

/// `text` between the two lines that show it to be whole.
pub(crate) fn marked_whole(text: &str) -> String {
    let is_kept = |line: &&str| !is_line(line, OPENING) && !is_line(line, ENDING);
    let body: String = text.trim_start_matches('\u{feff}').split_inclusive('\n').filter(is_kept).collect();
    format!("{OPENING}\n{}\n\n{ENDING}\n", body.trim_end())
}

/// Replaces the file in one step.
pub fn write_venue(path: &Path, roster: &Roster) -> Result<(), FileError> {
    file::replace(path, &marked_whole(&venue_text(roster)))
}

/// Sixteen hex digits by which members can tell that they hold the same roster. Retired ids do not count.
pub fn fingerprint(roster: &Roster) -> String {
    let text = venue_text(&roster.clone().with_retired_ids(Vec::new()));
    hex::encode(&blake3::hash(text.as_bytes()).as_bytes()[..8])
}
