//! A proposal's way round the signers: review, sign and submit.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::{self, Path, PathBuf};

use anyhow::{Context, ensure};
use evencast_config::{
    NodeConfig, Proposal, Venue, lock_directory_of, read_key, read_newest_venue, read_venue_file, write_chain,
};
use evencast_roster::{Amendment, Chain, Change, Terms};
use evencast_survey::admission;
use evencast_types::{NodeId, PrefixNote, Roster};

use super::text::{counted, plain};

/// A venue file that names signers, and the config of a node that may know of newer rosters.
pub struct SignedFiles<'a> {
    pub venue: &'a Path,
    pub config: &'a Path,
}

impl SignedFiles<'_> {
    /// As the node would find it, if there is a config.
    pub fn newest(&self) -> anyhow::Result<Venue> {
        if !self.config.exists() {
            return Ok(read_venue_file(self.venue)?);
        }
        Ok(read_newest_venue(self.venue, &NodeConfig::read(self.config)?.data_dir)?)
    }

    pub fn chain(&self) -> anyhow::Result<Chain> {
        let path = self.venue.display();
        self.newest()?
            .chain
            .with_context(|| format!("{path} names no signers; `evencast venue signers` names them"))
    }

    /// The venue's chain or, if it has no signers yet, the draft that `proposal` carries.
    pub fn chain_for(&self, proposal: &Path) -> anyhow::Result<Option<Chain>> {
        let unsigned = match self.venue.exists().then(|| self.newest()).transpose()? {
            Some(Venue { chain: Some(chain), .. }) => return Ok(Some(chain)),
            other => other.map(|venue| venue.roster),
        };
        let draft = if proposal.exists() { Proposal::read_draft(proposal)? } else { None };
        if let Some((draft, unsigned)) = draft.as_ref().zip(unsigned) {
            let is_same = draft.founding().roster().name() == unsigned.name();
            ensure!(is_same, "{} is for another venue than {}", proposal.display(), self.venue.display());
        }
        Ok(draft)
    }

    pub fn required_chain_for(&self, proposal: &Path) -> anyhow::Result<Chain> {
        self.chain_for(proposal)?.map_or_else(|| self.chain(), Ok)
    }

    /// A proposal that could follow the newest roster, and the terms that it would set.
    pub fn open(&self, file: &Path) -> anyhow::Result<(Chain, Proposal, Terms)> {
        ensure!(
            file.exists(),
            "there is no proposal in {}; `evencast venue propose` writes one",
            file.display()
        );
        let mut chain = self.required_chain_for(file)?;
        let proposal = Proposal::read(file, &mut chain)?;
        let (number, digest) = (proposal.amendment.number, proposal.amendment.digest());
        let is_in_force = chain.amendments().iter().any(|it| it.digest() == digest);
        ensure!(!is_in_force, "roster {number} has been submitted already");
        let terms = proposal.preview(file, &chain)?;
        Ok((chain, proposal, terms))
    }

    pub fn sign(
        &self,
        Signing { proposal: file, key, instead, provider_asked, accept_late }: &Signing,
    ) -> anyhow::Result<String> {
        let ((chain, mut proposal, terms), secret) = (self.open(file)?, read_key(key)?);
        let is_named = |terms: &Terms| terms.signers().keys.contains(&secret.public().into());
        ensure!(
            is_named(chain.terms()) || is_named(&terms),
            "neither roster {} nor this proposal names the key in {} as a signer",
            chain.number(),
            key.display()
        );
        let late = chain.made_late(&proposal.amendment);
        ensure!(
            *accept_late || late.is_empty(),
            "{}\nAdd each one's site with `evencast venue propose vouch PREFIX`. If they are meant to trade late, pass \
             --accept-late",
            late.join("\n")
        );
        let questions = for_providers(&chain.under_review(&proposal.amendment), &terms.roster());
        ensure!(
            *provider_asked || questions.is_empty(),
            "this proposal states facts that no probe can prove, and that every node will believe. Have each site's \
             provider answer yes to these questions, and then pass --provider-asked:\n{}",
            questions.join("\n")
        );
        remember_signing(key, &chain, &proposal.amendment, *instead)?;
        proposal.amendment.sign(&secret);
        proposal.write(file)?;
        Ok(describe(&chain, &proposal.amendment))
    }

    /// Signers who worked on copies of one proposal have their signatures put together.
    pub fn submit(&self, files: &[PathBuf]) -> anyhow::Result<String> {
        let _lock = lock_directory_of(self.venue)?;
        let (mut chain, Proposal { mut amendment, .. }, _) = self.open(&files[0])?;
        for file in &files[1..] {
            let other = Proposal::read(file, &mut chain)?.amendment;
            ensure!(other.digest() == amendment.digest(), "{} is another proposal", file.display());
            amendment.signed.extend(other.signed);
        }
        let is_founding = chain.is_draft();
        chain.enact(&amendment)?;
        write_chain(self.venue, &chain)?;
        let (number, path) = (chain.number(), self.venue.display());
        Ok(if is_founding {
            format!(
                "founded the venue in {path}; every member needs that file, and should see the same fingerprint"
            )
        } else {
            format!("added roster {number} to {path}; a node that reads this file passes it on")
        })
    }
}

#[derive(clap::Args)]
pub struct Signing {
    #[arg(default_value = super::venue::PROPOSAL)]
    proposal: PathBuf,
    /// The signer's key
    #[arg(long, value_name = "FILE", default_value = super::join::SIGNER_KEY)]
    key: PathBuf,
    /// State that the provider of each site in the proposal has confirmed its facts to you, and not through the member
    #[arg(long)]
    provider_asked: bool,
    /// Sign although the roster would leave a member with no site, and so late by its whole distance
    #[arg(long)]
    accept_late: bool,
    /// Sign although this key has signed another roster of this number, which has been given up
    #[arg(long)]
    instead: bool,
}

/// About each site that the amendment lists, or puts a member in. `roster` is as it would be.
fn for_providers(amendment: &Amendment, roster: &Roster) -> Vec<String> {
    let mut sites = BTreeMap::new();
    for change in &amendment.change {
        match *change {
            Change::SetPrefix(ref listing) => {
                sites.entry(listing.prefix).or_insert((PrefixNote::default(), Vec::new())).0 =
                    listing.clone().into();
            }
            Change::Admit { id, address, .. } | Change::Move { id, address, .. } => {
                let Some(note) = roster.note_on(NodeId(id)) else { continue };
                sites.entry(note.prefix).or_insert((note.clone(), Vec::new())).1.push(*address.ip());
            }
            _ => {}
        }
    }
    let questions = sites.values().flat_map(|(note, hosts)| admission::questions(hosts, note, roster));
    questions.map(|question| format!("  {question}")).collect()
}

/// Two rosters of one number would split the venue, so a file beside the key lists what it has signed.
fn remember_signing(
    key_file: &Path,
    chain: &Chain,
    amendment: &Amendment,
    instead: bool,
) -> anyhow::Result<()> {
    let path = key_file.with_added_extension("signed");
    let context = || path.display().to_string();
    let mut file = File::options().read(true).append(true).create(true).open(&path).with_context(context)?;
    let signed = io::read_to_string(&file).with_context(context)?;
    let (place, number) = (format!("{} {} ", chain.founding_digest(), amendment.number), amendment.number);
    let line = format!("{place}{}", amendment.digest());
    ensure!(
        instead || signed.lines().rfind(|it| it.starts_with(&place)).is_none_or(|last| last == line),
        "this key has signed another roster {number}; only if that one can never be submitted, pass --instead"
    );
    let mut append = || {
        writeln!(file, "{line}")?;
        file.sync_all()?;
        File::open(path::absolute(&path)?.with_file_name("."))?.sync_all()
    };
    append().with_context(context)
}

pub fn describe(chain: &Chain, amendment: &Amendment) -> String {
    let (roster, signers) = (chain.terms().roster(), chain.terms().signers());
    let line = |change: &Change| {
        let concerned = match *change {
            Change::Remove { id } | Change::Move { id, .. } | Change::ReplaceKey { id, .. } => {
                roster.member(NodeId(id))
            }
            _ => None,
        };
        let name = concerned.map(|member| format!(" (that is {:?})", member.name)).unwrap_or_default();
        plain(&format!("  {change}{name}"))
    };
    let (signed, new) = (amendment.signed_by(&signers.keys).len(), chain.new_signers(amendment));
    let (proven, name) = (amendment.signed_by(&new), roster.name());
    let mut lines = vec![if chain.is_draft() {
        format!(
            "the founding of {name:?}, with {} of the {} that it needs:",
            proven.len(),
            counted(new.len(), "signature")
        )
    } else {
        let needed = counted(signers.threshold.into(), "signature");
        format!("roster {} of {name:?}, with {signed} of the {needed} that it needs:", amendment.number)
    }];
    lines.extend(chain.under_review(amendment).change.iter().map(line));
    lines.extend(
        new.iter()
            .filter(|key| !proven.contains(key))
            .map(|key| format!("the new signer {key} has yet to sign")),
    );
    lines.extend(chain.suspicions(amendment).iter().map(|it| format!("WARNING: {it}")));
    lines.join("\n")
}
