//! Holds what the roster says of this host's site against what the host sees.

use std::io;
use std::net::Ipv4Addr;
use std::time::Duration;

use evencast_distance::{NOTICEABLE, Verdict};
use evencast_node::status::Status;
use evencast_sys::host::checks::subnet_of;
use evencast_types::PrefixNote;
use ipnet::Ipv4Net;

use super::super::join::Place;
use super::super::setup::NodeFiles;
use super::sounding::Sounding;
use super::{Finding, Grade};

/// A longer prefix has no broadcast address, so nobody can vouch for it.
const LONGEST_SUBNET_LEN: u8 = 30;
const ANCHOR: &str = "an anchor for this address";

/// The checks of a member whose site the roster lists.
pub fn listed(
    files: &NodeFiles,
    site: &PrefixNote,
    sounding: Option<&Sounding>,
) -> Vec<(&'static str, io::Result<Finding>)> {
    let propose = if files.roster.has_signers() { "propose " } else { "" };
    let relist = |flags: &str| {
        format!(
            "ask the provider, and list its answer with `evencast venue {propose}vouch {} {flags}`",
            site.prefix
        )
    };
    let place = Place::read(Some(*files.member.address.ip())).map_err(io::Error::other);
    let mut findings = vec![("gateway", place.map(|place| gateway(site, &place, &relist)))];
    if let Some(sounding) = sounding {
        findings.push(("anchor", Ok(anchors(site, sounding, &relist))));
        findings.push(("uplink", Ok(uplink(site, sounding, &relist))));
    }
    findings
}

fn gateway(site: &PrefixNote, place: &Place, relist: &dyn Fn(&str) -> String) -> Finding {
    let prefix = site.prefix;
    match (site.gateway, place.gateway, place.subnet) {
        (_, _, Some(subnet)) if site.pinned && subnet != prefix => Grade::Warning
            .seen(format!("the roster lists {prefix}, but this host's subnet is {subnet}"))
            .fix("ask the provider which is right, and mend the roster or the interface"),
        (Some(listed), Some(used), _) if listed != used => Grade::Warning
            .seen(format!(
                "the roster lists the gateway {listed}, but this host's default route goes by {used}"
            ))
            .fix(relist("--gateway ADDRESS")),
        (Some(listed), Some(_), _) => Grade::Good.seen(format!("{listed} in {prefix}, as the roster says")),
        (Some(listed), None, _) => Grade::Unknown
            .seen(format!("the roster lists {listed}, and this host's routes do not show its gateway")),
        (None, ..) => Grade::Good.seen("none is listed, so peers go by the anchor alone"),
    }
}

fn echo_time(sounding: &Sounding, router: Ipv4Addr) -> Option<Duration> {
    sounding.least_round_trip(|probe| probe.target == router)
}

fn anchors(site: &PrefixNote, sounding: &Sounding, relist: &dyn Fn(&str) -> String) -> Finding {
    let names = |answers: bool| {
        let all = site.anchors.iter().filter(|it| echo_time(sounding, it.address).is_some() == answers);
        all.map(|it| it.address.to_string()).collect::<Vec<_>>().join(", ")
    };
    match (names(true), names(false)) {
        _ if site.anchors.is_empty() => {
            Grade::Good.seen("none is listed, so peers time the hop before the gateway")
        }
        (heard, silent) if silent.is_empty() => Grade::Good.seen(format!("echoes come back from {heard}")),
        (_, silent) => Grade::Warning
            .seen(format!(
                "no echo comes back from {silent}; peers that get none either serve this node late"
            ))
            .fix(format!("unless ICMP is filtered here, {}", relist("--anchor ADDRESS=US"))),
    }
}

/// The way from the subnet's router up to the nearest anchor that answers, or else to the second hop.
fn uplink(site: &PrefixNote, sounding: &Sounding, relist: &dyn Fn(&str) -> String) -> Finding {
    let hop = |ttl| {
        sounding.least_round_trip(|it| it.ttl == ttl && it.reply.is_some_and(|reply| reply.from != it.target))
    };
    let anchor = site.anchors.iter().find_map(|it| {
        Some((it.address.to_string(), echo_time(sounding, it.address)?, it.length, "--anchor ADDRESS=US"))
    });
    let second =
        || Some(("the second hop".into(), hop(2)?, site.last_link.unwrap_or_default(), "--last-link-us N"));
    let Some((upper, round_trip, vouched, flags)) = anchor.or_else(second) else {
        return Grade::Unknown.seen("no router above the gateway answers, so it cannot be timed from here");
    };
    let round_trip = round_trip.saturating_sub(site.slow_hop.unwrap_or_default());
    let (whole, slack) = (round_trip / 2, NOTICEABLE.whole() / 2);
    let lower = site.gateway.and_then(|it| echo_time(sounding, it)).into_iter().chain(hop(1)).min();
    let beyond = whole.saturating_sub(lower.unwrap_or_default() / 2);
    let seen = |span: Duration| {
        format!(
            "{upper} is {} us away, and the roster vouches for {} us",
            span.as_micros(),
            vouched.as_micros()
        )
    };
    if whole + slack < vouched {
        let seen = seen(whole) + ": that is too long, and peers will cap this node's credit";
        Grade::Warning.seen(seen).fix(relist(flags))
    } else if beyond > vouched + slack {
        let seen =
            seen(beyond) + ": unless that router is just slow to answer, this node reads late by the rest";
        Grade::Warning
            .seen(seen)
            .fix(format!("look for a queue in the uplink; if there is none, {}", relist(flags)))
    } else {
        Grade::Good.seen(seen(beyond))
    }
}

pub fn distance(files: &NodeFiles, running: Option<&Status>) -> io::Result<Finding> {
    let ip = *files.member.address.ip();
    if ip.is_loopback() {
        return Ok(Grade::Good.seen("this venue is on loopback, where there is no distance to prove"));
    }
    let served = running.map(|status| &status.served);
    if files.roster.site(files.member.id).is_some() {
        return Ok(match running.map(|status| &status.arrivals) {
            Some(arrivals) if arrivals.late > 0 => Grade::Warning
                .seen(super::super::fairness::headline(arrivals))
                .fix("`evencast fairness` gives each publisher's reason"),
            _ => Grade::Good.seen("the roster lists this host's site, so peers time its routers"),
        });
    }
    Ok(judge_distance(
        ip,
        subnet_of(ip)?,
        files.roster.note_on(files.member.id),
        served,
        files.roster.has_signers(),
    ))
}

/// `subnet` is what this host's interface says, and `note` what the venue file does.
fn judge_distance(
    ip: Ipv4Addr,
    subnet: Option<Ipv4Net>,
    note: Option<&PrefixNote>,
    served: Option<&Verdict>,
    has_signers: bool,
) -> Finding {
    let propose = if has_signers { "propose " } else { "" };
    let pin = note.filter(|note| note.pinned).map(|note| note.prefix);
    // An interface may have a /32 in any subnet.
    let subnet = subnet.filter(|subnet| subnet.prefix_len() <= LONGEST_SUBNET_LEN);
    let vouch = |subnet| {
        format!(
            "`evencast venue {propose}vouch {subnet} --last-link-us N --gateway ADDRESS`, with the provider's answers"
        )
    };
    if let Some((pin, subnet)) = pin.zip(subnet).filter(|(pin, subnet)| pin != subnet) {
        return Grade::Warning
            .seen(format!("the venue file pins {pin}, but this host's subnet is {subnet}"))
            .fix(format!("the roster must drop that prefix, and needs {}", vouch(subnet)));
    }
    match served {
        Some(Verdict { late_because: Some(cause), .. }) => {
            let fix = subnet.map_or(format!("the roster needs {ANCHOR}"), |subnet| {
                format!("the roster needs {}; or {ANCHOR}", vouch(subnet))
            });
            return Grade::Warning.seen(format!("peers serve this node late: {cause}")).fix(fix);
        }
        Some(verdict) if verdict.anchor.is_some() => return Grade::Good.seen(&verdict.evidence),
        _ => {}
    }
    let seen = match pin {
        Some(pin) => format!("the venue file pins {pin}, but only peers can try its router"),
        None => format!(
            "nobody vouches for {ip}, so peers credit it only as far as the hop before its last router"
        ),
    };
    let pin = pin.map(|pin| format!(" --pin {pin}")).unwrap_or_default();
    Grade::Unknown.seen(seen).fix(format!(
        "run this again once the node is up, or have another member run `evencast probe {ip}{pin}`"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_advice_on_distance_follows_what_the_venue_vouches_for() {
        let (ip, subnet) = (Ipv4Addr::new(192, 0, 2, 7), "192.0.2.0/25".parse().ok());
        let pin = |prefix: &str| PrefixNote {
            prefix: prefix.parse().unwrap(),
            pinned: true,
            last_link: None,
            ..PrefixNote::default()
        };
        let late = Verdict { late_because: Some("far".into()), ..Verdict::default() };
        for (subnet, note, served, grade, words) in [
            (subnet, None, None, Grade::Unknown, "the hop before its last router"),
            (subnet, None, Some(&late), Grade::Warning, "venue vouch 192.0.2.0/25 --last-link-us"),
            (Some(ip.into()), None, Some(&late), Grade::Warning, "the roster needs an anchor"),
            (subnet, Some(pin("192.0.2.0/25")), None, Grade::Unknown, "probe 192.0.2.7 --pin 192.0.2.0/25"),
            (subnet, Some(pin("192.0.2.0/24")), None, Grade::Warning, "this host's subnet is 192.0.2.0/25"),
        ] {
            let finding = judge_distance(ip, subnet, note.as_ref(), served, false);
            assert!(finding.grade == grade && format!("{finding:?}").contains(words), "{finding:?}");
        }
    }
}
