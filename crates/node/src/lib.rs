//! The Evencast daemon: threads and sockets around the protocol core.
//!
//! | Thread | Its job |
//! |---|---|
//! | main | signals, the venue file, saved estimates, the kernel's routes |
//! | `evencast-core` | every datagram in, every decision, and the hand-over to subscribers |
//! | `evencast-send0`.. | timed copies |
//! | `evencast-check` | signatures, while there is a backlog of them |
//! | `log-writer` | the disk |
//! | `api` | clients' connections |

mod checkers;
mod chores;
mod driver;
mod estimates;
mod links;
mod metrics;
mod outbox;
mod overload;
mod reporter;
mod sender;
mod start;
pub mod status;
mod translation;
mod tuning;
mod venue_watch;
mod waker;

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use anyhow::Context;
use evencast_config::NodeConfig;
use evencast_distance::{Anchors, Estimator};
use evencast_proto::{RoutePolicy, WireCosts};
use evencast_types::{Instant, NodeId, Roster};
use tracing::level_filters::LevelFilter;

pub use tuning::SPIN;

pub struct EstimatorSetup {
    pub me: NodeId,
    pub roster: Arc<Roster>,
    pub seed: [u8; 32],
    /// What the estimator saved in the last run.
    pub saved: Option<Vec<u8>>,
    pub now: Instant,
}

/// What the testbed may swap in a daemon. No config or option reaches any of it.
pub struct Parts {
    pub estimator: Box<dyn FnOnce(EstimatorSetup) -> Box<dyn Estimator> + Send>,
    #[cfg(feature = "testbed")]
    pub conduct: Option<Box<dyn evencast_proto::Conduct<evencast_proto::Production>>>,
    pub route: RoutePolicy,
    /// In place of what the node expects of this host, its number of sending threads included.
    pub costs: Option<WireCosts>,
    /// How long before a copy is due its thread stops sleeping, for nodes that share their cores.
    pub spin: Option<Duration>,
    /// Added to every reading of the wall clock.
    pub wall_step_ns: Option<Arc<AtomicI64>>,
}

impl Parts {
    pub fn production() -> Self {
        Self::with_estimator(|EstimatorSetup { me, roster, seed, saved, now }| {
            Box::new(Anchors::new(me, roster, seed, saved.as_deref(), now))
        })
    }

    /// As in production, but for the estimator.
    pub fn with_estimator(make: impl FnOnce(EstimatorSetup) -> Box<dyn Estimator> + Send + 'static) -> Self {
        let (route, costs, spin, wall_step_ns) = Default::default();
        Self {
            estimator: Box::new(make),
            #[cfg(feature = "testbed")]
            conduct: None,
            route,
            costs,
            spin,
            wall_step_ns,
        }
    }
}

/// Logs to standard error, at the level that `EVENCAST_LOG` names.
pub fn init_logging() -> anyhow::Result<()> {
    let level = match std::env::var("EVENCAST_LOG") {
        Ok(name) => name.parse().context("EVENCAST_LOG must be off, error, warn, info or debug")?,
        Err(_) => LevelFilter::INFO,
    };
    let logger =
        tracing_subscriber::fmt().with_max_level(level).with_target(false).with_writer(std::io::stderr);
    // A node whose terminal has gone must keep running.
    logger.log_internal_errors(false).try_init().map_err(anyhow::Error::from_boxed)
}

/// Runs a node until SIGTERM or SIGINT. It takes over the process's signals and panics, so call
/// it from the main thread before any other has started.
pub fn run(config: &NodeConfig, parts: Parts) -> anyhow::Result<()> {
    abort_on_panic();
    let (driver, mut chores) = start::assemble(config, parts)?;
    let shared = Arc::clone(&chores.shared);
    let drive = || {
        let outcome = driver.run();
        shared.is_stopping.store(true, Ordering::Release);
        outcome
    };
    let outcome = std::thread::scope(|scope| {
        let core = std::thread::Builder::new().name("evencast-core".into()).spawn_scoped(scope, drive)?;
        notify_systemd("READY=1");
        let kept = chores.run();
        tracing::info!("stopping");
        notify_systemd("STOPPING=1");
        shared.is_stopping.store(true, Ordering::Release);
        shared.waker.wake();
        core.join().expect("a panic aborts").and(kept)
    });
    chores.save_estimates();
    outcome
}

/// A node that has lost a thread would look alive and serve nobody. Its log survives a crash.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}

fn notify_systemd(state: &str) {
    let Some(socket) = std::env::var_os("NOTIFY_SOCKET") else { return };
    let address = match socket.as_encoded_bytes() {
        [b'@', name @ ..] => SocketAddr::from_abstract_name(name),
        _ => SocketAddr::from_pathname(&socket),
    };
    if let Err(error) = address.and_then(|to| UnixDatagram::unbound()?.send_to_addr(state.as_bytes(), &to)) {
        tracing::warn!("cannot notify systemd: {error}");
    }
}
