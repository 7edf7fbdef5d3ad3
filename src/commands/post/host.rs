//! `evencast post`.

use std::net::SocketAddrV4;
use std::path::{self, Path, PathBuf};
use std::process::ExitCode;

use anyhow::ensure;
use evencast_config::{PostConfig, generate_key, read_key, read_newest_venue, write_fleet_entry, write_key};

use crate::commands::operate::join::Place;
use crate::commands::operate::text::print;
use crate::commands::operate::{doctor, service};

const HELP: &str = "\
Examples:
  evencast post init 192.0.2.9:7400 --owner amsterdam
  evencast post
  evencast post doctor

A post reads its owners' orders before anyone else does, so run it only on a host of your own. It sends
late by its time daemon's bound on the clock's error, and sends nothing without one.";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
    /// The post's config
    #[arg(
        long,
        value_name = "FILE",
        env = "EVENCAST_POST_CONFIG",
        default_value = "post.toml",
        global = true
    )]
    config: PathBuf,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a post's config, its key and its entry for a fleet file, and print the command that its owners must run
    Init(Init),
    /// Check the config, and the files that it names
    Validate {
        /// Also fail unless the running post has taken up the config within 5 s. Run it after SIGHUP
        #[arg(long)]
        in_use: bool,
    },
    /// Check that this host can be a fair post, and say how to fix what is wrong
    Doctor,
}

#[derive(clap::Args)]
struct Init {
    /// Where its owners and their peers see it
    #[arg(value_name = "ADDRESS:PORT")]
    address: SocketAddrV4,
    /// A member that it sends for, by name or id. It may be repeated
    #[arg(long = "owner", value_name = "MEMBER", required = true)]
    owners: Vec<String>,
    /// [default: venue.toml, beside the config]
    #[arg(long, value_name = "FILE")]
    venue_file: Option<PathBuf>,
    /// [default: post-data, beside the config]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The local address, if the public one is translated to it
    #[arg(long, value_name = "ADDRESS:PORT")]
    bind: Option<SocketAddrV4>,
}

impl Args {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self.action {
            Some(Action::Init(init)) => init.run(&self.config)?,
            Some(Action::Validate { in_use }) => validate(&self.config, in_use)?,
            Some(Action::Doctor) => return doctor::of_post(&self.config),
            None => {
                evencast_node::init_logging()?;
                if let Err(error) = evencast_node::post::run(&self.config, crate::commands::dice::parts()) {
                    evencast_node::last_words(&format!("error: {error:#}\n"));
                    return Ok(ExitCode::FAILURE);
                }
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn validate(file: &Path, in_use: bool) -> anyhow::Result<()> {
    let config = PostConfig::read(file)?;
    service::check_readable(file, config.files())?;
    let key = read_key(&config.key_file)?.public();
    let credential = config.credential()?;
    let venue = read_newest_venue(&config.venue_file, &config.data_dir)?;
    print(&format!("valid: post {key} at {}, in venue {:?}", config.address, venue.roster.name()))?;
    if in_use {
        crate::commands::operate::in_use::check(
            &[evencast_client::Endpoint::Tcp(config.listen)],
            credential,
            &[],
        )?;
    }
    Ok(())
}

impl Init {
    fn run(self, file: &Path) -> anyhow::Result<()> {
        ensure!(!file.exists(), "{} exists already", file.display());
        let mut config = PostConfig { bind: self.bind, ..PostConfig::new(self.address, self.owners) };
        config.venue_file = self.venue_file.map_or(Ok(config.venue_file), path::absolute)?;
        config.data_dir = self.data_dir.map_or(Ok(config.data_dir), path::absolute)?;
        let key_file = file.with_file_name(&config.key_file);
        if !key_file.exists() {
            write_key(&key_file, &generate_key())?;
        }
        let key = read_key(&key_file)?.public();
        let (Place { subnet, gateway, .. }, entry) =
            (Place::read(Some(*self.address.ip()))?, file.with_extension("entry"));
        write_fleet_entry(&entry, (self.address, key), subnet, gateway)?;
        config.write(file)?;
        let (file, entry, address) = (file.display(), entry.display(), self.address);
        print(&format!(
            "wrote {file}, and {entry} for a fleet file. To add this post alone, run on each owner's host:\n  evencast posts add NAME {address} {key}"
        ))?;
        Ok(())
    }
}
