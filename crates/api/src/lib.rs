//! The client API server of an Evencast node: the binary stream, WebSocket and HTTP, on one thread.
//!
//! The node's core thread holds a [`Link`]. Through it the core takes submissions, answers queries,
//! and writes new orders straight into the sockets of subscribers that are keeping up. When there are many,
//! a few writer threads share that work.

mod access;
mod acks;
mod blocks;
mod budget;
mod connection;
mod context;
mod counters;
mod early_openings;
mod encoded;
mod feed;
mod finality;
mod guide;
mod history;
mod holders;
mod http;
mod kept_file;
mod kept_outcomes;
mod link;
mod mail;
mod members;
mod old_orders;
mod outcomes;
mod pages;
mod passages;
mod pool;
mod precedence;
mod rates;
mod room;
mod roster_before;
mod roster_times;
mod scans;
mod seek;
mod senders;
mod server;
mod settings;
mod shared;
mod sieve;
mod silence;
mod snapshots;
mod socket;
mod sources;
mod stall;
mod steady;
mod steps;
mod subscription;
mod tailoring;
mod tape;
mod tls;
mod usage;
mod wire;
mod withheld;
mod writer_facts;
mod writers;

use std::sync::Arc;

use evencast_store::Reader;

pub use access::Access;
pub use counters::Counters;
pub use feed::Feed;
pub use link::{Link, client_health};
pub use mail::{Errand, Query};
pub use members::name_firms;
pub use pages::serve_pages;
pub use settings::{Settings, StartError};
pub use tape::{TapeView, client_block};
pub use usage::Usage;

/// Binds every endpoint and starts the server's thread. It calls `wake_core` when submissions or
/// queries wait in the link.
pub fn start(
    settings: Settings,
    log: Reader,
    wake_core: impl Fn() + Send + 'static,
) -> Result<Link, StartError> {
    serve(settings, Some(log), Box::new(wake_core))
}

/// As [`start`], for an archive. It has no log, so its clients can read only the tape.
pub fn start_for_archive(settings: Settings, wake: impl Fn() + Send + 'static) -> Result<Link, StartError> {
    serve(settings, None, Box::new(wake))
}

fn serve(
    settings: Settings,
    log: Option<Reader>,
    wake_core: Box<dyn Fn() + Send>,
) -> Result<Link, StartError> {
    let (is_archive, log) = (log.is_none(), log.unwrap_or_else(|| Reader::empty(settings.node)));
    let is_open = settings.access.gate().is_open();
    if let Some(endpoint) = settings.listen.iter().find(|endpoint| is_open && !endpoint.is_local()) {
        return Err(StartError::NeedsCredential(endpoint.clone()));
    }
    for endpoint in settings.listen.iter().filter(|endpoint| endpoint.is_in_the_clear()) {
        tracing::warn!(
            "clients of {endpoint} send their credentials in the clear; listen on tls:{endpoint} instead"
        );
    }
    let (me, clock) = (settings.node, Arc::clone(&settings.tape.latest_clock));
    let senders_file = settings.tape.data_dir().filter(|_| !is_archive).map(|it| it.join("senders"));
    let senders = senders::Senders::open(settings.access.clone(), senders_file)?;
    let server = server::Server::bind(settings, log.clone(), is_archive, wake_core)?;
    let (shared, endpoints) = (Arc::clone(server.shared()), server.endpoints()?);
    let writers = writers::Writers::start(&shared)?;
    let thread = evencast_sys::host::seat::spawn("api", || server.run())?;
    Ok(Link::new(me, shared, (log, senders), clock, endpoints, thread, writers))
}
