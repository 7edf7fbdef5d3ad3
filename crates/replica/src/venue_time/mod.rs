//! The venue's time of day, which dates instants, expiries, leases and blocks alike. It is what the clerks' clocks say.
//!
//! An answer only bounds a clerk's clock, by its round trip, since the two directions may differ. So a member keeps
//! its own clock unless the bounds prove it wrong, and then moves it by no more than they justify. A clock that NTP
//! keeps is then never made worse. Nor does the host's raw clock prove anything, since its rate may be wrong.
//!
//! The time never falls. So a clerk whose clock goes back adds a *lead* to it, and the time that it tells goes on
//! unbroken. So does a member that becomes a clerk while its clock is behind. While most clerks have a lead they let it
//! fade, until their clocks have caught up. See `journal/one-time.md`.

mod rounds;
mod setting;
mod slew;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Now, WallTime};

use crate::{Note, Offsets};
use rounds::Rounds;
pub use rounds::{ASK_EVERY, parts_among};
use setting::Change;
pub use setting::ClockSetting;
use slew::Slews;

/// For clerks that have yet to answer, or whose clocks are moving.
const ASK_AGAIN: Duration = Duration::from_millis(250);
/// From when a clerk's next answer is due. Two lost questions do not count against it.
const HEARD_FOR: Duration = Duration::from_secs(9);
const ANSWER_LIFE: Duration = Duration::from_secs(26);
/// A delay that differs by more from the usual one may mean another route.
const NEW_DELAY: Duration = Duration::from_millis(2);
/// Two clocks drift apart by less than one part in this many.
const DRIFT: i64 = 10_000;
/// A clock that is wrong by less is left alone.
const TOLERANCE_NS: i64 = 1_000_000;
/// The tape waits for a clock that is no further behind it than this, and has told nobody a later time.
const LONGEST_FALL_NS: i64 = 1_000_000_000;
/// A lead fades by one part in this many of the time that passes. Every hold is wrong by as much meanwhile.
const FADE: i64 = 1000;
/// A clerk's delay is the middle one of its last so many.
const DELAYS: usize = 3;

/// A clerk's last answer.
struct ClerkTime {
    at: Instant,
    /// When the clerk's turn comes again, or came. From then on it is asked in every round.
    due_at: Instant,
    /// The bounds on its clock with its lead, less this node's monotonic clock.
    low_ns: i64,
    high_ns: i64,
    lead_ns: i64,
    /// How far this host's wall clock has since moved against its raw one, where either may be the right one.
    doubt_ns: i64,
    /// The answer before it proved another time, or had a shorter lead.
    has_moved: bool,
    /// How long the last questions took to get there, by the venue's time as each end had it.
    delays_ns: Vec<i64>,
}

impl ClerkTime {
    fn age_ns(&self, now: Instant) -> i64 {
        (now - self.at).as_nanos() as i64
    }

    fn bounds_ns(&self, now: Instant) -> (i64, i64) {
        let (drift_ns, faded_ns) = (self.age_ns(now) / DRIFT, self.lead_ns.min(self.age_ns(now) / FADE));
        (
            self.low_ns.saturating_add(self.doubt_ns.min(0) - drift_ns - faded_ns),
            self.high_ns.saturating_add(self.doubt_ns.max(0) + drift_ns),
        )
    }

    fn delay(&self) -> Duration {
        Duration::from_nanos(lower_median(self.delays_ns.iter().copied()) as u64)
    }
}

#[derive(Default)]
pub struct VenueTime {
    answers: BTreeMap<NodeId, ClerkTime>,
    rounds: Rounds,
    /// Over how many rounds it has last spread its questions.
    parts: u32,
    next_ask: Instant,
    /// Until then, all are asked each time.
    eager_until: Instant,
    /// Until then, the clerks' leads may still be growing, so they are nothing to go by.
    moving_until: Instant,
    slews: Slews,
    /// The least width that the bounds have lately had, which is their width with no queue.
    narrowest_ns: Option<i64>,
    setting: Option<ClockSetting>,
    /// What this node adds to its clock when it answers as a clerk.
    lead_ns: i64,
    /// The lead that most clerks have.
    venue_lead_ns: i64,
    is_known: bool,
    /// Members go by what it has told them until they next ask, as its traders do if it is the only clerk.
    has_answered: bool,
}

impl VenueTime {
    /// Goes on from a setting of the node's last run. After a reboot, only the wall clock can say how long ago that was.
    /// One that has gained half of the lead may have been slow until the reboot, so the lead is dropped.
    /// `is_same_boot` says that both readings are of one raw clock.
    pub fn resume(host: Now, saved: ClockSetting, is_same_boot: bool) -> Self {
        if !is_same_boot && host.wall.nanos_after(saved.read.wall) >= saved.offset_ns / 2 {
            return Self::default();
        }
        let moved_ns = if is_same_boot { saved.change(host).step_ns } else { 0 };
        let faded_ns = host.wall.nanos_after(saved.read.wall).saturating_sub(moved_ns).max(0) / FADE;
        let lead_ns = saved.offset_ns.saturating_sub(moved_ns).saturating_sub(faded_ns).max(0);
        Self { lead_ns, ..Self::default() }
    }

    fn setting(&self, host: Now) -> ClockSetting {
        self.setting.unwrap_or(ClockSetting::new(host, self.lead_ns))
    }

    /// The clerks that are to be asked now. While the time is at rest, each is asked in one round of `parts`.
    pub fn poll_asks(&mut self, now: Instant, me: NodeId, clerks: &[NodeId], parts: u32) -> Vec<NodeId> {
        if now < self.next_ask {
            return Vec::new();
        }
        self.next_ask = now + ASK_AGAIN;
        self.answers.retain(|id, answer| clerks.contains(id) && now < answer.due_at + ANSWER_LIFE);
        let keeps_own_clock = self.setting.is_some_and(|it| it.offset_ns == 0) && self.venue_lead_ns == 0;
        let is_at_rest = self.is_known && keeps_own_clock && now >= self.moving_until.max(self.eager_until);
        self.parts = if is_at_rest && !clerks.contains(&me) { parts } else { 1 };
        let round = self.rounds.poll(now, now < self.eager_until, me, clerks, self.parts);
        let is_asked = |id: &NodeId| {
            let Some(answer) = self.answers.get_mut(id) else { return true };
            let has_turn = round.as_ref().is_some_and(|it| it.contains(id) || now >= answer.due_at);
            answer.due_at = if has_turn { answer.due_at.min(now) } else { answer.due_at };
            has_turn || answer.has_moved || answer.delays_ns.len() < DELAYS
        };
        clerks.iter().copied().filter(|&id| id != me).filter(is_asked).collect()
    }

    /// A clerk's answer to a question that came at `arrived`. `host` is a reading of this host's clocks.
    pub fn answer(&mut self, host: Now, arrived: Instant, asked: u64) -> Note<'static> {
        self.has_answered = true;
        let setting = self.setting(host);
        let (lead_ns, error_ns) = (self.lead_ns, self.lead_ns.saturating_sub(setting.offset_ns));
        let now = ClockSetting { offset_ns: lead_ns, ..setting }.time(host);
        let (arrived, answered) = (now.wall_at(arrived).as_nanos(), now.wall.as_nanos());
        Note::Time { asked, arrived, answered, offsets: Offsets { lead_ns, error_ns } }
    }

    /// Takes a clerk's answer, which came at `now` by the venue's time.
    pub fn handle_note(&mut self, now: Now, clerk: NodeId, note: Note<'_>) {
        let Note::Time { asked, arrived, answered, offsets } = note else { return };
        let low_ns = answered.wrapping_sub(now.mono.as_nanos()) as i64;
        let high_ns = arrived.wrapping_sub(asked) as i64;
        if low_ns > high_ns {
            return;
        }
        let last = self.answers.remove(&clerk);
        let bounds_ns = last.as_ref().map(|it| it.bounds_ns(now.mono));
        let lead_ns = offsets.lead_ns.max(0);
        let has_moved = bounds_ns.is_some_and(|it| !fits(it, it.0.clamp(low_ns, high_ns)))
            || last.as_ref().is_some_and(|it| lead_ns - it.lead_ns > TOLERANCE_NS);
        let there_ns = WallTime::from_nanos(arrived).nanos_after(now.wall_at(Instant::from_nanos(asked)));
        let usual = last.as_ref().map(ClerkTime::delay);
        let mut delays_ns = last.map_or(Vec::new(), |it| it.delays_ns);
        delays_ns
            .insert(0, there_ns.saturating_sub(offsets.error_ns).clamp(0, high_ns.saturating_sub(low_ns)));
        delays_ns.truncate(DELAYS);
        let is_news = has_moved
            || usual.is_some_and(|it| it.abs_diff(Duration::from_nanos(delays_ns[0] as u64)) > NEW_DELAY);
        if is_news {
            self.rounds.handle_news();
        }
        let due_at = now.mono + ASK_EVERY * if is_news { 1 } else { self.parts.max(1) };
        let answer =
            ClerkTime { at: now.mono, due_at, low_ns, high_ns, lead_ns, doubt_ns: 0, has_moved, delays_ns };
        self.answers.insert(clerk, answer);
    }

    /// How long a notice takes to reach all but the slowest clerks, of which there may be as many as may collude.
    pub fn notice_delay(&self, clerks: &[NodeId]) -> Duration {
        let mut delays: Vec<_> = self.answers_of(clerks).map(ClerkTime::delay).collect();
        delays.sort_unstable_by(|a, b| b.cmp(a));
        delays.get(most_false(clerks)).copied().unwrap_or_default()
    }

    /// The same for each clerk that is heard, by its own word.
    pub fn notice_delays(&self, now: Instant) -> Vec<(NodeId, Duration)> {
        self.answers.iter().filter(|it| self.hears(now, *it.0)).map(|(&id, it)| (id, it.delay())).collect()
    }

    /// Whether most clerks have been heard since the start.
    pub fn is_known(&self) -> bool {
        self.is_known
    }

    pub fn hears(&self, now: Instant, clerk: NodeId) -> bool {
        self.answers.get(&clerk).is_some_and(|answer| now < answer.due_at + HEARD_FOR)
    }

    /// How far the venue's time is ahead of the clerks' clocks.
    pub fn lead(&self) -> Duration {
        Duration::from_nanos(self.venue_lead_ns as u64)
    }

    /// Sets the time anew. `host` is a reading of this host's clocks.
    pub fn review(&mut self, host: Now, me: NodeId, clerks: &[NodeId], tape_end: WallTime) -> ClockSetting {
        let last = self.setting(host);
        let (moved_ns, doubt_ns) = self.follow_host(host, last);
        let faded_ns = self.venue_lead_ns.min(host.mono.nanos_after(last.read.mono) / FADE);
        let behind_ns = tape_end.nanos_after(host.wall);
        let is_alone = clerks == [me];
        let has_fallen = moved_ns < 0 && (self.has_answered || is_alone) || behind_ns > LONGEST_FALL_NS;
        let leads = clerks.contains(&me) && (self.lead_ns > 0 || has_fallen);
        // The clerks' answers correct any other time, but nothing would stop a lead that followed the raw clock.
        let left_out_ns = if leads { moved_ns } else { moved_ns + doubt_ns };
        let unbroken_ns = last.offset_ns.saturating_sub(left_out_ns).saturating_sub(faded_ns);
        self.lead_ns = if leads { unbroken_ns.max(behind_ns).max(0) } else { 0 };
        let is_growing = self.lead_ns > 0 && host.mono < self.moving_until;
        if leads && !is_growing {
            self.share_lead(host, me, clerks);
        }

        let offset_ns = match self.agreed_bounds_ns(host, me, clerks) {
            Some(bounds_ns) => {
                (self.is_known, self.venue_lead_ns) = (true, self.agreed_lead_ns(host.mono, me, clerks));
                let mut likeliest = [self.venue_lead_ns, unbroken_ns];
                likeliest.rotate_left(is_growing.into());
                // The bounds of two clerks span both of their clocks, so the other's word decides.
                likeliest.sort_by_key(|&ns| !self.others_bounds_ns(host, clerks).any(|it| fits(it, ns)));
                let usual_ns = self.usual_width_ns(bounds_ns, last.age(host));
                likeliest.into_iter().find(|&ns| fits(bounds_ns, ns)).unwrap_or_else(|| {
                    let by_own_ns =
                        corrected(bounds_ns, self.venue_lead_ns, bounds_ns.0.midpoint(bounds_ns.1), 0);
                    corrected(bounds_ns, unbroken_ns, by_own_ns, usual_ns / 2)
                })
            }
            None if leads => self.lead_ns,
            // Nobody can say which is right, and clocks are mostly stepped towards the truth.
            None => std::cmp::min_by_key(last.offset_ns, unbroken_ns, |ns| ns.unsigned_abs()),
        };
        let offset_ns = if leads { offset_ns.max(behind_ns) } else { offset_ns };
        self.lead_ns = match (leads, clerks.contains(&me)) {
            (true, _) => offset_ns,
            // It has lost the lead that most clerks have, as in a reboot.
            (false, true) if offset_ns >= self.venue_lead_ns => self.venue_lead_ns,
            // If it takes office, it goes on telling the time that it has gone by.
            (false, false) if self.is_known => offset_ns,
            (false, _) => 0,
        }
        .max(0);
        let backed_ns = if is_alone { Some(offset_ns) } else { self.backed_ns(host, clerks, offset_ns) };
        *self.setting.insert(ClockSetting { read: host, offset_ns, backed_ns })
    }

    /// `offset_ns`, or the latest other clerk's if that is surely less.
    fn backed_ns(&self, host: Now, clerks: &[NodeId], offset_ns: i64) -> Option<i64> {
        let (low_ns, high_ns) = self.others_bounds_ns(host, clerks).max_by_key(|it| it.1)?;
        Some(if fits((i64::MIN, high_ns), offset_ns) { offset_ns } else { low_ns })
    }

    /// Returns how far the host's wall clock has been set since `last`, and the gap that may be either clock's fault.
    fn follow_host(&mut self, host: Now, last: ClockSetting) -> (i64, i64) {
        let Change { step_ns, gap_ns } = last.change(host);
        let slew_ns = self.slews.count(gap_ns, last.age(host));
        let moved_ns = step_ns + slew_ns;
        if moved_ns != 0 {
            // The clerks' clocks may have moved too, or this host may have been suspended.
            (self.next_ask, self.moving_until) = (host.mono, host.mono + ASK_EVERY);
        }
        if step_ns != 0 || gap_ns != 0 {
            self.eager_until = host.mono + ASK_EVERY;
        }
        for answer in self.answers.values_mut() {
            answer.doubt_ns += last.moved_ns(host) - moved_ns;
        }
        (moved_ns, gap_ns - slew_ns)
    }

    fn usual_width_ns(&mut self, (low_ns, high_ns): (i64, i64), span: Duration) -> i64 {
        let aged_ns =
            self.narrowest_ns.map_or(i64::MAX, |it| it.saturating_add(span.as_nanos() as i64 / DRIFT));
        *self.narrowest_ns.insert(aged_ns.min(high_ns.saturating_sub(low_ns)))
    }

    fn answers_of(&self, clerks: &[NodeId]) -> impl Iterator<Item = &ClerkTime> {
        clerks.iter().filter_map(|id| self.answers.get(id))
    }

    /// A lead is only as exact as the bounds were when it began. Clerks whose own clocks agree take the same one.
    fn share_lead(&mut self, host: Now, me: NodeId, clerks: &[NodeId]) {
        let lead_ns = self.agreed_lead_ns(host.mono, me, clerks);
        let backing = self.others_bounds_ns(host, clerks).filter(|&it| fits(it, lead_ns)).count();
        if backing * 2 > self.answers_of(clerks).count() {
            self.lead_ns = lead_ns;
        }
    }

    /// The bounds on each other clerk's time, less this host's.
    fn others_bounds_ns(&self, host: Now, clerks: &[NodeId]) -> impl Iterator<Item = (i64, i64)> {
        let own_ns = host.wall.as_nanos().wrapping_sub(host.mono.as_nanos()) as i64;
        let bounds_ns = self.answers_of(clerks).map(move |it| it.bounds_ns(host.mono));
        bounds_ns
            .map(move |(low_ns, high_ns)| (low_ns.saturating_sub(own_ns), high_ns.saturating_sub(own_ns)))
    }

    fn agreed_lead_ns(&self, now: Instant, me: NodeId, clerks: &[NodeId]) -> i64 {
        let others = self.answers_of(clerks).map(|it| (it.lead_ns - it.age_ns(now) / FADE).max(0));
        lower_median(others.chain(clerks.contains(&me).then_some(self.lead_ns)))
    }

    /// The bounds on the venue's time, less this host's. None while half of the clerks are not heard.
    fn agreed_bounds_ns(&self, host: Now, me: NodeId, clerks: &[NodeId]) -> Option<(i64, i64)> {
        let own = clerks.contains(&me).then_some((self.lead_ns, self.lead_ns));
        let (mut lows, mut highs): (Vec<_>, Vec<_>) = self.others_bounds_ns(host, clerks).chain(own).unzip();
        if lows.len() * 2 <= clerks.len() {
            return None;
        }
        lows.sort_unstable_by(|a, b| b.cmp(a));
        highs.sort_unstable();
        // Each bound is backed by a third of the clerks, and by more while they contradict each other.
        let passed_over = (most_false(clerks)..lows.len()).find(|&at| lows[at] <= highs[at])?;
        // If two halves contradict each other, and each has an honest clerk, all go by the earlier half.
        let is_split = passed_over * 2 == lows.len() && passed_over > most_false(clerks).max(1);
        Some((lows[passed_over], highs[passed_over - usize::from(is_split)]))
    }
}

fn most_false(clerks: &[NodeId]) -> usize {
    clerks.len().saturating_sub(1) / 3
}

fn fits((low_ns, high_ns): (i64, i64), ns: i64) -> bool {
    (low_ns.saturating_sub(TOLERANCE_NS)..=high_ns.saturating_add(TOLERANCE_NS)).contains(&ns)
}

/// Moves `ns` towards `aim_ns`, and into the bounds by no more than they prove it wrong, or than `depth_ns`.
/// A queue one way moves their middle by half of itself, and a time that was nearly right must not follow that.
fn corrected((low_ns, high_ns): (i64, i64), ns: i64, aim_ns: i64, depth_ns: i64) -> i64 {
    let proven_ns = ns.clamp(low_ns, high_ns).saturating_sub(ns).saturating_abs();
    let most_ns = proven_ns.saturating_add(proven_ns.max(depth_ns));
    aim_ns.clamp(ns.saturating_sub(most_ns), ns.saturating_add(most_ns))
}

fn lower_median(figures: impl Iterator<Item = i64>) -> i64 {
    let mut sorted: Vec<_> = figures.collect();
    sorted.sort_unstable();
    sorted.get(sorted.len().saturating_sub(1) / 2).copied().unwrap_or(0)
}
