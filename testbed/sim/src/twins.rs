//! Twin runs of many attacks. Those that take the same seats have the same honest runs, made once.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use evencast_colluders::cast;
use evencast_measure::{Outcome, Report, Variant, twin_runs};
use evencast_world::RunOptions;

use crate::options::SimOptions;
use crate::run::run_variant;

/// Each holds 16 bytes for each publisher and node.
const MOST_KEPT: usize = 64;

/// Whoever is making the run holds the lock.
type HonestRun = Arc<Mutex<Option<Outcome>>>;

pub struct Twins {
    sim: SimOptions,
    /// There are cores to spare, so an attacked run is made while its honest twin is.
    pub side_by_side: bool,
    /// The latest to be asked for come last.
    kept: Mutex<VecDeque<(blake3::Hash, HonestRun)>>,
}

impl Twins {
    pub fn new(sim: SimOptions) -> Self {
        Self { sim, side_by_side: false, kept: Mutex::default() }
    }

    /// Gives the report that [`crate::run`] gives for an attack. Many threads may call it at once.
    pub fn run(&self, options: &RunOptions) -> anyhow::Result<Report> {
        let options = &crate::suggested::follow(options, &self.sim)?;
        let make = |variant| run_variant(options, &self.sim, variant, true, &mut |_| {});
        let fill = |run: &mut Option<Outcome>, variant| match run {
            Some(outcome) => anyhow::Ok(outcome.clone()),
            None => Ok(run.insert(make(variant)?).clone()),
        };
        let with_noise = !self.sim.no_noise;
        // A thread does all that nobody else has begun before it waits for anyone.
        let attacked = std::thread::scope(|scope| {
            let beside = self.side_by_side.then(|| scope.spawn(|| make(Variant::Attacked)));
            for variant in [Variant::Honest].into_iter().chain(with_noise.then_some(Variant::Rejittered)) {
                if let Ok(mut run) = self.honest_run(options, variant)?.try_lock() {
                    fill(&mut run, variant)?;
                }
            }
            beside.map_or_else(|| make(Variant::Attacked), |run| run.join().expect("a run panicked"))
        })?;
        twin_runs(with_noise, |variant| match variant {
            Variant::Attacked => Ok(attacked.clone()),
            _ => fill(&mut self.honest_run(options, variant)?.lock().expect("no run has panicked"), variant),
        })
    }

    fn honest_run(&self, options: &RunOptions, variant: Variant) -> anyhow::Result<HonestRun> {
        let (venue, _) = cast(options, variant)?;
        // An attack reaches an honest run only through what its seats change in the venue.
        let options = RunOptions { attack: None, ..options.clone() };
        let identity = (options, variant, &venue.network, &venue.events, venue.roster());
        let identity = blake3::hash(format!("{identity:?}").as_bytes());

        let mut kept = self.kept.lock().expect("no thread has panicked");
        let known = kept.iter().position(|run| run.0 == identity).and_then(|place| kept.remove(place));
        let run = known.map(|(_, run)| run).unwrap_or_default();
        if kept.len() == MOST_KEPT {
            kept.pop_front();
        }
        kept.push_back((identity, Arc::clone(&run)));
        Ok(run)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Cipher;

    #[test]
    fn attacks_share_honest_runs_only_if_their_seats_are_the_same() {
        let sim = SimOptions { cipher: Cipher::StandIn, ..SimOptions::default() };
        let twins = Twins::new(sim.clone());
        for (attack, honest_runs) in [("slow-replies", 2), ("withhold", 2), ("routed-block", 4)] {
            let attack = Some(attack.into());
            let options = RunOptions { nodes: 12, rate: 20.0, seconds: 1.0, attack, ..RunOptions::default() };
            assert_eq!(twins.run(&options).unwrap(), crate::run(&options, &sim, &mut |_| {}).unwrap());
            assert_eq!(twins.kept.lock().unwrap().len(), honest_runs);
        }
    }
}
