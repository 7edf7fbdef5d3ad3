//! The table `[tape]` of a venue file.

use evencast_types::{MAX_CLERKS, NodeId, Roster};
use serde::{Deserialize, Serialize};
use toml::Spanned;

use crate::file::{FileError, Source};
use crate::written::unplaced;

#[derive(Default, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct WrittenTape {
    clerks: Option<Spanned<Vec<NodeId>>>,
}

impl WrittenTape {
    /// None if all is as by default, so that the file of an earlier release keeps its fingerprint.
    pub fn of(roster: &Roster) -> Option<Self> {
        let clerks = roster.names_clerks().then(|| unplaced(roster.clerks().to_vec()));
        Some(Self { clerks }).filter(|it| *it != Self::default())
    }

    /// A clerk whose id is retired is one no more.
    pub fn added_to(self, mut roster: Roster, source: Source) -> Result<Roster, FileError> {
        if let Some(clerks) = self.clerks {
            let ids = clerks.get_ref();
            let is_known = |id: &NodeId| roster.member(*id).is_some() || roster.retired_ids().contains(id);
            if let Some(id) = ids.iter().find(|id| !is_known(id)) {
                return Err(source.error(clerks.span(), format!("the clerk {id} is no member")));
            }
            roster = roster.with_clerks(&ids[..ids.len().min(MAX_CLERKS)]);
            let present = ids.iter().filter(|&&id| roster.member(id).is_some()).count();
            if present == 0 || present != roster.clerks().len() {
                let cause = format!("a venue has 1 to {MAX_CLERKS} clerks, each named once");
                return Err(source.error(clerks.span(), cause));
            }
        }
        Ok(roster)
    }
}
