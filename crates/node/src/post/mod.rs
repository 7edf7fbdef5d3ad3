//! The post's daemon, which is the node's sender and chores around another state machine, and what a node
//! needs in order to have posts.

mod chrony;
mod driver;
pub(crate) mod fleet_watch;
pub(crate) mod metrics;
mod status;
pub(crate) mod time_source;

use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use evencast_api::{Access, Query};
use evencast_config::PostConfig;
use evencast_distance::Estimator;
use evencast_estimator::Distances;
use evencast_proto::post::{ClockState, Post, PostSetup};
use evencast_roster::Letters;
use evencast_sys::host::{Signals, clock};
use evencast_types::{Instant, PublicKey, Roster};

use self::driver::Driver;
use self::status::Board;
pub use self::status::{Status, Totals};
use self::time_source::TimeSource;
pub use self::time_source::clock_error_now;
use crate::chores::Chores;
use crate::clocks::Clocks;
use crate::config_watch::{ConfigWatch, Reading};
use crate::network::Network;
use crate::overload::Overload;
use crate::parts::Parts;
use crate::sender::Sender;
use crate::shared::Shared;
use crate::venue_watch::VenueWatch;

/// A status older than this shows that the core thread is stuck.
const STALE_AFTER: Duration = Duration::from_secs(2);

/// Runs a post until SIGTERM or SIGINT, on the terms of [`crate::run`]. It uses no estimator of `parts`.
pub fn run(config_file: &Path, parts: Parts) -> anyhow::Result<()> {
    crate::prepare_process();
    let signals = Signals::catch()?;
    let config = &PostConfig::read(config_file)?;
    let config_watch = ConfigWatch::open(config_file, Reading::of_post)?;
    let secret = evencast_config::read_key(&config.key_file)?;
    std::fs::create_dir_all(&config.data_dir)
        .with_context(|| format!("cannot make {}", config.data_dir.display()))?;
    // A post remembers no venue that lacks signers, so it has only its file's word for those anyway.
    let permit = evencast_config::Permit::new(&config.venue_file, &config.data_dir).given(true);
    let venue = VenueWatch::open(&permit, false)?;
    let roster = Arc::clone(venue.roster());
    // An owner that has left may be admitted again, and only a post that runs can hear of that.
    let may_return = roster.has_signers() && !roster.retired_ids().is_empty();
    let owners =
        config.owners_in(&roster).or_else(|error| if may_return { Ok(Vec::new()) } else { Err(error) })?;
    config.absent_owners(&roster).for_each(|owner| tracing::warn!("the owner {owner:?} is no member"));
    let Network { wire, plan, probing, links, uplinks } =
        Network::open(config.address, config.bind, &config.sender, &roster, &parts)?;
    venue.remember();
    let shared = Arc::new(Shared::new(wire)?);
    let sender =
        Sender::new(plan, Arc::clone(&shared.wire), |_| {}).context("cannot start a sending thread")?;
    let board = serve_status(config, config_watch.access.clone())?;

    let clocks = Clocks::new(parts.wall_step_ns);
    let now = clocks.read();
    let status = blank_status(config, &roster, secret.public());
    let names: Vec<_> = owners.iter().map(|owner| &owner.name).collect();
    tracing::info!(
        "a post of {names:?} in venue {:?} is on {}; its status is at {}",
        roster.name(),
        config.address,
        config.listen
    );
    let letters = Letters::new(secret.clone(), rand::random());
    let setup = PostSetup {
        secret,
        address: config.address,
        owners: owners
            .iter()
            .map(|owner| (owner.id, estimator(config, &roster, parts.dice, now.mono)))
            .collect(),
        roster: Arc::clone(&roster),
        seed: rand::random(),
        costs: plan.costs,
        route: parts.route,
    };
    let driver = Driver {
        post: Post::new(setup, now),
        config: config.clone(),
        overload: Overload::default(),
        longest_hold: roster.rules().max_delay,
        dice: parts.dice,
        clocks,
        on_burst: parts.on_burst,
        time_source: TimeSource::new(parts.clock_error),
        sender,
        probing,
        shared: Arc::clone(&shared),
        status,
        board,
    };
    crate::supervise(
        &mut Chores { shared, signals, config: config_watch, venue, letters, links, uplinks, node: None },
        || driver.run(),
    )
}

fn estimator(
    config: &PostConfig,
    roster: &Arc<Roster>,
    dice: Option<[u8; 32]>,
    now: Instant,
) -> Box<dyn Estimator> {
    Box::new(Distances::for_post(config.address, Arc::clone(roster), dice.unwrap_or_else(rand::random), now))
}

fn blank_status(config: &PostConfig, roster: &Roster, key: PublicKey) -> Status {
    Status {
        version: env!("CARGO_PKG_VERSION").to_owned(),
        venue: roster.name().to_owned(),
        is_listed: roster.site_at(*config.address.ip()).is_some(),
        address: config.address,
        key: key.to_string(),
        uptime_s: 0,
        clock: ClockState::default(),
        uplink_doubt: None,
        roster_error: None,
        config_error: None,
        totals: Totals::default(),
    }
}

fn serve_status(config: &PostConfig, access: Access) -> anyhow::Result<Arc<Board>> {
    let listener =
        TcpListener::bind(config.listen).with_context(|| format!("cannot listen on {}", config.listen))?;
    let board = Arc::<Board>::default();
    let (shown, judged) = (Arc::clone(&board), Arc::clone(&board));
    let page = move |query| {
        let latest = shown.load_full().filter(|latest| clock::mono() < latest.0 + STALE_AFTER)?;
        match query {
            Query::Metrics => Some(metrics::of_post(&latest.1)),
            _ => serde_json::to_string(&latest.1).ok(),
        }
    };
    let trouble = move || judged.load().as_ref()?.1.trouble();
    evencast_api::serve_pages(listener, access, page, trouble)?;
    Ok(board)
}
