use std::fmt::Write;

use anyhow::ensure;
use evencast_netmodel::Network;
use evencast_world::RttMatrix;

const WORST_SHOWN: usize = 5;

/// From the model's round trip and the measured one.
type Error = fn(f64, f64) -> f64;

pub fn describe(matrix: &RttMatrix, network: &Network) -> anyhow::Result<String> {
    let mut pairs = matrix.against(network);
    ensure!(!pairs.is_empty(), "the matrix measures no two cities of the built-in map");
    let mut text = format!("{} pairs of cities are in both\n\n", pairs.len());
    writeln!(text, "{:<24}{:>9}{:>9}{:>9}{:>9}", "model less measured", "p10", "p50", "p90", "p99")?;
    let rows: [(&str, Error); 4] = [
        ("error, ms", |model, measured| model - measured),
        ("error, %", |model, measured| 100.0 * (model / measured - 1.0)),
        ("size of error, ms", |model, measured| (model - measured).abs()),
        ("size of error, %", |model, measured| 100.0 * (model / measured - 1.0).abs()),
    ];
    for (name, error) in rows {
        let mut errors: Vec<_> = pairs.iter().map(|pair| error(pair.model_ms, pair.measured_ms)).collect();
        errors.sort_by(f64::total_cmp);
        write!(text, "{name:<24}")?;
        for percent in [10, 50, 90, 99] {
            write!(text, "{:>9.1}", errors[(errors.len() * percent).div_ceil(100) - 1])?;
        }
        writeln!(text)?;
    }
    writeln!(text, "\npaths over 10% asymmetric: {:.1}%", 100.0 * asymmetric_share(network))?;
    writeln!(text, "\nfurthest out:")?;
    pairs.sort_by_key(|pair| -(pair.model_ms - pair.measured_ms).abs() as i64);
    for pair in pairs.iter().take(WORST_SHOWN) {
        let [a, b] = pair.cities;
        writeln!(text, "  {a} to {b}: {:.0} ms, measured {:.0} ms", pair.model_ms, pair.measured_ms)?;
    }
    Ok(text)
}

/// Of the paths between hosts, those whose delay is over a tenth away from half the round trip.
fn asymmetric_share(network: &Network) -> f64 {
    let pairs =
        network.host_ids().flat_map(|a| network.host_ids().filter(move |&b| a < b).map(move |b| (a, b)));
    let is_asymmetric = |&(a, b): &_| {
        let (out_ns, back_ns) = (network.one_way_ns(a, b), network.one_way_ns(b, a));
        10 * out_ns.abs_diff(back_ns) > out_ns + back_ns
    };
    pairs.clone().filter(is_asymmetric).count() as f64 / pairs.count() as f64
}
