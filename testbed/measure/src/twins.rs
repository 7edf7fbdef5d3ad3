//! The runs that an attack is judged by.

use serde::{Deserialize, Serialize};

use crate::meter::Outcome;
use crate::report::Report;

/// Runs of one venue, with one seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Variant {
    /// The colluders take their seats, and behave.
    Honest,
    Attacked,
    /// As `Honest`, with other jitter.
    Rejittered,
}

impl Variant {
    pub fn name(self) -> &'static str {
        match self {
            Self::Honest => "honest twin",
            Self::Attacked => "attack",
            Self::Rejittered => "noise run",
        }
    }
}

/// The report of the attacked run, with gain, harm and, if asked for, noise.
/// Each run's plan must set `keep_leads`.
pub fn twin_runs<E>(
    with_noise: bool,
    mut run: impl FnMut(Variant) -> Result<Outcome, E>,
) -> Result<Report, E> {
    let honest = run(Variant::Honest)?;
    let Outcome { mut report, leads } = run(Variant::Attacked)?;
    let rejittered = with_noise.then(|| run(Variant::Rejittered)).transpose()?;
    report.compare(&leads, &honest.leads, rejittered.as_ref().map(|run| &run.leads));
    report.honest_head_start_us = Some(honest.report.head_start_us);
    Ok(report)
}
