//! A signer's own check of the sites in a proposal, by probes from its host.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::os::fd::AsFd;
use std::time::Duration;

use anyhow::{Context, ensure};
use evencast_config::{NodeConfig, read_posts};
use evencast_review::{
    Admission, Application, Fact, Finding, MOST_IN_FULL, Outcome, Review, Step, questions,
};
use evencast_roster::{Amendment, Chain, Change, Statement, Terms};
use evencast_sys::host::{ProbeSocket, clock, wait_readable};
use evencast_types::{Anchor, PrefixNote, Roster, WIRE_OF_INLETS};
use indicatif::{ProgressBar, ProgressStyle};
use ipnet::Ipv4Net;
use serde::Serialize;

use super::edits::today;
use super::text::{counted, plain, print, table};

/// The statements that the signers can rely on, by their sites.
#[derive(Debug, Default)]
pub struct Stated(BTreeMap<Ipv4Net, Statement>);

impl Stated {
    /// `terms` are as the proposal would make them. Any other statement is passed over, so its questions are asked.
    pub fn among(statements: &[Statement], terms: &Terms) -> Self {
        let today = today();
        let sound = statements.iter().filter(|it| it.check(terms, today).is_ok());
        Self(sound.map(|it| (it.site.prefix, it.clone())).collect())
    }

    fn on(&self, note: &PrefixNote) -> Option<&Statement> {
        self.0.get(&note.prefix).filter(|it| it.is_kept_by(note))
    }

    /// Each question names its fact, so a statement answers just those that its own facts would raise.
    fn open_questions(&self, Application { hosts, note }: &Application, roster: &Roster) -> Vec<String> {
        let answered = self.on(note).map(|it| questions(hosts, &it.note(), roster)).unwrap_or_default();
        questions(hosts, note, roster).into_iter().filter(|it| !answered.contains(it)).collect()
    }

    fn covers(&self, site: &Application, roster: &Roster) -> bool {
        self.on(&site.note).is_some() && self.open_questions(site, roster).is_empty()
    }
}

/// What a signer must ask each provider whose key the amendment names.
pub fn questions_on_keys(amendment: &Amendment) -> Vec<String> {
    let question = |change: &Change| match change {
        Change::SetProvider { key, prefixes } if !prefixes.is_empty() => {
            let prefixes = Vec::from_iter(prefixes.iter().map(Ipv4Net::to_string)).join(" and ");
            Some(format!(
                "Do you run the routers of {prefixes}, and is {key} your key, which no customer can use?"
            ))
        }
        _ => None,
    };
    amendment.change.iter().filter_map(question).collect()
}

/// A site as a roster has it.
struct Site {
    application: Application,
    /// Who is there, in words.
    tenants: Vec<String>,
}

/// What `venue review` says of one site.
#[derive(Serialize)]
pub struct SiteReport {
    prefix: Ipv4Net,
    tenants: Vec<String>,
    #[serde(flatten)]
    review: Review,
    /// The members and posts of other sites behind the same last router.
    shares_router_with: Vec<String>,
    /// The key of the provider that has signed its facts.
    #[serde(skip_serializing_if = "Option::is_none")]
    stated_by: Option<evencast_roster::Key>,
    /// Only the provider can answer these.
    pub questions: Vec<String>,
}

/// Every member's site and every other listed prefix. An address with no note is a site by itself.
fn sites_of(roster: &Roster, posts: &[(String, Ipv4Addr)]) -> BTreeMap<Ipv4Net, Site> {
    let site =
        |note: PrefixNote| Site { application: Application { hosts: Vec::new(), note }, tenants: Vec::new() };
    let listed = roster.prefixes().iter().filter(|note| note.lists());
    let mut sites: BTreeMap<_, _> = listed.map(|note| (note.prefix, site(note.clone()))).collect();
    let notes = BTreeMap::from_iter(roster.prefixes().iter().map(|note| (note.prefix, note)));
    let members = roster.members().map(|it| (format!("{:?}", it.name), *it.address.ip()));
    for (tenant, address) in
        members.chain(posts.iter().map(|(name, address)| (format!("the post {name:?}"), *address)))
    {
        let mut holding = std::iter::successors(Some(Ipv4Net::from(address)), Ipv4Net::supernet);
        let note = holding.find_map(|it| notes.get(&it)).filter(|note| note.lists());
        let prefix = note.map_or(address.into(), |note| note.prefix);
        let site = sites.entry(prefix).or_insert_with(|| site(PrefixNote::on(prefix)));
        site.tenants.push(tenant);
        if !site.application.hosts.contains(&address) {
            site.application.hosts.push(address);
        }
    }
    for (prefix, site) in sites.iter_mut().filter(|(_, site)| site.tenants.is_empty()) {
        site.tenants.push(format!("the listed subnet {prefix}, which may hold a post"));
    }
    sites
}

/// The posts of the node, if there is one.
pub fn own_posts(node: Option<&NodeConfig>) -> anyhow::Result<Vec<(String, Ipv4Addr)>> {
    let fleet = node.map(|it| read_posts(&it.posts_file())).transpose()?;
    Ok(fleet.into_iter().flat_map(|it| it.posts).map(|post| (post.name, *post.address.ip())).collect())
}

/// A note as senders use it: the rules give a length to a subnet that has none.
fn believed(note: &PrefixNote, roster: &Roster) -> PrefixNote {
    let by_rule = Some(roster.rules().max_last_link).filter(|link| note.pinned && !link.is_zero());
    PrefixNote { last_link: note.last_link.or(by_rule), ..note.clone() }
}

/// Reviews each site that the amendment lists, and each in which a member would be timed by other facts than before,
/// whatever the change that causes it. `roster` is as it would be, and `posts` are those that this signer knows of.
/// Without `probes` there are only the questions.
pub fn review(
    chain: &Chain,
    (amendment, stated): (&Amendment, &Stated),
    roster: &Roster,
    posts: &[(String, Ipv4Addr)],
    probes: bool,
) -> anyhow::Result<Vec<SiteReport>> {
    let listed = |change| if let Change::SetPrefix(listing) = change { Some(listing.prefix) } else { None };
    let prefixes: BTreeSet<_> = chain.under_review(amendment).change.into_iter().filter_map(listed).collect();
    let old = chain.terms().roster();
    let place = |roster: &Roster, id| {
        let note = roster.note_on(id).map(|note| believed(note, roster));
        roster.member(id).map(|member| (member.address, member.gateway, note))
    };
    let moved = roster.members().filter(|it| chain.is_draft() || place(&old, it.id) != place(roster, it.id));
    let addresses: BTreeSet<_> = moved.map(|member| *member.address.ip()).collect();
    let sites = sites_of(roster, posts);
    let (touched, others): (Vec<_>, Vec<_>) = sites
        .values()
        .map(|Site { application: it, .. }| Application {
            hosts: it.hosts.clone(),
            note: believed(&it.note, roster),
        })
        .partition(|it| {
            prefixes.contains(&it.note.prefix) || it.hosts.iter().any(|host| addresses.contains(host))
        });
    let reviews = if probes {
        probe(touched.clone(), others, |it| stated.covers(it, roster))?
    } else {
        vec![Review::default(); touched.len()]
    };

    let report = |(site, review): (Application, Review)| {
        let statement = stated.on(&site.note);
        let uplink = statement.and_then(|it| it.uplink_us).map(|us| Duration::from_micros(us.into()));
        let step = review.step.filter(|step| !uplink.is_some_and(|it| step.fits(it)));
        SiteReport {
            prefix: site.note.prefix,
            tenants: sites[&site.note.prefix].tenants.clone(),
            shares_router_with: review.next_door.iter().flat_map(|it| sites[it].tenants.clone()).collect(),
            stated_by: statement.map(|it| it.provider),
            questions: stated
                .open_questions(&site, roster)
                .into_iter()
                .chain(step.and_then(Step::question))
                .collect(),
            review,
        }
    };
    Ok(touched.into_iter().zip(reviews).map(report).collect())
}

/// Of a large proposal it prints only the sites that need the signer's attention.
pub fn print_all(sites: &[SiteReport], on_keys: &[String]) -> anyhow::Result<()> {
    let is_plain = |site: &&SiteReport| {
        sites.len() > MOST_IN_FULL
            && site.questions.is_empty()
            && !site.review.findings.iter().any(Finding::objects)
    };
    let (plain, notable): (Vec<_>, Vec<_>) = sites.iter().partition(is_plain);
    notable.into_iter().try_for_each(SiteReport::print)?;
    if !plain.is_empty() {
        print(&format!(
            "nothing is in question at {}; --json has their findings",
            counted(plain.len(), "site")
        ))?;
    }
    for question in on_keys {
        print(&format!("a provider's key:\n  ask  {question}"))?;
    }
    if !on_keys.is_empty() || sites.iter().any(|site| !site.questions.is_empty()) {
        print(
            "only the provider can answer each `ask`; put them to it yourself, and then sign with --provider-asked",
        )?;
    }
    Ok(())
}

impl SiteReport {
    fn print(&self) -> anyhow::Result<()> {
        let label = |finding: &Finding| match finding.outcome {
            Outcome::Agrees => "agrees",
            Outcome::Unsettled => "cannot settle",
            Outcome::Suspect => "SUSPECT",
            Outcome::Contradicted => "CONTRADICTED",
        };
        let mut rows: Vec<_> = self.review.findings.iter().map(|it| (label(it), it.text.clone())).collect();
        let harm = "each can queue or load it, and so delay the others";
        if self.tenants.len() > 1 {
            rows.push((
                "SHARED",
                format!("{} share a subnet and its router; {harm}", self.tenants.join(" and ")),
            ));
        }
        if !self.shares_router_with.is_empty() {
            rows.push((
                "SHARED",
                format!("its last router also serves {}; {harm}", self.shares_router_with.join(" and ")),
            ));
        }
        rows.extend(
            self.stated_by
                .map(|key| ("stated", format!("its provider has signed these facts, with the key {key}"))),
        );
        rows.extend(self.questions.iter().map(|question| ("ask", question.clone())));
        let rows = rows.into_iter().map(|(label, text)| [format!("  {label}"), text]);
        let heading = plain(&format!("{}, for {}:", self.prefix, self.tenants.join(" and ")));
        print(format!("{heading}\n{}", table(rows)).trim_end())?;
        Ok(())
    }
}

/// Fails if any finding stands against signing.
pub fn conclude(reports: &[SiteReport]) -> anyhow::Result<()> {
    let gravest = reports.iter().flat_map(|site| &site.review.findings).map(|finding| finding.outcome).max();
    ensure!(gravest != Some(Outcome::Contradicted), "probes contradict this proposal; do not sign it");
    ensure!(
        gravest != Some(Outcome::Suspect),
        "probes cast doubt on this proposal; do not sign it unless the provider explains each SUSPECT above"
    );
    Ok(())
}

/// Adds the gateways, anchors and last routers that applicants left out, and takes out the anchors that fail.
/// It adds nothing but a slowness to what a provider has `signed`. `roster` is the venue so far. Returns what was done,
/// in words.
pub fn complete(
    stated: &mut [(Option<SocketAddrV4>, PrefixNote)],
    signed: &Stated,
    roster: &Roster,
    lists_inlets: bool,
) -> anyhow::Result<Vec<String>> {
    let mut applications = BTreeMap::new();
    for (address, note) in &*stated {
        let new = || Application { hosts: Vec::new(), note: note.clone() };
        applications.entry(note.prefix).or_insert_with(new).hosts.extend(address.map(|it| *it.ip()));
    }
    let others = sites_of(roster, &[]).into_values().map(|site| site.application);
    let others: Vec<_> = others.filter(|it| !applications.contains_key(&it.note.prefix)).collect();
    let mut routers: BTreeMap<_, _> = others
        .iter()
        .chain(applications.values())
        .filter_map(|it| Some((it.note.prefix, it.note.last_router?)))
        .collect();
    let reviews =
        probe(applications.values().cloned().collect(), others, |it| signed.on(&it.note).is_some())?;
    let mut lines = Vec::new();
    for (Application { mut note, .. }, mut review) in applications.into_values().zip(reviews) {
        let prefix = note.prefix;
        if signed.on(&note).is_some() {
            review = Review { findings: review.findings, slow_hop: review.slow_hop, ..Review::default() };
        }
        for Finding { fact, text, .. } in review.findings.iter().filter(|finding| finding.objects()) {
            lines.push(match *fact {
                Fact::Anchor(address) => {
                    note.change_anchors(|anchors| anchors.retain(|anchor| anchor.address != address));
                    format!("{prefix}: left out an anchor, since {text}")
                }
                Fact::Inlet(address) => {
                    note.inlets.retain(|&inlet| inlet != address);
                    format!("{prefix}: left out an inlet, since {text}")
                }
                Fact::HopBefore => format!("{prefix}: {text}"),
                _ => format!("{prefix}: the review will object that {text}"),
            });
        }
        if let Some(gateway) = review.gateway {
            note.gateway = Some(gateway);
            lines.push(format!("{prefix}: found the gateway {gateway}; its provider must confirm it"));
        }
        if let Some(anchor @ Anchor { address, .. }) = review.anchor {
            note.anchors.push(anchor);
            lines.push(format!("{prefix}: found the anchor {address}; its provider must confirm it"));
        }
        if !lists_inlets && !std::mem::take(&mut note.inlets).is_empty() {
            lines.push(format!(
                "{prefix}: left out its inlets, since nothing here shows that the venue has switched to wire {WIRE_OF_INLETS}"
            ));
        }
        for inlet in review.inlets.into_iter().filter(|_| lists_inlets) {
            note.inlets.push(inlet);
            lines.push(format!("{prefix}: found the inlet {inlet}; its provider must confirm it"));
        }
        if let Some(late) = review.slow_hop {
            note.slow_hop = Some(late);
            lines.push(format!("{prefix}: listed the hop before it as {} us late", late.as_micros()));
        }
        let shared = review.next_door.iter().find_map(|other| routers.get(other).copied());
        note.last_router = note.last_router.or(shared).or(note.gateway).filter(|_| note.pinned);
        routers.extend(note.last_router.map(|router| (prefix, router)));
        stated.iter_mut().filter(|it| it.1.prefix == prefix).for_each(|it| it.1 = note.clone());
    }
    Ok(lines)
}

/// Runs the admission on this host's raw socket. Where there are many, the sites that are `covered` get a brief review.
fn probe(
    applications: Vec<Application>,
    others: Vec<Application>,
    is_covered: impl Fn(&Application) -> bool,
) -> anyhow::Result<Vec<Review>> {
    let Some(first) = applications.first() else { return Ok(Vec::new()) };
    let mut socket = ProbeSocket::open().context(
        "cannot open a raw socket; run as root, or once: sudo setcap cap_net_raw+ep \"$(command -v evencast)\", or \
         pass --no-probes",
    )?;
    let targets = applications.iter().map(|it| it.hosts.first().copied().unwrap_or(it.note.prefix.addr()));
    // A site that is reached by the default route shows the address that far routers can answer.
    let sources = targets.filter_map(|target| ProbeSocket::source_for(target).ok());
    let source = sources.min_by_key(|source| (source.is_loopback(), source.is_private()));
    let source = source.with_context(|| format!("no route to {}", first.note.prefix))?;
    // Holding the port keeps the errors that probes draw away from any other program's socket.
    let port_holder = UdpSocket::bind((source, 0))?;
    let source = SocketAddrV4::new(source, port_holder.local_addr()?.port());
    let (are_many, seed) = (applications.len() > MOST_IN_FULL, crate::commands::dice::roll());
    let is_brief = |it: &Application| are_many && is_covered(it);
    let mut admission = Admission::with_brief(source, applications, is_brief, others, seed, clock::mono());
    let style = ProgressStyle::with_template("probing {wide_bar} {percent}% after {elapsed}")?;
    let bar = ProgressBar::new(admission.progress().steps as u64).with_style(style);
    while let Some(timeout) = admission.poll_timeout() {
        bar.set_position(admission.progress().done() as u64);
        while let Some(probe) = admission.poll_probe() {
            // The kernel refuses some addresses, such as this host's own broadcast address. They stay silent.
            if let Ok(left) = socket.send(&probe.packet) {
                admission.handle_probe_sent(probe.id, left);
            }
        }
        wait_readable([socket.as_fd()], timeout)?;
        let now = socket.catch_up(|arrived, packet| admission.handle_icmp(arrived, packet))?;
        admission.handle_timeout(now);
    }
    bar.finish_and_clear();
    Ok(admission.finish())
}
