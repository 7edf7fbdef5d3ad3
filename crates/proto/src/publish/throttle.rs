//! Holds this node's own batches to the ration that its assessors give it.
//!
//! It takes more of them to set a ration than a third of the members can be, so neither colluders nor a slow third can
//! make this node refuse an order. While confirmations are late, more than a third of the clerks can set one too.

use std::time::Duration;

use evencast_types::{Instant, NodeId, Sequence};

use crate::admission::cost;
use crate::admission::ration::Ration;

/// An assessor's word lasts this long, so a node that has been refusing tries again.
const RATION_LIFE: Duration = Duration::from_secs(2);
/// Longer than a confirmation takes from clerks that are slow but keep up.
const LATE_CONFIRMATION: Duration = Duration::from_secs(2);
/// An order waits this long at most for its batch's turn, and others join it meanwhile. Otherwise it is refused.
pub const LONGEST_RATION_WAIT: Duration = Duration::from_millis(100);
/// A node that has sent little may send this many small batches at once.
const BURST_BATCHES: u32 = 6;
const BURST: Duration = cost::of_batch(0).saturating_mul(BURST_BATCHES);
/// But no more than its ration gives in this time, or many small publishers would be seconds in feeling it.
const BURST_SPAN: Duration = Duration::from_millis(750);
const LEAST_BURST: Duration = cost::of_batch(0);
/// Assessors' words swing, and every publisher's flow would swing with them. So the ration in force follows them in this
/// time, but is never more than so many times what they say, nor less than the part.
const FOLLOWS_IN: Duration = Duration::from_millis(700);
const MOST_ABOVE: f32 = 1.3;
const MOST_BELOW: f32 = 0.4;
/// The same part for a node that has lately had to refuse, and whose ration is under so many small batches a second.
/// Those come too far apart for an order to wait for, so a slow rise costs orders, and not just fuller batches.
const MOST_BELOW_IF_SHORT: (f32, u32) = (0.7, 7);
/// It rises by at most the first part in a second, or by up to the second if they allow several times as much.
const MOST_RISE: [f32; 2] = [0.35, 1.0];
/// A ration that still binds once it is lifted rises by only this part in a second, until this node has not lagged for
/// the span. Its own lag shows that the venue is near its limit, and assessors are slow to speak again.
const RISE_NEAR_LIMIT: (f32, Duration) = (0.05, Duration::from_secs(1));
/// An assessor that is far behind counts as if it gave at least this part of what the deciding one does.
const LEAST_PART: f32 = 0.5;
/// A node that has had to refuse, and is itself farther behind than this, keeps to that much less of its ration. Its orders
/// would be the stalest.
const MOST_LAG: Duration = Duration::from_millis(40);
const LEAST_OWN_PART: f32 = 0.3;
/// With no ration, what was sent fades in this time. So a busy node meets its first ration with no burst to spend.
const FADES_IN: Duration = Duration::from_millis(125);

/// Something about each of the two groups that can set a ration.
#[derive(Clone, Copy, Default)]
pub(crate) struct Panels<T> {
    pub assessors: T,
    pub clerks: T,
}

impl Panels<usize> {
    /// How many of each it takes to set a ration, if these are their sizes in a venue of `members`. Assessors are a draw,
    /// of which a third of the members are often more than a third, but hardly ever more than half.
    pub fn needed(self, members: usize) -> Self {
        Self { assessors: (members / 3).min(self.assessors / 2) + 1, clerks: self.clerks / 3 + 1 }
    }
}

struct Limit {
    ration: Ration,
    from: NodeId,
    seats: Panels<bool>,
    until: Instant,
}

#[derive(Default)]
pub(crate) struct Throttle {
    /// Of the peers whose last word was a limit.
    limits: Vec<Limit>,
    needed: Panels<usize>,
    /// The end of the orders that had been taken at some time, and that time, until they are confirmed.
    awaited: (Sequence, Instant),
    /// Until then, confirmations count as falling behind.
    late_until: Instant,
    /// The ration that they set, and when to work it out again.
    set: Option<f32>,
    review_at: Instant,
    /// The ration in force, in microseconds a second.
    ration: Option<f32>,
    /// Until then, its ration is known to be less than its traders want.
    short_until: Instant,
    /// How much of the ration it forgoes for being behind.
    forgone: f32,
    /// Until then, the venue counts as near its limit.
    near_limit_until: Instant,
    /// The work that was sent and that the ration has not yet paid for, as of a time.
    debt: (Duration, Instant),
}

impl Throttle {
    /// `from` has those `seats`, on panels of which so many are `needed`.
    pub fn handle_ration(
        &mut self,
        now: Instant,
        (from, seats): (NodeId, Panels<bool>),
        ration: Ration,
        needed: Panels<usize>,
    ) {
        if ration != Ration::UNLIMITED || !self.limits.is_empty() {
            self.limits.retain(|it| it.from != from && now < it.until);
            let limit = Limit { ration, from, seats, until: now + RATION_LIFE };
            self.limits.extend((ration != Ration::UNLIMITED).then_some(limit));
            (self.needed, self.review_at) = (needed, Instant::ZERO);
        }
    }

    /// Orders have been `taken` up to there, and `confirmed` up to there.
    pub fn handle_progress(&mut self, now: Instant, taken: Sequence, confirmed: Sequence) {
        if confirmed >= self.awaited.0 {
            self.awaited = (taken, now);
        } else if now > self.awaited.1 + LATE_CONFIRMATION {
            self.late_until = now + RATION_LIFE;
        }
    }

    /// When a batch with one more order could close, at a node with this `lag`. None if that is too long to wait.
    pub fn turn(&mut self, now: Instant, lag: Duration) -> Option<Instant> {
        if !lag.is_zero() {
            self.near_limit_until = now + RISE_NEAR_LIMIT.1;
        }
        self.settle(now);
        let is_spared = now < self.short_until && lag > MOST_LAG;
        self.forgone = if is_spared { 1.0 - MOST_LAG.div_duration_f32(lag).max(LEAST_OWN_PART) } else { 0.0 };
        let Some(rate) = self.rate() else { return Some(now) };
        let burst = BURST_SPAN.mul_f32(rate).clamp(LEAST_BURST, BURST);
        let wait = self.debt.0.saturating_sub(burst).div_f32(rate);
        if wait > LONGEST_RATION_WAIT && !is_spared {
            self.short_until = now + RATION_LIFE;
        }
        (wait <= LONGEST_RATION_WAIT).then(|| now + wait)
    }

    /// The part of a receiver's time that this node may take.
    fn rate(&self) -> Option<f32> {
        self.ration.map(|us_per_s| us_per_s * (1.0 - self.forgone) / 1e6)
    }

    pub fn charge(&mut self, now: Instant, work: Duration) {
        self.settle(now);
        self.debt.0 += work;
    }

    fn settle(&mut self, now: Instant) {
        let (debt, passed) = (self.debt.0, now - self.debt.1);
        let debt = match self.rate() {
            Some(rate) => debt.saturating_sub(passed.mul_f32(rate)),
            None => debt.div_f32(1.0 + passed.div_duration_f32(FADES_IN)).min(BURST),
        };
        self.debt = (debt, now.max(self.debt.1));
        if now >= self.review_at {
            self.limits.retain(|it| now < it.until);
            self.limits.sort_unstable_by_key(|it| it.ration);
            let by_assessors = self.set_by(self.needed.assessors, |it| it.assessors);
            let by_clerks = self.set_by(self.needed.clerks, |it| it.clerks && now < self.late_until);
            self.set = by_assessors.into_iter().chain(by_clerks).reduce(f32::min);
            self.review_at = self.limits.iter().map(|it| it.until).min().unwrap_or(Instant::NEVER);
        }
        self.ration = match (self.ration, self.set) {
            (Some(before), Some(set)) => Some(follow(before, set, passed, now < self.short_until)),
            // To drop a ration that still holds orders back would bring the overload back at once.
            (Some(before), None) if !debt.is_zero() => {
                let rise = if now < self.near_limit_until { RISE_NEAR_LIMIT.0 } else { MOST_RISE[1] };
                Some(before * (1.0 + rise * passed.as_secs_f32()))
            }
            (_, set) => set,
        };
    }

    /// The ration of the slowest of a panel, if as many as are `needed` give one.
    fn set_by(&self, needed: usize, is_seated: impl Fn(Panels<bool>) -> bool) -> Option<f32> {
        let rations: Vec<_> =
            self.limits.iter().filter(|it| is_seated(it.seats)).map(|it| it.ration).collect();
        rations.get(..needed).and_then(mean_of_slowest)
    }
}

fn follow(before: f32, set: f32, passed: Duration, is_short: bool) -> f32 {
    let is_small = before < (cost::of_batch(0) * MOST_BELOW_IF_SHORT.1).as_micros() as f32;
    let least = if is_short && is_small { MOST_BELOW_IF_SHORT.0 } else { MOST_BELOW };
    let [gentle, quick] = MOST_RISE;
    let rise = (gentle * (set / before - 1.0)).clamp(gentle, quick);
    let smoothed = set + (before - set) * (-passed.div_duration_f32(FOLLOWS_IN)).exp();
    smoothed.min(before * (1.0 + rise * passed.as_secs_f32())).clamp(set * least, set * MOST_ABOVE)
}

/// At a ration that a third of the venue can just take, the rest of that `third` would fall behind without end. So
/// they all count, once there is a ration anyway. The 15% that may lie can take under a quarter off it by that.
fn mean_of_slowest(third: &[Ration]) -> Option<f32> {
    let least = (third.last()?.0 as f32 * LEAST_PART).max(1.0);
    Some(third.iter().map(|Ration(it)| least.max(*it as f32)).sum::<f32>() / third.len() as f32)
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;
    use std::ops::Range;

    use evencast_types::{Member, PublicKey, Roster, Rules};

    use super::*;
    use crate::admission::assessors::assessors_of;

    const BATCH: Duration = cost::of_batch(0);

    /// Of 48 assessors, so many allow no batches at all, and then so many allow 100 a second.
    fn rationed(crying: u16, limiting: u16) -> Throttle {
        let mut throttle = Throttle::default();
        for id in 0..crying + limiting {
            let batches = if id < crying { 0 } else { 100 };
            let (from, sizes) = (
                (NodeId(id), Panels { assessors: true, clerks: false }),
                Panels { assessors: 48, clerks: 31 }.needed(49),
            );
            throttle.handle_ration(Instant::ZERO, from, Ration(batches * BATCH.as_micros() as u32), sizes);
        }
        throttle
    }

    /// How many batches get a turn at once, of one in each millisecond.
    fn taken(throttle: &mut Throttle, span_ms: Range<u64>) -> usize {
        let has_turn = |&ms: &u64| {
            let now = Instant::from_nanos(ms * 1_000_000);
            (throttle.turn(now, Duration::ZERO) == Some(now)).then(|| throttle.charge(now, BATCH)).is_some()
        };
        span_ms.filter(has_turn).count()
    }

    #[test]
    fn it_takes_more_than_a_third_of_the_assessors_to_set_a_ration_and_their_word_expires() {
        let taken = |limiting, from_ms| taken(&mut rationed(0, limiting), from_ms..from_ms + 1000);
        assert_eq!([taken(16, 0), taken(17, 0), taken(48, 0), taken(48, 2000)], [1000, 106, 106, 1000]);
    }

    /// Whether so many `slow` clerks hold this node back.
    fn is_held_back(slow: u16, assessors: bool, sizes: Panels<usize>, confirmed_after_ms: u64) -> bool {
        let (mut throttle, seats) = (Throttle::default(), Panels { assessors, clerks: true });
        (0..8).any(|second| {
            let (now, ms) = (Instant::ZERO + Duration::from_secs(second), 1000 * second);
            throttle.handle_progress(now, Sequence(ms), Sequence(ms) - confirmed_after_ms);
            for id in 0..slow {
                throttle.handle_ration(now, (NodeId(id), seats), Ration(BATCH.as_micros() as u32), sizes);
            }
            taken(&mut throttle, ms..ms + 1000) < 1000
        })
    }

    #[test]
    fn two_slow_members_of_six_set_no_ration_however_late_confirmations_are() {
        let sizes = Panels { assessors: 5, clerks: 6 }.needed(6);
        assert!(!is_held_back(2, true, sizes, 4000) && is_held_back(3, true, sizes, 900));
    }

    #[test]
    fn a_slow_third_of_a_large_venue_rations_no_publisher_and_two_thirds_ration_all() {
        for members in [60, 150, 600] {
            let member = |id: u16| {
                let (name, address) = (id.to_string(), SocketAddrV4::new([192, 0, 2, 1].into(), 1000 + id));
                let keys = vec![PublicKey(std::array::from_fn(|at| id.to_le_bytes()[at % 2]))];
                Member { id: NodeId(id), name, keys, address, gateway: None }
            };
            let all = (0..members).map(member).collect();
            let roster = Roster::new("test".into(), [0; 32], Rules::default(), all, Vec::new()).unwrap();
            let rationed = |thirds| {
                let is_rationed = |&&publisher: &&NodeId| {
                    let assessors = assessors_of(&roster, publisher);
                    let slow = assessors.iter().filter(|it| it.0 % 3 < thirds).count() as u16;
                    let needed = Panels { assessors: assessors.len(), clerks: 31 }.needed(members.into());
                    let (mut throttle, seats) =
                        (Throttle::default(), Panels { assessors: true, clerks: false });
                    for id in 0..slow {
                        throttle.handle_ration(Instant::ZERO, (NodeId(id), seats), Ration(1), needed);
                    }
                    taken(&mut throttle, 0..10) < 10
                };
                roster.ids().iter().filter(is_rationed).count() as u16
            };
            assert_eq!([1, 2].map(rationed), [0, members]);
        }
    }

    #[test]
    fn over_a_third_of_the_clerks_set_a_ration_only_while_confirmations_are_late() {
        let is_held_back =
            |slow, ms| is_held_back(slow, false, Panels { assessors: 128, clerks: 31 }.needed(4000), ms);
        assert!(is_held_back(11, 4000) && !is_held_back(11, 900) && !is_held_back(10, 4000));
    }

    #[test]
    fn liars_take_under_a_quarter_off_a_ration_that_others_set() {
        assert_eq!(taken(&mut rationed(7, 0), 0..1000), 1000);
        assert!((80..90).contains(&taken(&mut rationed(7, 41), 0..1000)));
    }

    #[test]
    fn a_ration_that_still_binds_is_lifted_by_degrees() {
        let throttle = &mut rationed(0, 48);
        let seconds = [0, 1, 2, 3, 4, 5].map(|it| taken(throttle, 1000 * it..1000 * it + 1000));
        assert!((160..180).contains(&seconds[2]) && seconds[5] == 1000, "{seconds:?}");
    }

    #[test]
    fn only_a_node_that_has_had_to_refuse_forgoes_some_of_its_ration_for_being_behind() {
        let (throttle, lag) = (&mut rationed(0, 48), 2 * MOST_LAG);
        throttle.charge(Instant::ZERO, BURST + 7 * BATCH);
        assert!(throttle.turn(Instant::ZERO, lag).is_some());
        throttle.charge(Instant::ZERO, 7 * BATCH);
        assert!(throttle.turn(Instant::ZERO, lag).is_none());
        let later = Instant::ZERO + Duration::from_millis(70);
        assert!(throttle.turn(later, Duration::ZERO).is_some() && throttle.turn(later, lag).is_none());
    }
}
