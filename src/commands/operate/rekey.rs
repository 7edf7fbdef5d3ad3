//! `evencast venue rekey`: a member's two requests by which its key changes.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use evencast_config::{
    NodeConfig, generate_key, lock_directory_of, read_key, read_newest_venue, replace_key, write_chain,
    write_key_like, write_rekey_request,
};
use evencast_proto::SecretKey;
use evencast_roster::{Chain, Rotation};
use evencast_types::{Member, PublicKey};

use super::join::request_file;
use super::setup::await_passing_on;

/// The node's key, and the next one, which waits beside it until the signers have listed it.
pub struct Rekeying<'a> {
    chain: &'a Chain,
    config: &'a NodeConfig,
    /// If the config names a link, the old key must not stay at its target.
    key_file: PathBuf,
    held: SecretKey,
    me: Member,
}

impl<'a> Rekeying<'a> {
    pub fn new(chain: &'a Chain, config: &'a NodeConfig) -> anyhow::Result<Self> {
        let (key_file, held) = (&*config.key_file, read_key(&config.key_file)?);
        let me = chain.terms().roster().member_with_key(&held.public()).cloned();
        let me = me.with_context(|| format!("no member has the key in {}", key_file.display()))?;
        let key_file = if key_file.is_symlink() { key_file.canonicalize()? } else { key_file.to_owned() };
        Ok(Self { chain, config, key_file, held, me })
    }

    /// The name ties it to the key that it is to follow. Whoever stole that one may have this one too, so it is never
    /// used after a revocation.
    fn file_after(&self, old: PublicKey) -> PathBuf {
        self.key_file.with_added_extension(format!("after-{}", &old.to_string()[..8]))
    }

    /// It can be run again, and then asks for the same key.
    pub fn begin(self, given: Option<&Path>) -> anyhow::Result<String> {
        let (Member { id, name, keys, .. }, key_file) = (&self.me, &self.key_file);
        let next_file = self.file_after(keys[0]);
        let given = given.map(read_key).transpose()?;
        if let Some(&second) = keys.get(1) {
            let given = given.filter(|it| it.public() == second && !next_file.exists());
            let given =
                given.with_context(|| format!("{name:?} has two keys already; --finish drops the older"))?;
            write_key_like(&next_file, &given, key_file)?;
            return Ok("the roster lists that key already; run this with --finish".into());
        }
        ensure!(
            given.as_ref().is_none_or(|it| it.public() != keys[0]),
            "that is the key that {name:?} has now"
        );
        let wanted = given.as_ref().map(SecretKey::public);
        if !next_file.exists() {
            write_key_like(&next_file, &given.unwrap_or_else(generate_key), key_file)?;
        }
        let (next, shown) = (read_key(&next_file)?, next_file.display());
        ensure!(
            wanted.is_none_or(|it| it == next.public()),
            "{shown} holds another new key; delete it first"
        );
        let request = request_file(&format!("{name}-rekey"));
        write_rekey_request(&request, Rotation::begin(self.chain.founding_digest(), *id, &self.held, &next))?;
        Ok(format!(
            "the new key waits in {shown}\nsend {} to the signers; once they have enacted it, run this with --finish",
            request.display()
        ))
    }

    pub fn finish(self) -> anyhow::Result<String> {
        let (Member { id, name, keys, .. }, key_file) = (&self.me, &self.key_file);
        let next_file = self.file_after(keys[0]);
        let (old, new) = match keys[..] {
            [old, new] => (old, new),
            _ if next_file.exists() => bail!("roster {} does not list the new key yet", self.chain.number()),
            _ => bail!("{name:?} has only one key, so there is no rotation to finish"),
        };
        let is_in_place = self.held.public() == new;
        let is_known = is_in_place || self.await_peers()?;
        let secret = if is_in_place {
            self.held
        } else {
            ensure!(
                next_file.exists(),
                "the new key {new} is not here; first give its file to `evencast venue rekey FILE`"
            );
            read_key(&next_file)?
        };
        ensure!(secret.public() == new, "{} is not the second key of {name:?}, {new}", next_file.display());
        let request = request_file(&format!("{name}-rekey-finish"));
        write_rekey_request(&request, Rotation::finish(self.chain.founding_digest(), *id, old, &secret))?;
        update_venue_file(self.config)?;
        if next_file.exists() && read_key(&next_file)?.public() == new {
            replace_key(key_file, &next_file)?;
        }
        let next =
            if is_known { "restart the node" } else { "start the node once another member has this roster" };
        Ok(format!(
            "{} now holds the new key; {next}\nthen send {} to the signers, who will drop the old key",
            key_file.display(),
            request.display()
        ))
    }

    /// A node that changes its key while it alone has the roster can reach nobody, and so can never pass that roster
    /// on. False if no node is running, so that nothing can be learned.
    fn await_peers(&self) -> anyhow::Result<bool> {
        let roster = self.chain.terms().roster();
        if roster.ids().len() == 1 {
            return Ok(true);
        }
        await_passing_on(self.config, roster.name(), self.me.id, roster.number())
            .context("none would know the new key, so try again once `evencast status` shows peers")
    }
}

/// A node with a new disk has only its venue file, which must list the new key before the old one is gone.
fn update_venue_file(NodeConfig { venue_file, data_dir, .. }: &NodeConfig) -> anyhow::Result<()> {
    let _lock = lock_directory_of(venue_file)?;
    Ok(read_newest_venue(venue_file, data_dir)?
        .chain
        .iter()
        .try_for_each(|it| write_chain(venue_file, it))?)
}
