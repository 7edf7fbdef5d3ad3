//! The roster in force at a node or a post: its venue file, judged by what its data directory remembers. Daemons
//! and commands all read it here, so what a command passes, the daemon accepts.

use std::path::{Path, PathBuf};

use evencast_roster::{Chain, History, Refusal};

use crate::file::FileError;
use crate::node::log_dir_in;
use crate::seats::Seats;
use crate::signed::write_bare_chain;
use crate::venue::{Venue, check_first_sight, read_venue_file};

/// Where a node keeps the newest roster that it has seen. It is a venue file like any other.
pub fn kept_venue_file(data_dir: &Path) -> PathBuf {
    data_dir.join("rosters.toml")
}

pub fn keep_chain(data_dir: &Path, chain: &Chain) -> Result<(), FileError> {
    write_bare_chain(&kept_venue_file(data_dir), chain)?;
    Seats::forget(data_dir)
}

/// What a node keeps, if it has ever run in a venue that names signers.
fn read_kept_chain(path: &Path) -> Result<Option<Chain>, FileError> {
    let unreadable =
        |error| FileError::new(path, format!("{error}; it may hold newer rosters, so run this as root"));
    if !path.try_exists().map_err(unreadable)? {
        return Ok(None);
    }
    let advice = "replace it with another member's, or delete it and the node will fetch the rosters again";
    let kept = read_venue_file(path);
    Ok(kept.map_err(|error| FileError { cause: format!("{}; {advice}", error.cause), ..error })?.chain)
}

/// What `offered` adds to `chain`. An error if it is of another founding.
pub fn history_for(chain: &Chain, offered: &Venue, path: &Path) -> Result<History, FileError> {
    match &offered.chain {
        Some(offered) if offered.founding_digest() == chain.founding_digest() => Ok(offered.history()),
        _ => Err(FileError::new(
            path,
            "its founding roster has been changed, and only the signers can change this venue",
        )),
    }
}

/// The venue as a node would find it at its start. The inner error says why the node would pass over its venue
/// file, and run on the signed rosters that it has kept.
pub fn read_venue_at_start(path: &Path, data_dir: &Path) -> Result<(Venue, Option<FileError>), FileError> {
    let offered = read_venue_file(path)?;
    // Release 0.1.0 kept a log, and no seats.
    let has_run = kept_venue_file(data_dir).exists() || log_dir_in(data_dir).exists();
    let judged = judge(offered, path, data_dir)?;
    if !has_run && Seats::read(data_dir, &judged.0.roster)? == Seats::default() {
        check_first_sight(path, &judged.0.roster)?;
    }
    Ok(judged)
}

/// As `read_venue_at_start`, for what the file at `path` holds or is about to hold.
pub(crate) fn judge(
    offered: Venue,
    path: &Path,
    data_dir: &Path,
) -> Result<(Venue, Option<FileError>), FileError> {
    let kept_file = kept_venue_file(data_dir);
    let Some(mut chain) = read_kept_chain(&kept_file)? else {
        Seats::read(data_dir, &offered.roster)?.check(&offered.roster, path)?;
        return Ok((offered, None));
    };
    check_same_venue(&chain, &offered, path).map_err(|cause| FileError::new(&kept_file, cause))?;
    let merged = history_for(&chain, &offered, path).and_then(|history| take_in(&mut chain, &history, path));
    Ok((chain.into(), merged.err()))
}

/// As `read_venue_at_start`, for a command, which fails on a venue file that the node would pass over.
pub fn read_newest_venue(path: &Path, data_dir: &Path) -> Result<Venue, FileError> {
    let (venue, passed_over) = read_venue_at_start(path, data_dir)?;
    passed_over.map_or(Ok(venue), Err)
}

/// Any venue file, with the later rosters of that venue which a node has kept.
pub fn with_kept_rosters(path: &Path, data_dir: &Path) -> Result<Venue, FileError> {
    let (offered, kept) = (read_venue_file(path)?, read_kept_chain(&kept_venue_file(data_dir))?);
    let Some((mut chain, history)) = kept.and_then(|kept| {
        let history = history_for(&kept, &offered, path).ok()?;
        Some((kept, history))
    }) else {
        return Ok(offered);
    };
    take_in(&mut chain, &history, path).map(|()| chain.into())
}

/// Only a fork is an error. A change of key that a later roster has overruled is not.
fn take_in(chain: &mut Chain, history: &History, path: &Path) -> Result<(), FileError> {
    chain
        .merge(history)
        .err()
        .filter(Refusal::is_proof)
        .map_or(Ok(()), |fork| Err(FileError::new(path, fork)))
}

/// Kept rosters outrank a file of another founding only if signatures show them to be whole, and the file has no
/// signers. Otherwise either could be the right one, and a node that guessed would trade in the wrong venue.
fn check_same_venue(kept: &Chain, offered: &Venue, path: &Path) -> Result<(), String> {
    let (founding, path) = (kept.founding().roster(), path.display());
    if founding.name() != offered.roster.name() {
        return Err(format!(
            "it is of the venue {:?}, and {path} of {:?}; give each venue a data_dir of its own",
            founding.name(),
            offered.roster.name()
        ));
    }
    let is_clear =
        offered.chain.as_ref().map_or(kept.number() > 0, |it| it.founding_digest() == kept.founding_digest());
    is_clear.then_some(()).ok_or_else(|| {
        format!(
            "it has another founding roster than {path}, so one of them is damaged, edited or of another venue. \
             Compare their fingerprints with another member's, by `evencast validate --venue FILE`. Replace the venue \
             file if it is wrong. Otherwise delete this one, or empty the data_dir if the venue was founded anew"
        )
    })
}
