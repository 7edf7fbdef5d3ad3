//! The commands by which a venue that names signers changes: propose, review, sign, submit, and a member's rekey.

use std::fs::File;
use std::io::{self, Write};
use std::path::{self, Path, PathBuf};

use anyhow::{Context, bail, ensure};
use evencast_config::{
    NodeConfig, Proposal, check_terms, lock_directory_of, read_key, read_newest_venue, read_venue_file,
    write_chain, write_draft,
};
use evencast_roster::{Amendment, Chain, Change, Rotation, Terms};
use evencast_types::NodeId;

use super::text::{counted, plain};

/// A venue file that names signers, and the config of a node that may know of newer rosters.
pub struct SignedFiles<'a> {
    pub venue: &'a Path,
    pub config: &'a Path,
}

impl SignedFiles<'_> {
    pub fn chain(&self) -> anyhow::Result<Chain> {
        let venue = if self.config.exists() {
            let (venue, passed_over) =
                read_newest_venue(self.venue, &NodeConfig::read(self.config)?.data_dir)?;
            passed_over.map_or(Ok(venue), Err)?
        } else {
            read_venue_file(self.venue, &[])?
        };
        let path = self.venue.display();
        venue.chain.with_context(|| format!("{path} names no signers; `evencast venue signers` names them"))
    }

    /// Lets `edit` change a draft of the next roster, which starts from what `file` already proposes.
    pub fn propose(
        &self,
        file: &Path,
        edit: impl FnOnce(&Path) -> anyhow::Result<()>,
    ) -> anyhow::Result<String> {
        let mut chain = self.chain()?;
        let earlier = file.exists().then(|| Proposal::read(file, &mut chain)).transpose()?;
        let mut start = chain.terms().clone();
        if let Some(open) = earlier.filter(|it| it.amendment.number > chain.number()) {
            let signed = open.amendment.signed.len();
            ensure!(
                signed == 0,
                "{} has been signed; submit it, or delete it to start again",
                file.display()
            );
            start = chain.preview(&open.amendment)?;
        }
        let scratch = tempfile::tempdir()?;
        let draft = scratch.path().join("draft.toml");
        write_draft(&draft, &start)?;
        edit(&draft).map_err(|error| match error.downcast::<evencast_config::FileError>() {
            Ok(error) if error.path == draft => anyhow::anyhow!(error.cause),
            other => other.map_or_else(|error| error, anyhow::Error::from),
        })?;
        let target = read_venue_file(&draft, &[])?;
        let target =
            target.chain.map_or_else(|| start.with_members_of(&target.roster), |it| it.terms().clone());
        let amendment = chain.propose(&target)?;
        ensure!(!amendment.change.is_empty(), "this would change nothing");
        let described = describe(&chain, &amendment);
        Proposal::new(&chain, amendment).write(file)?;
        Ok(format!(
            "{described}\nwrote {}; each signer runs `evencast venue review`, then `sign`",
            file.display()
        ))
    }

    /// A proposal that could follow the newest roster, and the terms that it would set.
    pub fn open(&self, file: &Path) -> anyhow::Result<(Chain, Proposal, Terms)> {
        let mut chain = self.chain()?;
        let proposal = Proposal::read(file, &mut chain)?;
        let (number, digest) = (proposal.amendment.number, proposal.amendment.digest());
        let is_in_force = chain.amendments().iter().any(|it| it.digest() == digest);
        ensure!(!is_in_force, "roster {number} has been submitted already");
        let terms = chain.preview(&proposal.amendment).with_context(|| file.display().to_string())?;
        check_terms(&terms).map_err(|cause| anyhow::anyhow!("roster {number} is not valid: {cause}"))?;
        Ok((chain, proposal, terms))
    }

    pub fn sign(&self, file: &Path, key_file: &Path, instead: bool) -> anyhow::Result<String> {
        let ((chain, mut proposal, _), secret) = (self.open(file)?, read_key(key_file)?);
        let is_signer = chain.terms().signers().keys.contains(&secret.public().into());
        ensure!(
            is_signer,
            "roster {} does not name the key in {} as a signer",
            chain.number(),
            key_file.display()
        );
        remember_signing(key_file, &chain, &proposal.amendment, instead)?;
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
        chain.amend(&amendment)?;
        write_chain(self.venue, &chain)?;
        Ok(format!(
            "added roster {} to {}; a node that reads this file passes it on",
            chain.number(),
            self.venue.display()
        ))
    }

    /// With `new_key`, the node takes that key as a second one. Without, it drops its first.
    pub fn rekey(&self, new_key: Option<&Path>) -> anyhow::Result<String> {
        let _lock = lock_directory_of(self.venue)?;
        let (mut chain, key_file) = (self.chain()?, NodeConfig::read(self.config)?.key_file);
        let (held, roster, founding) =
            (read_key(&key_file)?, chain.terms().roster(), chain.founding_digest());
        let key_file = key_file.display();
        let me = roster
            .member_with_key(&held.public())
            .with_context(|| format!("no member has the key in {key_file}"))?;
        let (rotation, next) = match (new_key, &me.keys[..]) {
            (Some(new), [_]) => (
                Rotation::begin(founding, me.id, &held, &read_key(new)?),
                format!(
                    "has two keys; in a minute, put the new one in {key_file}, restart the node, and run this with --finish"
                ),
            ),
            (Some(_), _) => bail!("{:?} has two keys already; --finish drops the older", me.name),
            (None, &[old, new]) if new == held.public() => {
                (Rotation::finish(founding, me.id, old, &held), "has dropped its old key".to_owned())
            }
            (None, [_]) => bail!("{:?} has only one key, so there is no rotation to finish", me.name),
            (None, _) => {
                bail!("{key_file} still holds the old key; put the new one there, and restart the node")
            }
        };
        chain.rotate(&rotation)?;
        write_chain(self.venue, &chain)?;
        Ok(format!("{:?} {next}", me.name))
    }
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
    let lines: Vec<_> = amendment.change.iter().map(line).collect();
    format!(
        "roster {} of {:?}, with {} of the {} that it needs:\n{}",
        amendment.number,
        roster.name(),
        amendment.signed_by(signers).len(),
        counted(signers.threshold.into(), "signature"),
        lines.join("\n")
    )
}
