//! The venue file, which every member holds a copy of.

use std::path::Path;

use evencast_roster::{Chain, History, Refusal, Terms};
use evencast_types::Roster;
use serde::Deserialize;
use serde::de::IgnoredAny;
use toml::Spanned;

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

impl Venue {
    /// Hex digits by which members can tell that their nodes believe the same. With signers they cover every roster
    /// so far, and are too many for whoever wrote the file to find two that match.
    pub fn fingerprint(&self) -> String {
        match &self.chain {
            Some(chain) => chain.fingerprint().to_string()[..32].to_owned(),
            None => fingerprint(&self.roster),
        }
    }

    pub fn is_draft(&self) -> bool {
        self.chain.as_ref().is_some_and(Chain::is_draft)
    }

    /// Whether a node may run it. `path` only labels the error.
    pub fn check_in_force(&self, path: &Path, signed_only: bool) -> Result<(), FileError> {
        let cause = if self.is_draft() {
            "its founding is a draft until every signer has signed it, and `evencast venue submit` has added that"
        } else if signed_only && self.roster.number() == 0 {
            "no signer has signed it, so whoever wrote it could have rigged it, and the config says signed_only"
        } else {
            return Ok(());
        };
        Err(FileError::new(path, cause))
    }
}

impl From<Chain> for Venue {
    fn from(chain: Chain) -> Self {
        Self { roster: chain.terms().roster(), chain: Some(chain) }
    }
}

pub fn read_venue(path: &Path) -> Result<Roster, FileError> {
    read_venue_file(path).map(|venue| venue.roster)
}

/// The file alone. What a node makes of it is for [`read_newest_venue`](crate::read_newest_venue) to say.
pub fn read_venue_file(path: &Path) -> Result<Venue, FileError> {
    parse_file(Source { path, text: &file::read_text(path)? })
}

/// As `read_venue`, with the text already in hand. `path` only labels errors.
pub fn parse_venue(path: &Path, text: &str) -> Result<Roster, FileError> {
    parse_file(Source { path, text }).map(|venue| venue.roster)
}

pub(crate) fn parse_file(source: Source) -> Result<Venue, FileError> {
    let has_line = |wanted| source.text.lines().any(|line| is_line(line, wanted));
    if has_line(OPENING) && !has_line(ENDING) {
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
    let roster = written.check(source)?;
    if let Some(signers) = signers {
        let (span, (signers, founding)) = (signers.span(), signers.into_inner().into_parts());
        signers.check().map_err(|cause| source.error(span, cause))?;
        let mut chain = Chain::found(Terms::new(&roster, signers, founding));
        chain.merge(&history).map_err(|refusal| blame(source, &refusal))?;
        return Ok(chain.into());
    }
    if history != History::default() {
        return Err(FileError::new(source.path, "the file has amendments or rotations, but no [signers]"));
    }
    Ok(Venue { roster, chain: None })
}

/// Names the line of the amendment that was refused, or of its change. It reads a proposal's too.
pub(crate) fn blame(source: Source, refusal: &Refusal) -> FileError {
    #[derive(Deserialize)]
    struct Places {
        #[serde(default)]
        amendment: Vec<Place>,
        proposal: Option<Place>,
    }
    #[derive(Deserialize)]
    struct Place {
        number: Spanned<u32>,
        #[serde(default)]
        change: Vec<Spanned<IgnoredAny>>,
    }
    let change = if let Refusal::Invalid { change, .. } = refusal { *change } else { None };
    let span = source.parse::<Places>().ok().and_then(|Places { amendment, proposal }| {
        let place = proposal
            .into_iter()
            .chain(amendment)
            .find(|it| Some(*it.number.get_ref()) == refusal.number())?;
        Some(change.and_then(|it| place.change.get(it)).map_or(place.number.span(), Spanned::span))
    });
    span.map_or_else(|| FileError::new(source.path, refusal), |span| source.error(span, refusal))
}

fn is_line(line: &str, wanted: &str) -> bool {
    line.trim_start_matches('\u{feff}').trim() == wanted
}

/// The first part of a longer file can list one member, whose node would then confirm orders on its own disk. So
/// a node that remembers nothing needs a sign that such a file is whole.
pub(crate) fn check_first_sight(path: &Path, roster: &Roster) -> Result<(), FileError> {
    if roster.ids().len() != 1 || file::read_text(path)?.lines().any(|line| is_line(line, ENDING)) {
        return Ok(());
    }
    let cause = format!(
        "it lists only one member, and nothing shows that it was not cut short; if it is whole, add the last \
         line {ENDING:?}"
    );
    Err(FileError::new(path, cause))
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

/// Of a venue with no signers. See [`Venue::fingerprint`].
pub fn fingerprint(roster: &Roster) -> String {
    let mut retired = roster.retired_ids().to_vec();
    retired.sort_unstable();
    let text = venue_text(&roster.clone().with_retired_ids(retired));
    hex::encode(&blake3::hash(text.as_bytes()).as_bytes()[..8])
}
