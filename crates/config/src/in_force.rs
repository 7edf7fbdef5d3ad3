//! The roster in force at a node or a post: its venue file, judged by what its data directory remembers. Daemons
//! and commands all read it here, so what a command passes, the daemon accepts.

use std::path::{Path, PathBuf};

use evencast_roster::{Chain, Founding, History, Refusal, differing_member, differing_terms};
use evencast_types::Roster;

use crate::file::{self, FileError, beside};
use crate::node::log_dir_in;
use crate::permit::Permit;
use crate::signed::write_bare_chain;
use crate::tape_rosters;
use crate::venue::{Venue, check_first_sight, fingerprint, parse_file, read_venue_file, write_venue};

/// Where a node keeps the newest roster that it has seen. It is a venue file like any other.
pub fn kept_venue_file(data_dir: &Path) -> PathBuf {
    data_dir.join("rosters.toml")
}

pub fn keep_chain(data_dir: &Path, chain: &Chain) -> Result<(), FileError> {
    write_bare_chain(&kept_venue_file(data_dir), chain)
}

/// As `keep_chain`, in a venue that has named no signers.
pub fn keep_founding(data_dir: &Path, roster: &Roster) -> Result<(), FileError> {
    let kept = kept_venue_file(data_dir);
    if kept.exists() { Ok(()) } else { write_venue(&kept, roster) }
}

pub fn has_run(data_dir: &Path) -> bool {
    [kept_venue_file, log_dir_in].iter().any(|file_in| file_in(data_dir).exists())
}

/// Tells the commands that edit the file at `path`, and know of no node, that `roster` has run.
pub fn mark_as_run(path: &Path, roster: &Roster) -> Result<(), FileError> {
    let mark =
        format!("A node has run the venue {}, so only a signed roster can change it.\n", fingerprint(roster));
    if is_marked_as_run(path, roster) { Ok(()) } else { file::replace(&beside(path, "ran"), &mark) }
}

pub fn is_marked_as_run(path: &Path, roster: &Roster) -> bool {
    file::read_text(&beside(path, "ran")).is_ok_and(|text| text.contains(&fingerprint(roster)))
}

/// What a node keeps, if it has ever run.
fn read_kept(path: &Path) -> Result<Option<Venue>, FileError> {
    let unreadable =
        |error| FileError::new(path, format!("{error}; it may hold newer rosters, so run this as root"));
    if !path.try_exists().map_err(unreadable)? {
        return Ok(None);
    }
    let advice = "replace it with another member's, or delete it and the node will fetch the rosters again";
    let kept = read_venue_file(path).map(Some);
    kept.map_err(|error| FileError { cause: format!("{}; {advice}", error.cause), ..error })
}

/// The one change that a venue with no signers can make once it has run on `ran`. Its signers then answer for the sites
/// and the rules, but the members must be those that ran, or the venue's history would have a hole.
pub fn check_only_names_signers(ran: &Roster, offered: &Venue, permit: &Permit) -> Result<(), FileError> {
    let founding = offered.chain.as_ref().map(Chain::founding);
    let first = founding.map_or_else(|| offered.roster.clone(), |it| it.roster());
    let is_signed = founding.is_some_and(|it| it.founding() == Founding::Signed);
    let terms = || differing_terms(ran, &first).filter(|_| !is_signed || ran.digest() != first.digest());
    let Some(difference) = differing_member(ran, &first).or_else(terms) else {
        return offered.chain.iter().try_for_each(|it| permit.check_first_signers(it));
    };
    let cause = format!(
        "it is cut short, out of date or edited: {difference} from the venue that this node has run, which only a \
         signed roster can change. Put back the rosters.toml in the node's data_dir, and make the change with `evencast \
         venue`. Move that copy aside only if it is the wrong one, as another member's fingerprint shows"
    );
    Err(FileError::new(permit.venue_file(), cause))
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
pub fn read_venue_at_start(permit: &Permit) -> Result<(Venue, Option<FileError>), FileError> {
    let (path, data_dir) = (permit.venue_file(), permit.data_dir());
    let (venue, passed_over) = read_with_kept(permit)?;
    let Some(mut chain) = tape_rosters::lacked_by(data_dir, &venue) else {
        return Ok((venue, passed_over));
    };
    let merged = history_for(&chain, &venue, path).and_then(|history| take_in(&mut chain, &history, path));
    Ok((chain.into(), merged.err().or(passed_over)))
}

fn read_with_kept(permit: &Permit) -> Result<(Venue, Option<FileError>), FileError> {
    let (path, data_dir) = (permit.venue_file(), permit.data_dir());
    let offered = read_venue_file(path)?;
    let kept_file = kept_venue_file(data_dir);
    let Some(kept) = read_kept(&kept_file)? else {
        if !has_run(data_dir) {
            check_first_sight(path, &offered.roster)?;
        }
        return Ok((offered, None));
    };
    check_same_venue(&kept, &offered, path).map_err(|cause| FileError::new(&kept_file, cause))?;
    let Some(mut chain) = kept.chain else {
        return check_only_names_signers(&kept.roster, &offered, permit).map(|()| (offered, None));
    };
    let merged = history_for(&chain, &offered, path).and_then(|history| take_in(&mut chain, &history, path));
    Ok((chain.into(), merged.err()))
}

/// As `read_venue_at_start`, for a command, which fails on a venue file that the node would pass over.
pub fn read_newest_venue(path: &Path, data_dir: &Path) -> Result<Venue, FileError> {
    read_permitted_venue(&Permit::new(path, data_dir))
}

pub(crate) fn read_permitted_venue(permit: &Permit) -> Result<Venue, FileError> {
    let (venue, passed_over) = read_venue_at_start(permit)?;
    passed_over.map_or(Ok(venue), Err)
}

/// Any venue file, with the later rosters of that venue which a node has kept.
pub fn with_kept_rosters(path: &Path, data_dir: &Path) -> Result<Venue, FileError> {
    let (offered, kept) = (read_venue_file(path)?, read_kept(&kept_venue_file(data_dir))?);
    let Some((mut chain, history)) = kept.and_then(|it| it.chain).and_then(|kept| {
        let history = history_for(&kept, &offered, path).ok()?;
        Some((kept, history))
    }) else {
        return Ok(offered);
    };
    take_in(&mut chain, &history, path).map(|()| chain.into())
}

/// `held`, with the later rosters in a venue file that came from anywhere. None if it has none. `origin` labels errors.
pub fn with_offered_rosters(held: &Venue, origin: &Path, text: &str) -> Result<Option<Chain>, FileError> {
    let offered = parse_file(file::Source { path: origin, text })?;
    let Some(mut chain) = held.chain.clone() else {
        let cause = "the venue has named signers, so take a newer venue file from a member whom you trust";
        return offered.chain.map_or(Ok(None), |_| Err(FileError::new(origin, cause)));
    };
    let history = history_for(&chain, &offered, origin)?;
    take_in(&mut chain, &history, origin)?;
    Ok((chain.number() > held.roster.number()).then_some(chain))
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
fn check_same_venue(kept: &Venue, offered: &Venue, path: &Path) -> Result<(), String> {
    let path = path.display();
    if kept.roster.name() != offered.roster.name() {
        return Err(format!(
            "it is of the venue {:?}, and {path} of {:?}; give each venue a data_dir of its own",
            kept.roster.name(),
            offered.roster.name()
        ));
    }
    let Some(kept) = &kept.chain else { return Ok(()) };
    let is_clear =
        offered.chain.as_ref().map_or(kept.number() > 0, |it| it.founding_digest() == kept.founding_digest());
    is_clear.then_some(()).ok_or_else(|| {
        format!(
            "it has another founding roster than {path}, so one of them is damaged, edited or of another venue. \
             Compare their fingerprints with another member's, by `evencast validate --venue FILE`. Replace the venue \
             file if it is wrong. Otherwise move this one aside, or use a new data_dir if the venue was founded anew"
        )
    })
}
