//! A request to the signers: a firm's to join, with its provider's answers, or a member's to change its key.
//! Providers' statements come with them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::{Path, PathBuf};
use std::time::Duration;

use evencast_roster::{Applicant, Application, Chain, Change, Key, Rotation, Statement, Terms, typed_date};
use evencast_types::{Anchor, Date, PrefixNote, Roster};
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};
use toml::Spanned;

use crate::file::{self, FileError, Source, VERSION};
use crate::site::Site;
use crate::written::checked_name;

const LENGTHS_US: std::ops::RangeInclusive<u32> = 0..=1_000_000;

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct Written {
    version: Spanned<u32>,
    join: Option<Application>,
    rekey: Option<Rotation>,
    #[serde(default, skip_serializing)]
    provider: Answers,
    #[serde(default, skip_serializing)]
    statement: Vec<Statement>,
}

/// No signature covers these, since they are filled in later. The signers answer for them.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Answers {
    subnet: Option<Spanned<Ipv4Net>>,
    gateway: Option<Ipv4Addr>,
    last_link_us: Option<Spanned<u32>>,
    anchor: Option<Ipv4Addr>,
    anchor_length_us: Option<Spanned<u32>>,
    inlets: Option<Spanned<Vec<Ipv4Addr>>>,
    #[serde(default, deserialize_with = "typed_date")]
    answered: Option<Date>,
}

/// It never overwrites a request, which may hold answers.
pub fn write_join_request(
    path: &Path,
    applicant: &Applicant,
    application: Application,
) -> Result<(), FileError> {
    let signed = signed_part(Some(application), None);
    let text = format!(
        "# A request to join a venue. Fill in the answers at the end, and send the file to the signers.
# The part under [join] is signed, so it must stay as it is.
{signed}
{}",
        questions("provider", *applicant.address.ip(), applicant.subnet, applicant.gateway)
    );
    file::write_new(path, &text)
}

/// A `table` for the provider's answers, with what the host itself knows filled in.
pub(crate) fn questions(
    table: &str,
    host: Ipv4Addr,
    subnet: Option<Ipv4Net>,
    gateway: Option<Ipv4Addr>,
) -> String {
    let subnet = subnet.map_or("ADDRESS/LENGTH".into(), |it| it.to_string());
    let gateway = gateway.map_or("ADDRESS".into(), |it| it.to_string());
    format!(
        "# Ask the provider of {host} these questions. For each answer, correct the value and delete the # before it.
# A length is one way, at 5 us for a kilometre of fibre. Round it down.
[{table}]

# Which subnet holds {host}? It must be one subnet on a router of yours, and not a block that is routed to a host.
# subnet = \"{subnet}\"

# Which address in that subnet is your router's own?
# gateway = \"{gateway}\"

# What is the least delay of the link into that router?
# last_link_us = 0

# Does every way into the subnet pass one router of yours that answers ping, above any link that a customer can fill?
# What is its address, and the least delay from it to the subnet's router?
# anchor = \"ADDRESS\"
# anchor_length_us = 0

# Is the subnet's router joined straight to that one? Does it report an expired packet from the address of the link that
# the packet came in by? If both are so, what is its public address on each link between the two?
# inlets = [\"ADDRESS\"]

# On which day did the provider answer?
# answered = YYYY-MM-DD
"
    )
}

pub fn write_rekey_request(path: &Path, rotation: Rotation) -> Result<(), FileError> {
    let heading = "# A member's request to change its key. Send it to the signers as it is.";
    file::replace(path, &format!("{heading}\n{}", signed_part(None, Some(rotation))))
}

fn signed_part(join: Option<Application>, rekey: Option<Rotation>) -> String {
    let written = Written {
        version: Spanned::new(0..0, VERSION),
        join,
        rekey,
        provider: Answers::default(),
        statement: Vec::new(),
    };
    toml::to_string(&written).expect("every field is a TOML value")
}

struct Joining {
    path: PathBuf,
    applicant: Applicant,
    answers: Site,
    /// A statement has the facts of its site, so nothing else that it says of them counts.
    is_stated: bool,
}

/// Any number of request files, each read and checked.
#[derive(Default)]
pub struct Requests {
    joinings: Vec<Joining>,
    rotations: Vec<Rotation>,
    /// The newest on each prefix, with the place of its file in `paths`.
    statements: BTreeMap<Ipv4Net, (Statement, usize)>,
    /// The place of a file that says something else of that prefix on the same day.
    rivals: BTreeMap<Ipv4Net, usize>,
    paths: Vec<PathBuf>,
}

/// The changes that requests ask for. Probes may add to `sites` before they become changes too.
pub struct Asked {
    pub changes: Vec<Change>,
    /// Each prefix that is new or changed, with the address of one member in it, if it has any.
    pub sites: Vec<(Option<SocketAddrV4>, PrefixNote)>,
}

impl Requests {
    pub fn read(paths: &[PathBuf]) -> Result<Self, FileError> {
        let mut all = Self { paths: paths.into(), ..Self::default() };
        for (file, path) in paths.iter().enumerate() {
            let source = Source { path, text: &file::read_text(path)? };
            let Written { version, join, rekey, provider, statement } = source.parse()?;
            source.check_version(&version)?;
            let has_statements = !statement.is_empty();
            statement.into_iter().for_each(|it| all.add_statement(it, file));
            match (join.map(Application::open), rekey) {
                (None, None) if has_statements => {}
                (Some(Some(applicant)), None) => {
                    let answers = provider.check(source, *applicant.address.ip())?;
                    all.joinings.push(Joining { path: path.clone(), applicant, answers, is_stated: false });
                }
                (Some(None), None) => {
                    let cause = "the part under [join] has changed since it was signed; a correction goes under \
                                 [provider], or into a new request";
                    return Err(FileError::new(path, cause));
                }
                (None, Some(rotation)) => all.rotations.push(rotation),
                _ => return Err(FileError::new(path, "a request has one of [join] and [rekey]")),
            }
        }
        Ok(all)
    }

    fn add_statement(&mut self, new: Statement, file: usize) {
        let prefix = new.site.prefix;
        match self.statements.get(&prefix) {
            Some((old, _)) if new.site.checked < old.site.checked => {}
            Some((old, _)) if new.site.checked == old.site.checked && !new.agrees_with(old) => {
                self.rivals.insert(prefix, file);
            }
            old => {
                if old.is_some_and(|it| it.0.site.checked < new.site.checked) {
                    self.rivals.remove(&prefix);
                }
                self.statements.insert(prefix, (new, file));
            }
        }
    }

    /// Keeps the statements on the sites of applicants, and on those that `terms` list, and returns them. The signers
    /// must be able to rely on each. Call it before the other checks.
    pub fn use_statements(&mut self, terms: &Terms, today: Date) -> Result<Vec<Statement>, FileError> {
        let mut wanted = BTreeSet::from_iter(terms.roster().prefixes().iter().map(|it| it.prefix));
        for joining in &mut self.joinings {
            let site = stated_site(&self.statements, joining.applicant.address);
            joining.is_stated = site.is_some();
            wanted.extend(site);
        }
        self.statements.retain(|prefix, _| wanted.contains(prefix));
        let checked = self.statements.values().map(|(statement, file)| {
            statement.check(terms, today).map_err(|cause| FileError::new(&self.paths[*file], cause))?;
            if let Some(&rival) = self.rivals.get(&statement.site.prefix) {
                let cause = format!(
                    "its statement on {} differs from that of the same day in {}; ask the provider which is right, \
                     and leave out the other",
                    statement.site.prefix,
                    self.paths[rival].display()
                );
                return Err(FileError::new(&self.paths[*file], cause));
            }
            Ok(statement.clone())
        });
        checked.collect()
    }

    /// The sites whose statements are newer than all that the signers have said of them.
    pub fn stated_sites(
        &self,
        chain: &Chain,
        roster: &Roster,
    ) -> Result<Vec<(Option<SocketAddrV4>, PrefixNote)>, FileError> {
        let (founding, mut said) = (chain.founding().roster(), BTreeMap::new());
        let amended = chain.amendments().iter().flat_map(|it| &it.change).filter_map(|change| match change {
            Change::SetPrefix(listing) => Some((listing.prefix, listing.checked)),
            _ => None,
        });
        let notes = founding.prefixes().iter().chain(roster.prefixes());
        for (prefix, date) in notes.map(|it| (it.prefix, it.checked)).chain(amended) {
            said.entry(prefix)
                .and_modify(|newest: &mut Option<Date>| *newest = date.max(*newest))
                .or_insert(date);
        }
        let listed = BTreeMap::from_iter(roster.prefixes().iter().map(|it| (it.prefix, it)));
        let addresses =
            roster.members().map(|it| it.address).chain(self.joinings.iter().map(|it| it.applicant.address));
        let tenants = BTreeMap::from_iter(addresses.map(|it| (stated_site(&self.statements, it), it)));
        let mut sites = Vec::new();
        for (prefix, (statement, file)) in &self.statements {
            if said.get(prefix).is_none_or(|&newest| newest < statement.site.checked) {
                let note = listed.get(prefix).map_or_else(|| statement.note(), |it| statement.renewal_of(it));
                sites.push((tenants.get(&Some(*prefix)).copied(), note));
            } else if !listed.contains_key(prefix) {
                let cause = format!(
                    "the signers have taken back {prefix} since this was stated; ask for a new statement"
                );
                return Err(FileError::new(&self.paths[*file], cause));
            }
        }
        Ok(sites)
    }

    /// The venue that the first applicant names.
    pub fn venue(&self) -> Option<&str> {
        self.joinings.first().map(|it| &*it.applicant.venue)
    }

    /// Each applicant that offers to be a signer, and its key for that.
    pub fn signers(&self) -> impl Iterator<Item = (&str, Key)> {
        self.joinings.iter().filter_map(|it| Some((&*it.applicant.name, it.applicant.signer?)))
    }

    /// No step deletes a request once it is taken. So one must not bring back a member or an address that has left, nor
    /// change facts unless its answers are newer than those. `roster` is `chain`'s with the open proposal.
    pub fn check_none_is_spent(&self, chain: &Chain, roster: &Roster) -> Result<(), FileError> {
        let founding = chain.founding().roster();
        let changes = || chain.amendments().iter().flat_map(|it| &it.change);
        for joining @ Joining { path, applicant, answers, .. } in &self.joinings {
            let key = applicant.key.into();
            let member = roster.member_with_key(&key);
            let mut spans = roster.all_key_spans().iter();
            if member.is_none() && spans.any(|it| it.key == key && roster.member(it.member).is_none()) {
                let cause = format!(
                    "its key is of a member that the signers have removed; delete it, and if {:?} is to come back, have it \
                     run `evencast join` with a new key",
                    applicant.name
                );
                return Err(FileError::new(path, cause));
            }
            let has_left = member.is_some_and(|member| {
                let places = changes().filter_map(|change| match *change {
                    Change::Admit { id, address, .. } | Change::Move { id, address, .. }
                        if id == member.id.0 =>
                    {
                        Some(address)
                    }
                    _ => None,
                });
                let mut places = places.chain(founding.member(member.id).map(|it| it.address));
                member.address != applicant.address && places.any(|it| it == applicant.address)
            });

            let prefix = joining.claims().prefix_for(*applicant.address.ip()).ok().flatten();
            let is_its = |note: &&PrefixNote| Some(note.prefix) == prefix;
            let listed = roster.prefixes().iter().find(is_its);
            let stated = changes().filter_map(|change| match change {
                Change::SetPrefix(listing) if Some(listing.prefix) == prefix => Some(listing.clone().into()),
                _ => None,
            });
            let stated: Vec<PrefixNote> = stated
                .chain(founding.prefixes().iter().find(is_its).into_iter().chain(listed).cloned())
                .collect();
            let changes_facts = listed.cloned().or(prefix.map(PrefixNote::on)).is_some_and(|old| {
                note_from(old.clone(), &[joining]).is_ok_and(|new| match member {
                    Some(_) => listed.is_none() || PrefixNote { checked: old.checked, ..new } != old,
                    // A newcomer may add what the signers have never spoken of.
                    None => stated.iter().any(|it| alters_a_fact_of(it, &old, &new)),
                })
            });
            let newest = stated.iter().map(|it| it.checked).max();
            if has_left || changes_facts && newest.is_some_and(|newest| answers.checked <= newest) {
                let cause = format!(
                    "it would undo what the signers have said of {:?} or its site; delete it, or give it a newer \
                     `answered`, or make the change with `venue move` or `venue vouch`",
                    applicant.name
                );
                return Err(FileError::new(path, cause));
            }
        }
        Ok(())
    }

    /// A request from a member's own key moves that member, or brings its facts up to date.
    pub fn asked_of(&self, roster: &Roster) -> Result<Asked, FileError> {
        let mut changes: Vec<_> =
            self.rotations.iter().map(|&rotation| Change::Rotate { rotation }).collect();
        let mut ids = roster.id_limit().max(1)..=u16::MAX.into();
        let (mut names, mut keys, mut addresses) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        let mut sites = BTreeMap::<Ipv4Net, Vec<&Joining>>::new();
        for joining in &self.joinings {
            let Joining { path, applicant, .. } = joining;
            let (fault, &Applicant { key, address, .. }) = (|cause| FileError::new(path, cause), applicant);
            let name = checked_name(&applicant.name).map_err(fault)?;
            if checked_name(&applicant.venue).as_deref() != Ok(roster.name()) {
                return Err(fault(format!(
                    "it asks to join {:?}, and not {:?}",
                    applicant.venue,
                    roster.name()
                )));
            }
            let earlier =
                [names.insert(name.clone(), path), keys.insert(key, path), addresses.insert(address, path)];
            if let Some((other, what)) =
                earlier.iter().zip(["name", "key", "address"]).find(|it| it.0.is_some())
            {
                return Err(fault(format!("{} has the same {what}", other.unwrap_or(path).display())));
            }
            match roster.member_with_key(&key.into()) {
                Some(member) if member.name != name => {
                    return Err(fault(format!("its key is that of node {} {:?}", member.id, member.name)));
                }
                Some(member) if member.address == address => {}
                Some(member) => changes.push(Change::Move { id: member.id.0, address, gateway: None }),
                None => {
                    let id = ids.next().ok_or_else(|| fault("the venue has used every id".into()))?;
                    changes.push(Change::Admit { id: id as u16, name, key, address, gateway: None });
                }
            }
            match joining.claims().prefix_for(*address.ip()).map_err(fault)? {
                Some(prefix) => sites.entry(prefix).or_default().push(joining),
                None if joining.is_stated => {}
                None if roster.rules().pinned_only && !is_listed(roster, *address.ip()) => {
                    return Err(fault(
                        "it names no subnet; ask the provider, and put it under [provider]".into(),
                    ));
                }
                None => {}
            }
        }
        let listed: BTreeMap<_, _> = roster.prefixes().iter().map(|note| (note.prefix, note)).collect();
        let mut asked = Asked { changes, sites: Vec::new() };
        for (prefix, tenants) in sites {
            let old = listed.get(&prefix).copied();
            let note = note_from(old.cloned().unwrap_or(PrefixNote::on(prefix)), &tenants)?;
            asked.sites.extend((Some(&note) != old).then_some((Some(tenants[0].applicant.address), note)));
        }
        Ok(asked)
    }
}

/// Whether `old` and `new` differ in anything of which `stated` speaks.
fn alters_a_fact_of(stated: &PrefixNote, old: &PrefixNote, new: &PrefixNote) -> bool {
    let mut added = new.anchors.iter().filter(|it| !old.anchors.contains(it));
    stated.gateway.is_some() && old.gateway != new.gateway
        || stated.last_link.is_some() && old.last_link != new.last_link
        || !stated.inlets.is_empty() && old.inlets != new.inlets
        || added.any(|anchor| stated.anchors.iter().any(|it| it.address == anchor.address))
}

/// The longest stated prefix that holds the address.
fn stated_site<T>(statements: &BTreeMap<Ipv4Net, T>, address: SocketAddrV4) -> Option<Ipv4Net> {
    std::iter::successors(Some(Ipv4Net::from(*address.ip())), Ipv4Net::supernet)
        .find(|it| statements.contains_key(it))
}

fn is_listed(roster: &Roster, host: Ipv4Addr) -> bool {
    roster.prefixes().iter().any(|note| note.lists() && note.prefix.contains(&host))
}

/// A provider's answer comes before what is listed, and that before what an applicant's own host says.
fn note_from(listed: PrefixNote, tenants: &[&Joining]) -> Result<PrefixNote, FileError> {
    let conflict = |one: &Joining, other: &Joining| {
        let cause = format!("{} states other facts for {}", other.path.display(), listed.prefix);
        Err(FileError::new(&one.path, cause + "; ask the provider which are right"))
    };
    let mut note = tenants.iter().fold(listed.clone(), |note, it| it.answers.added_to(note));
    note.checked = tenants.iter().filter_map(|it| it.answers.checked).max().or(note.checked);
    note.pinned |= tenants.iter().any(|it| it.claims().subnet.is_some());
    let is_settled = note.gateway.is_some();
    for (place, one) in tenants.iter().enumerate() {
        let differs = |other: &&&Joining| {
            let (ours, theirs) = (one.claims(), other.claims());
            let claimed = if is_settled { [&one.answers, &other.answers] } else { [&ours, &theirs] };
            disagree(claimed[0].gateway, claimed[1].gateway)
                || disagree(ours.last_link, theirs.last_link)
                || disagree(ours.anchors.first(), theirs.anchors.first())
                || disagree(inlets_of(&ours), inlets_of(&theirs))
        };
        if let Some(other) = tenants[..place].iter().find(differs) {
            return conflict(one, other);
        }
        note.gateway = note.gateway.or(one.claims().gateway);
    }
    // The same facts do not grow older because another tenant was told them earlier.
    if (PrefixNote { checked: listed.checked, ..note.clone() }) == listed {
        note.checked = note.checked.max(listed.checked);
    }
    Ok(note)
}

fn inlets_of(site: &Site) -> Option<BTreeSet<&Ipv4Addr>> {
    (!site.inlets.is_empty()).then(|| site.inlets.iter().collect())
}

fn disagree<T: PartialEq>(one: Option<T>, other: Option<T>) -> bool {
    one.zip(other).is_some_and(|(one, other)| one != other)
}

impl Joining {
    fn claims(&self) -> Site {
        if self.is_stated {
            return Site::default();
        }
        self.answers.or_own_word(self.applicant.subnet, self.applicant.gateway)
    }
}

impl Answers {
    pub fn check(self, source: Source, host: Ipv4Addr) -> Result<Site, FileError> {
        if let Some(subnet) = self.subnet.as_ref().filter(|it| !it.get_ref().contains(&host)) {
            return Err(source.error(subnet.span(), format!("{host} is not in {}", subnet.get_ref())));
        }
        let micros = |us: u32| Duration::from_micros(us.into());
        let last_link = source.within(&self.last_link_us, "last_link_us", LENGTHS_US)?.map(micros);
        let length = source.within(&self.anchor_length_us, "anchor_length_us", LENGTHS_US)?.map(micros);
        if let (None, Some(length)) = (&self.anchor, &self.anchor_length_us) {
            return Err(source.error(length.span(), "anchor_length_us needs its anchor"));
        }
        if let (None, Some(inlets)) = (&self.anchor, &self.inlets) {
            return Err(source.error(inlets.span(), "inlets need their anchor"));
        }
        let anchor = self.anchor.map(|address| Anchor { address, length: length.unwrap_or_default() });
        Ok(Site {
            // A provider often writes a subnet as an address in it.
            subnet: self.subnet.map(|it| it.get_ref().trunc()),
            gateway: self.gateway,
            last_link,
            anchors: anchor.into_iter().collect(),
            slow_hop: None,
            last_router: None,
            inlets: self.inlets.map(Spanned::into_inner).unwrap_or_default(),
            checked: self.answered,
        })
    }
}
