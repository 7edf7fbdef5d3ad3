//! The files of a venue that names signers: its history in the venue file, and proposals.

use std::collections::HashSet;
use std::path::Path;

use evencast_roster::{Amendment, Approval, Chain, Digest, Statement, Terms};
use serde::{Deserialize, Serialize};
use toml::Spanned;
use toml_edit::DocumentMut;

use crate::edit::name_signers;
use crate::file::{self, FileError, Source, VERSION};
use crate::venue::{blame, marked_whole, parse_file};
use crate::written::{WrittenSigners, WrittenVenue, founding_text};

/// How release 0.5.0 and earlier ones named an export's roster.
const EXPORTED_FROM: &str = "# Keep this line. Exported from roster ";

/// Replaces the file in one step, and syncs it. If it already holds this founding, or lacks only its signers, its
/// comments are kept.
pub fn write_chain(path: &Path, chain: &Chain) -> Result<(), FileError> {
    let (terms, mut held) = (chain.founding(), file::read_text(path).ok().and_then(|it| it.parse().ok()));
    for document in held.iter_mut().filter(|it: &&mut DocumentMut| !it.contains_key("signers")) {
        let signers = WrittenSigners::new(terms.signers(), terms.founding());
        let is_valid = parse_file(Source { path, text: &document.to_string() }).is_ok();
        name_signers(document, &signers, is_valid.then(|| terms.roster().rules().pinned_only));
    }
    let founding = held.filter(|document| {
        let held =
            parse_file(Source { path, text: &document.to_string() }).ok().and_then(|venue| venue.chain);
        held.is_some_and(|held| held.founding_digest() == chain.founding_digest())
    });
    let founding = founding.map_or_else(|| founding_text(chain.founding()), without_history);
    write_with_history(path, &founding, chain)
}

/// As `write_chain`, for a file that nobody edits.
pub(crate) fn write_bare_chain(path: &Path, chain: &Chain) -> Result<(), FileError> {
    write_with_history(path, &founding_text(chain.founding()), chain)
}

/// Comments in and just above the history are kept, after the founding.
fn without_history(mut document: DocumentMut) -> String {
    let whole = document.to_string();
    document.retain(|key, _| !matches!(key, "amendment" | "rotation"));
    let mut founding = document.to_string();
    let kept: HashSet<_> = founding.lines().map(String::from).collect();
    let lost = whole.lines().filter(|line| line.trim_start().starts_with('#') && !kept.contains(*line));
    founding.extend(lost.map(|line| format!("{line}\n")));
    founding
}

fn write_with_history(path: &Path, founding: &str, chain: &Chain) -> Result<(), FileError> {
    let history = amendments_text(&chain.history());
    file::replace(path, &marked_whole(&format!("{founding}\n{history}")))
}

/// An empty list of `landmarks` is part of an amendment's digest, but a file can leave it out.
pub(crate) fn amendments_text(value: &impl Serialize) -> String {
    toml::to_string(value).expect("every field is a TOML value").replace("\nlandmarks = []\n", "\n")
}

/// Writes `terms` as if they founded a venue, for edits whose outcome is to be proposed.
pub fn write_draft(path: &Path, terms: &Terms) -> Result<(), FileError> {
    file::replace(path, &marked_whole(&founding_text(terms)))
}

/// As `write_draft`, for a file that may lie about while other rosters are enacted.
pub fn write_editable(path: &Path, chain: &Chain) -> Result<(), FileError> {
    let origin = format!("exported_from = \"{}, {}\"", chain.number(), chain.digest());
    file::replace(path, &marked_whole(&format!("{origin}\n{}", founding_text(chain.terms()))))
}

/// The earlier roster of `chain` that a file was exported from. One that names signers is an export, and if it does not say
/// of which roster, it may be as old as the founding.
pub fn exported_from(path: &Path, chain: &Chain) -> Result<Option<Chain>, FileError> {
    let text = file::read_text(path)?;
    let written: WrittenVenue = Source { path, text: &text }.parse()?;
    let comment = || text.lines().find_map(|line| line.trim().strip_prefix(EXPORTED_FROM));
    let Some(origin) = written.exported_from.as_deref().or_else(comment) else {
        return Ok(written.signers.map(|_| Chain::found(chain.founding().clone())));
    };
    let (number, digest) = origin.split_once(", ").unwrap_or((origin, ""));
    if digest == chain.digest().to_string() {
        return Ok(None);
    }
    let mut earlier = Chain::found(chain.founding().clone());
    let known = number.parse().ok().and_then(|number| chain.amendments().get(..number));
    if known.is_some_and(|it| earlier.extend(it).is_ok()) && earlier.digest().to_string() == digest {
        return Ok(Some(earlier));
    }
    Err(FileError::new(
        path,
        format!("it was exported from a roster {number} that the venue file here does not have"),
    ))
}

/// Holds `terms` to all that a venue file must be, such as sound names and subnets.
pub fn check_terms(terms: &Terms) -> Result<(), String> {
    let text = &founding_text(terms);
    parse_file(Source { path: Path::new(""), text }).map(drop).map_err(|error| error.cause)
}

/// The next roster, on its way round the signers. It carries the rosters before it, so that a signer's own
/// venue file need not be the newest. For a founding it carries the draft, so that a signer needs no other file.
#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    version: Spanned<u32>,
    founding: Digest,
    draft: Option<String>,
    #[serde(rename = "proposal")]
    pub amendment: Amendment,
    #[serde(default, rename = "approval", skip_serializing_if = "Vec::is_empty")]
    pub approvals: Vec<Approval>,
    /// The providers' word on its sites. No roster holds them, since only the signers need them.
    #[serde(default, rename = "statement", skip_serializing_if = "Vec::is_empty")]
    pub statements: Vec<Statement>,
    #[serde(default, rename = "amendment", skip_serializing_if = "Vec::is_empty")]
    earlier: Vec<Amendment>,
}

impl Proposal {
    pub fn new(chain: &Chain, amendment: Amendment, statements: Vec<Statement>) -> Self {
        let (version, founding) = (Spanned::new(0..0, VERSION), chain.founding_digest());
        let draft = chain.is_draft().then(|| founding_text(chain.founding()));
        Self {
            version,
            founding,
            draft,
            amendment,
            approvals: Vec::new(),
            statements,
            earlier: chain.amendments().to_vec(),
        }
    }

    /// The venue that the proposal would found, if it is a founding.
    pub fn read_draft(path: &Path) -> Result<Option<Chain>, FileError> {
        let Some(text) = &Self::parse(Source { path, text: &file::read_text(path)? })?.draft else {
            return Ok(None);
        };
        let venue = parse_file(Source { path, text });
        let venue = venue.map_err(|error| FileError::new(path, format!("in its draft: {}", error.cause)))?;
        Ok(venue.chain.filter(Chain::is_draft))
    }

    /// Brings `chain` up to the roster that the proposal follows. If `chain` is further on, the proposal is
    /// [renumbered](Chain::renumbered) where it can be.
    pub fn read(path: &Path, chain: &mut Chain) -> Result<Self, FileError> {
        let source = Source { path, text: &file::read_text(path)? };
        let mut proposal = Self::parse(source)?;
        if proposal.founding != chain.founding_digest() {
            return Err(FileError::new(
                path,
                "this proposal is for another venue, or another draft of its founding",
            ));
        }
        if chain.is_draft() && !proposal.earlier.is_empty() {
            // Only the draft's own signers would vouch for those rosters, and no review would show them.
            let cause = "this is no founding: it follows rosters that you have not seen; do not sign it, unless a \
                         member whom you trust gives you the venue file";
            return Err(FileError::new(path, cause));
        }
        chain.extend(&proposal.earlier).map_err(|refusal| blame(source, &refusal))?;
        if let Some(amendment) = chain.renumbered(&proposal.amendment) {
            (proposal.amendment, proposal.earlier) = (amendment, chain.amendments().to_vec());
        }
        Ok(proposal)
    }

    /// The terms that it would set. `path` is the file that it was read from.
    pub fn preview(&self, path: &Path, chain: &Chain) -> Result<Terms, FileError> {
        let terms = chain.preview(&self.amendment).map_err(|refusal| match file::read_text(path) {
            Ok(text) => blame(Source { path, text: &text }, &refusal),
            Err(error) => error,
        })?;
        let number = self.amendment.number;
        check_terms(&terms)
            .map_err(|cause| FileError::new(path, format!("roster {number} is not valid: {cause}")))?;
        Ok(terms)
    }

    fn parse(source: Source) -> Result<Self, FileError> {
        let proposal: Self = source.parse()?;
        source.check_version(&proposal.version).map(|()| proposal)
    }

    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        file::replace(path, &amendments_text(self))
    }
}
