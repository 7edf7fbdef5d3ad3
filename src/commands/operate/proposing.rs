//! The next roster of a venue with signers, or the first.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::{fs, iter};

use anyhow::{Context, anyhow, ensure};
use evencast_config::{
    Asked, FileError, NewPosts, Proposal, Requests, VenueEdit, check_terms, exported_from, lock_directory_of,
    read_fleet, read_venue_file, write_draft,
};
use evencast_roster::{Amendment, Chain, Change, Signers, Statement, Terms};
use evencast_types::{Member, PrefixNote};
use serde_json::{Value, json};

use super::edits::{Edit, check_date, today};
use super::files::VenueFiles;
use super::list;
use super::objections::{self, Step};
use super::probed::Probed;
use super::review::Stated;
use super::signing::{describe, waits_for_approvals};
use super::text::{counted, plain, print};

#[derive(Clone, clap::Subcommand)]
pub enum Proposed {
    /// Take the requests that `evencast join` and `evencast venue rekey` wrote, and providers' statements. If there are no signers yet, found the venue
    Requests {
        #[arg(value_name = "FILE", required = true)]
        files: Vec<PathBuf>,
        /// For a founding, how many of the signers must sign each later change [default: 3 of 3 or 4, 4 of 5 or 6, and so on]
        #[arg(long, value_name = "COUNT")]
        threshold: Option<u8>,
        /// Do not probe for the anchors and routers that the requests leave out
        #[arg(long)]
        no_probes: bool,
    },
    /// List the sites of all the posts in a fleet file. A subnet that is listed already keeps its facts
    Posts {
        /// The entries that `evencast post init` wrote, one after another
        file: PathBuf,
        /// Do not probe for the anchors and routers that the entries leave out
        #[arg(long)]
        no_probes: bool,
    },
    /// Found the venue as its file stands, once `evencast venue signers` has named the signers
    Founding,
    #[command(flatten)]
    Edit(Edit),
    /// Take the members and prefixes of a venue file, such as one written from a stake contract or by `export --editable`
    From { file: PathBuf },
}

/// A proposal that nobody has signed yet.
pub struct Open {
    chain: Chain,
    changes: Vec<Change>,
    statements: Vec<Statement>,
}

impl Proposed {
    /// Adds to what `out` already proposes.
    pub fn propose(self, files: &VenueFiles, out: &Path) -> anyhow::Result<()> {
        let text = Probed::retrying(files.node.as_ref(), |probed| {
            let _lock = lock_directory_of(out)?;
            let chain = match (&self, files.chain_for(out)?) {
                (Self::Requests { files: paths, .. }, None) => found(&files.venue, &Requests::read(paths)?)?,
                (Self::Founding, _) | (_, None) => files.chain()?,
                (_, Some(chain)) => chain,
            };
            let (open, out) = match &self {
                Self::Edit(edit @ (Edit::Revoke { .. } | Edit::Remove { .. })) if !chain.is_draft() => {
                    Open::read_urgently(&chain, out, matches!(edit, Edit::Remove { .. }))
                }
                _ => (Open::read(chain, out)?, out.into()),
            };
            self.clone().added_to(open, probed)?.0.write(files, &out)
        })?;
        print(&text)?;
        Ok(())
    }

    /// The changes that it makes by itself, and what they do in words.
    pub fn changes_to(&self, chain: &Chain, probed: &Probed) -> anyhow::Result<(Vec<Change>, String)> {
        let (open, done) = self.clone().added_to(Open::new(chain.clone()), probed)?;
        let done = done.unwrap_or_else(|| {
            Vec::from_iter(open.changes.iter().map(|it| plain(&it.to_string()))).join("\n")
        });
        Ok((open.changes, done))
    }

    fn added_to(self, open: Open, probed: &Probed) -> anyhow::Result<(Open, Option<String>)> {
        let open = match self {
            Self::Edit(edit) => return open.with_edit(edit).map(|(open, done)| (open, Some(done))),
            Self::Requests { files, threshold, no_probes } => {
                open.with_requests(Requests::read(&files)?, threshold, (probed, !no_probes))?
            }
            Self::Posts { file, no_probes } => open.with_posts(&file, (probed, !no_probes))?,
            Self::From { file } => open.with_file(&file)?,
            Self::Founding => {
                ensure!(open.chain.is_draft(), "this venue has been founded already");
                open
            }
        };
        Ok((open, None))
    }
}

impl Open {
    fn new(chain: Chain) -> Self {
        Self { chain, changes: Vec::new(), statements: Vec::new() }
    }

    fn read(mut chain: Chain, file: &Path) -> anyhow::Result<Self> {
        let earlier = file.exists().then(|| Proposal::read(file, &mut chain)).transpose()?;
        let Some(open) = earlier.filter(|it| chain.enacted_as(&it.amendment).is_none()) else {
            return Ok(Self::new(chain));
        };
        ensure!(
            open.amendment.number > chain.number(),
            "{} was never enacted, since another roster {} came first; delete it, and propose again whichever of its \
             changes you still want:\n{}",
            file.display(),
            open.amendment.number,
            open.amendment.change.iter().map(|it| plain(&format!("  {it}"))).collect::<Vec<_>>().join("\n")
        );
        let is_unsigned = open.amendment.signed.is_empty() && open.approvals.is_empty();
        ensure!(is_unsigned, "{} has been signed; submit it, or delete it to start again", file.display());
        open.preview(file, &chain)?;
        Ok(Self { chain, changes: open.amendment.change, statements: open.statements })
    }

    /// For a revocation or a removal, which no file may hold up. It goes into `out`, or else into the first of
    /// `revocation.toml`, `revocation-2.toml` and so on that has nothing of another pace. A removal `may_be_a_part` of a larger
    /// change, until that has begun its way round the signers.
    fn read_urgently(chain: &Chain, out: &Path, may_be_a_part: bool) -> (Self, PathBuf) {
        let others = (2..).map(|count| format!("revocation-{count}.toml"));
        let others = iter::once("revocation.toml".to_owned()).chain(others).map(|it| out.with_file_name(it));
        let mut readable = iter::once(out.into())
            .chain(others)
            .filter_map(|file: PathBuf| Some((Self::read(chain.clone(), &file).ok()?, file)));
        let found = readable.find(|(open, file)| match may_be_a_part {
            true => file == out || open.changes.iter().all(|it| matches!(it, Change::Remove { .. })),
            false => !open.is_slow(),
        });
        found.expect("a file that does not exist has no changes")
    }

    fn is_slow(&self) -> bool {
        let is_reviewed = |it: &Change| matches!(it, Change::Admit { .. }) || !self.statements.is_empty();
        let waits = |it: Amendment| waits_for_approvals(&self.chain, &it);
        self.changes.iter().any(is_reviewed)
            || !self.changes.is_empty() && self.chain.propose(self.changes.clone()).is_ok_and(waits)
    }

    fn terms(&self) -> anyhow::Result<Terms> {
        Ok(self.chain.preview(&self.chain.propose(self.changes.clone())?)?)
    }

    fn with_edit(mut self, edit: Edit) -> anyhow::Result<(Self, String)> {
        if let Edit::RestartTape { next, parent, committee } = edit {
            self.changes.push(Change::RestartTape { next, parent, committee });
            return Ok((self, format!("the roster's clerks go on from block {next}")));
        }
        if let Edit::Provider { key, prefixes } = edit {
            let change = Change::SetProvider { key: key.into(), prefixes };
            let done = format!("the venue {change}");
            return Ok((self.with_difference(vec![change])?, done));
        }
        if let Edit::Wire { wire, at_block } = edit {
            let change = Change::SetWire { wire, from_block: at_block.unwrap_or(0) };
            let done = format!("the venue {change}");
            return Ok((self.with_difference(vec![change])?, done));
        }
        let (start, scratch) = (self.terms()?, tempfile::tempdir()?);
        let draft = scratch.path().join("draft.toml");
        write_draft(&draft, &start)?;
        // A difference would pass over any key that the member has or had, and so revoke nothing.
        if let Edit::Revoke { member, key } = &edit {
            let member = VenueEdit::open_draft(&draft)?.find(member).map_err(|it| anyhow!(it.cause))?;
            self.changes.push(Change::ReplaceKey { id: member.id.0, key: (*key).into() });
            return Ok((self, format!("{:?} has only the new key; restart its node with it", member.name)));
        }
        if let Edit::Share { member, share } = &edit {
            let member = VenueEdit::open_draft(&draft)?.find(member).map_err(|it| anyhow!(it.cause))?;
            self.changes.push(Change::SetShare { id: member.id.0, share: *share });
            return Ok((self, format!("the firm of {:?} has a share of {share}", member.name)));
        }
        if let Edit::Firm { members } = &edit {
            let draft = VenueEdit::open_draft(&draft)?;
            let id_of = |name: &String| draft.find(name).map(|it| it.id.0).map_err(|it| anyhow!(it.cause));
            let ids: Vec<_> = members.iter().map(id_of).collect::<Result<_, _>>()?;
            let done = format!("firm {} has {}", ids[0], counted(ids.len(), "node"));
            self.changes.push(Change::SetFirm { ids });
            return Ok((self, done));
        }
        let done = edit.apply(&draft, VenueEdit::open_draft).map_err(without_path)?;
        Ok((self.with_difference(changes_to(&start, &draft)?)?, done))
    }

    /// The file knows nothing of this proposal. So it is compared with the roster in force, or it would undo the
    /// changes so far.
    fn with_file(self, file: &Path) -> anyhow::Result<Self> {
        let mut changes = changes_to(self.chain.terms(), file)?;
        changes.retain(|change| !self.changes.contains(change));
        let in_force = self.chain.terms().roster();
        let places = in_force.members().map(|it| Change::Move {
            id: it.id.0,
            address: it.address,
            gateway: it.gateway,
        });
        let back: Vec<_> = in_force
            .prefixes()
            .iter()
            .map(Change::from)
            .chain(places)
            .chain([
                in_force.rules().into(),
                in_force.tape().into(),
                in_force.wire().into(),
                Change::SetSigners { signers: self.chain.terms().signers().clone() },
            ])
            .collect();
        // The file may have been enacted once, so it must not go back to any roster since its own either.
        let mut since = exported_from(file, &self.chain)?;
        let exported = since.as_ref().map_or(0, Chain::number);
        while let Some(earlier) = since.as_mut().filter(|it| it.number() < self.chain.number()) {
            let undoing = self.chain.terms().changes_to(earlier.terms());
            let undoes = |change: &Change, was: &Change| {
                let is = back.iter().find(|it| it.has_the_subject_of(change));
                change == was
                    || was.has_the_subject_of(change)
                        && is.is_some_and(|is| takes_back(change, is, Some(was)))
            };
            ensure!(
                undoing.is_ok_and(|all| !all.iter().any(|was| changes.iter().any(|it| undoes(it, was)))),
                "{} would undo what has changed since roster {exported}; export a new file, make your edits in that, and \
                 keep its `exported_from`",
                file.display()
            );
            earlier.amend(&self.chain.amendments()[earlier.number() as usize])?;
        }
        for (later, earlier) in
            changes.iter().flat_map(|it| self.changes.iter().map(move |earlier| (it, earlier)))
        {
            let was = back.iter().find(|it| it.has_the_subject_of(later));
            ensure!(
                !(earlier.has_the_subject_of(later) && takes_back(later, earlier, was)),
                "{} would take back a part of this proposal, which {}; make both changes in one file",
                file.display(),
                plain(&earlier.to_string())
            );
        }
        self.with_difference(changes)
    }

    fn with_difference(mut self, changes: Vec<Change>) -> anyhow::Result<Self> {
        ensure!(!changes.is_empty(), "this would change nothing");
        self.changes.extend(changes);
        Ok(self)
    }

    fn with_posts(self, file: &Path, (probed, probes): (&Probed, bool)) -> anyhow::Result<Self> {
        let (NewPosts { posts, sites }, roster) = (read_fleet(file)?, self.terms()?.roster());
        let (mut new, mut kept) = (Vec::new(), Vec::new());
        for (post, site) in posts.iter().zip(sites) {
            let name = &post.name;
            if let Some(listed) = roster.site_at(*post.address.ip()) {
                kept.push(plain(&format!(
                    "the post {name:?} is in {}, which keeps its facts",
                    listed.prefix
                )));
                continue;
            }
            let no_subnet = || {
                format!("the post {name:?} has no subnet; ask its provider, and put it under [post.provider]")
            };
            new.push((Some(post.address), site.with_context(no_subnet).context(file.display().to_string())?));
        }
        let listings = probed.listings(new, Stated::default(), (&self.chain, &roster), probes)?;
        kept.iter().try_for_each(|line| print(line).map(drop))?;
        self.with_difference(listings)
    }

    fn with_requests(
        mut self,
        mut requests: Requests,
        threshold: Option<u8>,
        (probed, probes): (&Probed, bool),
    ) -> anyhow::Result<Self> {
        let start = self.terms()?;
        let (roster, statements) = (start.roster(), requests.use_statements(&start, today())?);
        requests.check_none_is_spent(&self.chain, &roster)?;
        let Asked { changes, mut sites } = requests.asked_of(&roster)?;
        sites.extend(requests.stated_sites(&self.chain, &roster)?);
        let hint = match statements.is_empty() {
            true => "",
            false => {
                "; a statement counts only if it is of a later day than the roster's facts, so correct those with `evencast venue vouch`"
            }
        };
        ensure!(!changes.is_empty() || !sites.is_empty(), "these requests ask for nothing new{hint}");
        let listings =
            probed.listings(sites, Stated::among(&statements, &start), (&self.chain, &roster), probes)?;
        self.changes.extend(changes.into_iter().chain(listings));
        self.statements.extend(statements);

        let mut keys = start.signers().keys.clone();
        for (name, key) in requests.signers() {
            print(&plain(&format!("{name:?} offers to be a signer, with the key {key}")))?;
            keys.extend((!keys.contains(&key)).then_some(key));
        }
        if self.chain.is_draft() {
            let is_same = keys == start.signers().keys;
            let least = if is_same { 0 } else { Signers::usual_threshold(keys.len()) };
            let usual = start.signers().threshold.max(least);
            let signers = Signers { threshold: threshold.unwrap_or(usual), keys };
            // The seed must be drawn after the members are known.
            self.changes.extend([Change::SetSigners { signers }, Change::Reseed { seed: rand::random() }]);
        } else {
            ensure!(threshold.is_none(), "the venue has been founded; `evencast venue signers` changes that");
        }
        Ok(self)
    }

    /// The next roster, not yet signed, and its terms.
    pub fn checked(chain: &Chain, changes: Vec<Change>) -> anyhow::Result<(Amendment, Terms)> {
        let amendment = chain.propose(changes)?;
        ensure!(!amendment.change.is_empty() || chain.is_draft(), "this would change nothing");
        for change in &amendment.change {
            let Change::SetPrefix(listing) = change else { continue };
            check_date(listing.checked).with_context(|| listing.prefix)?;
        }
        let terms = chain.preview(&amendment)?;
        check_terms(&terms).map_err(|cause| anyhow!(cause))?;
        Ok((amendment, terms))
    }

    /// Returns what to tell the user.
    fn write(self, files: &VenueFiles, file: &Path) -> anyhow::Result<String> {
        let (amendment, terms) = Self::checked(&self.chain, self.changes)?;
        super::signing::check_threshold(&self.chain, &terms)?;
        objections::check(files.node.as_ref(), Step::Draft, &self.chain, &amendment, &terms)?;
        let (described, missing) = (describe(&self.chain, &amendment), list::missing(&terms.roster()));
        let steps = match waits_for_approvals(&self.chain, &amendment) {
            true => "`approve`, and `sign` once enough have",
            false => "`sign`",
        };
        let which =
            if file == Path::new(super::venue::PROPOSAL) { "" } else { ", and gives each command that file" };
        let next = format!(
            "wrote {}; each signer runs `evencast venue review`, then {steps}{which}",
            file.display()
        );
        Proposal::new(&self.chain, amendment, self.statements).write(file)?;
        let parts: Vec<_> = [described, missing, next].into_iter().filter(|it| !it.is_empty()).collect();
        Ok(parts.join("\n"))
    }
}

/// Whether `later` brings back a fact that `earlier` has taken away, or gives one that it has changed the value that it `was`.
fn takes_back(later: &Change, earlier: &Change, was: Option<&Change>) -> bool {
    let [later, earlier, was] = [Some(later), Some(earlier), was].map(|it| it.map(facts).unwrap_or_default());
    earlier.keys().chain(was.keys()).any(|name| {
        let [later, earlier, was] = [&later, &earlier, &was].map(|facts| facts.get(name));
        earlier != was && (later == was || earlier.is_none() && later.is_some())
    })
}

/// What a change states, with a name for each anchor and each signer.
fn facts(change: &Change) -> BTreeMap<String, Value> {
    let mut facts: BTreeMap<String, Value> =
        serde_json::from_value(json!(change)).expect("a change is an object");
    facts.retain(|_, value| !(value.is_null() || value.is_array() || value.is_object()));
    match change {
        Change::SetPrefix(listing) => {
            let anchors = PrefixNote::from(listing.clone()).anchors;
            facts.extend(anchors.iter().map(|it| (it.address.to_string(), json!(it.length))));
        }
        Change::SetSigners { signers } => {
            facts.insert("threshold".into(), json!(signers.threshold));
            facts.extend(signers.keys.iter().map(|key| (key.to_string(), json!(true))));
        }
        _ => {}
    }
    facts
}

/// A file with no signers leaves the rules, the seed and the signers alone.
fn changes_to(start: &Terms, file: &Path) -> anyhow::Result<Vec<Change>> {
    let target = read_venue_file(file)?;
    // A difference passes over old keys, since an outside source may know nothing of a rotation. An export does know.
    let (roster, is_export) = (start.roster(), target.chain.is_some());
    for member in target.roster.members().filter(|_| is_export) {
        let is_part =
            |old: &&Member| member.keys.len() < old.keys.len() && old.keys.contains(&member.keys[0]);
        ensure!(
            roster.member(member.id).filter(is_part).is_none(),
            "{} drops one of the two keys of {:?}, which takes that member's `rekey --finish`, or `venue revoke`",
            file.display(),
            member.name
        );
    }
    let target = target.chain.map_or_else(|| start.with_members_of(&target.roster), |it| it.terms().clone());
    start.changes_to(&target).map_err(|cause| anyhow!(cause))
}

/// The draft whose signers are those that `requests` offer. It starts from the venue file, if there is one.
fn found(venue: &Path, requests: &Requests) -> anyhow::Result<Chain> {
    let keys = Vec::from_iter(requests.signers().map(|(_, key)| key).collect::<BTreeSet<_>>());
    let no_signer = || {
        let venue = venue.display();
        format!(
            "{venue} is missing or names no signers, and no request offers one, as `evencast join --signer` does"
        )
    };
    let name = requests.venue().filter(|_| !keys.is_empty()).with_context(no_signer)?;
    let scratch = tempfile::tempdir()?;
    let draft = scratch.path().join("draft.toml");
    let make = || {
        if venue.exists() {
            fs::copy(venue, &draft)?;
        } else {
            VenueEdit::create(&draft, name)?;
        }
        VenueEdit::open(&draft)?
            .set_signers(&Signers { threshold: Signers::usual_threshold(keys.len()), keys }, Some(true))?;
        read_venue_file(&draft)?.chain.context("the draft names signers")
    };
    make().map_err(without_path)
}

/// A scratch file's name and lines mean nothing to the user.
fn without_path(error: anyhow::Error) -> anyhow::Error {
    error.downcast::<FileError>().map_or_else(|other| other, |error| anyhow!(error.cause))
}
