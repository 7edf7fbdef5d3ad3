//! `evencast venue`: the commands that change a roster.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use evencast_config::{
    VenueEdit, lock_directory_of, permit_trial, read_venue_file, write_chain, write_editable, write_venue,
};

use super::edits::Edit;
use super::files::{VenueArgs, VenueFiles, is_same_file};
use super::list;
use super::proposing::Proposed;
use super::rekey::Rekeying;
use super::review;
use super::signing::{Signing, describe};
use super::text::print;
use super::trial;

pub const PROPOSAL: &str = "proposal.toml";

const HELP: &str = "\
To found a venue with signers, or to admit members, from the requests that `evencast join` wrote:
  evencast venue propose requests *.request
  evencast venue review
  evencast venue sign --provider-asked
  evencast venue submit

Any other change goes the same way:
  evencast venue propose remove amsterdam
  evencast venue propose vouch 192.0.2.0/25 --gateway 192.0.2.1 --last-link-us 2400

A venue that one party keeps, such as a trial, is edited directly:
  evencast venue new my-exchange
  evencast venue add amsterdam 192.0.2.7:7400 $(evencast pubkey node.key) --subnet 192.0.2.0/25

Once a node has run on the file, each such edit is a roster that the key beside it signs. If the nodes run on copies
of the file, run `evencast venue found` before you hand it out, and then `evencast venue permit` at each node.

Comments in the file are kept. A running node takes up a signed roster by itself, and passes it on.";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    #[command(flatten)]
    files: VenueArgs,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Start a venue file with no members, and a key beside it that signs its changes once it has run
    New {
        /// It can never change, since signatures are bound to it
        name: String,
    },
    /// Make a key beside the venue file its only signer, so that each later edit is a signed roster
    Found,
    /// Let this node make a new venue's first block, or take the first signers of a venue that has run with none
    ///
    /// Never run it for a node that has lost its disk. If a quorum of the clerks did, they could begin a second tape.
    Permit,
    #[command(flatten)]
    Edit(Edit),
    /// Print the members, every fact about their sites, the rules and the signers, and say what is missing
    List,
    /// Write the newest roster to a new file, with all the rosters before it, such as for a new member
    ///
    /// Given no file, or the venue file itself, it brings the venue file up to date.
    Export {
        file: Option<PathBuf>,
        /// Write only what is in force, with no signatures. Edit it, and hand it to `propose from`
        #[arg(long, requires = "file")]
        editable: bool,
    },
    /// Ask a running node who is served late, and say which facts would help and what to ask the provider
    Suggest(super::suggest::Args),
    /// Write the next roster of a venue that names signers. Each use adds a change to the proposal
    Propose {
        /// The proposal
        #[arg(long, value_name = "FILE", default_value = PROPOSAL, global = true)]
        out: PathBuf,
        #[command(subcommand)]
        change: Proposed,
    },
    /// Show what a proposal changes, and check its addresses, links and anchors by probes from this host
    ///
    /// It needs CAP_NET_RAW. The exit code is 1 if probes contradict or doubt the proposal, if a key comes back after its
    /// end, or if a name looks like another member's.
    Review {
        #[arg(default_value = PROPOSAL)]
        proposal: PathBuf,
        /// Only show the changes, and the questions for the providers
        #[arg(long)]
        no_probes: bool,
        /// Print only the findings and questions, as one JSON array with an entry for each site
        #[arg(long)]
        json: bool,
    },
    /// Add a signer's signature to a proposal
    Sign(Signing),
    /// Add a signed proposal to the venue file, from which a running node passes it to all the others
    Submit {
        /// One proposal, or copies of it that different signers have signed
        #[arg(default_value = PROPOSAL)]
        proposals: Vec<PathBuf>,
    },
    /// Write a request to the signers to change this node's own key
    Rekey {
        /// The new key, as `evencast keygen` wrote it [default: a new one]
        #[arg(value_name = "FILE")]
        key: Option<PathBuf>,
        /// Once the signers have listed the new key, put it in the old one's place, and ask them to drop the old one
        #[arg(long, conflicts_with = "key")]
        finish: bool,
    },
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let files = match self.action {
            Action::New { .. } => VenueFiles { venue: self.files.new_file()?, node: None },
            _ => self.files.find()?,
        };
        let path = &files.venue;
        let changed = |done: String, tells_missing: bool| {
            let venue = read_venue_file(path)?;
            let missing = tells_missing.then(|| list::missing(&venue.roster)).filter(|it| !it.is_empty());
            anyhow::Ok(
                [done]
                    .into_iter()
                    .chain(missing)
                    .chain([list::summary(&venue)])
                    .collect::<Vec<_>>()
                    .join("\n"),
            )
        };
        let text = match self.action {
            Action::New { name } => {
                VenueEdit::create(path, &name)?;
                trial::make_key(path)?;
                permit_trial(path, read_venue_file(path)?.roster.name())?;
                changed(format!("wrote {}", path.display()), false)?
            }
            Action::Found => changed(files.found_alone()?, false)?,
            Action::Permit => changed(files.permit()?, false)?,
            Action::Edit(mut edit) => {
                if let Edit::Signers { pinned_only, .. } = &mut edit {
                    pinned_only.get_or_insert(true);
                }
                let tells_missing = matches!(edit, Edit::Signers { .. } | Edit::Unvouch { .. });
                changed(files.edit(edit)?, tells_missing)?
            }
            Action::List => list::everything(&files.newest()?),
            Action::Export { file, editable } => {
                export(&files, file.as_ref().unwrap_or(&files.venue), editable)?
            }
            Action::Suggest(args) => return args.run(&files.newest()?.roster),
            Action::Propose { out, change } => return change.run(&files, &out),
            Action::Review { proposal, no_probes, json } => {
                return review(&files, &proposal, !no_probes, json);
            }
            Action::Sign(signing) => files.sign(&signing)?,
            Action::Submit { proposals } => changed(files.submit(&proposals)?, true)?,
            Action::Rekey { key, finish } => {
                let config = files
                    .reader()
                    .context("run this beside the node's config, or name that with --config")?;
                let chain = files.chain()?;
                let rekeying = Rekeying::new(&chain, config)?;
                if finish { rekeying.finish()? } else { rekeying.begin(key.as_deref())? }
            }
        };
        print(&text)?;
        Ok(())
    }
}

fn export(files: &VenueFiles, file: &Path, editable: bool) -> anyhow::Result<String> {
    let is_update = !editable && is_same_file(file, &files.venue);
    ensure!(is_update || !file.exists(), "{} exists already", file.display());
    // The unit runs this before each start, which should wait for no other command if there is nothing to write.
    if is_update
        && let venue = files.newest()?
        && venue.fingerprint() == read_venue_file(file)?.fingerprint()
    {
        return Ok(format!("{} is up to date: {}", file.display(), list::summary(&venue)));
    }
    let _lock = lock_directory_of(file)?;
    let venue = files.newest()?;
    match &venue.chain {
        Some(chain) if editable => write_editable(file, chain),
        Some(chain) => write_chain(file, chain),
        None => write_venue(file, &venue.roster),
    }?;
    Ok(format!("wrote {} from {}", file.display(), list::summary(&venue)))
}

fn review(signed: &VenueFiles, file: &Path, probes: bool, json: bool) -> anyhow::Result<()> {
    let (chain, proposal, terms) = signed.open(file)?;
    if !json {
        print(&describe(&chain, &proposal.amendment))?;
    }
    let posts = review::own_posts(signed.node.as_ref())?;
    let sites = review::review(&chain, &proposal.amendment, &terms.roster(), &posts, probes)?;
    if json {
        print(&serde_json::to_string(&sites)?)?;
    } else {
        review::print_all(&sites)?;
    }
    review::conclude(&sites)?;
    super::wire_switch::check(signed.node.as_ref(), &chain.terms().roster(), &terms.roster())?;
    super::tape_restart::check(signed.node.as_ref(), &terms.roster())?;
    let is_plain = chain.suspicions(&proposal.amendment).is_empty();
    ensure!(is_plain, "do not sign this proposal until each WARNING above has been explained");
    Ok(())
}
