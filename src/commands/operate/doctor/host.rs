//! Checks of the machine itself.

use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use evencast_config::{NodeConfig, SenderConfig};
use evencast_node::disk_budget::{DiskBudget, free_and_held_bytes, nearest_folder};
use evencast_node::status::Status;
use evencast_sys::host::Interface;
use evencast_sys::host::checks::{self, WANTED_BUFFER_BYTES};
use indicatif::HumanBytes;

use super::{Finding, Grade};

const TIMER_SAMPLES: usize = 1000;
const GOOD_TIMER_ERROR: Duration = Duration::from_micros(50);
/// Beyond this, `evencast fairness` cannot tell lateness from the clock's error.
const GOOD_CLOCK_ERROR: Duration = Duration::from_micros(evencast_proto::fairness::TOLERANCE_US as u64);
const DISK_SAMPLES: usize = 21;
/// What 20,000 orders/s of 200 bytes add to the log, if others publish them.
const PEAK_BYTES_PER_MINUTE: u64 = 275 << 20;
/// Every own batch waits for one commit, out of the 10 ms that a node may add.
const GOOD_COMMIT: Duration = Duration::from_millis(2);

pub fn capabilities(is_running: bool) -> Finding {
    match checks::raw_socket() {
        Ok(()) => Grade::Good.seen("a raw socket opens, so probes can be sent"),
        Err(_) if is_running => Grade::Good.seen("the running node has CAP_NET_RAW"),
        Err(error) => Grade::Failure
            .seen(format!("no raw socket: {error}"))
            .fix("start the node from evencast.service, or run `sudo setcap cap_net_raw=ep $(command -v evencast)`"),
    }
}

pub fn socket_buffers() -> io::Result<Finding> {
    let (receive_bytes, send_bytes) = checks::socket_buffer_bytes()?;
    let seen =
        format!("{} to receive, {} to send", HumanBytes(receive_bytes as u64), HumanBytes(send_bytes as u64));
    if receive_bytes.min(send_bytes) >= WANTED_BUFFER_BYTES {
        return Ok(Grade::Good.seen(seen));
    }
    Ok(Grade::Warning.seen(seen + ": a burst would overflow them").fix(format!(
        "run `sudo sysctl -w net.core.rmem_max={WANTED_BUFFER_BYTES} net.core.wmem_max={WANTED_BUFFER_BYTES}`, \
         and keep it in /etc/sysctl.d"
    )))
}

pub fn link_speed(sender: &SenderConfig, interface: Option<Interface>) -> Finding {
    let rate = sender.rate_mbit_s(interface.as_ref().and_then(|it| it.mbit_s));
    let Some(Interface { name, mbit_s: Some(speed) }) = interface else {
        return Grade::Unknown.seen(format!(
            "the kernel gives none, and this host goes by {rate} Mbit/s (`sender.link_mbit_s`)"
        ));
    };
    let seen = format!("{name} runs at {speed} Mbit/s, and this host goes by {rate}");
    if rate <= speed {
        return Grade::Good.seen(seen);
    }
    Grade::Warning
        .seen(seen + ": copies would queue, and peers read them apart")
        .fix("take `link_mbit_s` out of the config, or set it to what your provider allows")
}

pub fn timer() -> Finding {
    let errors = checks::timer_errors(TIMER_SAMPLES, evencast_node::SPIN);
    let (p50, p99) = (errors[TIMER_SAMPLES / 2], errors[TIMER_SAMPLES * 99 / 100]);
    let seen = format!("a wait ends {} us late at p50, {} us at p99", p50.as_micros(), p99.as_micros());
    if p99 <= GOOD_TIMER_ERROR {
        return Grade::Good.seen(seen);
    }
    Grade::Warning
        .seen(seen + ": copies would leave as late")
        .fix("give the node cores of its own (CPUAffinity= in the unit), and turn off deep idle states")
}

pub fn clock() -> io::Result<Finding> {
    Ok(judge_clock(checks::clock_source().as_deref(), evencast_node::post::clock_error_now()))
}

fn judge_clock(source: Option<&str>, bound: Option<Duration>) -> Finding {
    let source = source.unwrap_or("unknown");
    if matches!(source, "hpet" | "acpi_pm" | "jiffies") {
        return Grade::Warning
            .seen(format!("the clock source is {source}, which is slow to read"))
            .fix("boot with clocksource=tsc, or use the hypervisor's clock");
    }
    let fix =
        "run chrony, with `maxpoll 4` on a nearby server. Posts and `evencast fairness` need a bound of 1 ms";
    let Some(bound) = bound else {
        return Grade::Warning.seen("no time daemon gives a bound on the wall clock's error").fix(fix);
    };
    let within = format!("synchronized to within {} us, from {source}", bound.as_micros());
    if bound > GOOD_CLOCK_ERROR { Grade::Warning.seen(within).fix(fix) } else { Grade::Good.seen(within) }
}

pub fn disk(config: &NodeConfig, running: Option<&Status>) -> Finding {
    if let Some(cause) = running.and_then(|status| status.totals.log.failure.as_ref()) {
        return Grade::Failure.seen(format!("the node cannot write its log: {cause}")).fix(
            "free some space, raise `ulimit -n`, or replace the disk; restart a node whose log was deleted",
        );
    }
    let log_dir = config.log_dir();
    let dir = nearest_folder(&log_dir);
    let measured = commit_time(dir).and_then(|commit| Ok((commit, free_and_held_bytes(config)?)));
    let (commit, (free_bytes, held_bytes)) = match measured {
        Ok(measured) => measured,
        Err(error) => {
            return Grade::Failure
                .seen(format!("cannot write in {}: {error}", dir.display()))
                .fix("give the node's user a data_dir of its own, with free space");
        }
    };
    let (budget, room) = (DiskBudget::of(config), free_bytes + held_bytes);
    let retention_bytes = budget.log_within(room);
    let lasts = format!(
        "; a log of {} lasts {} minutes at 20,000 orders/s",
        HumanBytes(retention_bytes),
        retention_bytes / PEAK_BYTES_PER_MINUTE
    );
    let seen = format!("{} free, {} us for a commit", HumanBytes(free_bytes), commit.as_micros());
    if room < budget.needs(room) {
        Grade::Failure
            .seen(format!(
                "{seen}: the log, the tape and the clerk's file would fill the disk for good, since they can keep {}",
                HumanBytes(budget.needs(room))
            ))
            .fix("free some space, or lower retention_mib under [log]")
    } else if commit > GOOD_COMMIT {
        Grade::Warning.seen(seen + ": every order waits for one").fix("put data_dir on a local SSD")
    } else {
        Grade::Good.seen(seen + &lasts)
    }
}

/// The median time to append a batch's worth of bytes and make them durable.
fn commit_time(dir: &Path) -> io::Result<Duration> {
    let mut file = tempfile::tempfile_in(dir)?;
    let commit = |_| {
        let began = Instant::now();
        file.write_all(&[1; 2048])?;
        file.sync_data().map(|()| began.elapsed())
    };
    let mut times = (0..DISK_SAMPLES).map(commit).collect::<io::Result<Vec<_>>>()?;
    Ok(*times.select_nth_unstable(DISK_SAMPLES / 2).1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_or_loose_clock_is_a_warning() {
        let grade = |source: &str, synchronized: bool, error_ms| {
            let max_error = Duration::from_millis(error_ms);
            judge_clock(Some(source), synchronized.then_some(max_error)).grade
        };
        assert_eq!(grade("tsc", true, 1), Grade::Good);
        assert_eq!(
            [grade("hpet", true, 1), grade("tsc", false, 1), grade("tsc", true, 2)],
            [Grade::Warning; 3]
        );
    }
}
