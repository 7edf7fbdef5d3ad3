//! A signer's own check of the sites in a proposal, by probes from its host.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::os::fd::AsFd;

use anyhow::{Context, ensure};
use evencast_config::{NodeConfig, read_posts};
use evencast_review::{Admission, Application, Fact, Finding, Outcome, Review, Step, questions};
use evencast_roster::{Amendment, Chain, Change};
use evencast_sys::host::{ProbeSocket, clock, wait_readable};
use evencast_types::{Anchor, PrefixNote, Roster, WIRE_OF_INLETS};
use ipnet::Ipv4Net;
use serde::Serialize;

use super::text::{plain, print, table};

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
    /// Only the provider can answer these.
    pub questions: Vec<String>,
}

/// Every member's site and every other listed prefix. An address with no note is a site by itself.
fn sites_of(roster: &Roster, posts: &[(String, Ipv4Addr)]) -> BTreeMap<Ipv4Net, Site> {
    let site =
        |note: PrefixNote| Site { application: Application { hosts: Vec::new(), note }, tenants: Vec::new() };
    let listed = roster.prefixes().iter().filter(|note| note.lists());
    let mut sites: BTreeMap<_, _> = listed.map(|note| (note.prefix, site(note.clone()))).collect();
    let members = roster.members().map(|it| (format!("{:?}", it.name), *it.address.ip()));
    for (tenant, address) in
        members.chain(posts.iter().map(|(name, address)| (format!("the post {name:?}"), *address)))
    {
        let holding = roster.prefixes().iter().filter(|note| note.prefix.contains(&address));
        let note = holding.max_by_key(|note| note.prefix.prefix_len()).filter(|note| note.lists());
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
    amendment: &Amendment,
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
    let reviews =
        if probes { probe(touched.clone(), others)? } else { vec![Review::default(); touched.len()] };

    let report = |(Application { hosts, note }, review): (Application, Review)| SiteReport {
        prefix: note.prefix,
        tenants: sites[&note.prefix].tenants.clone(),
        shares_router_with: review.next_door.iter().flat_map(|it| sites[it].tenants.clone()).collect(),
        questions: questions(&hosts, &note, roster)
            .into_iter()
            .chain(review.step.and_then(Step::question))
            .collect(),
        review,
    };
    Ok(touched.into_iter().zip(reviews).map(report).collect())
}

pub fn print_all(sites: &[SiteReport]) -> anyhow::Result<()> {
    sites.iter().try_for_each(SiteReport::print)?;
    if sites.iter().any(|site| !site.questions.is_empty()) {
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
/// `roster` is the venue so far. Returns what was done, in words.
pub fn complete(stated: &mut [(SocketAddrV4, PrefixNote)], roster: &Roster) -> anyhow::Result<Vec<String>> {
    let mut applications = BTreeMap::new();
    for (address, note) in &*stated {
        let new = || Application { hosts: Vec::new(), note: note.clone() };
        applications.entry(note.prefix).or_insert_with(new).hosts.push(*address.ip());
    }
    let others = sites_of(roster, &[]).into_values().map(|site| site.application);
    let others: Vec<_> = others.filter(|it| !applications.contains_key(&it.note.prefix)).collect();
    let mut routers: BTreeMap<_, _> = others
        .iter()
        .chain(applications.values())
        .filter_map(|it| Some((it.note.prefix, it.note.last_router?)))
        .collect();
    let reviews = probe(applications.values().cloned().collect(), others)?;
    let mut lines = Vec::new();
    for (Application { mut note, .. }, review) in applications.into_values().zip(reviews) {
        let prefix = note.prefix;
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
        if roster.wire().wire() < WIRE_OF_INLETS && !std::mem::take(&mut note.inlets).is_empty() {
            lines.push(format!(
                "{prefix}: left out its inlets, since the venue has yet to switch to wire {WIRE_OF_INLETS}"
            ));
        }
        for inlet in review.inlets.into_iter().filter(|_| roster.wire().wire() >= WIRE_OF_INLETS) {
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

/// Runs the admission on this host's raw socket.
fn probe(applications: Vec<Application>, others: Vec<Application>) -> anyhow::Result<Vec<Review>> {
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
    let mut admission =
        Admission::new(source, applications, others, crate::commands::dice::roll(), clock::mono());
    while let Some(timeout) = admission.poll_timeout() {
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
    Ok(admission.finish())
}
