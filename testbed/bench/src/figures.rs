//! From what was seen outside the subject to the figures.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use evencast_client::PublishError;
use evencast_measure::{Quantiles, Spread};
use evencast_node::status::Status;
use evencast_types::Instant;
use serde::Serialize;

use crate::capture::Captured;
use crate::cast::Cast;
use crate::feed::Played;
use crate::floor::Floor;
use crate::subject::Booking;
use crate::tempo::{self, HandOver, Spells};
use crate::trader::{Received, Submitted, Taped};
use crate::usage::Usage;
use crate::{Hostility, Role};

/// A burst whose every copy is later than this was put off whole.
const LEAST_PUT_OFF_NS: i64 = 50_000;

pub(crate) struct Record {
    /// At the start and the end of the measured time.
    pub usage: [Usage; 2],
    pub played: Played,
    /// What the colluders did, and in how many datagrams a second.
    pub hostile: Option<(Hostility, u64)>,
    pub received: Received,
    pub submitted: Vec<Submitted>,
    pub taped: Taped,
    pub status: Status,
}

impl Record {
    /// When each of the peers' orders in the measured time became readable, and when the subscriber had it.
    pub fn hand_overs(&self, cast: &Cast) -> impl Iterator<Item = HandOver> {
        let orders = cast.venue.orders.iter();
        orders
            .filter(|order| order.publisher != cast.subject && cast.measured_ns.contains(&order.at_ns))
            .map(|order| (self.played.readable[order.index as usize], self.received.at[order.index as usize]))
    }
}

/// Counts cover the warm-up too. Times and rates do not.
#[derive(Debug, Serialize)]
pub struct Figures {
    pub role: Role,
    /// Orders a second, over the whole venue.
    pub rate: u32,
    pub is_clerk: bool,
    pub hostile: Option<Hostility>,
    pub hostile_datagrams_per_s: u64,
    pub members: usize,
    /// The peers in the largest metro, all due at once.
    pub crowd: usize,
    pub cores_allowed: usize,
    pub orders: Orders,
    #[serde(flatten)]
    pub bursts: Bursts,
    /// One thread's `sendmmsg` loop over the crowd, first packet to last.
    pub plain_loop_us: Quantiles,
    /// From the packet that makes an order readable until the subscriber has it.
    pub hand_over_us: Quantiles,
    pub calms_and_bursts: [Spells; 2],
    /// How late the played peers' packets were. A rig that falls behind flattens the bursts.
    pub feed_lag_us: Quantiles,
    pub core_thread: CoreThread,
    /// With `--floor`: the bare forwarder, asleep and then spinning.
    pub floors: Option<[Floor; 2]>,
    /// With `--hostile`: from an honest neighbour's fetch until the last piece of its answer is on the link.
    pub repair_us: Quantiles,
    /// From submission to the median arrival, less the farthest peer's delay.
    pub added_delay_us: Quantiles,
    pub cores: f64,
    pub cores_by_thread: BTreeMap<String, f64>,
    pub wake_ups_per_s_by_thread: BTreeMap<String, f64>,
    pub disk_mb_s: f64,
    pub packets_per_s_in: f64,
    pub peak_memory_mib: f64,
    pub mbit_s_in: f64,
    pub mbit_s_out: f64,
    pub packets_per_s_out: f64,
    /// The node's own account, which no figure above uses.
    pub status: Status,
}

#[derive(Debug, Serialize)]
pub struct CoreThread {
    /// From one core to another.
    pub moves_per_s: f64,
    pub preemptions_per_s: f64,
    /// The share of the time in which it was ready to run, and not on a core. That includes its wake-ups.
    pub waiting: f64,
}

#[derive(Debug, Serialize)]
pub struct Orders {
    pub from_peers: usize,
    pub own: usize,
    pub refused: usize,
    /// Neither refused nor confirmed.
    pub unconfirmed: usize,
    /// Not refused, and never handed to the subscriber.
    pub missing: usize,
    pub wrong: u64,
    /// Handed to the subscriber, and not on the tape. The node then did less than its share of the work.
    pub untaped: usize,
}

#[derive(Debug, Serialize)]
pub struct Bursts {
    /// For each burst that was put off whole: by how much. That is added delay, and gives nobody a head start.
    pub put_off_us: Quantiles,
    pub put_off_percent: f64,
    /// For each timed copy: its time on the link, less its booked time, and less what its burst was put off by.
    pub departure_error_us: Quantiles,
    /// The same, for the copies to peers outside the crowd.
    pub departure_error_elsewhere_us: Quantiles,
    /// For each burst: the crowd's first copy to its last.
    pub crowd_span_us: Quantiles,
    /// For each burst, over perfect links: the 99th-percentile arrival, less the earliest.
    pub head_start_us: Quantiles,
    pub copies_early: u64,
    pub copies_missing: u64,
    pub capture_dropped: u64,
}

pub(crate) fn quantiles(spans_ns: impl IntoIterator<Item = i64>) -> Quantiles {
    let mut spread = Spread::default();
    spans_ns.into_iter().for_each(|span_ns| spread.add(span_ns, 1));
    spread.quantiles()
}

pub(crate) fn span_ns(earlier: Instant, later: Instant) -> i64 {
    if later == Instant::NEVER { i64::MAX } else { later.nanos_after(earlier) }
}

/// How far a burst was put off, if it was, from how long after its booked time each copy left.
fn put_off_ns(errors_ns: &[i64]) -> Option<i64> {
    errors_ns.iter().copied().min().filter(|least| (LEAST_PUT_OFF_NS..i64::MAX).contains(least))
}

impl Bursts {
    /// Also returns each burst's median arrival, by its end.
    fn new(
        cast: &Cast,
        usage: &[Usage; 2],
        bookings: &[Booking],
        captured: &Captured,
    ) -> (Self, BTreeMap<u64, Instant>) {
        let (mut errors, mut crowd_spans, mut head_starts) = (Spread::default(), Vec::new(), Vec::new());
        let (mut copies_early, mut copies_missing, mut medians) = (0, 0, BTreeMap::new());
        let (mut errors_elsewhere, mut put_offs) = (Spread::default(), Vec::new());
        let mut is_in_crowd = vec![false; cast.one_way_ns.len()];
        cast.crowd.iter().for_each(|id| is_in_crowd[id.index()] = true);
        for booking in bookings {
            let is_measured = (usage[0].at..usage[1].at).contains(&booking.instant);
            // By peer: when the last of its datagrams left.
            let mut left = vec![Instant::ZERO; cast.one_way_ns.len()];
            let mut errors_ns = Vec::with_capacity(booking.copies.len());
            for copy in &booking.copies {
                let seen = captured.timed.get(&copy.counter).map(|times| times[copy.peer.index()]);
                let seen = seen.filter(|&at| at != Instant::ZERO).unwrap_or(Instant::NEVER);
                let booked = booking.instant.as_nanos().saturating_add_signed(copy.after_instant_ns.into());
                errors_ns.push(span_ns(Instant::from_nanos(booked), seen));
                copies_early += u64::from(seen.as_nanos() < booked);
                copies_missing += u64::from(seen == Instant::NEVER);
                left[copy.peer.index()] = left[copy.peer.index()].max(seen);
            }
            if is_measured {
                let put_off_ns = put_off_ns(&errors_ns);
                put_offs.extend(put_off_ns);
                for (copy, error_ns) in booking.copies.iter().zip(errors_ns) {
                    let is_missing = error_ns == i64::MAX;
                    let size_ns =
                        if is_missing { error_ns } else { (error_ns - put_off_ns.unwrap_or(0)).abs() };
                    errors.add(size_ns, 1);
                    if !is_in_crowd[copy.peer.index()] {
                        errors_elsewhere.add(size_ns, 1);
                    }
                }
            }
            let left = |id: &evencast_types::NodeId| {
                Some(left[id.index()]).filter(|&at| at != Instant::ZERO).unwrap_or(Instant::NEVER)
            };
            let mut arrivals: Vec<_> =
                cast.nearest.iter().map(|id| left(id) + cast.round_trip(*id) / 2).collect();
            arrivals.sort_unstable();
            medians.insert(booking.end, arrivals[arrivals.len() / 2]);
            if is_measured {
                head_starts.push(span_ns(arrivals[0], arrivals[(arrivals.len() * 99).div_ceil(100) - 1]));
                let crowd = || cast.crowd.iter().map(left);
                crowd_spans
                    .extend(crowd().min().zip(crowd().max()).map(|(first, last)| span_ns(first, last)));
            }
        }
        let bursts = Self {
            put_off_percent: 100.0 * put_offs.len() as f64 / head_starts.len().max(1) as f64,
            put_off_us: quantiles(put_offs),
            departure_error_us: errors.quantiles(),
            departure_error_elsewhere_us: errors_elsewhere.quantiles(),
            crowd_span_us: quantiles(crowd_spans),
            head_start_us: quantiles(head_starts),
            copies_early,
            copies_missing,
            capture_dropped: captured.dropped,
        };
        (bursts, medians)
    }
}

impl Orders {
    fn new(cast: &Cast, Record { received, submitted, taped, .. }: &Record) -> Self {
        let is_refused = |it: &&Submitted| matches!(it.outcome, Err(PublishError::Refused(_)));
        let refused = submitted.iter().filter(is_refused).count();
        let absent = received.at.iter().filter(|&&at| at == Instant::NEVER).count();
        let refused_yet_shown = submitted
            .iter()
            .filter(is_refused)
            .filter(|it| received.at[it.order.index as usize] != Instant::NEVER)
            .count();
        Self {
            from_peers: cast.venue.orders.len() - submitted.len(),
            own: submitted.len(),
            refused,
            unconfirmed: submitted.iter().filter(|it| it.outcome.is_err()).count() - refused,
            missing: absent + refused_yet_shown - refused,
            wrong: received.wrong + taped.wrong + refused_yet_shown as u64,
            untaped: taped.lacking,
        }
    }
}

impl Figures {
    pub(crate) fn new(
        (role, rate): (Role, u32),
        cores_allowed: usize,
        cast: &Cast,
        record: &Record,
        bookings: &[Booking],
        captured: &Captured,
        plain_loops: &[Duration],
    ) -> Self {
        let (bursts, medians) = Bursts::new(cast, &record.usage, bookings, captured);
        let is_measured = |order: &evencast_world::Order| cast.measured_ns.contains(&order.at_ns);
        let hand_overs = record.hand_overs(cast).map(|(readable, received)| span_ns(readable, received));
        let farthest = cast.nearest.last().map_or(Duration::ZERO, |&id| cast.round_trip(id) / 2);
        let added_delays = record.submitted.iter().filter(|it| is_measured(&it.order)).filter_map(|it| {
            let burst = medians.range(it.outcome.as_ref().ok()? + 1..).next();
            Some(span_ns(it.at + farthest, burst.map_or(Instant::NEVER, |(_, median)| *median)))
        });

        let [before, after] = &record.usage;
        let fetched = record.played.fetched.iter().filter(|(_, at)| (before.at..after.at).contains(at));
        let repairs = fetched
            .map(|(request, at)| span_ns(*at, *captured.served.get(request).unwrap_or(&Instant::NEVER)));
        let seconds = (after.at - before.at).as_secs_f64();
        let mbit_s = |bytes: u64| bytes as f64 * 8.0 / 1e6 / seconds;
        let thread_cores = |(name, used): (&String, &Duration)| {
            let earlier = before.thread_cpu.get(name).copied().unwrap_or_default();
            (name.clone(), used.saturating_sub(earlier).as_secs_f64() / seconds)
        };
        let wake_ups = |(name, turns): (&String, &u64)| {
            (
                name.clone(),
                turns.saturating_sub(before.thread_turns.get(name).copied().unwrap_or(0)) as f64 / seconds,
            )
        };
        let (earlier, later) = (before.core_thread, after.core_thread);
        let played = record.played.packets.iter().filter(|it| (before.at..after.at).contains(&it.due));
        Self {
            calms_and_bursts: tempo::split(record.hand_overs(cast).collect()),
            feed_lag_us: quantiles(played.map(|it| span_ns(it.due, it.sent))),
            core_thread: CoreThread {
                moves_per_s: later.moves.saturating_sub(earlier.moves) as f64 / seconds,
                preemptions_per_s: later.preemptions.saturating_sub(earlier.preemptions) as f64 / seconds,
                waiting: later.waited.saturating_sub(earlier.waited).as_secs_f64() / seconds,
            },
            wake_ups_per_s_by_thread: after.thread_turns.iter().map(wake_ups).collect(),
            disk_mb_s: (after.disk_bytes - before.disk_bytes) as f64 / 1e6 / seconds,
            packets_per_s_in: (after.packets_in - before.packets_in) as f64 / seconds,
            role,
            rate,
            is_clerk: cast.roster.clerks().contains(&cast.subject),
            floors: None,
            hostile: record.hostile.map(|(hostility, _)| hostility),
            hostile_datagrams_per_s: record.hostile.map_or(0, |(_, rate)| rate),
            repair_us: quantiles(repairs),
            members: cast.venue.founders,
            crowd: cast.crowd.len(),
            cores_allowed,
            orders: Orders::new(cast, record),
            bursts,
            plain_loop_us: quantiles(plain_loops.iter().map(|span| span.as_nanos() as i64)),
            hand_over_us: quantiles(hand_overs),
            added_delay_us: quantiles(added_delays),
            cores: (after.cpu - before.cpu).as_secs_f64() / seconds,
            cores_by_thread: after.thread_cpu.iter().map(thread_cores).collect(),
            peak_memory_mib: after.peak_memory_kib as f64 / 1024.0,
            mbit_s_in: mbit_s(after.bytes_in - before.bytes_in),
            mbit_s_out: mbit_s(after.bytes_out - before.bytes_out),
            packets_per_s_out: (after.packets_out - before.packets_out) as f64 / seconds,
            status: record.status.clone(),
        }
    }

    /// Whether it is correct, and hands 99% of the orders over within 5 ms.
    pub fn keeps_up(&self) -> bool {
        self.is_correct() && self.hand_over_us.p99.is_some_and(|us| us <= 5000.0)
    }

    /// Whether every order and copy went where it should, however slowly.
    pub fn is_correct(&self) -> bool {
        let Orders { unconfirmed, missing, wrong, untaped, .. } = self.orders;
        let lost = self.bursts.copies_missing.saturating_sub(self.bursts.capture_dropped);
        (unconfirmed, missing, wrong, untaped, self.bursts.copies_early, lost) == (0, 0, 0, 0, 0, 0)
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { role, members, crowd, cores_allowed, orders, bursts, .. } = self;
        writeln!(
            f,
            "{}: {members} members, {} orders/s, {crowd} peers in one metro, {cores_allowed} cores allowed",
            role.name(),
            self.rate
        )?;
        writeln!(
            f,
            "  {:<30}{:>9}{:>9}{:>9}{:>9}{:>9}{:>10}",
            "microseconds", "p50", "p90", "p99", "p99.9", "max", "count"
        )?;
        let ([asleep, spinning], [calms, peaks]) = (self.floors.unwrap_or_default(), self.calms_and_bursts);
        let in_bursts = |floor: Floor| floor.calms_and_bursts[1].hand_over_us;
        let rows = [
            ("departure error", &bursts.departure_error_us),
            ("  outside the metro", &bursts.departure_error_elsewhere_us),
            ("bursts put off whole", &bursts.put_off_us),
            ("metro burst, first to last", &bursts.crowd_span_us),
            ("one-thread sendmmsg loop", &self.plain_loop_us),
            ("head start from the sender", &bursts.head_start_us),
            ("hand-over", &self.hand_over_us),
            ("  in calms", &calms.hand_over_us),
            ("  in bursts", &peaks.hand_over_us),
            ("a forwarder's, asleep", &asleep.hand_over_us),
            ("  in bursts", &in_bursts(asleep)),
            ("a forwarder's, spinning", &spinning.hand_over_us),
            ("  in bursts", &in_bursts(spinning)),
            ("the rig's own lag", &self.feed_lag_us),
            ("answer to a fetch", &self.repair_us),
            ("added delay", &self.added_delay_us),
        ];
        for (name, Quantiles { count, p50, p90, p99, p999, max }) in
            rows.into_iter().filter(|it| it.1.count > 0)
        {
            write!(f, "  {name:<30}")?;
            for us in [p50, p90, p99, p999, max] {
                write!(f, "{:>9}", us.map_or("-".into(), |us| format!("{us:.0}")))?;
            }
            writeln!(f, "{count:>10}")?;
        }
        for (name, it) in
            [("calms", calms), ("bursts", peaks)].into_iter().filter(|it| it.1.orders_per_s > 0.0)
        {
            writeln!(
                f,
                "  {name} bring {:.0} orders/s in {:.0} batches/s",
                it.orders_per_s, it.batches_per_s
            )?;
        }
        let CoreThread { moves_per_s, preemptions_per_s, waiting } = self.core_thread;
        writeln!(
            f,
            "  the core thread: {moves_per_s:.1} moves/s, {preemptions_per_s:.1} preemptions/s, {:.2}% of the time waiting for a core",
            100.0 * waiting
        )?;
        let cores_of = |prefix| {
            self.cores_by_thread
                .iter()
                .filter(|(name, _)| name.starts_with(prefix))
                .fold(0.0, |sum, (_, cores)| sum + cores)
        };
        let (core, senders) = (cores_of("evencast-core"), cores_of("evencast-send"));
        writeln!(
            f,
            "  {:.2} cores ({core:.2} core thread, {senders:.2} senders), {:.0} MiB",
            self.cores, self.peak_memory_mib
        )?;
        writeln!(
            f,
            "  {:.0} Mbit/s in, {:.0} Mbit/s out in {:.0} packets/s",
            self.mbit_s_in, self.mbit_s_out, self.packets_per_s_out
        )?;
        let wake_ups: f64 = self.wake_ups_per_s_by_thread.values().sum();
        writeln!(f, "  {wake_ups:.0} wake-ups/s, {:.1} MB/s to disk", self.disk_mb_s)?;
        if let Some(hostility) = self.hostile {
            writeln!(f, "  colluders: {hostility:?}, {} datagrams/s", self.hostile_datagrams_per_s)?;
        }
        let Orders { from_peers, own, refused, unconfirmed, missing, wrong, untaped } = orders;
        writeln!(
            f,
            "  orders: {from_peers} from peers, {own} own, {refused} refused, {unconfirmed} unconfirmed, {missing} missing, {wrong} wrong, {untaped} not on the tape"
        )?;
        let Bursts { copies_early, copies_missing, capture_dropped, .. } = bursts;
        writeln!(
            f,
            "  copies: {copies_early} early, {copies_missing} unseen, of which the capture dropped up to {capture_dropped}"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_put_off_only_if_every_copy_is_late() {
        let bursts = [[900_000, 903_000, i64::MAX], [4_000, 900_000, 900_000], [i64::MAX; 3]];
        assert_eq!(bursts.map(|errors_ns| put_off_ns(&errors_ns)), [Some(900_000), None, None]);
    }
}
