//! How long a sending thread sleeps, so that it wakes once and spins little.
//!
//! A sleep ends late, by a time that grows with its length but varies little: about 20 us after a short one on a virtual
//! machine, and 70 after milliseconds. See journal/sending-cheaply.md.

use std::time::Duration;

use evencast_sys::host::clock;
use evencast_types::Instant;

/// Sleeps are told apart by doublings of their length, from this one on.
const SHORTEST_NS: u64 = 64_000;
const CLASSES: usize = 8;
/// A lead falls by this after a sleep that it has covered, and rises by three times as much after another.
const STEP: Duration = Duration::from_nanos(500);
/// The timer's clock is steady while it keeps within one part in this many of the raw one.
const STEADY_PARTS: u32 = 2000;
/// A shorter sleep cannot show that, and what a longer one has shown is believed for the second time.
const TELLING: Duration = Duration::from_micros(500);
const BELIEVED_FOR: Duration = Duration::from_millis(200);

pub struct Alarm {
    /// By class: how late three sleeps in four have ended at most.
    leads: [Duration; CLASSES],
    most_lead: Duration,
    steady_until: Instant,
}

impl Alarm {
    /// `spin` is the lead before anything has been learnt.
    pub fn new(spin: Duration) -> Self {
        Self { leads: [spin; CLASSES], most_lead: spin * 3 / 2, steady_until: Instant::ZERO }
    }

    /// How much sooner to ask to be woken, in order to be running after `left`.
    pub fn lead(&self, left: Duration) -> Duration {
        self.leads[class(left)]
    }

    /// Sleeps until `wake` at the latest, unless the thread is unparked.
    pub fn sleep_until(&mut self, wake: Instant) {
        if wake == Instant::NEVER {
            return std::thread::park();
        }
        let (began, by_timer) = (clock::mono(), std::time::Instant::now());
        let asked = self.nap(began, wake - began);
        std::thread::park_timeout(asked);
        let (now, by_timer) = (clock::mono(), by_timer.elapsed());
        self.handle_sleep(now, asked, (now - began, by_timer));
    }

    /// While a time daemon may be slewing the timer's clock, a long wait is taken in steps.
    fn nap(&self, now: Instant, left: Duration) -> Duration {
        if now < self.steady_until { left - left / STEADY_PARTS } else { clock::nap(left) }
    }

    fn handle_sleep(&mut self, now: Instant, asked: Duration, (slept, by_timer): (Duration, Duration)) {
        if slept >= TELLING {
            let is_steady = slept.abs_diff(by_timer) <= slept / STEADY_PARTS;
            self.steady_until = if is_steady { now + BELIEVED_FOR } else { Instant::ZERO };
        }
        if let Some(late) = by_timer.checked_sub(asked) {
            let lead = &mut self.leads[class(asked)];
            *lead =
                if late > *lead { self.most_lead.min(*lead + 3 * STEP) } else { lead.saturating_sub(STEP) };
        }
    }
}

fn class(sleep: Duration) -> usize {
    ((sleep.as_nanos() as u64 / SHORTEST_NS).max(1).ilog2() as usize).min(CLASSES - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn us(micros: u64) -> Duration {
        Duration::from_micros(micros)
    }

    #[test]
    fn leads_follow_the_usual_lateness_of_each_length_and_not_the_stalls() {
        let mut alarm = Alarm::new(us(60));
        for turn in 0..1000 {
            for (asked, late) in [(us(100), us(20)), (us(3000), us(70)), (us(50_000), us(900))] {
                let slept = asked + if turn % 10 == 0 { us(5000) } else { late };
                alarm.handle_sleep(Instant::ZERO, asked, (slept, slept));
            }
        }
        let leads = [100, 3000, 50_000].map(|it| alarm.lead(us(it)).as_micros());
        assert!(leads.iter().zip([20, 70, 90]).all(|(lead, late)| lead.abs_diff(late) <= 2), "{leads:?}");
    }

    #[test]
    fn a_wait_is_one_sleep_only_while_the_timer_has_lately_kept_time() {
        let (mut alarm, left) = (Alarm::new(us(60)), us(8000));
        let mut nap_after = |by_timer, since| {
            alarm.handle_sleep(Instant::ZERO, us(1000), (us(1030), by_timer));
            alarm.nap(Instant::ZERO + since, left)
        };
        let naps =
            [(us(1030), us(0)), (us(1030), BELIEVED_FOR), (us(1020), us(0))].map(|it| nap_after(it.0, it.1));
        assert_eq!(naps, [us(7996), us(7000), us(7000)]);
    }
}
