//! Checks of a post's host, and of a node's fleet.

use std::path::Path;
use std::process::ExitCode;

use evencast_client::{Endpoint, Target};
use evencast_config::{PostConfig, read_key, read_newest_venue, read_posts};
use evencast_node::post::{Status, clock_error_now};
use evencast_proto::post::{ClockState, Fitness, FleetStatus, Lending, MOST_QUEUE};
use evencast_sys::host::clock;

use super::super::text::counted;
use super::super::{fetch, service};
use super::{Finding, Grade, conclude, host};

const RENEW_WITHIN_S: u64 = 14 * 86_400;
const GET_A_BOUND: &str = "run chrony, and leave its `cmdport` open on loopback. systemd-timesyncd and phc2sys give \
                           no bound; chrony reads a PTP clock with `refclock PHC /dev/ptp0 poll 0`";
const TIGHTEN: &str = "in chrony.conf, name the provider's own time server and poll it more often: \
                       `server ADDRESS iburst minpoll 2 maxpoll 4`. Leave `cmdport` open on loopback";
const STOP_THE_MOVES: &str = "it mends itself once the time daemon has polled, which `maxpoll 4` makes sooner. Use \
                              sources that all smear leap seconds or none, and hosts that are never migrated";

pub fn of_post(path: &Path) -> anyhow::Result<ExitCode> {
    let config = PostConfig::read(path);
    let running = config.as_ref().ok().and_then(status_of);
    let files = match config.map_err(anyhow::Error::from).and_then(|config| summary(path, &config)) {
        Ok(_) if let Some(error) = running.as_ref().and_then(|status| status.roster_error.as_ref()) => {
            Grade::Failure
                .seen(format!("the post does not use this venue file: {error}"))
                .fix("mend the file")
        }
        Ok(_) if let Some(error) = running.as_ref().and_then(|status| status.config_error.as_ref()) => {
            Grade::Warning.seen(format!("the post does not wholly use this config: {error}"))
        }
        Ok(summary) => Grade::Good.seen(summary),
        Err(error) => Grade::Failure
            .seen(format!("{error:#}"))
            .fix("mend the file; `evencast post init` writes a new one"),
    };
    let not_running = || Ok(Grade::Unknown.seen("the post is not running"));
    conclude(vec![
        ("files", Ok(files)),
        ("capabilities", Ok(host::capabilities(running.is_some()))),
        ("socket buffers", host::socket_buffers()),
        ("timer", Ok(host::timer())),
        ("clock", Ok(judge_clock(running.as_ref().map_or_else(idle_clock, clock_of)))),
        ("own link", running.as_ref().map_or_else(not_running, |status| Ok(own_link(status)))),
        ("owners", running.as_ref().map_or_else(not_running, |status| Ok(owners(status)))),
        ("firewall, ICMP", running.as_ref().map_or_else(not_running, |status| Ok(icmp(status)))),
    ])
}

fn summary(path: &Path, config: &PostConfig) -> anyhow::Result<String> {
    service::check_readable(path, config.files())?;
    let (key, venue) =
        (read_key(&config.key_file)?.public(), read_newest_venue(&config.venue_file, &config.data_dir)?);
    venue.check_in_force(&config.venue_file, false)?;
    let owners: Vec<_> = config.owners_in(&venue.roster)?.into_iter().map(|owner| &owner.name).collect();
    let absent: String =
        config.absent_owners(&venue.roster).map(|it| format!("; {it:?} is no member")).collect();
    Ok(format!("a post of {owners:?} at {}, with the key {key}{absent}", config.address))
}

fn status_of(config: &PostConfig) -> Option<Status> {
    let target =
        Target { credential: config.credential().ok()?, ..Target::new(Endpoint::Tcp(config.listen)) };
    let status: Status = serde_json::from_str(&fetch(&target, "/status").ok()?).ok()?;
    (status.address == config.address).then_some(status)
}

fn idle_clock() -> ClockState {
    ClockState {
        error_us: clock_error_now().map(|it| it.as_micros().try_into().unwrap_or(u32::MAX)),
        ahead_us: 0,
    }
}

/// With the largest move that any owner has seen.
fn clock_of(status: &Status) -> ClockState {
    let ahead_us =
        status.totals.owners.iter().map(|it| it.clock.ahead_us).fold(status.clock.ahead_us, u32::max);
    ClockState { ahead_us, ..status.clock }
}

fn judge_clock(clock: ClockState) -> Finding {
    let fix = match clock.error_us {
        None => GET_A_BOUND,
        Some(us) if us < clock.ahead_us => STOP_THE_MOVES,
        Some(_) => TIGHTEN,
    };
    match clock.lateness() {
        None => Grade::Failure.seen(format!("{clock}, so no post serves")).fix(fix),
        Some(_) if clock.is_tight() => Grade::Good.seen(clock.to_string()),
        Some(_) => Grade::Warning.seen(format!("{clock}, so its copies leave that much late")).fix(fix),
    }
}

fn own_link(status: &Status) -> Finding {
    let queue_us = status.totals.owners.iter().map(|it| it.queue_us).max().unwrap_or(0);
    if u128::from(queue_us) > MOST_QUEUE.as_micros() {
        Grade::Failure
            .seen(format!("it holds a queue of {queue_us} us, by which this post's peers are late"))
            .fix("give the post a last router with no other tenant")
    } else if !status.is_listed {
        Grade::Warning
            .seen("the roster lists no site for this post, so a queue that has always stood here is not seen")
            .fix("have the signers vouch for the post's subnet, with its gateway, anchor and last link")
    } else {
        Grade::Good.seen("it is listed, and holds no queue")
    }
}

fn owners(status: &Status) -> Finding {
    let owners = &status.totals.owners;
    let unheard: Vec<_> = owners.iter().filter(|it| !it.linked).map(|it| it.owner.0).collect();
    if !unheard.is_empty() {
        return Grade::Failure.seen(format!("nothing comes from the nodes {unheard:?}")).fix(format!(
            "there, run `evencast posts add NAME {} {}`; here, open that UDP port",
            status.address, status.key
        ));
    }
    if let Some((owner, standing)) =
        owners.iter().find_map(|it| Some((it.owner, it.standing.filter(|&it| it != Fitness::Fit)?)))
    {
        return Grade::Failure
            .seen(format!(
                "linked to {}, but node {owner} does not use it: {standing}",
                counted(owners.len(), "node")
            ))
            .fix("run `evencast doctor` there");
    }
    let served = owners.iter().map(|it| it.peers_served).max().unwrap_or(0);
    Grade::Good.seen(format!(
        "linked to {}; it serves {}",
        counted(owners.len(), "node"),
        counted(served, "peer")
    ))
}

fn icmp(status: &Status) -> Finding {
    match (status.totals.sockets.probes_sent, status.totals.sockets.icmp_received) {
        (20.., 0) => Grade::Failure.seen("no probe has been answered").fix("let ICMP in, and probes out"),
        (_, 0) => Grade::Unknown.seen("too few probes have been sent yet"),
        _ => Grade::Good.seen("routers answer its probes"),
    }
}

fn loans(fleet: &FleetStatus) -> Finding {
    let out = fleet.lenders.iter().filter(|it| it.state != Lending::Lends);
    let out: Vec<_> = out.map(|it| format!("{:?} {}", it.name, it.state)).collect();
    if out.is_empty() && fleet.is_borrowing {
        return Grade::Good.seen(format!("borrowed from {}", counted(fleet.lenders.len(), "lender")));
    }
    if out.is_empty() && fleet.lenders_stand_by {
        return Grade::Good.seen(format!("{} stand by", counted(fleet.lenders.len(), "lender")));
    }
    let grade = if fleet.is_borrowing || fleet.lenders_stand_by { Grade::Warning } else { Grade::Failure };
    grade
        .seen(out.join("; "))
        .fix("have each run `evencast posts lend` and `evencast doctor`, or name others")
}

/// None for a node that has no posts, and neither borrows nor lends.
pub fn fleet(file: &Path, running: Option<&FleetStatus>) -> Option<Finding> {
    let plan = match read_posts(file) {
        Ok(plan) => Some(plan).filter(|plan| {
            plan.posts.len() + plan.lenders.len() > 0
                || plan.trusts_venue
                || running.is_some_and(|it| it.lends)
        })?,
        Err(error) => return Some(Grade::Failure.seen(error.to_string()).fix("mend the file")),
    };
    let Some(fleet) = running else {
        return Some(
            Grade::Unknown.seen(format!("{}; the node is not running", counted(plan.posts.len(), "post"))),
        );
    };
    let soon_s = clock::now().wall.as_nanos() / 1_000_000_000 + RENEW_WITHIN_S;
    Some(if !fleet.clock.is_usable() {
        judge_clock(fleet.clock)
    } else if !fleet.lenders.is_empty() && fleet.posts.is_empty() {
        loans(fleet)
    } else if plan.trusts_venue && fleet.lenders.is_empty() {
        Grade::Warning
            .seen("it trusts the venue's lenders, and the roster names none")
            .fix("ask the signers for `evencast venue lenders`")
    } else if fleet.posts.is_empty() && fleet.clock.is_tight() {
        Grade::Good.seen("it lends its own host")
    } else if let Some(post) = fleet.posts.iter().find(|post| post.standing != Fitness::Fit) {
        Grade::Failure
            .seen(format!("the post {:?}: {}", post.name, post.standing))
            .fix("run `evencast post doctor` there, or revoke it")
    } else if let Some(post) = fleet.posts.iter().find(|post| post.queue_us > 0) {
        Grade::Failure
            .seen(format!("the link of the post {:?} holds a queue of {} us", post.name, post.queue_us))
            .fix("give the post a last router with no other tenant")
    } else if let Some((post, other)) = fleet.posts.iter().find_map(|it| Some((it, it.neighbour.as_ref()?))) {
        if post.is_set_aside { Grade::Failure } else { Grade::Warning }
            .seen(format!(
                "{other:?} shares the router of the post {:?}, and could queue its link",
                post.name
            ))
            .fix("give the post a last router with no other tenant")
    } else if !fleet.clock.is_tight() {
        judge_clock(fleet.clock)
    } else if fleet.late_for_a_clock > 0 {
        Grade::Warning
            .seen(format!("a post's clock makes {} late", counted(fleet.late_for_a_clock, "peer")))
            .fix("`evencast posts` shows which; run `evencast post doctor` there")
    } else if let Some(post) = fleet.posts.iter().find(|post| post.expires_s < soon_s) {
        Grade::Warning
            .seen(format!("the delegation of {:?} ends within 14 days", post.name))
            .fix("run `evencast posts renew`")
    } else if !fleet.lenders.is_empty() {
        loans(fleet)
    } else {
        Grade::Good.seen(format!("{}, all fit", counted(fleet.posts.len(), "post")))
    })
}
