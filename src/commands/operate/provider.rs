//! `evencast provider`.

use std::path::PathBuf;

use anyhow::ensure;
use evencast_config::{read_key, sign_sites, write_statements};

use super::edits::today;
use super::files::is_same_file;
use super::text::{counted, print};

const HELP: &str = "\
The file has a table like this for each subnet. All but the prefix may be left out, and lengths are one way:
  [[site]]
  prefix = \"192.0.2.0/25\"
  gateway = \"192.0.2.1\"
  last_link_us = 40
  anchors = [{ address = \"203.0.113.1\", length_us = 40 }]
  inlets = [\"203.0.113.6\"]
  last_router = \"192.0.2.1\"
  slow_hop_us = 0
  uplink_us = 900

By signing you state that each prefix is exactly one subnet on a router of yours, that you will route no address out
of it, and that every other fact is as docs/governing.md defines it. A statement holds for 180 days, in any venue whose
signers trust your key.";

#[derive(clap::Subcommand)]
pub enum Args {
    /// Sign the facts about your subnets once, so that no venue's signers need ask you about them
    #[command(after_help = HELP)]
    Sign {
        sites: PathBuf,
        /// Your key, as `evencast keygen` wrote it
        #[arg(long, value_name = "FILE", default_value = "provider.key")]
        key: PathBuf,
        /// [default: SITES, ending in .statement]
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let Self::Sign { sites, key, out } = self;
        let (out, secret) = (out.unwrap_or(sites.with_extension("statement")), read_key(&key)?);
        let is_input = is_same_file(&out, &sites) || is_same_file(&out, &key);
        ensure!(!is_input, "that would overwrite {}; name another file with --out", out.display());
        let statements = sign_sites(&sites, &secret, today())?;
        write_statements(&out, &statements)?;
        let (count, key) = (counted(statements.len(), "site"), secret.public());
        print(&format!("signed {count} with the key {key}; publish {}", out.display()))?;
        Ok(())
    }
}
