//! `evencast status`.

use std::io::{self, IsTerminal};
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use evencast_client::Target;
use evencast_distance::{Readiness, Verdict};
use evencast_node::archive::ArchiveStatus;
use evencast_node::status::{LATENESS_BOUNDS_US, Recent, Status, TapeStatus, Totals};
use evencast_proto::fairness::{Claim, Spread};
use indicatif::{HumanBytes, HumanCount, HumanDuration};

use super::fetch;
use super::text::{millis, plain, print, table};
use crate::commands::trade::NodeArgs;

const HELP: &str = "\
Examples:
  evencast status
  evencast status --watch
  evencast status --json | jq .health

The exit status is 0 if the node is fair and keeping up, 3 if it is not, and 1 if it does not answer.";

const UNHEALTHY: u8 = 3;
const REFRESH: Duration = Duration::from_secs(1);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[J";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
    /// Print every field, as one line of JSON
    #[arg(long)]
    json: bool,
    /// Refresh every second, with rates, until interrupted
    #[arg(long)]
    watch: bool,
}

impl Args {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let target = self.node.target()?;
        if self.watch {
            return watch(&target, self.json).map(|()| ExitCode::SUCCESS);
        }
        let json = fetch(&target, "/status")?;
        let (page, is_well) = match serde_json::from_str::<ArchiveStatus>(&json) {
            Ok(archive) => (
                render_archive(&archive),
                archive.behind_because.is_none() && archive.missing.is_empty() && !archive.disk_fails,
            ),
            Err(_) => parse(&json).map(|status| (render(&status, None), troubles(&status).is_empty()))?,
        };
        print(if self.json { &json } else { &page })?;
        Ok(if is_well { ExitCode::SUCCESS } else { UNHEALTHY.into() })
    }
}

pub fn parse(json: &str) -> anyhow::Result<Status> {
    serde_json::from_str(json).context("cannot read the node's status; is it of another version?")
}

/// It outlives the node, since a restart is just what an operator would watch.
fn watch(target: &Target, as_json: bool) -> anyhow::Result<()> {
    let clear = if io::stdout().is_terminal() { CLEAR_SCREEN } else { "\n" };
    let mut last: Option<(Status, Instant)> = None;
    loop {
        let page = match fetch(target, "/status") {
            Ok(json) if as_json => json,
            Err(error) if as_json => serde_json::json!({ "error": format!("{error:#}") }).to_string(),
            Ok(json) if let Ok(archive) = serde_json::from_str(&json) => {
                format!("{clear}{}", render_archive(&archive))
            }
            Ok(json) => {
                let status = parse(&json)?;
                let same_run = last.as_ref().filter(|(before, _)| before.uptime_s <= status.uptime_s);
                let page = render(&status, same_run.map(|(before, at)| (&before.totals, at.elapsed())));
                last = Some((status, Instant::now()));
                format!("{clear}{page}")
            }
            Err(error) => {
                last = None;
                format!("{clear}{error:#}")
            }
        };
        if !print(&page)? {
            return Ok(());
        }
        thread::sleep(REFRESH);
    }
}

fn render_archive(status: &ArchiveStatus) -> String {
    let ArchiveStatus { archive_of, version, roster_number, first, next, lag_ms, .. } = status;
    let mut lines = vec![
        format!("archive of venue {archive_of:?} at roster {roster_number}, version {version}"),
        match next - first {
            0 => "waiting for its first block".into(),
            _ => format!("blocks {first} to {}, the last of which ended {lag_ms} ms ago", next - 1),
        },
    ];
    lines.extend(status.source.iter().map(|source| format!("following {source}")));
    lines.extend(status.disk_fails.then(|| "DISK: it fails or hangs".into()));
    lines.extend(status.behind_because.iter().map(|why| format!("BEHIND: {}", plain(why))));
    lines.extend(
        status
            .missing
            .iter()
            .map(|it| format!("MISSING: blocks {} to {}, until a source has them", it.start, it.end - 1)),
    );
    lines.extend(expiry_warning(status.certificate_expiry_s));
    lines.extend(status.config_error.iter().map(|why| format!("config: {}", plain(why))));
    lines.join("\n")
}

fn troubles(Status { health, name, claim, degraded_because, moved_to, .. }: &Status) -> Vec<String> {
    if name.is_none() {
        return vec!["removed from the venue, so its peers no longer talk to it".into()];
    }
    if let Some(address) = moved_to {
        return vec![format!("the roster has moved it to {address}, so restart it there")];
    }
    let word = if *claim == Claim::Degraded { "degraded" } else { "fairness unknown" };
    let degraded = format!("{word}: {}", degraded_because.join("; and "));
    let conditions = [
        (health.fairness == Readiness::Surveying, "surveying"),
        (health.fairness == Readiness::Degraded, &degraded),
        (!health.caught_up, "catching up"),
        (!health.roster_agreed, "its roster differs from its peers', so compare their fingerprints"),
        (health.cut_off, "cut off, by the network or by a roster that it or its peers have not heard of"),
        (!health.confirming, "the tape is not confirming its orders"),
        (!health.disk_ok, "its disk is full, failing, slow or damaged"),
    ];
    let holding = conditions.into_iter().filter(|&(holds, _)| holds).map(|(_, trouble)| trouble.to_owned());
    holding.chain(health.refusal.map(|refusal| format!("refusing orders: {refusal}"))).collect()
}

fn tape(tape: &TapeStatus) -> String {
    let TapeStatus { first, next, lag_ms, .. } = tape;
    let mut text = match &tape.stopped_because {
        Some(why) => format!("STOPPED before block {next} for {} s: {}", lag_ms / 1000, plain(why)),
        None if next == first => "waiting for its first block".into(),
        None => format!("blocks {first} to {}, the last of which ended {lag_ms} ms ago", next - 1),
    };
    if tape.awaited > 0 {
        text += &format!("; it is still fetching {} of the earlier ones", tape.awaited);
    }
    if tape.behind == Some(true) && next > first && tape.stopped_because.is_none() {
        text += "; it is still fetching the later ones";
    }
    for lacked in &tape.missing {
        text += &format!("; it lacks blocks {} to {}, until a peer has them", lacked.start, lacked.end - 1);
    }
    if !tape.clerks_down.is_empty() {
        let up = tape.clerks - tape.clerks_down.len();
        text += &format!("; {up} of its {} clerks answer, and it needs {}", tape.clerks, tape.quorum);
    }
    if tape.ahead_ms >= 1000 {
        text += &format!(
            "; the clerks' clocks were fast, so the venue's time is still {} s ahead of them",
            tape.ahead_ms / 1000
        );
    }
    match &tape.clerk {
        Some(clerk) if clerk.voting && tape.clerks == 1 => {
            text += "; this node is the only clerk, so the last blocks are on its disk alone"
        }
        Some(clerk) if clerk.voting => text += "; this node is a clerk",
        Some(clerk) => {
            text += &format!(
                "; this node is a clerk, but {}",
                plain(clerk.detail.as_deref().unwrap_or("does not vote"))
            )
        }
        None => {}
    }
    if tape.clock_offset_us != 0 {
        text +=
            &format!("; this host's clock is {:+.1} ms off the venue's", -tape.clock_offset_us as f64 / 1e3);
    }
    text
}

/// A label, and the total that it names.
type Count = (&'static str, fn(&Totals) -> u64);

/// `before` is an earlier reading and its age, which give rates.
fn render(status: &Status, before: Option<(&Totals, Duration)>) -> String {
    let Status { totals, node, venue, version, .. } = status;
    let counts = |fields: &[Count]| {
        let count = |&(label, field): &Count| {
            let rate = |(old, age): (&Totals, Duration)| {
                field(totals).saturating_sub(field(old)) as f64 / age.as_secs_f64()
            };
            let rate = before.map(|before| format!(" ({:.0}/s)", rate(before))).unwrap_or_default();
            format!("{} {label}{rate}", HumanCount(field(totals)))
        };
        fields.iter().map(count).collect::<Vec<_>>().join(", ")
    };
    let troubles = troubles(status);
    let health = match (troubles.is_empty(), status.arrivals.late) {
        (true, 0) => "fair and keeping up".into(),
        (true, _) => "sending fairly and keeping up, but served late: see `evencast fairness`".into(),
        (false, _) => troubles.join("; "),
    };
    let mut rows = vec![
        ("health", health),
        ("arrivals", super::fairness::headline(&status.arrivals)),
        ("its copies", spread(&status.spread)),
        (
            "roster",
            status.roster_number.map_or(
                "unsigned, so whoever holds the venue file can name the signers".into(),
                |number| {
                    format!(
                        "number {number}, {}",
                        if number == 0 { "which nobody has signed" } else { "signed" }
                    )
                },
            ),
        ),
        ("peers", peers(status)),
        ("tape", tape(&status.tape)),
        ("this node", served(&status.served)),
        (
            "its orders",
            counts(&[("published", |t| t.protocol.orders_published), ("refused", |t| t.api.orders_refused)]),
        ),
        (
            "handed over",
            counts(&[
                ("on time", |t| t.protocol.orders_on_time),
                ("late", |t| t.protocol.orders_late),
                ("repaired", |t| t.protocol.orders_repaired),
                ("replayed", |t| t.protocol.orders_replayed),
            ]),
        ),
        ("sender", sender(&status.recent)),
        (
            "probes",
            counts(&[
                ("sent", |t| t.sockets.probes_sent),
                ("ICMP packets received", |t| t.sockets.icmp_received),
            ]),
        ),
        (
            "faults",
            counts(&[
                ("gaps", |t| t.protocol.gaps),
                ("forks", |t| t.protocol.forks),
                ("datagrams not read in time", |t| t.sockets.datagrams_dropped_by_kernel),
            ]),
        ),
        ("log", log(&totals.log, &status.recent)),
    ];
    rows.extend((status.peers_narrow > 0).then(|| ("paths", super::text::narrow(status.peers_narrow))));
    let other_wire = status.peers_on_other_wire;
    rows.extend((other_wire > 0).then(|| ("releases", super::text::other_wire(other_wire))));
    let turned_away = status.recent.connections_shed;
    rows.extend((turned_away > 0).then(|| {
        let limit = "the limit is 256 clients, or fewer if `ulimit -n` is low";
        (
            "clients",
            format!("{} connected, and {turned_away} lately TURNED AWAY: {limit}", status.connections),
        )
    }));
    rows.extend((status.members_barred > 0).then(|| {
        (
            "members",
            format!("ALARM: {} barred for signing twice; see `evencast peers`", status.members_barred),
        )
    }));
    rows.extend(status.roster_alarm.as_ref().map(|alarm| ("signers", format!("ALARM: {alarm}"))));
    rows.extend(expiry_warning(status.certificate_expiry_s).map(|it| ("TLS", it)));
    rows.extend(status.config_error.as_ref().map(|error| ("config", format!("NOT IN USE: {error}"))));
    rows.extend(status.roster_error.as_ref().map(|error| ("venue file", format!("NOT IN USE: {error}"))));

    let name = status.name.as_deref().unwrap_or("(no longer in the roster)");
    let uptime = HumanDuration(Duration::from_secs(status.uptime_s));
    let wire = status.wire.map(|it| format!(" on wire {it}")).unwrap_or_default();
    let title = plain(&format!("node {node} {name} of {venue}, version {version}{wire}, up {uptime}"));
    format!("{title}\n{}", table(rows.into_iter().map(|(label, text)| [format!("  {label}"), text])))
}

fn peers(status: &Status) -> String {
    let Status { peers_up, peers_estimated, .. } = status;
    let peers = status.members.saturating_sub(usize::from(status.name.is_some()));
    let farthest = millis(status.farthest_one_way_us);
    let up = if status.health.cut_off {
        format!("too few of {peers} answer")
    } else {
        format!("{peers_up} of {peers} up")
    };
    let surveyed = match status.members_surveyed {
        0 => String::new(),
        1 => "; 1 member has no listed gateway, and is surveyed".into(),
        count => format!("; {count} members have no listed gateway, and are surveyed"),
    };
    format!("{up}, {peers_estimated} credited with a distance, the farthest {farthest}{surveyed}")
}

fn spread(&Spread { asked, reports, proven_us, .. }: &Spread) -> String {
    match proven_us {
        _ if asked == 0 => "not checked, since it has published nothing lately".into(),
        None => format!(
            "cannot be checked: of {asked} members asked, only {reports} have read one by a clock with a known bound"
        ),
        Some(0) => format!("{reports} members read them together, as far as their clocks can tell"),
        Some(us) => format!("{reports} members report, and read them at least {} apart", millis(us.into())),
    }
}

fn served(verdict: &Verdict) -> String {
    match &verdict.late_because {
        Some(cause) => format!("SERVED LATE: {cause}"),
        None if verdict.evidence.is_empty() => "no peer has said how it serves this node".into(),
        None => verdict.evidence.clone(),
    }
}

fn sender(recent: &Recent) -> String {
    let faults = [
        (recent.copies_refused_by_kernel, "NOT SENT: the kernel refused them"),
        (recent.copies_diverted, "went by UDP, since the link did not take them"),
    ];
    let faults =
        faults.into_iter().filter(|&(count, _)| count > 0).map(|(count, what)| format!("{count} {what}"));
    [timing(&recent.lateness.copies)].into_iter().chain(faults).collect::<Vec<_>>().join("; ")
}

fn timing(copies: &[u64]) -> String {
    let total: u64 = copies.iter().sum();
    let mut so_far = 0;
    let p99 = copies.iter().position(|count| {
        so_far += count;
        so_far >= total - total / 100
    });
    let (bound_us, total) = (p99.and_then(|bucket| LATENESS_BOUNDS_US.get(bucket)), HumanCount(total));
    match bound_us {
        _ if total.0 == 0 => "no timed copies of late".into(),
        Some(bound_us) => format!("99% of {total} recent copies left within {bound_us} us of their time"),
        None => format!("over 1% of {total} recent copies left many milliseconds late"),
    }
}

fn log(log: &evencast_store::Stats, recent: &Recent) -> String {
    let size = HumanBytes(log.retained_bytes);
    match (&log.failure, (recent.commit_time_ns / 1000).checked_div(recent.commits)) {
        (Some(cause), _) => format!("CANNOT WRITE: {cause}"),
        _ if log.holes > 0 => {
            format!("{size}; CANNOT READ batches of {} publishers, and asks its peers", log.holes)
        }
        (None, Some(mean_us)) => format!("{size}, {} for a commit", millis(mean_us)),
        (None, None) => size.to_string(),
    }
}

fn expiry_warning(expiry_s: Option<i64>) -> Option<String> {
    evencast_config::CertificateExpiry(jiff::Timestamp::from_second(expiry_s?).ok()?).warning()
}
