//! A venue that one party keeps, such as a trial. Its file is edited until it has run. From then on each edit is a
//! roster, which one key beside the file signs.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use evencast_config::{
    VenueEdit, generate_key, has_run, is_marked_as_run, lock_directory_of, read_key, read_venue_file,
    trial_key_file, write_chain, write_key,
};
use evencast_proto::SecretKey;
use evencast_roster::{Chain, Change, Founding, Signers, Terms};

use super::edits::Edit;
use super::files::VenueFiles;
use super::proposing::Open;
use super::signing::{remember_signing, strands};

const NAME_SIGNERS: &str = "it names no signers, and only they can revoke a key or change a venue that has run. If the \
    venue is yours alone, run `evencast venue found`. If not, its members name signers with `evencast venue signers`, in \
    a copy of the file";
const MAY_HAVE_RUN: &str = "this changed the founding, so a node that has run will refuse the file; if one has, put its \
    rosters.toml in the file's place, run `evencast venue found`, and make the change again";

/// Keeps a key that is there.
pub fn make_key(venue_file: &Path) -> anyhow::Result<()> {
    let file = trial_key_file(venue_file);
    Ok(if file.exists() { Ok(()) } else { write_key(&file, &generate_key()) }?)
}

impl VenueFiles {
    /// Returns what was done.
    pub fn edit(&self, edit: Edit) -> anyhow::Result<String> {
        let venue = read_venue_file(&self.venue)?;
        let has_run_here = self.reader().is_some_and(|node| has_run(&node.data_dir));
        let is_of_the_founding = match edit {
            _ if venue.chain.is_some() => venue.is_draft(),
            Edit::Signers { .. } => {
                let advice = "name signers in a copy, as `--venue COPY` does";
                ensure!(!has_run_here, "a node has run on this file, and takes no draft; {advice}");
                true
            }
            // Nodes that had run elsewhere would refuse the file, and go on trusting the stolen key.
            Edit::Revoke { .. } | Edit::RestartTape { .. } | Edit::Firm { .. } | Edit::Wire { .. } => false,
            _ => !has_run_here && !is_marked_as_run(&self.venue, &venue.roster),
        };
        if !is_of_the_founding {
            let cause = "other keys must sign it too; use `evencast venue propose signers`";
            ensure!(!matches!(edit, Edit::Signers { .. }), cause);
            return self.sign_alone(|chain| Open::new(chain.clone()).changes_for(edit));
        }
        let may_have_run = match edit {
            Edit::Signers { .. } => false,
            Edit::Remove { .. } | Edit::Move { .. } => true,
            _ => !trial_key_file(&self.venue).exists(),
        };
        let done = edit.apply(&self.venue, VenueEdit::open)?;
        if may_have_run && venue.chain.is_none() {
            eprintln!("note: {MAY_HAVE_RUN}");
        }
        Ok(done)
    }

    pub fn found_alone(&self) -> anyhow::Result<String> {
        let (venue, path) = (self.newest()?, self.venue.display());
        ensure!(venue.chain.is_none(), "{path} names signers already");
        ensure!(!venue.roster.ids().is_empty(), "{path} has no members yet; add the founders first");
        make_key(&self.venue)?;
        let key = trial_key_file(&self.venue);
        self.sign_alone(|_| Ok((Vec::new(), format!("whoever holds {} can change the venue", key.display()))))
    }

    /// Enacts the changes that `make` returns, after a founding if the venue has had none.
    fn sign_alone(
        &self,
        make: impl FnOnce(&Chain) -> anyhow::Result<(Vec<Change>, String)>,
    ) -> anyhow::Result<String> {
        let _lock = lock_directory_of(&self.venue)?;
        let (venue, file, path) = (self.newest()?, trial_key_file(&self.venue), self.venue.display());
        let is_founding = venue.chain.is_none();
        let may_sign = |key: &SecretKey| venue.chain.iter().all(|it| *it.terms().signers() == only(key));
        let Some(secret) = file.exists().then(|| read_key(&file)).transpose()?.filter(may_sign) else {
            let propose =
                "this venue names signers, so a change must be proposed: put `propose` after `venue`";
            bail!("{path}: {}", if is_founding { NAME_SIGNERS } else { propose });
        };
        let enact = |chain: &mut Chain, changes| {
            let mut amendment = Open::checked(chain, changes)?.0;
            amendment.sign(&secret);
            chain.enact(&amendment)?;
            anyhow::Ok(amendment)
        };
        // Nothing else changes in roster 1, so the founders are those who have run.
        let draft = || Chain::found(Terms::new(&venue.roster, only(&secret), Founding::Signed));
        let mut chain = venue.chain.clone().unwrap_or_else(draft);
        if is_founding {
            enact(&mut chain, Vec::new())?;
        }
        let (changes, done) = make(&chain)?;
        let before = chain.terms().roster();
        let mut remembered = None;
        if !changes.is_empty() {
            let amendment = enact(&mut chain, changes)?;
            super::wire_switch::check(self.node.as_ref(), &before, &chain.terms().roster())?;
            remembered = Some(remember_signing(&file, &chain, &amendment, false).with_context(|| {
                format!(
                    "{path} may be out of date; `evencast venue export` beside a node writes the newest. If it is not, \
                     make this change with `venue propose`, `venue sign --key {}` and `venue submit`",
                    file.display()
                )
            })?);
        }
        write_chain(&self.venue, &chain).inspect_err(|_| {
            // The failure may have come after the file was replaced.
            let is_unwritten =
                read_venue_file(&self.venue).is_ok_and(|it| it.roster.number() < chain.number());
            remembered.iter().filter(|_| is_unwritten).for_each(|it| it.take_back());
        })?;
        strands(&before, &chain.terms().roster()).inspect(|it| eprintln!("note: {it}"));
        let next = if is_founding {
            format!(
                "give this file once to every node and post that does not read it\n{}",
                self.permit_reader()
            )
        } else {
            "a node that reads this file passes it on".to_owned()
        };
        Ok(format!("{done}\nsigned roster {} with {}; {next}", chain.number(), file.display()))
    }
}

fn only(secret: &SecretKey) -> Signers {
    Signers { threshold: 1, keys: vec![secret.public().into()] }
}
