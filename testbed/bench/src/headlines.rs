//! One line for each run of `bench node`, which it prints last.

use std::fmt;

use evencast_measure::Quantiles;

use crate::{Figures, Role};

pub struct Headlines<'a>(pub &'a [Figures]);

fn pair(figures: [Option<f64>; 2], digits: usize) -> String {
    figures.map(|it| it.map_or("never".into(), |it| format!("{it:.digits$}"))).join(" / ")
}

fn usual_and_slow(us: &Quantiles) -> String {
    pair([us.p50, us.p99], 0)
}

impl fmt::Display for Headlines<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Pairs are p50 / p99.")?;
        for it in self.0 {
            let (own, hostility) =
                (&it.hand_over_us, it.hostile.map(|it| format!(", {it:?}")).unwrap_or_default());
            let peak = Some(it.calms_and_bursts[1].orders_per_s).filter(|&it| it > 0.0);
            let peak = peak.map(|it| format!(" ({it:.0} in bursts)")).unwrap_or_default();
            write!(f, "{}{hostility} at {}/s{peak}: {:.2} cores", it.role.name(), it.rate, it.cores)?;
            write!(f, ", {:.1} MB/s to disk, hand-over {} us", it.disk_mb_s, usual_and_slow(own))?;
            if let Some(floors) = &it.floors {
                let floor = &floors[usize::from(it.role == Role::Spinning)].hand_over_us;
                let times =
                    [(own.p50, floor.p50), (own.p99, floor.p99)].map(|(own, floor)| Some(own? / floor?));
                write!(f, ", {} times the forwarder's {} us", pair(times, 2), usual_and_slow(floor))?;
            }
            if it.role == Role::Busiest {
                let error = usual_and_slow(&it.bursts.departure_error_us);
                write!(f, ", {:.2} Gbit/s out, copies {error} us late", it.mbit_s_out / 1e3)?;
                let head_start = usual_and_slow(&it.bursts.head_start_us);
                write!(
                    f,
                    ", head start {head_start} us, {:.2}% of bursts put off",
                    it.bursts.put_off_percent
                )?;
            }
            writeln!(f, "{}", if it.is_correct() { "" } else { ", NOT CORRECT" })?;
        }
        for climb in self.0.chunk_by(|a, b| a.role == b.role && a.rate < b.rate).filter(|it| it.len() > 1) {
            let most = climb.iter().filter(|it| it.keeps_up()).map(|it| it.rate).max().unwrap_or(0);
            writeln!(f, "{} hands over at most {most} orders/s within 5 ms at p99", climb[0].role.name())?;
        }
        Ok(())
    }
}
