//! Who has held each id, in a venue with no signers. Its file can be cut short or edited by anyone, so a node
//! remembers this, and refuses a file that would hide a member's orders, give its id away or bring back
//! a member that has left or a key that has ended.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::{Path, PathBuf};

use evencast_types::{Member, NodeId, PublicKey, Roster};
use serde::{Deserialize, Serialize};

use crate::file::{self, FileError};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats {
    venue: String,
    /// None if the id was retired before this node saw who held it.
    holders: BTreeMap<u16, Option<Holder>>,
    retired: BTreeSet<u16>,
    /// Those that any file has named in `departures`, whether or not this node saw them end.
    #[serde(default)]
    departed_keys: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Holder {
    name: String,
    keys: Vec<String>,
    /// They have been rotated away or revoked, so somebody else may hold them.
    ended_keys: Vec<String>,
}

impl Holder {
    /// A member may change its name or its keys. With both changed, it is another firm.
    fn is(&self, member: &Member, roster: &Roster) -> bool {
        let mut keys = member.keys.iter().chain(roster.former_keys(member.id));
        self.name == member.name || keys.any(|key| self.keys.contains(&key.to_string()))
    }
}

fn file_in(data_dir: &Path) -> PathBuf {
    data_dir.join("members")
}

impl Seats {
    /// A node that has lost the file, or finds it damaged, learns the seats again from its venue file.
    pub fn read(data_dir: &Path, roster: &Roster) -> Result<Self, FileError> {
        let bytes = file::read_if_present(&file_in(data_dir))?.unwrap_or_default();
        // Release 0.2.0 kept only the ids. It did so with signers too, when they may be a later roster's.
        let of_ids = |(venue, ids): (String, Vec<u16>)| Self {
            venue,
            holders: ids.into_iter().filter(|_| !roster.has_signers()).map(|id| (id, None)).collect(),
            ..Self::default()
        };
        Ok(serde_json::from_slice(&bytes)
            .or_else(|_| serde_json::from_slice(&bytes).map(of_ids))
            .unwrap_or_default())
    }

    /// `roster` is from the venue file at `path`.
    pub fn check(&self, roster: &Roster, path: &Path) -> Result<(), FileError> {
        let retired: HashSet<_> = roster.retired_ids().iter().collect();
        let fault = |(&id, holder): (&u16, &Option<Holder>)| match (roster.member(NodeId(id)), holder) {
            (None, _) if !retired.contains(&NodeId(id)) => Some(format!(
                "member {id} is gone, so the file may be cut short or out of date; if that member has left, put {id} \
                 in retired_ids"
            )),
            (Some(member), Some(holder)) if !holder.is(member, roster) => Some(format!(
                "the id {id} names the orders of {:?}, so {:?} needs a new id, and {id} belongs in retired_ids; if it \
                 is the same firm with a new name and key, delete the file `members` in the node's data_dir",
                holder.name, member.name
            )),
            (Some(member), _) if self.retired.contains(&id) => Some(format!(
                "member {id} has left, so the file may be out of date; if {:?} is to come back, it needs a new id",
                member.name
            )),
            _ => None,
        };
        let seen_to_end = self.holders.values().flatten().flat_map(|it| &it.ended_keys);
        let ended: HashSet<_> = seen_to_end.chain(&self.departed_keys).collect();
        let returned = |member: &Member| {
            let held = self.holders.get(&member.id.0).and_then(Option::as_ref).map_or(&[][..], |it| &it.keys);
            let key = member
                .keys
                .iter()
                .map(PublicKey::to_string)
                .find(|key| ended.contains(key) && !held.contains(key))?;
            Some(format!(
                "{:?} has the ended key {key} again, so the file may be out of date; a key never comes back. If it was \
                 the last file that was out of date, delete the file `members` in the node's data_dir",
                member.name
            ))
        };
        // The log's identity tells another venue's directory, in better words.
        if self.venue != roster.name() {
            return Ok(());
        }
        let fault = self.holders.iter().find_map(fault).or_else(|| roster.members().find_map(returned));
        fault.map_or(Ok(()), |cause| Err(FileError::new(path, cause)))
    }

    /// These seats, and those of a roster that has passed `check`.
    #[must_use]
    pub fn with(mut self, roster: &Roster) -> Self {
        if self.venue != roster.name() {
            self = Self { venue: roster.name().to_owned(), ..Self::default() };
        }
        self.departed_keys.extend(roster.departures().iter().filter_map(|it| Some(it.key?.to_string())));
        for id in roster.retired_ids() {
            self.holders.entry(id.0).or_default();
            self.retired.insert(id.0);
        }
        for Member { id, name, keys, .. } in roster.members() {
            let keys: Vec<_> = keys.iter().map(PublicKey::to_string).collect();
            let seat = self.holders.entry(id.0).or_default();
            let (old, mut ended_keys) = seat.take().map(|it| (it.keys, it.ended_keys)).unwrap_or_default();
            // A second key that is taken back while the first stays was a rotation that was given up.
            if old.first().is_some_and(|first| !keys.contains(first)) {
                ended_keys.extend(old.into_iter().filter(|key| !keys.contains(key)));
            }
            for former in roster.former_keys(*id).map(PublicKey::to_string) {
                if !ended_keys.contains(&former) {
                    ended_keys.push(former);
                }
            }
            *seat = Some(Holder { name: name.clone(), keys, ended_keys });
        }
        self
    }

    pub fn write(&self, data_dir: &Path) -> Result<(), FileError> {
        file::replace(&file_in(data_dir), &serde_json::to_string(self).expect("every key is a number"))
    }

    /// Once a venue has signers, its rosters say who has held each id.
    pub fn forget(data_dir: &Path) -> Result<(), FileError> {
        let path = file_in(data_dir);
        match std::fs::remove_file(&path) {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => Err(FileError::new(&path, error)),
            _ => Ok(()),
        }
    }
}
