//! The rosters that a node's tape cannot go on without. They lie among its blocks, and so are given up only with those.

use std::path::Path;

use evencast_roster::Chain;

use crate::file::FileError;
use crate::node::tape_dir_in;
use crate::signed::write_bare_chain;
use crate::venue::{Venue, read_venue_file};

const OF_COMMITTEE: &str = "rosters.toml";
const NAMED: &str = "named-rosters.toml";

/// Two rosters of a block, by their numbers.
#[derive(Clone, Copy, Debug, Default)]
pub struct TapeRosters {
    /// The one that named its clerks. Only a chain with the same clerks proves the block.
    pub committee: u32,
    /// The one that it names. No later block can name a lower number, so a shorter chain would wait for ever.
    pub named: u32,
}

impl TapeRosters {
    /// These are kept so far. Keeps `chain` up to the `wanted` ones, as far as it reaches.
    pub fn raise(&mut self, wanted: Self, data_dir: &Path, chain: &Chain) -> Result<(), FileError> {
        for (name, kept, wanted) in
            [(OF_COMMITTEE, &mut self.committee, wanted.committee), (NAMED, &mut self.named, wanted.named)]
        {
            let number = wanted.min(chain.number());
            if number > *kept {
                let (path, mut part) =
                    (tape_dir_in(data_dir).join(name), Chain::found(chain.founding().clone()));
                part.extend(&chain.amendments()[..number as usize])
                    .map_err(|cause| FileError::new(&path, cause))?;
                write_bare_chain(&path, &part)?;
                *kept = number;
            }
        }
        Ok(())
    }
}

/// The tape's own rosters, if it could not go on under `venue`. A damaged copy is passed over.
pub(crate) fn lacked_by(data_dir: &Path, venue: &Venue) -> Option<Chain> {
    let founding = venue.chain.as_ref()?.founding_digest();
    let read = |name| {
        let chain = read_venue_file(&tape_dir_in(data_dir).join(name)).ok()?.chain;
        chain.filter(|it| it.founding_digest() == founding)
    };
    let lacks_clerks = |chain: &Chain| {
        chain.terms().roster().committees().last().is_some_and(|it| !venue.roster.committees().contains(it))
    };
    match (read(OF_COMMITTEE).filter(lacks_clerks), read(NAMED)) {
        (Some(proof), named) => named.filter(|it| it.extends(&proof)).or(Some(proof)),
        (None, named) => named.filter(|it| it.number() > venue.roster.number()),
    }
}
