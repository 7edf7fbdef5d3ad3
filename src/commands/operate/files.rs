//! Which venue file a command means, and which node may have heard of newer rosters.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use evencast_config::{NodeConfig, Venue, read_newest_venue, read_venue_file, with_kept_rosters};
use evencast_roster::Chain;

use super::setup::statuses_at;

const VENUE: &str = "venue.toml";
const CONFIG: &str = "node.toml";

#[derive(clap::Args)]
pub struct VenueArgs {
    /// The venue file [default: the one that the config names, or venue.toml]
    #[arg(long, value_name = "FILE", global = true)]
    venue: Option<PathBuf>,
    /// A node's config, so that the newer rosters which the node has heard of count too [default: $EVENCAST_CONFIG, or a
    /// node.toml that is here or beside the venue file]
    #[arg(long, value_name = "FILE", global = true)]
    config: Option<PathBuf>,
}

pub struct VenueFiles {
    pub venue: PathBuf,
    pub node: Option<NodeConfig>,
    /// The signers say that the members which they remove, and which that node cannot reach, will never run again.
    pub are_gone: bool,
}

impl VenueArgs {
    /// For a file that is yet to be made.
    pub fn new_file(self) -> anyhow::Result<PathBuf> {
        Ok(if self.config.is_some() { self.find()?.venue } else { self.venue.unwrap_or(VENUE.into()) })
    }

    pub fn find(self) -> anyhow::Result<VenueFiles> {
        let usual = [CONFIG.into()].into_iter().chain(self.venue.iter().map(|it| it.with_file_name(CONFIG)));
        let named = self.config.clone().or(std::env::var_os("EVENCAST_CONFIG").map(PathBuf::from));
        let config = named.or(usual.into_iter().find(|it: &PathBuf| it.exists()));
        let node = config.as_deref().map(NodeConfig::read).transpose()?;
        let venue = match (self.venue, &node) {
            (Some(venue), _) => venue,
            (None, None) => VENUE.into(),
            (None, Some(NodeConfig { venue_file, .. })) => {
                ensure!(
                    self.config.is_some()
                        || !Path::new(VENUE).exists()
                        || is_same_file(venue_file, VENUE.as_ref()),
                    "there is a {VENUE} here, but the node reads {}; say which you mean, with --venue or --config",
                    venue_file.display()
                );
                venue_file.clone()
            }
        };
        Ok(VenueFiles { venue, node, are_gone: false })
    }
}

impl VenueFiles {
    pub fn of(node: NodeConfig) -> Self {
        Self { venue: node.venue_file.clone(), node: Some(node), are_gone: false }
    }

    /// The node that reads this venue file.
    pub fn reader(&self) -> Option<&NodeConfig> {
        self.node.as_ref().filter(|node| is_same_file(&node.venue_file, &self.venue))
    }

    /// The roster in force, if the node reads this file. Any other file is brought up to the node's newest roster.
    pub fn newest(&self) -> anyhow::Result<Venue> {
        // A node writes a roster down before it shows its number.
        let running = self.node.iter().flat_map(statuses_at).next();
        let venue = match (&self.node, self.reader()) {
            (_, Some(node)) => read_newest_venue(&self.venue, &node.data_dir)?,
            (Some(node), None) => with_kept_rosters(&self.venue, &node.data_dir)?,
            (None, None) => read_venue_file(&self.venue)?,
        };
        if let Some(status) = running.filter(|it| it.venue == venue.roster.name()) {
            let (held, read) = (status.roster_number.unwrap_or(0), venue.roster.number());
            ensure!(
                held <= read,
                "the node runs on roster {held}, but its files end at roster {read}: {}",
                status.roster_alarm.as_deref().unwrap_or("its rosters.toml is gone or out of date")
            );
        }
        Ok(venue)
    }

    pub fn chain(&self) -> anyhow::Result<Chain> {
        let path = self.venue.display();
        self.newest()?
            .chain
            .with_context(|| format!("{path} names no signers; `evencast venue signers` names them, and `evencast venue found` makes you the only one"))
    }
}

pub fn is_same_file(one: &Path, other: &Path) -> bool {
    one == other
        || fs::canonicalize(one).is_ok_and(|one| fs::canonicalize(other).is_ok_and(|other| one == other))
}
