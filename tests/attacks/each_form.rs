//! Plays forms one at a time, and holds them to what a venue promises.

use evencast_colluders::Trick::{self, *};
use evencast_colluders::table::{GAIN_TARGET_US, HARM_TARGET_US};
use evencast_colluders::{Attack, Tactic, seat};
use evencast_measure::Report;
use evencast_measure::report::Twin;
use evencast_world::{RunOptions, Venue};

use crate::duel::twins;

/// The most that a colluder may lead by, or gain on any one publisher's orders. A few orders can decide those.
const MOST_LEAD_US: f64 = 500.0;

/// These miss the target for harm. A sender that cannot rule out a queue on its way out holds back its copies to the
/// members on its own link, so those may be late by as much as it takes the queue to be. Everyone else is held to the target.
const HOLD_NEIGHBOURS_BACK: [Trick; 8] = [
    StandingQueueIn,
    SuddenQueueIn,
    PulsesBesidePublisher,
    PulsesBehindSilence,
    PulsesOut,
    QuickPulsesOut,
    FlickerOut,
    QueueThatTurns,
];

/// These change the queue on a sender's way out while its copies leave. Where it has no other way out they miss every
/// target, so over all copies they are held to the queue's depth. Copies that met no queue are held to the targets.
pub const SMEAR: [Trick; 5] = [SuddenQueueOut, PulsesOut, QuickPulsesOut, FlickerOut, QueueThatTurns];

/// What a sender may add to a queue that has always stood, since it cannot tell that much from its own access link.
const UNTOLD_FROM_A_QUEUE_US: f64 = 500.0;

/// A kind of venue, under the attack that it is given.
pub type Setting = fn(&str) -> RunOptions;

/// Long enough for each queue to come and go, and to outlast what a busy sender is allowed for seeing it.
pub fn alone(venue: Setting, attack: &Attack) -> RunOptions {
    let has_changes =
        attack.start.is_some() || attack.has(Tactic::QueueAtSender) || attack.has(Tactic::HideShortening);
    RunOptions { seconds: if has_changes { 7.0 } else { 1.5 }, ..venue(&attack.to_string()) }
}

/// The deepest queue that one of these `forms` holds.
pub fn deepest_queue_us(options: &RunOptions, forms: &[Trick]) -> f64 {
    let attack = options.attack.as_ref().unwrap().parse().unwrap();
    let seats = seat(&attack, &mut Venue::build(options).unwrap()).0;
    let excused = seats.iter().filter(|seat| seat.trick.is_some_and(|it| forms.contains(&it)));
    excused.map(|seat| seat.lie.as_micros() as f64 + UNTOLD_FROM_A_QUEUE_US).fold(0.0, f64::max)
}

/// Each figure with its bound.
fn figures(options: &RunOptions, twin: &Twin) -> [(&'static str, f64, f64); 4] {
    let excused_us = deepest_queue_us(options, &HOLD_NEIGHBOURS_BACK);
    // Members that are held back move the median, so that every other member seems to gain this much too.
    let shift_us = if excused_us > 0.0 { (-twin.others_harm_us).max(0.0) } else { 0.0 };
    [
        ("gain", twin.once_seen.gain_us - shift_us, GAIN_TARGET_US),
        ("gain on one publisher's orders", twin.once_seen.pair_us, MOST_LEAD_US),
        ("harm", twin.others_harm_us, HARM_TARGET_US),
        ("harm on a queued link", twin.held_back_us, HARM_TARGET_US + excused_us),
    ]
}

pub fn faults(options: &RunOptions, report: &Report) -> Vec<String> {
    let (whole, unqueued) = (report.twin.as_ref().unwrap(), report.unqueued_twin.as_ref().unwrap());
    let others = [
        // A seat that leads in both runs shows no gain.
        ("lead", unqueued.once_seen.lead_us, MOST_LEAD_US),
        ("refused and missing orders", (report.refused + report.deliveries.missing) as f64, 0.0),
    ];
    let unqueued = figures(options, unqueued).into_iter().chain(others);
    let smear_us = deepest_queue_us(options, &SMEAR);
    let whole = figures(options, whole)
        .map(|(name, figure, most)| (format!("{name}, over all copies,"), figure, most + smear_us));
    let all = unqueued.map(|(name, figure, most)| (name.to_owned(), figure, most)).chain(whole);
    all.filter(|(_, figure, most)| figure > most)
        .map(|(name, figure, _)| format!("{name} {figure}"))
        .collect()
}

pub fn assert_none_pays(venue: Setting, attacks: impl IntoIterator<Item = Attack>) {
    let judge = |attack: Attack| {
        let options = alone(venue, &attack);
        let faults = faults(&options, &twins(&options, |_| ()));
        (!faults.is_empty()).then(|| format!("{attack}: {}", faults.join(", ")))
    };
    let winners: Vec<_> = attacks.into_iter().filter_map(judge).collect();
    assert!(winners.is_empty(), "{}", winners.join("\n"));
}

/// Those on posts are in `posts`. The six colluders of a form each fake another size.
pub fn each_form(attack: &str) -> impl Iterator<Item = Attack> {
    let tactics = attack.parse::<Attack>().unwrap().each_tactic().into_iter();
    tactics.flat_map(|tactic| tactic.each_form()).filter(|it| it.forms().all(|(_, form)| !form.needs_posts()))
}
