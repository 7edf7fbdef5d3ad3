//! A venue whose keeper has followed `evencast venue suggest`.

use evencast_colluders::{attack_of, cast};
use evencast_measure::Variant;
use evencast_suggest::{questions, sites};
use evencast_types::NodeId;
use evencast_world::{RunOptions, Venue};

use crate::options::SimOptions;
use crate::simulation::Simulation;
use crate::stand_in::StandIn;

/// The options as they are once the providers have answered, if `sim` says to ask.
pub(crate) fn follow(options: &RunOptions, sim: &SimOptions) -> anyhow::Result<RunOptions> {
    let mut options = options.clone();
    if sim.follow_suggest {
        options.vouch_for = members_asked_about(&options, sim)?;
    }
    Ok(options)
}

/// Starts the venue under its attack, and returns the members that one honest
/// node's verdicts say to ask about.
fn members_asked_about(options: &RunOptions, sim: &SimOptions) -> anyhow::Result<Vec<NodeId>> {
    let has_attack = attack_of(options, &Venue::build(options)?)?.is_some();
    let (venue, coalition) = cast(options, if has_attack { Variant::Attacked } else { Variant::Honest })?;
    let config = sim.config(&venue, options.estimator.to_string().parse()?);
    let mut simulation = Simulation::<StandIn>::new(venue, coalition, config);
    simulation.warm_up(sim.warm_up_limit.into(), |_, _| {});

    let roster = simulation.roster();
    let keeper = roster.ids().iter().find(|&&id| !simulation.colludes(id));
    let Some(keeper) = keeper.and_then(|&id| simulation.core(id)) else { return Ok(Vec::new()) };
    let verdicts: Vec<_> = roster.ids().iter().map(|&id| (id, keeper.estimator().verdict(id))).collect();
    let sites = sites(roster, verdicts.iter().map(|(id, verdict)| (*id, verdict)));
    Ok(questions(roster, &sites).into_iter().flat_map(|question| question.members).collect())
}
