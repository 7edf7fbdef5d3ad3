//! Opens a node's files and sockets, and joins its parts.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use evencast_config::NodeConfig;
use evencast_proto::{Core, Setup};
use evencast_roster::Letters;
use evencast_store::Log;
use evencast_sys::host::Signals;
use evencast_types::NodeId;

use crate::checkers::Checkers;
use crate::chores::{Chores, NodeChores};
use crate::config_watch::{ConfigWatch, Reading};
use crate::dispatch::Dispatch;
use crate::driver::{Driver, Pieces, read_clocks};
use crate::estimates::EstimatesFile;
use crate::network::Network;
use crate::parts::{EstimatorSetup, Parts};
use crate::post::fleet_watch::FleetWatch;
use crate::post::time_source::TimeSource;
use crate::shared::Shared;
use crate::tuning;
use crate::venue_watch::VenueWatch;

pub fn assemble(config_file: &Path, parts: Parts) -> anyhow::Result<(Driver, Chores)> {
    let signals = Signals::catch()?;
    evencast_sys::host::checks::raise_descriptor_limit();
    let config = &NodeConfig::read(config_file)?;
    let secret = config.secret()?;
    let config_watch = ConfigWatch::open(config_file, Reading::of_node)?;
    let venue = VenueWatch::open(&config.venue_file, &config.data_dir, config.signed_only)?;
    let roster = Arc::clone(venue.roster());
    let member = roster.member_with_key(&secret.public()).cloned().with_context(|| {
        let (venue_file, key_file) = (config.venue_file.display(), config.key_file.display());
        format!(
            "{venue_file} has no member with the key in {key_file}, whose public half is {}",
            secret.public()
        )
    })?;
    let (me, address) = (member.id, config.bind.unwrap_or(member.address));

    let fleet = FleetWatch::open(config.posts_file())?;
    let peers = roster.ids().len() - 1;
    let Network { wire, plan, probing, links, uplinks } =
        Network::open(member.address, config.bind, &config.sender, &roster, &parts)?;
    let shared = Arc::new(Shared::new(wire)?);
    let dispatch =
        Dispatch::new(plan, Arc::clone(&shared), parts.on_burst).context("cannot start a sending thread")?;
    let log = open_log(config, roster.name(), me, &dispatch)?;
    venue.remember();
    venue.update_own_entry(&member);
    let settings = evencast_api::Settings {
        listen: config.api.listen.clone(),
        credential: config_watch.credential.clone(),
        node: me,
        roster: Arc::clone(&roster),
    };
    let for_api = Arc::clone(&shared);
    let link = evencast_api::start(settings, log.reader(), move || for_api.waker.wake())?;

    let Parts { estimator, route, wall_step_ns, .. } = parts;
    let estimates = EstimatesFile::in_dir(&config.data_dir);
    let (saved, now) = (estimates.load(), read_clocks(&wall_step_ns));
    let estimator = estimator(EstimatorSetup {
        me,
        roster: Arc::clone(&roster),
        seed: parts.dice.unwrap_or_else(rand::random),
        saved,
        now: now.mono,
    });
    let (seed, costs) = (rand::random(), plan.costs);
    let letters = Letters::new(secret.clone(), rand::random());
    let setup = Setup { me, secret, roster: Arc::clone(&roster), seed, costs, route, estimator, store: log };
    let mut core = Core::new(setup, now);
    core.set_fleet(now, fleet.plan().clone());
    #[cfg(feature = "testbed")]
    let core = core.with_conduct(parts.conduct).tapped(parts.is_tapped);

    let endpoints: Vec<_> = link.endpoints().iter().map(ToString::to_string).collect();
    tracing::info!(
        "node {me} {:?} of venue {:?} is on {address} with {peers} peers; clients connect to {}",
        member.name,
        roster.name(),
        endpoints.join(" or ")
    );
    let chores = Chores {
        shared: Arc::clone(&shared),
        signals,
        config: config_watch,
        venue,
        letters,
        links,
        uplinks,
        node: Some(NodeChores { estimates, member, fleet, unprepared: parts.prepares_keys.then(Vec::new) }),
    };
    let time_source = TimeSource::new(parts.clock_error);
    let checkers = Checkers::new(tuning::checkers(&plan));
    let pieces = Pieces { me, checkers, core, wall_step_ns, link, dispatch, probing, time_source, shared };
    Ok((Driver::new(pieces), chores))
}

fn open_log(config: &NodeConfig, venue: &str, node: NodeId, dispatch: &Dispatch) -> anyhow::Result<Log> {
    let dir = config.log_dir();
    let options = evencast_store::Options {
        dir,
        venue: venue.to_owned(),
        node,
        retention_bytes: config.log.retention_bytes(),
    };
    Ok(Log::open(options, dispatch.on_durable())?)
}
