//! The program that runs on each of the lab's hosts: the production daemon, with the estimator that the
//! script names, and with a colluder's conduct if the host has one.

use std::io::BufRead;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use anyhow::Context;
use evencast_baselines::EstimatorKind;
use evencast_config::NodeConfig;
use evencast_node::{EstimatorSetup, Parts};
use evencast_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::files::Files;
use crate::script::Script;

/// What the lab tells a host's program, one to a line of its standard input.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Cue {
    /// What the timeline has last said, if anything.
    pub attacking: Option<bool>,
    /// How far the host's wall clock has been stepped in all.
    pub wall_step_ns: i64,
    pub disk_full: bool,
}

/// The whole of `evencast lab host`. Only a colluder builds the cast, which takes a while in a large venue.
pub fn run_host(directory: &Path, node: NodeId, colludes: bool) -> anyhow::Result<()> {
    evencast_node::init_logging()?;
    let files = Files::new(directory.to_owned());
    let script: Script = serde_json::from_slice(&std::fs::read(files.script())?)?;
    let coalition = if colludes { script.cast()?.coalition } else { None };
    let kind: EstimatorKind = script.options.estimator.to_string().parse()?;

    let wall_step_ns = Arc::new(AtomicI64::new(0));
    let (step, conspirators) = (wall_step_ns.clone(), coalition.clone());
    let obey_next = move || -> anyhow::Result<()> {
        let line = std::io::stdin().lock().lines().next().context("the lab has gone")??;
        let cue: Cue = serde_json::from_str(&line)?;
        step.store(cue.wall_step_ns, Ordering::Relaxed);
        if let Some((coalition, attacking)) = conspirators.as_ref().zip(cue.attacking) {
            coalition.set_active(attacking);
        }
        Ok(evencast_netns::fail_file_writes(cue.disk_full)?)
    };
    obey_next()?;

    let conduct = coalition.as_ref().and_then(|coalition| coalition.conduct(node));
    let production = Parts::production();
    let anchors = production.estimator;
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
    let parts = Parts { estimator, conduct, is_tapped: true, wall_step_ns: Some(wall_step_ns), ..production };
    evencast_node::run(&NodeConfig::read(&files.config(node))?, parts)
}
