//! The program that runs on each of the lab's hosts: the production daemon, with the estimator that the
//! script names, and with a colluder's conduct if the host has one.

use std::io::BufRead;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use anyhow::Context;
use evencast_baselines::EstimatorKind;
use evencast_node::{EstimatorSetup, Parts};
use evencast_proto::{Burst, BurstId, Production};
use evencast_sys::host::Signals;
use evencast_types::NodeId;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::files::Files;
use crate::script::Script;

/// What every host's time source says of it. The lab has none, but keeps the clocks itself.
const CLOCK_ERROR: Duration = Duration::from_micros(400);

/// Each node keeps a table for each key, and one machine has room for this many.
const MOST_KEY_TABLES: usize = 1 << 18;

/// What the lab tells a host's program, one to a line of its standard input.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Cue {
    /// What the timeline has last said, if anything.
    pub attacking: Option<bool>,
    /// How far the host's wall clock has been stepped in all.
    pub wall_step_ns: i64,
    pub disk_full: bool,
    /// It is a lender's host, and sends no borrower's share. This never changes.
    pub withholds: bool,
}

/// The whole of `evencast lab host`. Only a colluder forms the coalition, which takes a while in a large venue.
pub fn run_host(directory: &Path, node: NodeId, colludes: bool) -> anyhow::Result<()> {
    evencast_node::init_logging()?;
    let files = Files::new(directory.to_owned());
    let script: Script = serde_json::from_slice(&std::fs::read(files.script())?)?;
    let coalition =
        if colludes { evencast_colluders::coalition(&script.options, script.variant)? } else { None };
    let kind: EstimatorKind = script.options.estimator.to_string().parse()?;

    let wall_step_ns = Arc::new(AtomicI64::new(0));
    let (step, conspirators) = (wall_step_ns.clone(), coalition.clone());
    let obey_next = move || -> anyhow::Result<Cue> {
        let line = std::io::stdin().lock().lines().next().context("the lab has gone")??;
        let cue: Cue = serde_json::from_str(&line)?;
        step.store(cue.wall_step_ns, Ordering::Relaxed);
        if let Some((coalition, attacking)) = conspirators.as_ref().zip(cue.attacking) {
            coalition.set_active(attacking);
        }
        evencast_netns::fail_file_writes(cue.disk_full)?;
        Ok(cue)
    };
    let withhold = |burst: &mut Burst<Production>| burst.departures.retain(|_| burst.id != BurstId::SHARES);
    let on_burst = obey_next()?.withholds.then(|| Box::new(withhold) as _);

    let clock_error = script.options.clock_error.map_or(CLOCK_ERROR, |ms| Duration::from_secs_f64(ms / 1e3));
    let kept = Parts {
        wall_step_ns: Some(wall_step_ns),
        clock_error: Some(clock_error),
        on_burst,
        dice: Some(StdRng::seed_from_u64(script.options.seed ^ u64::from(node.0) << 48).random()),
        ..Parts::production()
    };
    if files.post_config(node).exists() {
        // The thread must inherit that these are blocked, or it would take the daemon's signals.
        let _signals = Signals::catch()?;
        std::thread::spawn(move || while obey_next().is_ok() {});
        return evencast_node::post::run(&files.post_config(node), kept);
    }

    let conduct = coalition.as_ref().and_then(|coalition| coalition.conduct(node));
    let anchors = kept.estimator;
    let estimator = Box::new(move |setup: EstimatorSetup| {
        // By now the daemon has blocked the signals that it waits for, and this thread inherits that.
        std::thread::spawn(move || while obey_next().is_ok() {});
        let estimator = match kind {
            EstimatorKind::Anchor => anchors(setup),
            baseline => baseline.build(setup.me, setup.roster, setup.seed, setup.now, setup.saved.as_deref()),
        };
        match coalition {
            Some(coalition) => coalition.estimator(node, estimator),
            None => estimator,
        }
    });
    let prepares_keys =
        script.options.nodes.pow(2) / usize::from(script.options.districts) <= MOST_KEY_TABLES;
    let parts = Parts { estimator, conduct, is_tapped: true, prepares_keys, founds: true, ..kept };
    evencast_node::run(&files.config(node), parts)
}
