//! The Evencast daemon: threads and sockets around the protocol core.
//!
//! | Thread | Its job |
//! |---|---|
//! | main | signals, the venue and posts files, saved estimates, the kernel's routes |
//! | `evencast-core` | every datagram in, every decision, and the hand-over to subscribers |
//! | `evencast-plan` | booking bursts, in a large venue |
//! | `evencast-courier` | untimed datagrams, when there are many |
//! | `evencast-send0`.. | timed copies |
//! | `evencast-help` | reading, opening, decoding and signatures, while the core thread has a backlog |
//! | `log-writer` | the disk |
//! | `tape`, `tape-sync` | fetching, checking and keeping the tape |
//! | `clerk` | agreeing on the tape, at a lower priority |
//! | `api` | clients' connections |
//! | `messages` | standard error |

pub mod archive;
mod chores;
mod clocks;
mod config_watch;
pub mod disk_budget;
mod dispatch;
mod driver;
mod gate;
mod heap;
mod helpers;
mod horizon;
mod links;
mod logging;
mod mailbox;
mod metrics;
mod network;
mod outbox;
mod overload;
mod parts;
mod port;
pub mod post;
mod presence;
mod probing;
mod receiving;
mod reporter;
mod saved;
mod sender;
mod shared;
mod start;
pub mod status;
mod succession;
mod tape;
mod translation;
mod tuning;
mod uplinks;
mod venue_watch;
mod waker;

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

pub use logging::{init_logging, last_words};
pub use network::interface_towards_peers;
pub use parts::{EstimatorSetup, Parts};
pub use tuning::SPIN;

/// Runs a node until SIGTERM or SIGINT. It takes over the process's signals and panics, so call
/// it from the main thread before any other has started.
pub fn run(config_file: &Path, parts: Parts) -> anyhow::Result<()> {
    prepare_process();
    let (driver, mut chores) = start::assemble(config_file, parts)?;
    let mut launch = None;
    supervise(&mut chores, || driver.run().map(|()| launch = Some(evencast_sys::host::Launch::note())))?;
    match launch.filter(|_| chores.shared.starts_again.load(Ordering::Acquire)) {
        Some(it) => Err(anyhow::Error::new(it.repeat()).context("the node cannot start itself again")),
        None => Ok(()),
    }
}

/// Runs `drive` on the core thread and the chores on this one, until either ends.
fn supervise(
    chores: &mut chores::Chores,
    drive: impl FnOnce() -> anyhow::Result<()> + Send,
) -> anyhow::Result<()> {
    let shared = Arc::clone(&chores.shared);
    let drive = || {
        let outcome = drive();
        shared.is_stopping.store(true, Ordering::Release);
        outcome
    };
    let outcome = std::thread::scope(|scope| {
        let core = std::thread::Builder::new().name("evencast-core".into()).spawn_scoped(scope, drive)?;
        notify_systemd("READY=1");
        let kept = chores.run();
        tracing::info!("stopping");
        if !shared.starts_again.load(Ordering::Acquire) {
            notify_systemd("STOPPING=1");
        }
        shared.is_stopping.store(true, Ordering::Release);
        shared.waker.wake();
        core.join().expect("a panic aborts").and(kept)
    });
    chores.finish();
    last_words("");
    outcome
}

fn prepare_process() {
    // The allocator asks for huge pages, which would double a small process's memory.
    evencast_sys::host::allow_huge_pages(false);
    abort_on_panic();
}

/// A node that has lost a thread would look alive and serve nobody. Its log survives a crash. Only the clerk is started
/// again by itself, so that no fault of the consensus engine can stop the stream.
fn abort_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), std::backtrace::Backtrace::capture());
        if thread.name().is_some_and(|name| name.starts_with("clerk")) {
            return tracing::error!("the clerk {panic}");
        }
        last_words(&format!("thread {} {panic}\n{trace}\n", thread.name().unwrap_or_default()));
        std::process::abort();
    }));
}

fn notify_systemd(state: &str) {
    let Some(socket) = std::env::var_os("NOTIFY_SOCKET") else { return };
    let address = match socket.as_encoded_bytes() {
        [b'@', name @ ..] => SocketAddr::from_abstract_name(name),
        _ => SocketAddr::from_pathname(&socket),
    };
    let send = |to| {
        let socket = UnixDatagram::unbound()?;
        socket.set_write_timeout(Some(Duration::from_secs(2)))?;
        socket.send_to_addr(state.as_bytes(), &to)
    };
    if let Err(error) = address.and_then(send) {
        tracing::warn!("cannot notify systemd: {error}");
    }
}
