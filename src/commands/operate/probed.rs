//! Probes can take minutes, so they run while the directory is unlocked, and hold up no revocation.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use evencast_config::NodeConfig;
use evencast_roster::{Chain, Change};
use evencast_types::{PrefixNote, Roster, WIRE_OF_INLETS};

use super::review::{Stated, complete};
use super::text::print;
use super::wire_switch;

/// Each with a host that is there, if one is known.
type Sites = Vec<(Option<SocketAddrV4>, PrefixNote)>;

/// What the last probes were asked about, and what they made of it.
#[derive(Default)]
pub struct Probed {
    asked: Sites,
    found: Sites,
}

/// It ends an attempt of [`Probed::retrying`], and so releases that attempt's lock.
#[derive(Debug, thiserror::Error)]
#[error("these sites have yet to be probed")]
struct Unprobed {
    sites: Sites,
    stated: Stated,
    chain: Chain,
    roster: Roster,
}

impl Probed {
    /// Runs `attempt`, which takes the lock. If that needs probes, it makes them and runs it again.
    pub fn retrying<T>(
        node: Option<&NodeConfig>,
        attempt: impl Fn(&Self) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let mut probed = Self::default();
        loop {
            let Unprobed { sites, stated, chain, roster } = match attempt(&probed) {
                Ok(done) => return Ok(done),
                Err(error) => error.downcast()?,
            };
            probed = Self { asked: sites.clone(), found: sites };
            let lists_inlets = wire_switch::is_known_readable(node, &chain, &roster, WIRE_OF_INLETS);
            for line in complete(&mut probed.found, &stated, &roster, lists_inlets)? {
                print(&line)?;
            }
        }
    }

    /// The changes that list these sites. With `probes`, they also have the facts that the probes have found.
    pub fn listings(
        &self,
        sites: Sites,
        stated: Stated,
        (chain, roster): (&Chain, &Roster),
        probes: bool,
    ) -> anyhow::Result<Vec<Change>> {
        let sites = match probes {
            true if sites != self.asked => {
                return Err(Unprobed { sites, stated, chain: chain.clone(), roster: roster.clone() }.into());
            }
            true => &self.found,
            false => &sites,
        };
        let notes: BTreeMap<_, _> = sites.iter().map(|(_, note)| (note.prefix, note)).collect();
        Ok(notes.into_values().map(Change::from).collect())
    }
}
