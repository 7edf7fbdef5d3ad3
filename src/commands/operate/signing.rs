//! A proposal's way round the signers: review, approve, sign and submit.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use evencast_config::{
    NodeConfig, Proposal, Venue, lock_directory_of, read_key, read_venue_file, write_chain,
};
use evencast_proto::SecretKey;
use evencast_roster::{Amendment, Approval, Chain, Change, Key, Listing, Terms};
use evencast_types::{NodeId, Roster};

use super::files::VenueFiles;
use super::list;
use super::objections::{self, Step};
use super::review::{Stated, questions_on_keys, review};
use super::setup::{await_passing_on, running_status};
use super::text::{counted, plain};

impl VenueFiles {
    /// The venue's chain or, if it has no signers yet, the draft that `proposal` carries.
    pub fn chain_for(&self, proposal: &Path) -> anyhow::Result<Option<Chain>> {
        let venue = self.venue.exists().then(|| self.newest()).transpose()?;
        let chain = match venue {
            Some(Venue { chain: Some(chain), .. }) => chain,
            _ if !proposal.exists() => return Ok(None),
            unsigned => {
                let Some(draft) = Proposal::read_draft(proposal)? else { return Ok(None) };
                unsigned
                    .iter()
                    .try_for_each(|it| check_drafted_from(&draft, proposal, &it.roster, &self.venue))?;
                draft
            }
        };
        // The file that was named may be a copy of the one that the node runs on.
        if let Some(NodeConfig { venue_file, .. }) = &self.node
            && chain.is_draft()
            && venue_file.exists()
            && let held = read_venue_file(venue_file)?
            && !held.is_draft()
            && held.roster.name() == chain.founding().roster().name()
        {
            check_drafted_from(&chain, proposal, &held.roster, venue_file)?;
            ensure!(held.chain.is_none(), "{} has named signers meanwhile", venue_file.display());
        }
        Ok(Some(chain))
    }

    fn required_chain_for(&self, proposal: &Path) -> anyhow::Result<Chain> {
        self.chain_for(proposal)?.map_or_else(|| self.chain(), Ok)
    }

    /// A proposal that could follow the newest roster, and the terms that it would set.
    pub fn open(&self, file: &Path) -> anyhow::Result<(Chain, Proposal, Terms)> {
        ensure!(
            file.exists(),
            "there is no proposal in {}; a change such as `evencast venue remove` writes one",
            file.display()
        );
        let mut chain = self.required_chain_for(file)?;
        let proposal = Proposal::read(file, &mut chain)?;
        if let Some(number) = chain.enacted_as(&proposal.amendment) {
            bail!("roster {number} has been submitted already");
        }
        let terms = proposal.preview(file, &chain)?;
        Ok((chain, proposal, terms))
    }

    /// Says that the signer will sign a proposal, and leaves it free to sign another roster first.
    pub fn approve(&self, vouching: &Vouching) -> anyhow::Result<String> {
        let _lock = lock_directory_of(&vouching.proposals[0])?;
        let (chain, mut proposal, _, secret) = self.open_to_vouch(vouching)?;
        ensure!(
            waits_for_approvals(&chain, &proposal.amendment),
            "a founding, a revocation and an only signer's change need no approvals; run `evencast venue sign`"
        );
        add_approval(&mut proposal, &secret);
        proposal.write(&vouching.proposals[0])?;
        Ok(describe_approvals(&chain, &proposal))
    }

    /// A proposal that lacks approvals gets one, and the signature only if that was the last.
    pub fn sign(&self, Signing { vouching, instead, reviewed_at_node }: &Signing) -> anyhow::Result<String> {
        let _lock = lock_directory_of(&vouching.proposals[0])?;
        let (chain, mut proposal, terms, secret) = self.open_to_vouch(vouching)?;
        // A new signer's signature keeps nobody from signing another roster.
        let binds = chain.terms().signers().keys.contains(&secret.public().into());
        if binds && is_too_soon_to_sign(&chain, &proposal) {
            add_approval(&mut proposal, &secret);
        }
        if binds && is_too_soon_to_sign(&chain, &proposal) {
            proposal.write(&vouching.proposals[0])?;
            let state = describe_approvals(&chain, &proposal);
            return Ok(format!("approved it, since a signature now could hold up an urgent roster\n{state}"));
        }
        // Whoever signed first has settled any doubt, so the others can finish it on sight.
        let is_first = proposal.amendment.signed_by(&chain.terms().signers().keys).is_empty();
        if binds
            && is_first
            && !reviewed_at_node
            && let Err(cause) =
                objections::check(self.node.as_ref(), Step::Signature, &chain, &proposal.amendment, &terms)
        {
            let advice = format!(
                "{cause}. Or pass --reviewed-at-node, once `evencast venue review` has passed beside such a node"
            );
            ensure!(waits_for_approvals(&chain, &proposal.amendment), advice);
            add_approval(&mut proposal, &secret);
            proposal.write(&vouching.proposals[0])?;
            return Ok(format!(
                "approved it, but did NOT sign, since a roster that `submit` refuses would hold up an urgent one\n{advice}"
            ));
        }
        remember_signing(&vouching.key, &chain, &proposal.amendment, *instead)?;
        proposal.amendment.sign(&secret);
        proposal.write(&vouching.proposals[0])?;
        Ok(describe(&chain, &proposal.amendment))
    }

    /// The first proposal with the approvals of all its copies, if this signer can answer for it.
    fn open_to_vouch(
        &self,
        Vouching { proposals, key, provider_asked, accept_late }: &Vouching,
    ) -> anyhow::Result<(Chain, Proposal, Terms, SecretKey)> {
        let ((chain, proposal, terms), secret) = (self.open_copies(proposals)?, read_key(key)?);
        let is_named = |terms: &Terms| terms.signers().keys.contains(&secret.public().into());
        ensure!(
            is_named(chain.terms()) || is_named(&terms),
            "neither roster {} nor this proposal names the key in {} as a signer",
            chain.number(),
            key.display()
        );
        check_threshold(&chain, &terms)?;
        objections::check(self.node.as_ref(), Step::Draft, &chain, &proposal.amendment, &terms)?;
        // As many as could sign it have reviewed it. So whoever could sign a revocation can first finish this, on sight.
        let approvers = chain.approvers(&proposal.amendment, &proposal.approvals);
        let is_approved = waits_for_approvals(&chain, &proposal.amendment)
            && approvers.len() >= chain.terms().signers().threshold.into();
        if is_approved || approvers.contains(&secret.public().into()) {
            return Ok((chain, proposal, terms, secret));
        }
        let late = chain.made_late(&proposal.amendment);
        ensure!(
            *accept_late || late.is_empty(),
            "{}\nAdd each one's site with `evencast venue vouch PREFIX`. If they are meant to trade late, pass \
             --accept-late",
            late.join("\n")
        );
        let stated = Stated::among(&proposal.statements, &terms);
        let sites = review(&chain, (&proposal.amendment, &stated), &terms.roster(), &[], false)?;
        let questions =
            sites.into_iter().flat_map(|site| site.questions).chain(questions_on_keys(&proposal.amendment));
        let questions: Vec<_> = questions.map(|it| format!("  {it}")).collect();
        ensure!(
            *provider_asked || questions.is_empty(),
            "this proposal states facts that no probe can prove, and that every node will believe. Have each site's \
             provider answer yes to these questions, and then pass --provider-asked:\n{}",
            questions.join("\n")
        );
        Ok((chain, proposal, terms, secret))
    }

    /// Signers who worked on copies of one proposal have their approvals and signatures put together.
    fn open_copies(&self, files: &[PathBuf]) -> anyhow::Result<(Chain, Proposal, Terms)> {
        let (mut chain, mut proposal, terms) = self.open(&files[0])?;
        for file in &files[1..] {
            let other = Proposal::read(file, &mut chain)?;
            let is_same = other.amendment.digest() == proposal.amendment.digest();
            ensure!(is_same, "{} is another proposal", file.display());
            proposal.amendment.signed.extend(other.amendment.signed);
            let new =
                Vec::from_iter(other.approvals.into_iter().filter(|it| !proposal.approvals.contains(it)));
            proposal.approvals.extend(new);
        }
        Ok((chain, proposal, terms))
    }

    pub fn submit(&self, files: &[PathBuf]) -> anyhow::Result<String> {
        let lock = lock_directory_of(&self.venue)?;
        let (earlier, proposal, terms) = self.open_copies(files)?;
        let (signers, amendment) = (earlier.terms().signers(), &proposal.amendment);
        ensure!(
            proposal.approvals.is_empty()
                || amendment.signed_by(&signers.keys).len() >= signers.threshold.into(),
            "too few have signed this proposal, which goes round twice: {}",
            describe_approvals(&earlier, &proposal)
        );
        let (is_founding, before, mut chain) =
            (earlier.is_draft(), earlier.terms().roster(), earlier.clone());
        chain.enact(amendment)?;
        objections::check(
            self.node.as_ref(),
            Step::Enactment { are_gone: self.are_gone },
            &earlier,
            amendment,
            &terms,
        )?;
        let node = self.reader().filter(|_| !is_founding);
        let changed =
            node.map(|node| check_can_pass_on(node, &before, &chain.terms().roster())).transpose()?;
        write_chain(&self.venue, &chain)?;
        drop(lock);
        let (number, path) = (chain.number(), self.venue.display());
        if let Some((node, id)) = node.zip(changed.flatten()) {
            ensure!(
                await_passing_on(node, before.name(), id, number).unwrap_or(false),
                "roster {number} is in {path}, but no peer is known to have it, and it ends this node's own key or address; \
                 give that file to another member"
            );
        }
        Ok(if is_founding {
            format!(
                "founded the venue in {path}; every member needs that file, and should see the same fingerprint\n{}",
                self.permit_reader()
            )
        } else {
            format!("added roster {number} to {path}; a node that reads this file passes it on")
        })
    }
}

#[derive(clap::Args)]
pub struct Vouching {
    /// The proposal, and then any copies of it that other signers have approved
    #[arg(default_value = super::venue::PROPOSAL)]
    proposals: Vec<PathBuf>,
    /// The signer's key
    #[arg(long, value_name = "FILE", default_value = super::join::SIGNER_KEY)]
    key: PathBuf,
    /// State that the provider of each site in the proposal has confirmed its facts to you, and not through the member
    #[arg(long)]
    provider_asked: bool,
    /// Sign although the roster would leave a member with no site, and so late by its whole distance
    #[arg(long)]
    accept_late: bool,
}

#[derive(clap::Args)]
pub struct Signing {
    #[command(flatten)]
    vouching: Vouching,
    /// Sign although this key has signed another roster of this number, which has been given up
    #[arg(long)]
    instead: bool,
    /// State that `evencast venue review` has passed beside a running node, with no note that asks for one
    #[arg(long)]
    reviewed_at_node: bool,
}

/// With one signature there is no wait between the first and the last.
pub fn waits_for_approvals(chain: &Chain, amendment: &Amendment) -> bool {
    !amendment.is_urgent() && !chain.is_draft() && chain.terms().signers().threshold > 1
}

/// Whether a signature now could hold up an urgent roster, because this one might not be finished on sight.
fn is_too_soon_to_sign(chain: &Chain, proposal: &Proposal) -> bool {
    let (count, needed) = approvals(chain, proposal);
    waits_for_approvals(chain, &proposal.amendment)
        && (count < needed || !unproven_signers(chain, &proposal.amendment).is_empty())
}

/// The new signers that have yet to sign.
fn unproven_signers(chain: &Chain, amendment: &Amendment) -> Vec<Key> {
    let new = chain.new_signers(amendment);
    let proven = amendment.signed_by(&new);
    new.into_iter().filter(|key| !proven.contains(key)).collect()
}

fn add_approval(proposal: &mut Proposal, secret: &SecretKey) {
    let approval = Approval::new(&proposal.amendment, secret);
    proposal.approvals.retain(|it| it.key != approval.key);
    proposal.approvals.push(approval);
}

fn describe_approvals(chain: &Chain, proposal: &Proposal) -> String {
    let (count, needed) = approvals(chain, proposal);
    let next = match unproven_signers(chain, &proposal.amendment).first() {
        _ if count < needed => "pass it on".to_owned(),
        Some(key) => format!("the new signer {key} must sign before the present ones do"),
        None => "each signer now runs `evencast venue sign`".to_owned(),
    };
    format!("it has {count} of the {needed} approvals that it needs; {next}")
}

/// How many it has, and how many it needs.
fn approvals(chain: &Chain, proposal: &Proposal) -> (usize, usize) {
    (
        chain.approvers(&proposal.amendment, &proposal.approvals).len(),
        chain.terms().signers().threshold.into(),
    )
}

/// Refuses to name signers of whom one could split the venue. A venue that has such signers can still make other changes.
pub fn check_threshold(chain: &Chain, terms: &Terms) -> anyhow::Result<()> {
    let is_named = chain.is_draft() || terms.signers() != chain.terms().signers();
    if is_named { terms.signers().check_cannot_split().map_err(anyhow::Error::msg) } else { Ok(()) }
}

fn check_drafted_from(draft: &Chain, proposal: &Path, unsigned: &Roster, venue: &Path) -> anyhow::Result<()> {
    let (proposal, venue) = (proposal.display(), venue.display());
    ensure!(
        draft.founding().roster().name() == unsigned.name(),
        "{proposal} is for another venue than {venue}"
    );
    if let Some(difference) = draft.founding().difference_from(unsigned) {
        bail!(
            "{proposal} was not drafted from {venue} as it stands, and would undo what has changed since: \
             {difference}. Start again from a new copy, and propose any other change after that"
        );
    }
    Ok(())
}

/// Peers open no session with a key or an address that they do not know. So a stopped node that alone holds the
/// roster which changes its own may never pass it on. Returns the node's id, if it must do so before it stops.
fn check_can_pass_on(node: &NodeConfig, before: &Roster, after: &Roster) -> anyhow::Result<Option<NodeId>> {
    // Whoever submits may not be allowed to read the key.
    let Ok(key) = read_key(&node.key_file).map(|it| it.public()) else { return Ok(None) };
    let [old, new] = [before, after].map(|roster| roster.member_with_key(&key).map(|it| (it.id, it.address)));
    let Some((id, _)) = old.or(new).filter(|it| old != new && before.ids() != [it.0]) else {
        return Ok(None);
    };
    let is_heard = running_status(node, before.name(), id).is_some_and(|status| status.peers_up > 0);
    ensure!(
        is_heard,
        "this roster changes this node's own key or address, and the node has no peers now, so none would ever hear of \
         it; submit it at another member, and take a venue file from `evencast venue export` there"
    );
    Ok(Some(id))
}

/// Two rosters of one number would split the venue, so a file beside the key lists what it has signed.
pub fn remember_signing(
    key_file: &Path,
    chain: &Chain,
    amendment: &Amendment,
    instead: bool,
) -> anyhow::Result<Remembered> {
    let path = key_file.canonicalize()?.with_added_extension("signed");
    let context = || path.display().to_string();
    // Whoever could read it could hold its lock.
    let mut file =
        File::options().read(true).append(true).create(true).mode(0o600).open(&path).with_context(context)?;
    file.lock().with_context(context)?;
    // Release 0.2.0 kept the list beside a link to the key, if it was given one.
    let earlier = fs::read_to_string(key_file.with_added_extension("signed")).unwrap_or_default();
    let signed = earlier + &io::read_to_string(&file).with_context(context)?;
    let (place, number) = (format!("{} {} ", chain.founding_digest(), amendment.number), amendment.number);
    let line = format!("{place}{}", amendment.digest());
    // A line end may have been lost, so an entry counts wherever it stands.
    ensure!(
        instead || signed.rfind(&place).is_none_or(|last| signed[last..].starts_with(&line)),
        "this key has signed another roster {number}, and two would split the venue. If that one has been submitted, \
         get a fresh venue file from `evencast venue export`, and sign again. If not, have it signed and submitted first, \
         which once it is approved takes no further review. Only if it can never be submitted, pass --instead"
    );
    let length_before = file.metadata().with_context(context)?.len();
    let mut append = || {
        let opening = if signed.is_empty() || signed.ends_with('\n') { "" } else { "\n" };
        file.write_all(format!("{opening}{line}\n").as_bytes())?;
        file.sync_all()?;
        File::open(path.with_file_name("."))?.sync_all()
    };
    let (appended, remembered) = (append(), Remembered { file, length_before });
    appended.inspect_err(|_| remembered.take_back()).with_context(context)?;
    Ok(remembered)
}

/// The last entry in a key's list, which stays locked meanwhile.
pub struct Remembered {
    file: File,
    length_before: u64,
}

impl Remembered {
    /// Only for a signature that has never left this process.
    pub fn take_back(&self) {
        drop(self.file.set_len(self.length_before).and_then(|()| self.file.sync_all()));
    }
}

pub fn describe(chain: &Chain, amendment: &Amendment) -> String {
    let (roster, signers) = (chain.terms().roster(), chain.terms().signers());
    let listed = BTreeMap::from_iter(roster.prefixes().iter().map(|it| (it.prefix, it)));
    let line = |change: &Change| {
        match change {
            Change::SetPrefix(listing) => {
                let old = listed.get(&listing.prefix).map(|&it| Listing::from(it)).filter(|it| it != listing);
                return format!("  {change}{}", old.map(|it| format!("; it was {it}")).unwrap_or_default());
            }
            Change::SetRules { .. } => return format!("  {change}{}", former(roster.rules().into(), change)),
            Change::SetTape { .. } => return format!("  {change}{}", former(roster.tape().into(), change)),
            _ => {}
        }
        let concerned = match *change {
            Change::Remove { id }
            | Change::SetShare { id, .. }
            | Change::Move { id, .. }
            | Change::ReplaceKey { id, .. } => roster.member(NodeId(id)),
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
        unproven_signers(chain, amendment).iter().map(|key| format!("the new signer {key} has yet to sign")),
    );
    if let Ok(terms) = chain.preview(amendment) {
        let after = terms.roster();
        if chain.is_draft() || after.clerks() != roster.clerks() {
            lines.push(format!("the clerks will be {}", list::clerks(&after)));
        }
        lines.extend(strands(&roster, &after).filter(|_| !chain.is_draft()).map(str::to_owned));
        lines.extend(terms.signers().weakness().filter(|_| chain.is_draft() || terms.signers() != signers));
    }
    lines.extend(chain.suspicions(amendment).iter().map(|it| format!("WARNING: {it}")));
    lines.join("\n")
}

/// Says so if `after` leaves too few of the last clerks to hand over.
pub fn strands(before: &Roster, after: &Roster) -> Option<&'static str> {
    let bench = evencast_tape::Bench::of(after, before.committees().last()?.from)?;
    (bench.is_stranded() && after.committees().last()?.restart.is_none()).then_some(
        "this leaves too few clerks to hand over, so the tape STOPS until `evencast venue restart-tape`; `evencast \
         status` then says where",
    )
}

/// Says which of the rules a change alters, and what they were.
fn former(old: Change, change: &Change) -> String {
    let [old, new] = [&old, change].map(|it: &Change| serde_json::to_value(it).unwrap_or_default());
    let altered = old.as_object().into_iter().flatten().filter(|(rule, value)| new[rule] != **value);
    altered
        .map(|(rule, value)| format!("; {rule} was {}", value.to_string().replace("null", "not set")))
        .collect()
}
