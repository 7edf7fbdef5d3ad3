//! A venue that one party keeps, such as a trial. Its file is edited until it has run. From then on each edit is a
//! roster, which one key beside the file signs.

use std::path::Path;

use anyhow::{Context, ensure};
use evencast_config::{
    Proposal, Requests, Venue, VenueEdit, generate_key, has_run, is_marked_as_run, lock_directory_of,
    read_key, read_venue_file, trial_key_file, write_chain, write_key,
};
use evencast_proto::SecretKey;
use evencast_roster::{Chain, Change, Founding, Signers, Terms};

use super::edits::Edit;
use super::files::VenueFiles;
use super::objections::{self, Step};
use super::probed::Probed;
use super::proposing::{Open, Proposed};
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
    /// Makes the change if this host can by itself, and returns what was done. Otherwise it proposes the change in `out`.
    pub fn change(&self, change: Proposed, out: &Path) -> anyhow::Result<Option<String>> {
        let is_edit = matches!(change, Proposed::Edit(_));
        let venue = (is_edit && !out.exists() || self.venue.exists()).then(|| read_venue_file(&self.venue));
        let Some(venue) = venue.transpose()? else { return change.propose(self, out).map(|()| None) };
        let change = match change {
            Proposed::Edit(edit) if self.is_of_the_founding(&edit, &venue)? => {
                return self.edit_founding(edit, &venue).map(Some);
            }
            other => other,
        };
        let names_others = match &change {
            Proposed::Founding | Proposed::Edit(Edit::Signers { .. }) => true,
            Proposed::Requests { files, .. } => {
                venue.chain.is_none() && Requests::read(files)?.signers().next().is_some()
            }
            _ => false,
        };
        // These may add to a founding that is being proposed. Any other edit is the trial's own.
        let may_add = !matches!(&change, Proposed::Edit(edit) if !matches!(edit, Edit::Provider { .. }));
        let is_proposed = venue.is_draft()
            || may_add && venue.chain.is_none() && out.exists() && Proposal::read_draft(out)?.is_some();
        if names_others || is_proposed || venue.chain.is_some() && self.only_key(&self.newest()?)?.is_none() {
            return change.propose(self, out).map(|()| None);
        }
        let attempt = |probed: &Probed| self.sign_alone(|chain| change.changes_to(chain, probed));
        Probed::retrying(self.node.as_ref(), attempt).map(Some)
    }

    fn is_of_the_founding(&self, edit: &Edit, venue: &Venue) -> anyhow::Result<bool> {
        let has_run_here = self.reader().is_some_and(|node| has_run(&node.data_dir));
        Ok(match edit {
            Edit::Provider { .. } | Edit::Firm { .. } | Edit::Share { .. } => false,
            _ if venue.chain.is_some() => venue.is_draft(),
            Edit::Signers { .. } => {
                let advice = "name signers in a copy, as `--venue COPY` does";
                ensure!(!has_run_here, "a node has run on this file, and takes no draft; {advice}");
                true
            }
            // Nodes that had run elsewhere would refuse the file, and go on trusting the stolen key.
            Edit::Revoke { .. } | Edit::RestartTape { .. } | Edit::Wire { .. } => false,
            _ => !has_run_here && !is_marked_as_run(&self.venue, &venue.roster),
        })
    }

    fn edit_founding(&self, mut edit: Edit, venue: &Venue) -> anyhow::Result<String> {
        if let Edit::Signers { pinned_only, .. } = &mut edit {
            pinned_only.get_or_insert(true);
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

    /// The key beside the venue file, unless the venue names other signers.
    fn only_key(&self, venue: &Venue) -> anyhow::Result<Option<SecretKey>> {
        let file = trial_key_file(&self.venue);
        let may_sign = |key: &SecretKey| venue.chain.iter().all(|it| *it.terms().signers() == only(key));
        Ok(file.exists().then(|| read_key(&file)).transpose()?.filter(may_sign))
    }

    /// The terms on which that key would found a venue that names no signers yet.
    pub fn trial_terms(&self, venue: &Venue) -> anyhow::Result<Option<Terms>> {
        Ok(self.only_key(venue)?.map(|key| Terms::new(&venue.roster, only(&key), Founding::Signed)))
    }

    /// Enacts the changes that `make` returns, after a founding if the venue has had none.
    fn sign_alone(
        &self,
        make: impl FnOnce(&Chain) -> anyhow::Result<(Vec<Change>, String)>,
    ) -> anyhow::Result<String> {
        let _lock = lock_directory_of(&self.venue)?;
        let (venue, file, path) = (self.newest()?, trial_key_file(&self.venue), self.venue.display());
        let is_founding = venue.chain.is_none();
        let secret = self.only_key(&venue)?.with_context(|| format!("{path}: {NAME_SIGNERS}"))?;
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
            let earlier = chain.clone();
            let amendment = enact(&mut chain, changes)?;
            objections::check(
                self.node.as_ref(),
                Step::Enactment { are_gone: self.are_gone },
                &earlier,
                &amendment,
                chain.terms(),
            )?;
            remembered = Some(remember_signing(&file, &chain, &amendment, false).with_context(|| {
                format!(
                    "{path} may be out of date; `evencast venue export` beside a node writes the newest. If it is not, \
                     make this change with `--out proposal.toml`, and then `venue sign --key {}` and `venue submit`",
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
