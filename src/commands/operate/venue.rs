//! `evencast venue`: the commands that change a roster.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use evencast_config::{
    VenueEdit, lock_directory_of, permit_trial, read_venue_file, write_chain, write_draft, write_editable,
    write_venue,
};

use super::edits::Edit;
use super::files::{VenueArgs, VenueFiles, is_same_file};
use super::list;
use super::objections::{self, Step};
use super::proposing::Proposed;
use super::rekey::Rekeying;
use super::review;
use super::signing::{Signing, Vouching, describe};
use super::text::print;
use super::trial;

pub const PROPOSAL: &str = "proposal.toml";

const HELP: &str = "\
Each change to the roster is one command, such as:
  evencast venue requests *.request *.statement
  evencast venue remove amsterdam
  evencast venue vouch 192.0.2.0/25 --gateway 192.0.2.1 --last-link-us 2400

If you are the only signer, as in a trial from `evencast venue new`, that makes the change. If your nodes run on copies
of the venue file, run `evencast venue found` before you hand it out, and then `evencast venue permit` at each node.

Otherwise it adds the change to a proposal, as it always does with --out. The signers then run:
  evencast venue review
  evencast venue approve
  evencast venue sign
  evencast venue submit

A revocation needs no approvals.

Comments in the file are kept. A running node takes up a signed roster by itself, and passes it on.";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    #[command(flatten)]
    files: VenueArgs,
    /// Only propose a change, in this file [default: proposal.toml, if others must sign it]
    #[arg(long, value_name = "FILE", global = true)]
    out: Option<PathBuf>,
    /// Remove members that the node here cannot reach, though only they may hold some of the history
    #[arg(long, global = true)]
    gone: bool,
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
    Change(Proposed),
    /// Print the members, every fact about their sites, the rules and the signers, and say what is missing
    List,
    /// Write the newest roster to a new file, with all the rosters before it, such as for a new member
    ///
    /// Given no file, or the venue file itself, it brings the venue file up to date.
    Export {
        file: Option<PathBuf>,
        /// Write only what is in force, with no signatures. Edit it, and hand it to `from`
        #[arg(long, requires = "file")]
        editable: bool,
    },
    /// Ask a running node who is served late, and say which facts would help and what to ask the provider
    Suggest(super::suggest::Args),
    /// The same as `--out proposal.toml`
    #[command(hide = true, subcommand)]
    Propose(Proposed),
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
    /// Say that you will sign a proposal. Unlike a signature, that holds up no urgent roster meanwhile
    Approve(Vouching),
    /// Add a signer's signature to a proposal, or its approval to one that lacks some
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
        let is_change = matches!(self.action, Action::Change(_) | Action::Propose(_));
        ensure!(is_change || self.out.is_none(), "--out goes only with a change to the roster");
        let only_proposes = self.out.is_some() || matches!(self.action, Action::Propose(_));
        let out = self.out.unwrap_or(PROPOSAL.into());
        let files = match self.action {
            Action::New { .. } => VenueFiles { venue: self.files.new_file()?, node: None, are_gone: false },
            _ => VenueFiles { are_gone: self.gone, ..self.files.find()? },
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
            Action::Change(change) | Action::Propose(change) if only_proposes => {
                return change.propose(&files, &out);
            }
            Action::Change(change) | Action::Propose(change) => {
                let tells_missing =
                    matches!(change, Proposed::Edit(Edit::Signers { .. } | Edit::Unvouch { .. }));
                let Some(done) = files.change(change, &out)? else { return Ok(()) };
                changed(done, tells_missing)?
            }
            Action::List => list::everything(&files.newest()?),
            Action::Export { file, editable } => {
                export(&files, file.as_ref().unwrap_or(&files.venue), editable)?
            }
            Action::Suggest(args) => return args.run(&files.newest()?.roster),
            Action::Review { proposal, no_probes, json } => {
                return review(&files, &proposal, !no_probes, json);
            }
            Action::Approve(vouching) => files.approve(&vouching)?,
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
        // A file that names no signers could change no rule.
        None => match editable.then(|| files.trial_terms(&venue)).transpose()?.flatten() {
            Some(terms) => write_draft(file, &terms),
            None => write_venue(file, &venue.roster),
        },
    }?;
    Ok(format!("wrote {} from {}", file.display(), list::summary(&venue)))
}

fn review(signed: &VenueFiles, file: &Path, probes: bool, json: bool) -> anyhow::Result<()> {
    let (chain, proposal, terms) = signed.open(file)?;
    if !json {
        print(&describe(&chain, &proposal.amendment))?;
    }
    let posts = review::own_posts(signed.node.as_ref())?;
    let stated = review::Stated::among(&proposal.statements, &terms);
    let sites = review::review(&chain, (&proposal.amendment, &stated), &terms.roster(), &posts, probes)?;
    if json {
        print(&serde_json::to_string(&sites)?)?;
    } else {
        review::print_all(&sites, &review::questions_on_keys(&proposal.amendment))?;
    }
    review::conclude(&sites)?;
    objections::check(signed.node.as_ref(), Step::Review, &chain, &proposal.amendment, &terms)?;
    super::tape_restart::check(signed.node.as_ref(), &terms.roster())?;
    let is_plain = chain.suspicions(&proposal.amendment).is_empty();
    ensure!(is_plain, "do not sign this proposal until each WARNING above has been explained");
    Ok(())
}
