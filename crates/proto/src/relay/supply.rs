//! A receiver's side: what it does when a publisher's relays leave it short of shards.
//!
//! It asks its group for their spares, which takes one round trip inside a city. If that costs it more
//! than a trifle, it asks the publisher to bypass the relays, and it never goes back to them. Relays that have
//! starved it could do so again for each other publisher, so it also asks those to insure it.

use std::collections::VecDeque;
use std::time::Duration;

use evencast_types::{Instant, NodeId, Sequence};
use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::relay::locality::{LONGEST_REACH, METRO_RTT};
use crate::relay::spares::NEED_LIFE;
use crate::wire::{Frame, MAX_GROUP};

/// Each body forgives this much waiting, so this is the most harm that relays can keep up.
const FORGIVEN: Duration = Duration::from_micros(50);
/// Twice what spares take to reach an outlying site.
const DEBT_TO_BYPASS: Duration = Duration::from_millis(15);
/// A body that needed a spare came on time, but with under half of a group serving the next may not.
/// The debt rises once one body in twenty needs one.
const SPARE_DEBT: Duration = FORGIVEN.saturating_mul(20);
/// That debt counts for each relay that was lacking from a third, up to this many. So relays that strike too
/// briefly to make this node late are left all the same, after two bodies.
const MOST_SHORTFALL: u32 = 8;
/// Asking a whole group is work, which a publisher could otherwise cause without end.
const ASKING_DEBT: Duration = Duration::from_millis(1);
/// One renewal may be lost.
const RENEW_AFTER: Duration = Duration::from_millis(NEED_LIFE.as_millis() as u64 * 2 / 5);
/// A request may be lost, and a group may change.
const REPEAT_AFTER: Duration = Duration::from_millis(50);

/// How a body stood when its key came.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Body {
    Whole,
    /// With how far the relays fell short of a third of them serving.
    WholeBySpares(u32),
    Short,
}

/// How one publisher's relays have served this node.
#[derive(Default)]
struct Supply {
    debt: Duration,
    /// The end of the oldest batch that waits for its body, and when its key came.
    waiting: Option<(Sequence, Instant)>,
    asked_for_spares: Option<Instant>,
    asked_for_bypass: Option<Instant>,
    asked_for_insurance: Option<Instant>,
}

/// What to ask for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Requests {
    pub spares: bool,
    pub bypass: bool,
}

#[derive(Default)]
pub(crate) struct Supplies {
    by_publisher: FxHashMap<NodeId, Supply>,
    /// Each wait, the oldest first. Those that have ended are dropped when they would be overdue.
    waits: VecDeque<(Instant, NodeId)>,
    /// Some publisher's relays have failed this node.
    pub was_starved: bool,
}

impl Supplies {
    pub fn is_bypassed(&self, publisher: NodeId) -> bool {
        self.by_publisher.get(&publisher).is_some_and(|supply| supply.asked_for_bypass.is_some())
    }

    pub fn handle_key(&mut self, now: Instant, publisher: NodeId, end: Sequence, body: Body) -> Requests {
        let supply = self.by_publisher.entry(publisher).or_default();
        match body {
            Body::WholeBySpares(shortfall) => supply.debt += SPARE_DEBT * shortfall.clamp(1, MOST_SHORTFALL),
            Body::Short if supply.waiting.is_none() => {
                supply.waiting = Some((end, now));
                self.waits.push_back((now, publisher));
            }
            Body::Whole | Body::Short => {}
        }
        let bypass = supply.asks_for_bypass(now);
        supply.debt = supply.debt.saturating_sub(FORGIVEN);
        let asks_after = if body == Body::Short { REPEAT_AFTER } else { RENEW_AFTER };
        let spares = body != Body::Whole
            && supply.asked_for_bypass.is_none()
            && supply.asked_for_spares.is_none_or(|asked| now - asked >= asks_after);
        if spares {
            (supply.debt, supply.asked_for_spares) = (supply.debt + ASKING_DEBT, Some(now));
        }
        Requests { spares, bypass }
    }

    /// Whether to ask `publisher`, whose key has just come, for insurance. A request may be lost, so it is repeated.
    pub fn asks_for_insurance(&mut self, now: Instant, publisher: NodeId) -> bool {
        self.was_starved && {
            let asked = &mut self.by_publisher.entry(publisher).or_default().asked_for_insurance;
            asked.take_if(|asked| now - *asked >= RENEW_AFTER);
            asked.is_none() && asked.replace(now).is_none()
        }
    }

    /// Shards have completed the batch up to `end`, after its key.
    pub fn handle_late_body(&mut self, now: Instant, publisher: NodeId, end: Sequence) {
        let Some(supply) = self.by_publisher.get_mut(&publisher) else { return };
        if let Some((_, since)) = supply.waiting.take_if(|&mut (oldest, _)| oldest == end) {
            supply.debt += now - since;
        }
    }

    pub fn timeout(&self) -> Instant {
        self.waits.front().map_or(Instant::NEVER, |&(since, _)| since + DEBT_TO_BYPASS)
    }

    /// A publisher whose body is overdue, and who is to be asked for a bypass.
    pub fn poll_overdue(&mut self, now: Instant) -> Option<NodeId> {
        loop {
            let (since, publisher) = self.waits.pop_front_if(|(since, _)| now >= *since + DEBT_TO_BYPASS)?;
            let supply = self.by_publisher.get_mut(&publisher).expect("a wait has its supply");
            if supply.waiting.take_if(|(_, began)| *began == since).is_some() {
                supply.debt += DEBT_TO_BYPASS;
                if supply.asks_for_bypass(now) {
                    return Some(publisher);
                }
            }
        }
    }
}

impl Supply {
    fn asks_for_bypass(&mut self, now: Instant) -> bool {
        let asks = self.debt >= DEBT_TO_BYPASS
            && self.asked_for_bypass.is_none_or(|asked| now - asked >= REPEAT_AFTER);
        if asks {
            (self.debt, self.asked_for_bypass) = (Duration::ZERO, Some(now));
        }
        asks
    }
}

/// Asks `group` for its spares. A peer that this publisher has yet to draw knows no group, and asks those near it.
pub(crate) fn ask_for_spares(context: &mut Context, publisher: NodeId, group: Option<&[NodeId]>) {
    let asked: Vec<_> = group.map_or_else(|| near_peers(context), <[NodeId]>::to_vec);
    context.send_to_all(asked, &Frame::Need { publisher });
}

/// Enough to hold the whole group, even in a metro of eight groups.
fn near_peers(context: &mut Context) -> Vec<NodeId> {
    let is_near = |id: &NodeId| context.is_up(*id) && context.rtt(*id) <= 2 * LONGEST_REACH + METRO_RTT;
    let near: Vec<_> = context.roster.ids().iter().copied().filter(is_near).collect();
    near.choose_multiple(&mut context.rng, 8 * MAX_GROUP).copied().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const EVERY: Duration = Duration::from_millis(3);

    /// The number of the first of 10,000 bodies at which a bypass is asked for.
    fn bypass_at(fate: impl Fn(u32) -> (Body, Option<Duration>)) -> Option<u32> {
        let (mut supply, publisher) = (Supplies::default(), NodeId(0));
        (0..10_000).find(|&count| {
            let (now, (body, late_by)) = (Instant::ZERO + EVERY * count, fate(count));
            let requests = supply.handle_key(now, publisher, Sequence(count.into()), body);
            late_by.inspect(|&wait| supply.handle_late_body(now + wait, publisher, Sequence(count.into())));
            requests.bypass || supply.poll_overdue(now).is_some()
        })
    }

    #[test]
    fn one_body_that_never_comes_ends_relaying() {
        assert_eq!(bypass_at(|count| (if count == 7 { Body::Short } else { Body::Whole }, None)), Some(12));
    }

    #[test]
    fn late_bodies_are_borne_only_while_they_cost_a_trifle() {
        let one_in = |every: u32| {
            move |count: u32| match count % every {
                0 => (Body::Short, Some(Duration::from_millis(2))),
                _ => (Body::Whole, None),
            }
        };
        assert_eq!(bypass_at(one_in(70)), None);
        assert!(bypass_at(one_in(30)).is_some());
    }

    #[test]
    fn a_group_that_lives_on_its_spares_is_left_before_it_fails() {
        let one_in = |every: u32| {
            move |count: u32| {
                ([Body::WholeBySpares(0), Body::Whole][usize::from(!count.is_multiple_of(every))], None)
            }
        };
        assert_eq!(bypass_at(one_in(30)), None);
        assert!(bypass_at(one_in(2)).is_some_and(|count| count < 50));
    }

    #[test]
    fn a_group_that_nearly_all_withholds_is_left_after_two_bodies_but_not_after_one() {
        let struck =
            |bodies| move |count| ([Body::Whole, Body::WholeBySpares(70)][usize::from(count < bodies)], None);
        assert_eq!([1, 2].map(|bodies| bypass_at(struck(bodies))), [None, Some(1)]);
    }
}
