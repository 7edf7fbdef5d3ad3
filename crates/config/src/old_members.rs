//! The file `members`, in which releases up to 0.3.0 kept who had held each id in a venue with no signers. It is read
//! until the node has kept its roster, so that an upgrade does not fix the venue on a file that is cut short or old.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use evencast_types::{NodeId, Roster};
use serde::Deserialize;

use crate::file::{self, FileError};

#[derive(Default, Deserialize)]
struct Seats {
    venue: String,
    holders: BTreeMap<u16, Option<Holder>>,
    retired: BTreeSet<u16>,
}

#[derive(Deserialize)]
struct Holder {
    ended_keys: Vec<String>,
}

pub(crate) fn file_in(data_dir: &Path) -> PathBuf {
    data_dir.join("members")
}

/// `roster` is from the venue file at `path`. A damaged `members` is passed over, as it always was.
pub(crate) fn check(data_dir: &Path, roster: &Roster, path: &Path) -> Result<(), FileError> {
    let bytes = file::read_if_present(&file_in(data_dir))?.unwrap_or_default();
    // Release 0.2.0 kept only the ids. It did so with signers too, when they may be a later roster's.
    let of_ids = |(venue, ids): (String, Vec<u16>)| {
        let holders = ids.into_iter().filter(|_| !roster.has_signers()).map(|id| (id, None)).collect();
        Seats { venue, holders, ..Seats::default() }
    };
    let read = serde_json::from_slice(&bytes).or_else(|_| serde_json::from_slice(&bytes).map(of_ids));
    let seats = read.ok().filter(|it| it.venue == roster.name()).unwrap_or_default();
    let ended: BTreeSet<_> = seats.holders.values().flatten().flat_map(|it| &it.ended_keys).collect();
    let fault = |&id: &u16| match roster.member(NodeId(id)) {
        None => (!roster.retired_ids().contains(&NodeId(id))).then(|| format!("member {id} is gone")),
        Some(_) if seats.retired.contains(&id) => Some(format!("member {id} has left")),
        Some(member) => {
            let is_back = member.keys.iter().any(|key| ended.contains(&key.to_string()));
            is_back.then(|| format!("member {id} has an ended key again"))
        }
    };
    let advice =
        "so the file is cut short or out of date; if it is neither, delete `members` in the node's data_dir";
    seats
        .holders
        .keys()
        .find_map(fault)
        .map_or(Ok(()), |it| Err(FileError::new(path, format!("{it}, {advice}"))))
}
