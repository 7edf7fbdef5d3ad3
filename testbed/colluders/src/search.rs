//! A seeded search over the colluders' choices: tactics, form and so seat, size of lie, and start.

use std::collections::HashSet;
use std::time::Duration;

use evencast_world::RunOptions;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::attack::{Attack, Tactic};
use crate::table::{Row, Runner, Score, Table};
use crate::trick::Trick;

/// Attacks that are tried together. It is fixed, so that the result does not depend on the cores.
const GENERATION: usize = 16;
/// How many of the best so far are varied for the next generation.
const PARENTS: usize = 4;
const MOST_TACTICS: usize = 3;
const LIES_US: std::ops::Range<f64> = 200.0..100_000.0;

/// Tries up to `trials` attacks made of `tactics` on the venue of `base`, and returns them best first.
/// Half of each generation is drawn afresh, and half varies one choice of a leader, once any attack pays.
pub fn search(
    base: &RunOptions,
    tactics: &[Tactic],
    trials: usize,
    jobs: usize,
    run: &Runner<'_>,
) -> anyhow::Result<Table> {
    let mut chooser = Chooser { rng: ChaCha8Rng::seed_from_u64(base.seed), tactics, seconds: base.seconds };
    let mut found = Table::new(base);
    let mut tried = HashSet::new();
    for begun in (0..trials).step_by(GENERATION) {
        let paying = found.rows.iter().take(PARENTS).filter(|it| it.worst(Score::excess) > 0.0);
        let leaders: Vec<_> = paying.collect();
        let attacks =
            (0..GENERATION.min(trials - begun)).map(|index| match leaders.get(index % (2 * PARENTS)) {
                Some(leader) => chooser.vary(leader.attack.clone()),
                None => chooser.draw(),
            });
        let row =
            |attack| Row { attack, profile: base.profile, estimator: base.estimator, scores: Vec::new() };
        let rows = attacks.filter(|attack| tried.insert(attack.clone())).map(row).collect();
        found.rows.extend(Table::fill(base, rows, 1, jobs, run, &|_| Ok(()))?.rows);
        found.rows.sort_by(|a, b| b.worst(Score::excess).total_cmp(&a.worst(Score::excess)));
    }
    Ok(found)
}

struct Chooser<'a> {
    rng: ChaCha8Rng,
    tactics: &'a [Tactic],
    seconds: f64,
}

impl Chooser<'_> {
    fn draw(&mut self) -> Attack {
        let count = self.rng.random_range(1..=MOST_TACTICS);
        let tactics = self.tactics.choose_multiple(&mut self.rng, count).copied();
        let attack = Attack { lie: self.lie(), start: self.start(), ..Attack::new(tactics) };
        self.with_forms(attack, &[])
    }

    fn vary(&mut self, attack: Attack) -> Attack {
        match self.rng.random_range(0..4) {
            0 => Attack { lie: self.lie_near(attack.lie.unwrap_or_default()), ..attack },
            1 => Attack { start: self.start(), ..attack },
            2 => self.with_forms(attack, &[]),
            _ => {
                let count = self.rng.random_range(0..MOST_TACTICS);
                let kept = attack.tactics().choose_multiple(&mut self.rng, count);
                let tactics = kept.chain(self.tactics.choose(&mut self.rng)).copied();
                let forms: Vec<_> = attack.forms().map(|(_, form)| form).collect();
                self.with_forms(Attack { tactics: Attack::new(tactics).tactics, ..attack }, &forms)
            }
        }
    }

    /// Evenly over the orders of magnitude, in whole steps of 100 us.
    fn lie(&mut self) -> Option<Duration> {
        let lie_us = self.rng.random_range(LIES_US.start.ln()..LIES_US.end.ln()).exp();
        Some(Duration::from_micros((lie_us as u64).next_multiple_of(100)))
    }

    /// From a quarter of `lie` to four times it, so that a leader can climb.
    fn lie_near(&mut self, lie: Duration) -> Option<Duration> {
        let lie_us = lie.as_micros() as f64 * 4f64.powf(self.rng.random_range(-1.0..1.0));
        Some(Duration::from_micros((lie_us.clamp(LIES_US.start, LIES_US.end) as u64).next_multiple_of(100)))
    }

    fn start(&mut self) -> Option<Duration> {
        let latest_s = (self.seconds / 4.0) as u64;
        self.rng.random_bool(0.5).then(|| Duration::from_secs(self.rng.random_range(0..=latest_s)))
    }

    /// Narrows each tactic to one form: its own among those `kept`, or else a new one.
    fn with_forms(&mut self, mut attack: Attack, kept: &[Trick]) -> Attack {
        let choose = |&tactic: &Tactic| {
            let forms = Trick::forms_of(tactic);
            forms.iter().find(|form| kept.contains(form)).or_else(|| forms.choose(&mut self.rng)).copied()
        };
        let chosen: Vec<_> = attack.tactics().iter().filter_map(choose).collect();
        attack.left_out.clear();
        attack.narrowed_to(&chosen)
    }
}

#[cfg(test)]
mod tests {
    use evencast_measure::Report;
    use evencast_measure::report::Twin;

    use super::*;

    /// A world in which only a late `creep` pays, by the size of its lie.
    fn planted(options: &RunOptions) -> anyhow::Result<Report> {
        let attack: Attack = options.attack.as_deref().unwrap().parse()?;
        let pays = attack.has(Tactic::Creep) && attack.start.is_some();
        let best_colluder_us = attack.lie.filter(|_| pays).unwrap_or_default().as_micros() as f64;
        Ok(Report { twin: Some(Twin { best_colluder_us, ..Twin::default() }), ..Report::default() })
    }

    #[test]
    fn it_climbs_to_a_planted_hole_and_repeats_from_its_seed() {
        let base = RunOptions { nodes: 10, rate: 1.0, ..RunOptions::default() };
        let found = search(&base, Tactic::CATALOGUE, 160, 1, &planted).unwrap();
        let best = &found.rows[0].attack;
        assert!(best.has(Tactic::Creep) && best.start.is_some(), "{best}");
        assert!(best.lie > Some(Duration::from_millis(30)), "{best}");
        assert_eq!(search(&base, Tactic::CATALOGUE, 160, 3, &planted).unwrap(), found);
    }
}
