//! A venue in words: `evencast venue list`, and the summary that other commands end with.

use evencast_config::{Venue, missing_facts};
use evencast_roster::{Chain, Change};
use evencast_types::{Anchor, Member, PrefixNote, Roster};

use super::text::{counted, plain, table};

pub fn everything(venue: &Venue) -> String {
    let Venue { roster, chain } = venue;
    let mut settings =
        vec![format!("rules: {}", stated(roster.rules())), format!("seed: {}", hex::encode(roster.seed()))];
    if !roster.retired_ids().is_empty() {
        settings.push(format!("retired ids: {}", joined(roster.retired_ids())));
    }
    settings.push(format!("tape: {}", stated(roster.tape())));
    settings.push(match roster.wire().block() {
        0 => format!("wire: {}", roster.wire().wire()),
        block => format!("wire: {}, from block {block}", roster.wire().wire()),
    });
    settings.push(format!("clerks: {}", clerks(roster)));
    for firm in roster.firms().joined(roster.number()).chunk_by(|a, b| a.0 == b.0) {
        let nodes = std::iter::once(firm[0].0).chain(firm.iter().map(|it| it.1));
        let names: Vec<_> = nodes.filter_map(|id| Some(format!("{:?}", roster.member(id)?.name))).collect();
        settings.push(format!("firm {}: {}", firm[0].0, names.join(", ")));
    }
    for Member { id, name, .. } in roster.members().filter(|it| roster.share(it.id) != 1) {
        settings.push(format!("share of the firm of {name:?}: {}", roster.share(*id)));
    }
    if !roster.lenders().is_empty() {
        let names = roster.lenders().iter().filter_map(|&id| Some(format!("{:?}", roster.member(id)?.name)));
        settings.push(format!("lenders: {}", names.collect::<Vec<_>>().join(", ")));
    }
    if let Some(signers) = chain.as_ref().map(|chain| chain.terms().signers()) {
        settings.push(format!("signers: any {} of {}", signers.threshold, joined(&signers.keys)));
    }
    for (key, prefixes) in chain.iter().flat_map(|chain| chain.terms().providers()) {
        settings.push(format!("provider {key}: {}", joined(prefixes)));
    }
    let parts = [members(roster), prefixes(roster), ended_keys(roster), settings.join("\n"), missing(roster)];
    parts.into_iter().filter(|part| !part.is_empty()).collect::<Vec<_>>().join("\n\n")
}

fn members(roster: &Roster) -> String {
    let row = |Member { id, name, address, keys, gateway }: &Member| {
        let prefix = or_dash(roster.note_on(*id).map(|note| note.prefix));
        let claim = gateway.map(|it| format!(" (claims the gateway {it})")).unwrap_or_default();
        [id.to_string(), name.clone(), address.to_string(), prefix + &claim, joined(keys)]
    };
    headed(["ID", "NAME", "ADDRESS", "PREFIX", "KEYS"], roster.members().map(row))
}

fn prefixes(roster: &Roster) -> String {
    let row = |note: &PrefixNote| {
        let anchor = |it: &Anchor| format!("{}={}", it.address, it.length.as_micros());
        [
            note.prefix.to_string(),
            if note.pinned { "yes" } else { "no" }.to_owned(),
            or_dash(note.gateway),
            or_dash(note.last_link.map(|link| link.as_micros())),
            or_dash(note.slow_hop.map(|late| late.as_micros())),
            or_dash(note.last_router),
            or_dash(note.checked),
            or_dash((!note.anchors.is_empty()).then(|| joined(note.anchors.iter().map(anchor)))),
            or_dash((!note.inlets.is_empty()).then(|| joined(&note.inlets))),
        ]
    };
    let heading = [
        "PREFIX",
        "SUBNET",
        "GATEWAY",
        "LAST LINK (US)",
        "SLOW HOP (US)",
        "LAST ROUTER",
        "CHECKED",
        "ANCHORS (=US)",
        "INLETS",
    ];
    headed(heading, roster.prefixes().iter().map(row))
}

fn ended_keys(roster: &Roster) -> String {
    let rows = roster.all_key_spans().iter().filter_map(|span| {
        let end = span.end?;
        let when = or_dash(roster.has_signers().then_some(end.roster));
        Some([span.member.to_string(), span.key.to_string(), end.cause.to_string(), when])
    });
    headed(["ID", "ENDED KEY", "CAUSE", "BY ROSTER"], rows)
}

/// Their names, and what the tape can bear of them.
pub fn clerks(roster: &Roster) -> String {
    let names = roster.clerks().iter().filter_map(|&id| Some(format!("{:?}", roster.member(id)?.name)));
    let bearable = match roster.clerks().len().saturating_sub(1) / 3 {
        0 => "all of them must run and be honest".to_owned(),
        count => format!("{count} of them may fail or collude"),
    };
    plain(&format!("{}; {bearable}", joined(names)))
}

fn stated(rules: impl Into<Change>) -> String {
    rules.into().to_string().trim_start_matches("sets ").to_owned()
}

/// One line for each member that the roster says too little of.
pub fn missing(roster: &Roster) -> String {
    let line =
        |member: &Member| Some(plain(&format!("{:?} {}", member.name, missing_facts(roster, member)?)));
    let mut lines: Vec<_> = roster.members().filter_map(line).collect();
    if !lines.is_empty() {
        let propose = if roster.has_signers() { "propose " } else { "" };
        lines.push(format!("ask the provider, and state its answers with `evencast venue {propose}vouch`"));
    }
    lines.join("\n")
}

pub fn summary(venue: &Venue) -> String {
    let state = |chain: &Chain| match chain.number() {
        0 if chain.is_draft() => ", a draft that is yet to be signed".to_owned(),
        0 => ", roster 0, which nobody has signed".to_owned(),
        number => format!(", roster {number}"),
    };
    let (roster, state) = (&venue.roster, venue.chain.as_ref().map(state).unwrap_or_default());
    let members = counted(roster.ids().len(), "member");
    format!("venue {:?} of {members}{state}, fingerprint {}", roster.name(), venue.fingerprint())
}

/// Empty if there is no row.
fn headed<const COLUMNS: usize>(
    heading: [&str; COLUMNS],
    rows: impl Iterator<Item = [String; COLUMNS]>,
) -> String {
    let mut rows = rows.peekable();
    let heading = rows.peek().map(|_| heading.map(String::from));
    table(heading.into_iter().chain(rows))
}

fn joined(items: impl IntoIterator<Item: ToString>) -> String {
    items.into_iter().map(|it| it.to_string()).collect::<Vec<_>>().join(" ")
}

fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |it| it.to_string())
}
