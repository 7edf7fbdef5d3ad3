use std::path::{Path, PathBuf};
use std::process::ExitCode;

use evencast_config::{NodeConfig, Permit};
use evencast_node::Parts;

const NODE_HELP: &str = "\
Example:
  evencast node --config /etc/evencast/node.toml

The venue file is read again when it changes. SIGHUP reads it at once, with the credential, tokens and certificate.
SIGTERM and Ctrl-C stop the node once the orders that it has taken are out. Set EVENCAST_LOG to off, error, warn, info or debug.";

const ARCHIVE_HELP: &str = "\
It needs no key and no membership. It checks every block against the venue file, so it need not trust its sources.

A config:
  version = 1
  venue_file = \"venue.toml\"
  data_dir = \"archive\"

  [[source]]
  api = \"127.0.0.1:7411\"

Then:
  evencast archive --config archive.toml &
  evencast tape --api 127.0.0.1:7421 --from 0";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a node
    #[command(after_help = NODE_HELP)]
    Node {
        /// The node's config
        #[arg(long, value_name = "FILE", env = "EVENCAST_CONFIG", default_value = "node.toml")]
        config: PathBuf,
        /// For a venue's first start, in place of `evencast venue permit`. A later start refuses it, since founders
        /// that had lost their disks would begin a second tape
        #[arg(long, env = "EVENCAST_FOUND", value_parser = clap::builder::BoolishValueParser::new())]
        found: bool,
    },
    /// Keep the whole tape in files, and serve it to clients
    #[command(after_help = ARCHIVE_HELP)]
    Archive {
        /// The archive's config
        #[arg(long, value_name = "FILE", default_value = "archive.toml")]
        config: PathBuf,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        evencast_node::init_logging()?;
        let outcome = match self {
            Self::Node { config, found } => run_node(&config, found),
            Self::Archive { config } => evencast_node::archive::run(&config),
        };
        if let Err(error) = outcome {
            evencast_node::last_words(&format!("error: {error:#}\n"));
            return Ok(ExitCode::FAILURE);
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn run_node(config_file: &Path, founds: bool) -> anyhow::Result<()> {
    if founds && !evencast_sys::host::is_relaunched() {
        let config = NodeConfig::read(config_file)?;
        anyhow::ensure!(
            !Permit::new(&config.venue_file, &config.data_dir).was_given_before(),
            "this node's tape has begun, so take away --found or EVENCAST_FOUND: after a lost disk it could split the \
             venue. If the node needs a permit again, run `evencast venue permit`"
        );
    }
    evencast_node::run(config_file, Parts { founds, ..crate::commands::dice::parts() })
}
