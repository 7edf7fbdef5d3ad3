//! Keeps a route that flaps from passing for one with branches, at a router that is timed by errors.
//!
//! Its probes keep to one flow, but some routers send each error back by another branch. A long calm shows that this one
//! does not, so for a while a large step in the round trip is a change of route.

use evencast_types::LATE_AFTER;

use crate::Micros;
use crate::gauge::{Gauge, Shift};

/// Replies that each take one of two branches are all alike this often once in 30,000 times.
const CALM: u8 = 16;
/// A calm counts until the round trip has changed this often, since the route may truly have gained a branch.
const LASTS: u8 = 12;
/// So many slow replies alike then make a rise.
const TO_RISE: u8 = 5;

#[derive(Default)]
pub(super) struct Steadiness {
    latest: Micros,
    alike: u8,
    left: u8,
    /// The latest reply may be part of a rise.
    pub is_rising: bool,
}

impl Steadiness {
    /// Takes in a sample. `None` leaves it to the gauge.
    pub fn sample(&mut self, rtt: Micros, gauge: &mut Gauge) -> Option<Shift> {
        let is_alike = (rtt - std::mem::replace(&mut self.latest, rtt)).abs() <= Micros::NOISE;
        self.alike = if is_alike { self.alike.saturating_add(1) } else { 1 };
        self.left = if self.alike >= CALM { LASTS } else { self.left.saturating_sub((!is_alike).into()) };
        let is_step = self.left > 0 && !gauge.is_uneven() && (rtt - gauge.floor).abs().one_way() > LATE_AFTER;
        self.is_rising = is_step && rtt > gauge.floor && self.alike < TO_RISE;
        if !is_step || self.is_rising {
            return is_step.then_some(Shift::Suspected);
        }
        let old = std::mem::replace(gauge, Gauge::new(rtt));
        gauge.learn_from(&old);
        Some(Shift::From(old.floor))
    }
}
