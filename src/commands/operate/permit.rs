//! Gives a node its operator's word that the founding in its venue file is real.

use anyhow::Context;
use evencast_config::{permit_node, read_venue_file};

use super::files::VenueFiles;

impl VenueFiles {
    pub fn permit(&self) -> anyhow::Result<String> {
        let node = self.reader().context("run this beside the node's config, or name that with --config")?;
        let venue = read_venue_file(&self.venue)?;
        venue.check_in_force(&self.venue, node.signed_only)?;
        permit_node(node, &venue)?;
        Ok(format!("wrote a permit for this founding in {}", node.data_dir.display()))
    }

    /// For a command that has just written a founding, and must not fail for want of a permit.
    pub fn permit_reader(&self) -> String {
        const OTHERS: &str = "each member that is only handed this file runs `evencast venue permit`";
        match self.reader().map(|_| self.permit()) {
            Some(Ok(done)) => format!("{done}; {OTHERS}"),
            Some(Err(error)) => {
                format!("cannot write {error:#}; run `evencast venue permit` as root, and {OTHERS}")
            }
            None => OTHERS.to_owned(),
        }
    }
}
