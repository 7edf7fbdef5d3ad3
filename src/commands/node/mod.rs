use std::path::PathBuf;
use std::process::ExitCode;

const NODE_HELP: &str = "\
Example:
  evencast node --config /etc/evencast/node.toml

The venue file is read again when it changes. SIGHUP reads it at once, with the credential, tokens and certificate.
SIGTERM and Ctrl-C stop the node once the orders that it has taken are out. Set EVENCAST_LOG to off, error, warn, info or debug.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a node
    #[command(after_help = NODE_HELP)]
    Node {
        /// The node's config
        #[arg(long, value_name = "FILE", env = "EVENCAST_CONFIG", default_value = "node.toml")]
        config: PathBuf,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Node { config } => {
                evencast_node::init_logging()?;
                if let Err(error) = evencast_node::run(&config, crate::commands::dice::parts()) {
                    evencast_node::last_words(&format!("error: {error:#}\n"));
                    return Ok(ExitCode::FAILURE);
                }
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}
