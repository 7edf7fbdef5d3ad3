//! Checks of a post's host, and of a node's fleet.

use std::io;
use std::path::Path;
use std::process::ExitCode;

use evencast_client::{Endpoint, Target};
use evencast_config::{PostConfig, read_key, read_posts, read_venue};
use evencast_node::post::Status;
use evencast_proto::post::{ClockState, FleetStatus, Standing};
use evencast_sys::host::{checks, clock};

use super::super::fetch;
use super::super::text::counted;
use super::{Finding, Grade, conclude, host};

const RENEW_WITHIN_S: u64 = 14 * 86_400;
const KEEP_THE_CLOCK: &str =
    "run chrony with `rtcsync` and a source nearby, or PTP: a fleet needs a bound of 500 us";

pub fn of_post(path: &Path) -> anyhow::Result<ExitCode> {
    let config = PostConfig::read(path);
    let running = config.as_ref().ok().and_then(status_of);
    let files = match config.map_err(anyhow::Error::from).and_then(|config| summary(&config)) {
        Ok(_) if let Some(error) = running.as_ref().and_then(|status| status.roster_error.as_ref()) => {
            Grade::Failure
                .seen(format!("the post does not use this venue file: {error}"))
                .fix("mend the file")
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
        ("clock", running.as_ref().map_or_else(idle_clock, |status| Ok(judge_clock(status.clock)))),
        ("owners", running.as_ref().map_or_else(not_running, |status| Ok(owners(status)))),
        ("firewall, ICMP", running.as_ref().map_or_else(not_running, |status| Ok(icmp(status)))),
    ])
}

fn summary(config: &PostConfig) -> anyhow::Result<String> {
    let (key, roster) = (read_key(&config.key_file)?.public(), read_venue(&config.venue_file)?);
    let owners: Vec<_> = config.owners_in(&roster)?.into_iter().map(|owner| &owner.name).collect();
    Ok(format!("a post of {owners:?} at {}, with the key {key}", config.address))
}

fn status_of(config: &PostConfig) -> Option<Status> {
    let target =
        Target { credential: config.credential().ok()?, ..Target::new(Endpoint::Tcp(config.listen)) };
    let status: Status = serde_json::from_str(&fetch(&target, "/status").ok()?).ok()?;
    (status.address == config.address).then_some(status)
}

fn idle_clock() -> io::Result<Finding> {
    Ok(match checks::clock_error()? {
        Some(_) => Grade::Unknown.seen("a time daemon keeps it; only a running post can tell how well"),
        None => judge_clock(ClockState::default()),
    })
}

fn judge_clock(clock: ClockState) -> Finding {
    match clock.is_trusted() {
        true => Grade::Good.seen(clock.to_string()),
        false if clock.stepped => Grade::Failure
            .seen("it has stepped, so no post serves")
            .fix("wait 65 s; have the time daemon slew it"),
        false => Grade::Failure.seen(format!("{clock}, so no post serves")).fix(KEEP_THE_CLOCK),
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
    let out: Vec<_> = fleet.lenders.iter().filter(|it| it.lead_us.is_none()).map(|it| &it.name).collect();
    if out.is_empty() && fleet.is_borrowing {
        return Grade::Good.seen(format!("borrowed from {}", counted(fleet.lenders.len(), "lender")));
    }
    let grade = if fleet.is_borrowing { Grade::Warning } else { Grade::Failure };
    grade
        .seen(format!("these do not lend: {out:?}"))
        .fix("have each run `evencast posts lend`, or name others")
}

/// None for a node that neither has posts nor borrows them.
pub fn fleet(file: &Path, running: Option<&FleetStatus>) -> Option<Finding> {
    let plan = match read_posts(file) {
        Ok(plan) => Some(plan).filter(|plan| plan.posts.len() + plan.lenders.len() > 0)?,
        Err(error) => return Some(Grade::Failure.seen(error.to_string()).fix("mend the file")),
    };
    let Some(fleet) = running else {
        return Some(
            Grade::Unknown.seen(format!("{}; the node is not running", counted(plan.posts.len(), "post"))),
        );
    };
    let soon_s = clock::now().wall.as_nanos() / 1_000_000_000 + RENEW_WITHIN_S;
    Some(if !fleet.clock.is_trusted() {
        judge_clock(fleet.clock)
    } else if !fleet.lenders.is_empty() {
        loans(fleet)
    } else if let Some(post) = fleet.posts.iter().find(|post| post.standing != Standing::Fit) {
        Grade::Failure
            .seen(format!("the post {:?}: {}", post.name, post.standing))
            .fix("run `evencast post doctor` there, or revoke it")
    } else if let Some(post) = fleet.posts.iter().find(|post| post.expires_s < soon_s) {
        Grade::Warning
            .seen(format!("the delegation of {:?} ends within 14 days", post.name))
            .fix("run `evencast posts renew`")
    } else {
        Grade::Good.seen(format!("{}, all fit", counted(fleet.posts.len(), "post")))
    })
}
