//! The signers' review of a venue's facts, by the product's own command on the same routers.

use std::path::Path;

use anyhow::{Context, ensure};
use evencast_config::generate_key;
use evencast_review::{Review, admitted};
use evencast_types::PrefixNote;
use ipnet::Ipv4Net;
use serde::Deserialize;

use crate::daemons::Daemons;
use crate::draw::stated_link;
use crate::rig::Rig;
use crate::world::World;

const SIGNERS: usize = 3;

#[derive(Deserialize)]
struct Reviewed {
    prefix: Ipv4Net,
    #[serde(flatten)]
    review: Review,
}

/// Honest members with one uplink each, in as many different cities as there are.
pub fn signers(world: &World) -> Vec<usize> {
    let (plan, mut cities) = (&world.plan, Vec::new());
    let mut honest: Vec<_> = world.honest().collect();
    honest.retain(|&id| plan.ports_of(world.members[id].host).count() == 1);
    honest.sort_by_cached_key(|&id| {
        let city = plan[plan.seat_of(world.members[id].host).0.router()].domain;
        cities.push(city);
        cities.iter().filter(|&&it| it == city).count()
    });
    honest.truncate(SIGNERS);
    honest
}

/// `facts` as the signers admit them. For any other objection the provider's word stands.
pub fn admit(
    program: &Path,
    world: &World,
    rig: &Rig,
    mut facts: Vec<PrefixNote>,
    objections: &mut Vec<String>,
) -> anyhow::Result<Vec<PrefixNote>> {
    let hosts = Daemons::prepare(program, world, rig, &facts)?;
    let key = generate_key().public().to_string();
    for args in [&["venue", "signers", "--threshold", "1", &key][..], &["venue", "propose", "founding"]] {
        ensure!(hosts.output(0, args).is_some(), "`evencast {}` failed", args.join(" "));
    }
    let running =
        signers(world).into_iter().map(|signer| hosts.spawn(signer, &["venue", "review", "--json"]));
    let mut reviews = Vec::new();
    for review in running.collect::<Result<Vec<_>, _>>()? {
        let printed = review.wait_with_output()?.stdout;
        reviews.extend(
            serde_json::from_slice::<Vec<Reviewed>>(&printed).context("`evencast venue review` failed")?,
        );
    }
    for note in &mut facts {
        let own: Vec<_> = reviews.iter().filter(|it| it.prefix == note.prefix).map(|it| &it.review).collect();
        let findings = own.iter().flat_map(|review| &review.findings).filter(|finding| finding.objects());
        objections.extend(findings.map(|finding| format!("{}: {}", note.prefix, finding.text)));
        *note = admitted(note, &own, |step| stated_link(&world.plan, note, step));
    }
    Ok(facts)
}
