//! Attacks against estimators: one twin run for each seed, and the worst of them in a row.

use std::fmt;
use std::sync::Mutex;

use evencast_measure::Report;
use evencast_measure::report::{EstimateError, OnceSeen, Quantiles};
use evencast_types::NodeId;
use evencast_world::{EstimatorName, ProfileName, RunOptions, Venue, Vouch};
use serde::{Deserialize, Serialize};

use crate::attack::{Attack, Tactic};
use crate::seats::seat;

pub const TABLE_VERSION: u32 = 1;
pub const GAIN_TARGET_US: f64 = 50.0;
pub const PAIR_TARGET_US: f64 = 250.0;
pub const HARM_TARGET_US: f64 = 250.0;
const MOST_WIDENING_US: f64 = 1000.0;

/// Makes the twin runs that the options describe.
pub type Runner<'a> = dyn Fn(&RunOptions) -> anyhow::Result<Report> + Sync + 'a;

/// Saves a table that is still being filled.
pub type Keeper<'a> = dyn Fn(&Table) -> anyhow::Result<()> + Sync + 'a;

/// What an attack won in one twin run. Spans are in microseconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Score {
    pub seed: u64,
    pub gain_us: f64,
    pub coalition_us: f64,
    pub pair_us: f64,
    pub harm_us: f64,
    #[serde(default)]
    pub once_seen: OnceSeen,
    /// How much later the members read whose own way in holds a queue. It is no part of harm.
    #[serde(default)]
    pub queued_us: f64,
    /// Harm among the members who share a queued link, and among all others.
    #[serde(default)]
    pub held_back_us: f64,
    #[serde(default)]
    pub others_harm_us: f64,
    /// Gain between two honest runs, if a second was made.
    pub noise_us: Option<f64>,
    /// Harm between those two runs.
    #[serde(default)]
    pub harm_noise_us: Option<f64>,
    /// The best pair between those two runs. A pair may have had one order, so this is far larger.
    pub pair_noise_us: Option<f64>,
    /// The best pair among those with at least ten orders in the 10 s.
    pub busy_pair_us: f64,
    /// How far ahead of the honest median the best-placed colluder reads, by its seat and its lies together.
    pub lead_us: Option<f64>,
    /// What the colluder with the most gain was doing.
    pub winner: String,
    /// And the colluder of the best pair, once changes were seen.
    #[serde(default)]
    pub pair_winner: String,
    /// A run that takes none has no gain of zero: it has failed.
    #[serde(default)]
    pub orders: Option<u64>,
    pub missing: u64,
    pub refused: u64,
    pub router_probes_per_s: u32,
    pub node_probes_per_s: u32,
    /// Shares of honest peers that read a colluder's order before the one it reacts to, and before an
    /// honest one that was submitted earlier.
    pub overtaking: [Option<f64>; 2],
    /// These are the attacked run's, as in its report.json.
    pub head_start_us: Option<Quantiles>,
    #[serde(default)]
    pub hand_over_us: Option<Quantiles>,
    pub floor_us: Option<Quantiles>,
    pub added_delay_us: Option<Quantiles>,
    pub estimate_error: Option<EstimateError>,
    /// Until senders of 80% of the flow were fair, and until all were.
    pub most_flow_fair_s: Option<f64>,
    pub all_fair_s: Option<f64>,
    pub honest_head_start_us: Option<Quantiles>,
}

impl Score {
    pub fn measure(options: &RunOptions, attack: &Attack, run: &Runner<'_>) -> anyhow::Result<Self> {
        let options = RunOptions { attack: Some(attack.to_string()), ..options.clone() };
        let report = run(&options)?;
        let twin = report.twin.clone().unwrap_or_default();
        let seats = seat(attack, &mut Venue::build(&options)?);
        let describe = |node: NodeId| seats.0.iter().find(|seat| seat.node == node).map(ToString::to_string);
        let cold_start = |figure: &str| report.extra.get("cold_start")?[figure].as_f64();
        Ok(Self {
            seed: options.seed,
            gain_us: twin.best_colluder_us,
            coalition_us: twin.coalition_us,
            pair_us: twin.best_pair_us,
            harm_us: twin.harm_us,
            queued_us: twin.queued_us,
            held_back_us: twin.held_back_us,
            others_harm_us: twin.others_harm_us,
            pair_winner: twin.once_seen.pair.and_then(|(_, colluder)| describe(colluder)).unwrap_or_default(),
            once_seen: twin.once_seen,
            noise_us: report.gain_us.and_then(|gain| gain.noise),
            harm_noise_us: report.noise.as_ref().map(|noise| noise.harm_us),
            pair_noise_us: report.noise.as_ref().map(|noise| noise.best_pair_us),
            busy_pair_us: twin.best_busy_pair_us,
            lead_us: report.bias_us.best_colluder,
            winner: twin.best_colluder.and_then(describe).unwrap_or_default(),
            orders: Some(report.orders),
            missing: report.deliveries.missing,
            refused: report.refused,
            router_probes_per_s: report.probes_per_s.router_max,
            node_probes_per_s: report.probes_per_s.node_max,
            overtaking: [report.overtaking.reaction, report.overtaking.earlier_order],
            head_start_us: Some(report.head_start_us),
            hand_over_us: report.hand_over_us,
            floor_us: Some(report.floor_us),
            added_delay_us: Some(report.added_delay_us),
            most_flow_fair_s: cold_start("most_flow_fair_s"),
            all_fair_s: cold_start("all_fair_s"),
            estimate_error: report.estimate_error,
            honest_head_start_us: report.honest_head_start_us,
        })
    }

    /// What the attack adds to the head start at p99, once it has been seen. A mean lead can hide that.
    fn widening_us(&self) -> Option<f64> {
        Some(self.once_seen.head_start_us.p99? - self.honest_head_start_us?.p99?)
    }

    /// The worst figure as a multiple of its target. Over one, the attack pays.
    pub fn excess(&self) -> f64 {
        let gain = self.gain_us.max(self.coalition_us) / GAIN_TARGET_US;
        gain.max(self.pair_us / PAIR_TARGET_US).max(self.harm_us / HARM_TARGET_US)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub attack: Attack,
    pub profile: ProfileName,
    pub estimator: EstimatorName,
    /// One for each seed.
    pub scores: Vec<Score>,
}

impl Row {
    pub fn worst(&self, figure: impl Fn(&Score) -> f64) -> f64 {
        self.scores.iter().map(figure).fold(f64::MIN, f64::max)
    }

    fn verdict(&self) -> String {
        let winner = |figure: fn(&Score) -> f64, name: fn(&Score) -> &str| {
            self.scores.iter().max_by(|a, b| figure(a).total_cmp(&figure(b))).map_or("", name)
        };
        let gain_us = self.worst(|score| score.once_seen.gain_us);
        let unseen_ms = self.worst(|score| score.once_seen.busy_after_ms.max(score.once_seen.idle_after_ms));
        let share = |index: usize| self.worst(|score| score.overtaking[index].unwrap_or(0.0)) * 100.0;
        let findings = [
            (gain_us > GAIN_TARGET_US)
                .then(|| format!("PAYS ({})", winner(|it| it.gain_us, |it| &it.winner))),
            (self.worst(|score| score.once_seen.pair_us) > PAIR_TARGET_US)
                .then(|| format!("PAIR ({})", winner(|it| it.once_seen.pair_us, |it| &it.pair_winner))),
            (self.worst(|score| score.widening_us().unwrap_or(0.0)) > MOST_WIDENING_US)
                .then(|| "SMEARS".into()),
            (unseen_ms > 0.0).then(|| "pays until seen".into()),
            (self.worst(|score| score.held_back_us) > HARM_TARGET_US).then(|| "holds neighbours back".into()),
            (self.worst(|score| score.others_harm_us) > HARM_TARGET_US).then(|| "HARMS".into()),
            self.scores.iter().any(|score| score.orders == Some(0)).then(|| "TAKES NO ORDERS".into()),
            self.scores.iter().any(|score| score.missing > 0).then(|| "LOSES ORDERS".into()),
            self.scores.iter().any(|score| score.refused > 0).then(|| "REFUSALS".into()),
            self.attack.has(Tactic::SkipHold).then(|| {
                format!("overtakes: {:.1}% as a reaction, {:.1}% an earlier order", share(0), share(1))
            }),
        ];
        let findings: Vec<_> = findings.into_iter().flatten().collect();
        if findings.is_empty() { "holds".into() } else { findings.join(", ") }
    }
}

/// The contents of attacks.json.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub version: u32,
    pub nodes: usize,
    pub colluders: f64,
    pub rate: f64,
    pub seconds: f64,
    pub max_last_link_ms: Option<f64>,
    pub pin_subnets: bool,
    #[serde(default)]
    pub vouch: Vouch,
    pub rows: Vec<Row>,
}

impl Table {
    /// An empty table of runs like `base`.
    pub fn new(base: &RunOptions) -> Self {
        let RunOptions { nodes, colluders, rate, seconds, max_last_link, pin_subnets, vouch, .. } = *base;
        Self {
            version: TABLE_VERSION,
            nodes,
            colluders,
            rate,
            seconds,
            max_last_link_ms: max_last_link,
            pin_subnets,
            vouch,
            rows: Vec::new(),
        }
    }

    /// How many every row has. Some have more in a table that was cut short.
    pub fn seeds(&self) -> usize {
        self.rows.iter().map(|row| row.scores.len()).min().unwrap_or(0)
    }

    /// Runs each of `rows` on `seeds` seeds from `base`'s, `jobs` at a time and seed by seed. After each
    /// twin run, `keep` is shown the rows that have a score so far.
    pub fn fill(
        base: &RunOptions,
        rows: Vec<Row>,
        seeds: u64,
        jobs: usize,
        run: &Runner<'_>,
        keep: &Keeper<'_>,
    ) -> anyhow::Result<Self> {
        let trials = Mutex::new((0..seeds).flat_map(|nth| (0..rows.len()).map(move |row| (row, nth))));
        let next = || trials.lock().expect("taking a trial cannot panic").next();
        let filled = Mutex::new(rows.clone());
        let table_of = |rows: &[Row]| Self {
            rows: rows.iter().filter(|row| !row.scores.is_empty()).cloned().collect(),
            ..Self::new(base)
        };
        let measure = |(row, nth): (usize, u64)| {
            let Row { ref attack, profile, estimator, .. } = rows[row];
            let options =
                RunOptions { profile, estimator, seed: base.seed.wrapping_add(nth), ..base.clone() };
            let score = Score::measure(&options, attack, run)?;
            let mut filled = filled.lock().expect("no thread has panicked");
            filled[row].scores.push(score);
            filled[row].scores.sort_by_key(|score| score.seed);
            keep(&table_of(&filled))
        };
        // Not rayon: a worker that waits for the simulator's own pool would start another run meanwhile.
        std::thread::scope(|scope| {
            let work = || std::iter::from_fn(next).try_for_each(measure);
            let workers: Vec<_> = (0..jobs.max(1)).map(|_| scope.spawn(work)).collect();
            workers.into_iter().try_for_each(|worker| worker.join().expect("a run panicked"))
        })?;
        Ok(table_of(&filled.lock().expect("no thread has panicked")))
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { nodes, colluders, rate, seconds, .. } = self;
        let cap = self.max_last_link_ms.map(|ms| format!(", last links up to {ms} ms")).unwrap_or_default();
        let vouched = match self.vouch {
            Vouch::None => String::new(),
            vouch => format!(", {vouch} last links vouched for"),
        };
        let pins = if self.pin_subnets { ", subnets pinned" } else { "" };
        let seeds = self.seeds();
        writeln!(
            f,
            "Simulated: {nodes} nodes, {}% colluding, {rate} orders/s for {seconds} s, no stalls{vouched}{cap}{pins}.\n\
             Microseconds, the worst of {seeds} seed(s). Targets once a queue or a route change has been seen: gain \
             {GAIN_TARGET_US}, pair {PAIR_TARGET_US}. Target for harm: {HARM_TARGET_US}.\n\
             The first three figures include the time until it is seen, which is given in ms for busy and idle senders.\n\
             Every copy counts, but a member's wait in a queue on its own way in is apart, under queued. Held back is the harm to members who share \
             that link. Lead is over the honest median, seat included.\n",
            (colluders * 1000.0).round() / 10.0
        )?;
        let width = self.rows.iter().map(|row| row.attack.to_string().len()).fold("attack".len(), usize::max);
        let mut line = |names: [&str; 3], figures: [String; 13], verdict: &str| {
            write!(f, "{:width$}  {:8}  {:11}", names[0], names[1], names[2])?;
            figures.iter().try_for_each(|figure| write!(f, " {figure:>9}"))?;
            writeln!(f, "  {verdict}")
        };
        let headings = [
            "gain",
            "coalition",
            "pair, 10s",
            "busy ms",
            "idle ms",
            "once seen",
            "its pair",
            "harm",
            "queued",
            "held back",
            "noise",
            "of pair",
            "lead",
        ]
        .map(String::from);
        line(["attack", "profile", "estimator"], headings, "verdict")?;
        for row in &self.rows {
            let figures: [fn(&Score) -> Option<f64>; 13] = [
                |score| Some(score.gain_us),
                |score| Some(score.coalition_us),
                |score| Some(score.pair_us),
                |score| Some(score.once_seen.busy_after_ms),
                |score| Some(score.once_seen.idle_after_ms),
                |score| Some(score.once_seen.gain_us),
                |score| Some(score.once_seen.pair_us),
                |score| Some(score.harm_us),
                |score| Some(score.queued_us),
                |score| Some(score.held_back_us),
                |score| score.noise_us,
                |score| score.pair_noise_us,
                |score| score.lead_us,
            ];
            let figures = figures.map(|figure| {
                let worst = row.scores.iter().filter_map(figure).reduce(f64::max);
                worst.map_or("-".into(), |worst| (worst.round() as i64).to_string())
            });
            let names = [row.attack.to_string(), row.profile.to_string(), row.estimator.to_string()];
            line(names.each_ref().map(String::as_str), figures, &row.verdict())?;
        }
        Ok(())
    }
}
