//! What this node, as an assessor, can take from each publisher.
//!
//! While batches wait here, the flow that gets through is all that this host can take. The ration is the
//! level at which the busiest firms must be cut for the whole flow to fall a little below that. It is the
//! same for each of a firm's [`Shares`], wherever batches wait alike, and those who send less give up nothing.

use std::time::Duration;

use evencast_types::{Instant, NodeId, Roster};

use super::cost;
use super::shares::Shares;
use super::tape_room::TapeRoom;
pub use crate::wire::Ration;

/// The wait at which an overloaded venue settles. An order waits twice on its way, and the slowest hosts wait several
/// times as long as most, so a longer one would leave orders stale. See journal/capacity.md.
const TARGET_WAIT: Duration = Duration::from_millis(15);
/// The flow is cut by this part for each doubling of the wait past that, and by the second part more with each
/// doubling, down to a quarter. A shorter wait lets it rise.
const CUT_PER_DOUBLING: f32 = 0.1;
const CUT_GROWTH: f32 = 0.01;
const LEAST_PART: f32 = 0.25;
const MOST_RISE: f32 = 0.1;
/// One stall makes many batches late at one moment. Overload goes on doing so for at least this long.
const STRAIN: Duration = Duration::from_millis(50);
/// That is for a wait of this many times the target, or more. A shorter one must last longer.
const FULL_STRAIN_AT: f32 = 3.0;
/// Once no batch is late, rations grow by their own size in this time, and are lifted after the next. Publishers
/// hear up to half a second late, so quicker growth would overshoot.
const DOUBLES_IN: Duration = Duration::from_secs(6);
/// That growth fades as waits come back, and is over at this one, so that the flow settles and does not overshoot.
const GROWS_BELOW: Duration = Duration::from_micros(7500);
const LIFTED_AFTER: Duration = Duration::from_secs(3);
const TICK: Duration = Duration::from_millis(50);
/// A longer gap between ticks is a pause, which says nothing of the flow.
const LONGEST_TICK: Duration = Duration::from_millis(250);
const FLOW_MEMORY: Duration = Duration::from_secs(1);
/// No ration asks for less than the least part of what got through. So once the flow over about this long is below that,
/// its cause has gone, and publishers may at once send up to the second part of what got through.
const RECENT: Duration = Duration::from_millis(100);
const SAFE_PART: f32 = 0.5;
/// By then an honest publisher has heard of its ration, and keeps to it.
const HEEDED_AFTER: Duration = Duration::from_secs(1);
/// One that then still sends this many times an even part of the flow, while its batches wait, flouts it.
const MOST_PARTS: f32 = 3.0;
/// Holding it back ends the strain, and so the ration. It must not get its place back for that.
const REMEMBERED: Duration = Duration::from_secs(10);
const KEPT_AT_ONSET: f32 = 0.2;
/// Any host can take this many small batches a second. If it is slow with fewer, a ration would not help it.
const FEWEST_BATCHES: f32 = 25.0;

#[derive(Clone, Copy, Default)]
struct Flow {
    /// It fades, in step with the rationer's `span`.
    work_us: f32,
    /// How long its last batch waited.
    wait_us: u32,
    /// See [`Rationer::is_flouted_by`].
    flouts_until: Instant,
}

#[derive(Default)]
pub(crate) struct Rationer {
    /// By publisher.
    flows: Vec<Flow>,
    /// The work of fetched batches, which fades as the flows do.
    repaired_us: f32,
    /// The seconds over which the flows were counted.
    span: f32,
    ticked: Instant,
    /// The work since the last tick, its recent rate, and the rate that got through when the host was last overloaded.
    fresh_us: f32,
    recent_rate: f32,
    strained_rate: f32,
    /// Batches that have been read since the clock was last seen, and when each arrived.
    unjudged: Vec<(NodeId, Instant)>,
    /// The mean wait of the last group of batches, and when it was read.
    last: (Duration, Instant),
    pub tape: TapeRoom,
    /// A running mean of those waits.
    usual_wait: Duration,
    /// It rises while batches wait longer than the target, and falls while they do not. At one the host is overloaded.
    strain: f32,
    /// The last time that the host was overloaded.
    strained: Instant,
    shares: Shares,
    is_rationing: bool,
    /// The last tick at which nothing was rationed.
    unrationed: Instant,
    /// No flow is a flouter's after this.
    flouted_until: Instant,
}

impl Rationer {
    pub fn follow_roster(&mut self, roster: &Roster) {
        self.shares.follow_roster(roster);
    }

    pub fn read_ahead(&self, publisher: NodeId) {
        self.flows.get(publisher.index()).inspect(|it| evencast_arith::read_ahead(*it));
    }

    /// Call it for each well-signed timed batch.
    pub fn handle_batch(&mut self, arrived: Instant, publisher: NodeId, batch_bytes: usize) {
        self.flows.reserve_exact((publisher.index() + 1).saturating_sub(self.flows.len()));
        self.flows.resize(self.flows.len().max(publisher.index() + 1), Flow::default());
        self.flows[publisher.index()].work_us += micros(cost::of_batch(batch_bytes));
        self.fresh_us += micros(cost::of_batch(batch_bytes));
        self.unjudged.push((publisher, arrived));
    }

    /// Call it for each well-signed batch that was fetched and is new. The time that catching up takes will soon be
    /// free again, so a ration that left it out would bite only afterwards.
    pub fn handle_repaired(&mut self, batch_bytes: usize) {
        self.repaired_us += micros(cost::of_batch(batch_bytes));
        self.fresh_us += micros(cost::of_batch(batch_bytes));
    }

    /// Call it after each group of datagrams.
    pub fn judge(&mut self, now: Instant) {
        let (count, mut sum) = (self.unjudged.len() as u32, Duration::ZERO);
        for (publisher, arrived) in self.unjudged.drain(..) {
            let wait = self.tape.weigh(now - arrived);
            self.flows[publisher.index()].wait_us = micros(wait) as u32;
            sum += wait;
        }
        if let Some(wait) = sum.checked_div(count) {
            self.handle_wait(now, wait);
        }
        if now >= self.ticked + TICK || (self.strained == now && !self.is_rationing && self.ticked < now) {
            self.tick(now);
        }
    }

    fn handle_wait(&mut self, now: Instant, wait: Duration) {
        let (before, since) = std::mem::replace(&mut self.last, (wait, now));
        self.usual_wait = (3 * self.usual_wait + wait) / 4;
        // Only a wait that both groups had can have lasted from one to the other.
        let excess = (wait.min(before).div_duration_f32(TARGET_WAIT) - 1.0) / (FULL_STRAIN_AT - 1.0);
        // A mild wait is slow to count. If less kept a ration than begins one, a spike would leave one behind for good.
        let pace = if excess > 0.0 { excess * excess } else { excess };
        let gained = (now - since).min(LONGEST_TICK).div_duration_f32(STRAIN) * pace.min(1.0);
        let was_calm = self.strain == 0.0;
        self.strain = (self.strain + gained).clamp(0.0, 1.0);
        if self.strain == 1.0 {
            self.strained = now;
        }
        if was_calm && self.strain > 0.0 && !self.is_rationing {
            // The flow before an overload says little of what this host can take, or of who is busiest.
            self.tick(now);
            self.fade(KEPT_AT_ONSET);
        }
    }

    fn tick(&mut self, now: Instant) {
        let passed = (now - std::mem::replace(&mut self.ticked, now)).min(LONGEST_TICK);
        self.span += passed.as_secs_f32();
        let recent_us = self.recent_rate * RECENT.as_secs_f32() + std::mem::take(&mut self.fresh_us);
        self.recent_rate = recent_us / (RECENT + passed).as_secs_f32();
        self.tape.handle_flow(now, || self.flows.iter().map(|flow| flow.work_us).sum::<f32>() / self.span);
        self.is_rationing = self.strained > Instant::ZERO && now < self.strained + LIFTED_AFTER;
        if !self.is_rationing {
            self.unrationed = now;
        }
        if self.is_rationing || now < self.flouted_until {
            self.shares.rank(self.flows.len(), |publisher| self.flows[publisher].work_us / self.span);
            if self.strained + passed >= now {
                self.strained_rate = self.shares.flows().total;
            }
            self.find_flouters(now);
        }
        self.fade(1.0 - passed.div_duration_f32(FLOW_MEMORY));
    }

    /// The flows must have just been ranked.
    fn find_flouters(&mut self, now: Instant) {
        let is_heeded = now >= self.unrationed + HEEDED_AFTER;
        let most = MOST_PARTS * self.shares.flows().total / self.shares.flows().shares;
        for (publisher, flow) in (0..).map(NodeId).zip(&mut self.flows) {
            let wait = Duration::from_micros(flow.wait_us.into());
            if flow.work_us / self.span <= self.shares.part(publisher, most) {
                flow.flouts_until = Instant::ZERO;
            } else if wait > TARGET_WAIT && (is_heeded || now < flow.flouts_until) {
                (flow.flouts_until, self.flouted_until) = (now + REMEMBERED, now + REMEMBERED);
            }
        }
    }

    /// Whether `publisher` sends far more than its part, and batches still wait, though it has had time to slow down.
    /// Rations cannot shorten that wait, so the intake must keep it from the others.
    pub fn is_flouted_by(&self, publisher: NodeId) -> bool {
        self.flows.get(publisher.index()).is_some_and(|flow| self.ticked < flow.flouts_until)
    }

    fn fade(&mut self, kept: f32) {
        self.span *= kept;
        for work_us in self.flows.iter_mut().map(|flow| &mut flow.work_us).chain([&mut self.repaired_us]) {
            // Numbers that fade for ever become subnormal, which is slow.
            *work_us = if *work_us < 0.1 { 0.0 } else { *work_us * kept };
        }
    }

    /// The wait by which rations are now cut, or zero if there are none.
    pub fn pressure(&self) -> Duration {
        if self.is_rationing { self.usual_wait.max(TARGET_WAIT / 2) } else { Duration::ZERO }
    }

    pub fn ration(&self, publisher: NodeId) -> Ration {
        let (firms, least) = (self.shares.flows(), FEWEST_BATCHES * micros(cost::of_batch(0)));
        let (total, busiest, part) =
            (firms.total, firms.busiest(), |level| self.shares.part(publisher, level));
        if !self.is_rationing || total < least / 2.0 {
            return Ration::UNLIMITED;
        }
        if self.strain == 0.0 && self.recent_rate < LEAST_PART * self.strained_rate {
            let level = busiest * SAFE_PART * self.strained_rate / self.recent_rate.max(least);
            return Ration(part(level).max(least) as u32);
        }
        let wait_us = self.flows.get(publisher.index()).map_or(0, |flow| flow.wait_us);
        let doublings = (wait_us as f32 / micros(TARGET_WAIT)).log2();
        let cut = (doublings * (CUT_PER_DOUBLING + CUT_GROWTH * doublings.max(0.0))).max(-MOST_RISE);
        let room = (1.0 - self.usual_wait.div_duration_f32(GROWS_BELOW)).max(0.0);
        let growth = (self.ticked - self.strained).div_duration_f32(DOUBLES_IN) * room;
        let through = total + self.repaired_us / self.span;
        let wanted = (through * (1.0 - cut + growth).max(LEAST_PART)).max(least);
        // While some send far more than their part, and perhaps heed no ration, the others keep a few even ones.
        let even = total / firms.shares;
        Ration(part(firms.level(wanted).max((3.0 * even).min(busiest - 2.0 * even))) as u32)
    }
}

fn micros(span: Duration) -> f32 {
    span.as_secs_f32() * 1e6
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH_US: u32 = cost::of_batch(0).as_micros() as u32;

    fn at(ms: u64) -> Instant {
        Instant::from_nanos(ms * 1_000_000)
    }

    /// Publishers 0, 1 and 2 send 10, 200 and 1,000 batches a second, and each waits `wait_ms`.
    fn play(rationer: &mut Rationer, span_ms: std::ops::Range<u64>, wait_ms: u64) {
        for ms in span_ms {
            for (publisher, _) in (0..).zip([100, 5, 1]).filter(|(_, every)| ms % every == 0) {
                rationer.handle_batch(at(ms - wait_ms), NodeId(publisher), 0);
            }
            rationer.judge(at(ms));
        }
    }

    #[test]
    fn only_the_busiest_are_cut_and_the_more_the_longer_the_wait() {
        for (wait_ms, batches) in [(30, 867), (150, 465), (5000, 193)] {
            let mut rationer = Rationer::default();
            play(&mut rationer, 5000..10_000, wait_ms);
            let rations = [0, 1, 2].map(|id| rationer.ration(NodeId(id)).0 / BATCH_US);
            assert!(rations.iter().all(|it| it.abs_diff(batches) < 8), "{wait_ms} ms: {rations:?}");
        }
    }

    #[test]
    fn a_wait_that_catching_up_explains_cuts_nobody() {
        let mut rationer = Rationer::default();
        for ms in 5000..7000 {
            rationer.handle_repaired(0);
            play(&mut rationer, ms..ms + 1, 75);
        }
        assert!((1100..1500).contains(&(rationer.ration(NodeId(2)).0 / BATCH_US)));
    }

    #[test]
    fn a_starved_tape_begins_a_ration_only_where_batches_wait_and_the_flow_has_risen() {
        use crate::TapePace::{Level, Starved, Unclear};
        let is_rationed = |paces: [_; 2], wait_ms| {
            let mut rationer = Rationer::default();
            for (pace, span_ms) in paces.into_iter().zip([5000..10_000, 10_000..12_000]) {
                rationer.tape.pace = pace;
                play(&mut rationer, span_ms, wait_ms);
            }
            rationer.ration(NodeId(2)) != Ration::UNLIMITED
        };
        assert!(is_rationed([Unclear, Starved], 2));
        assert!(!is_rationed([Unclear, Starved], 0) && !is_rationed([Unclear, Unclear], 2));
        assert!(!is_rationed([Level, Starved], 2));
    }

    #[test]
    fn a_publisher_flouts_its_ration_only_once_it_could_have_heard_and_until_it_slows_down() {
        let mut rationer = Rationer::default();
        rationer.handle_batch(at(5000), NodeId(29), 0);
        let mut flouters = |span_ms, wait_ms| {
            play(&mut rationer, span_ms, wait_ms);
            Vec::from_iter((0..30).filter(|&id| rationer.is_flouted_by(NodeId(id))))
        };
        assert_eq!(flouters(5000..5900, 60), []);
        assert_eq!(flouters(5900..6200, 60), [1, 2]);
        assert_eq!(flouters(6200..12_000, 0), [1, 2], "the ration has ended, but only because they wait");
        for ms in 12_000..16_000 {
            rationer.handle_batch(at(ms), NodeId(2), 0);
            rationer.judge(at(ms));
        }
        assert!(!rationer.is_flouted_by(NodeId(1)) && rationer.is_flouted_by(NodeId(2)));
        play(&mut rationer, 16_000..17_000, 0);
        assert!(!rationer.is_flouted_by(NodeId(2)));
    }

    #[test]
    fn one_stall_rations_nobody() {
        let mut rationer = Rationer::default();
        play(&mut rationer, 5000..6000, 0);
        play(&mut rationer, 9000..9010, 3000);
        play(&mut rationer, 9010..9100, 0);
        assert_eq!(rationer.ration(NodeId(2)), Ration::UNLIMITED);
    }

    #[test]
    fn a_mild_wait_must_last_longer_than_a_grave_one() {
        let is_rationed = |wait_ms, for_ms: u64| {
            let mut rationer = Rationer::default();
            play(&mut rationer, 5000..5000 + for_ms, wait_ms);
            rationer.ration(NodeId(2)) != Ration::UNLIMITED
        };
        assert!(is_rationed(45, 60) && is_rationed(23, 900));
        assert!(!is_rationed(45, 40) && !is_rationed(23, 650) && !is_rationed(14, 5000));
    }

    #[test]
    fn waits_that_would_begin_no_ration_keep_none() {
        for spike_wait_ms in [0, 200] {
            let mut rationer = Rationer::default();
            play(&mut rationer, 5000..6000, spike_wait_ms);
            for (from_ms, wait_ms) in (6000..11_000).step_by(100).zip([11, 22].into_iter().cycle()) {
                play(&mut rationer, from_ms..from_ms + 100, wait_ms);
            }
            assert_eq!(rationer.ration(NodeId(2)), Ration::UNLIMITED);
        }
    }

    #[test]
    fn a_ration_ends_with_the_burst_that_caused_it() {
        let mut rationer = Rationer::default();
        for ms in 5000..5400 {
            (3..23).for_each(|id| rationer.handle_batch(at(ms - 200), NodeId(id), 0));
            play(&mut rationer, ms..ms + 1, 200);
        }
        assert!(rationer.ration(NodeId(2)).0 / BATCH_US < 500);
        play(&mut rationer, 5400..5900, 0);
        assert!(rationer.ration(NodeId(2)).0 / BATCH_US > 2000, "twice what it sends");
    }

    #[test]
    fn rations_grow_once_nothing_is_late_and_are_then_lifted() {
        let mut rationer = Rationer::default();
        play(&mut rationer, 5000..8000, 200);
        play(&mut rationer, 8000..9000, 0);
        assert!((1220..1300).contains(&(rationer.ration(NodeId(2)).0 / BATCH_US)));
        play(&mut rationer, 9000..11_100, 0);
        assert_eq!(rationer.ration(NodeId(2)), Ration::UNLIMITED);
    }

    #[test]
    fn publishers_that_must_give_way_are_cut_in_proportion_to_their_shares() {
        let rations = |share| {
            let mut rationer = Rationer::default();
            rationer.shares.set_firms([(share, &[NodeId(2)][..])]);
            play(&mut rationer, 1000..3000, 120);
            [1, 2].map(|it| rationer.ration(NodeId(it)).0 / BATCH_US)
        };
        // They send 200 and 1,000 batches a second, and the flow must fall by about 470.
        let ([second, third], [cut, spared]) = (rations(1), rations(5));
        assert!(second > 200 && third < 700, "{second} {third}");
        assert!(cut < 200 && (5 * cut..=5 * (cut + 1)).contains(&spared), "{cut} {spared}");
        assert!((cut + spared).abs_diff(200 + third) < 16, "as much gets through: {cut} {spared} {third}");
        // The second now sends far more for each share, so it gives way first.
        assert!(matches!(rations(20), [0..=99, 1000..=u32::MAX]));
    }
}
