//! One run's venue and coalition, as both drivers build them.

use std::time::Duration;

use anyhow::ensure;
use evencast_measure::Variant;
use evencast_world::{Action, RunOptions, Venue};

use crate::applicants::Applicants;
use crate::attack::Attack;
use crate::coalition::Coalition;
use crate::seats::seat;

/// The venue with its colluders seated, and their coalition if they attack in this `variant`.
pub fn cast(options: &RunOptions, variant: Variant) -> anyhow::Result<(Venue, Option<Coalition>)> {
    let (mut venue, coalition) = cast_unreviewed(options, variant)?;
    venue.admit(|| Applicants::of(coalition.as_ref()));
    Ok((venue, coalition))
}

/// The same coalition, without the signers' review of the sites, which takes most of the time in a large venue.
pub fn coalition(options: &RunOptions, variant: Variant) -> anyhow::Result<Option<Coalition>> {
    Ok(cast_unreviewed(options, variant)?.1)
}

fn cast_unreviewed(options: &RunOptions, variant: Variant) -> anyhow::Result<(Venue, Option<Coalition>)> {
    let mut venue = Venue::build(options)?;
    if variant == Variant::Rejittered {
        venue.network.set_jitter_seed(!options.seed);
    }
    let seated = attack_of(options, &venue)?.map(|attack| (seat(&attack, &mut venue), attack));
    venue.form_districts();
    let attacking = seated.filter(|_| variant == Variant::Attacked);
    let coalition = attacking.map(|(seats, attack)| Coalition::form(&attack, &mut venue, seats));
    Ok((venue, coalition))
}

/// The attack that the options name, or else the scenario. With one, a run needs its honest twin.
pub fn attack_of(options: &RunOptions, venue: &Venue) -> anyhow::Result<Option<Attack>> {
    let mut attack: Option<Attack> = options.attack.as_deref().map(str::parse).transpose()?;
    for event in &venue.events {
        let Action::Attack(Some(text)) = &event.action else { continue };
        let named = Attack { start: Some(Duration::from_nanos(event.at_ns)), ..text.parse()? };
        let first = attack.get_or_insert_with(|| named.clone());
        ensure!(
            Attack { start: first.start, ..named } == *first,
            "colluders keep their seats for a whole run, so it can have only one attack: join {first} and \
             {text} with +"
        );
    }
    Ok(attack)
}
