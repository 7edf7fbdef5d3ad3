//! A report in a few lines of text.

use std::fmt::{self, Display, Formatter};

use crate::quantiles::Quantiles;
use crate::report::{Report, Slice};

/// Microseconds in the unit that reads best. `None` is infinite.
pub struct Micros(pub Option<f64>);

impl Display for Micros {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.pad(&match self.0 {
            None => "infinite".into(),
            Some(us) if us.abs() < 2000.0 => format!("{:.0} us", us.round() + 0.0),
            Some(us) if us.abs() < 2e6 => format!("{:.1} ms", us / 1e3),
            Some(us) => format!("{:.1} s", us / 1e6),
        })
    }
}

fn row(f: &mut Formatter<'_>, name: &str, figures: &Quantiles) -> fmt::Result {
    if figures.count == 0 {
        return Ok(());
    }
    write!(f, "{name:<22}")?;
    for figure in [figures.p50, figures.p90, figures.p99, figures.p999, figures.max] {
        write!(f, "{:>10}", Micros(figure))?;
    }
    writeln!(f)
}

fn us(figure: f64) -> Micros {
    Micros(Some(figure))
}

impl Report {
    fn write_table(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<22}{:>10}{:>10}{:>10}{:>10}{:>10}", "", "p50", "p90", "p99", "p99.9", "max")?;
        row(f, "head start", &self.head_start_us)?;
        row(f, "  early side", &self.early_side_us)?;
        row(f, "  late side", &self.late_side_us)?;
        if self.settled_head_start_us != self.head_start_us {
            row(f, "  1 s into each queue", &self.settled_head_start_us)?;
        }
        if self.unqueued_head_start_us != self.head_start_us {
            row(f, "  but for queued peers", &self.unqueued_head_start_us)?;
        }
        for phase in &self.phases {
            row(f, &format!("  {}", phase.name.escape_debug()), &phase.head_start_us)?;
        }
        row(f, "hand-over", &self.hand_over_us.unwrap_or_default())?;
        for phase in &self.phases {
            row(f, &format!("  {}", phase.name.escape_debug()), &phase.hand_over_us.unwrap_or_default())?;
        }
        row(f, "floor", &self.floor_us)?;
        row(f, "added delay", &self.added_delay_us)?;
        row(f, "  over own reach", &self.own_added_delay_us)?;
        if self.unqueued_added_delay_us != self.added_delay_us {
            row(f, "  but for queues", &self.unqueued_added_delay_us)?;
        }
        if let Some(posts) = &self.posts {
            row(f, &format!("through {} posts", posts.hosts), &posts.head_start_us)?;
            row(f, "  early side", &posts.early_side_us)?;
            row(f, "  late side", &posts.late_side_us)?;
            for phase in &posts.phases {
                row(f, &format!("  {}", phase.name.escape_debug()), &phase.head_start_us)?;
            }
            row(f, "  ideal fleet", &posts.floor_us)?;
            row(f, "  added delay", &posts.added_delay_us)?;
        }
        row(f, "age at the trader", &self.age_us.unwrap_or_default())?;
        for phase in &self.phases {
            row(f, &format!("  {}", phase.name.escape_debug()), &phase.age_us.unwrap_or_default())?;
        }
        row(f, "size lead", &self.size_lead_us)?;
        row(f, "repair", &self.repair_us)?;
        row(f, "last orders' spread", &self.interrupted_head_start_us)?;
        if let Some(error) = &self.estimate_error {
            row(f, "estimate too high", &error.all.too_high_us)?;
            row(f, "estimate too low", &error.all.too_low_us)?;
        }
        Ok(())
    }

    fn write_timely(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "timely: {:.1}% of the orders offered", 100.0 * self.timely_share)?;
        self.phases.iter().try_for_each(|Slice { name, orders, refused, timely_share, .. }| {
            let (name, percent) = (name.escape_debug(), 100.0 * timely_share);
            writeln!(f, "  {name}: {percent:.1}% timely; {orders} taken, {refused} refused")
        })
    }

    fn write_twins(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (name, twin) in [("gain from lying", &self.twin), ("noise", &self.noise)] {
            let Some(twin) = twin else { continue };
            let [best, coalition, pair, harm] =
                [twin.best_colluder_us, twin.coalition_us, twin.best_pair_us, twin.harm_us].map(us);
            writeln!(
                f,
                "{name}: best colluder {best}, coalition {coalition}, best pair in 10 s {pair}; harm {harm}"
            )?;
        }
        let Some(posts) = &self.posts else { return Ok(()) };
        write!(f, "through posts: {} orders", posts.orders)?;
        if let Some(lead_us) = posts.best_seat_us {
            write!(f, "; the best seat leads by {}", us(lead_us))?;
        }
        if let Some((gain, harm_us)) = posts.gain_us.zip(posts.harm_us) {
            let [best, coalition, harm] = [gain.best_colluder, gain.coalition, harm_us].map(us);
            write!(f, "; gain of the best colluder {best}, of the coalition {coalition}; harm {harm}")?;
        }
        writeln!(f)
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { driver, nodes, colluders, orders, seconds, refused, deliveries, .. } = self;
        writeln!(
            f,
            "{driver}: {nodes} nodes ({colluders} colluding), {orders} honest orders in {seconds} s\n"
        )?;
        self.write_table(f)?;
        writeln!(
            f,
            "\ndeliveries: {} expected, {} missing, {} duplicate, {} wrong; {refused} orders refused",
            deliveries.expected, deliveries.missing, deliveries.duplicate, deliveries.wrong
        )?;
        self.write_timely(f)?;
        writeln!(f, "bias beyond the access link: at most {}", us(self.bias_us.beyond_access))?;
        let probes = &self.probes_per_s;
        writeln!(
            f,
            "probes a second: {:.1} from the average node, at most {} from one and {} at one router",
            probes.node_mean, probes.node_max, probes.router_max
        )?;
        self.write_twins(f)?;
        if !self.counts {
            writeln!(
                f,
                "These figures do not count: that takes under 0.1% refused and at most 15 ms of added delay at p99 \
                 (30 ms through posts)."
            )?;
        }
        self.notes.iter().try_for_each(|note| writeln!(f, "note: {note}"))
    }
}
