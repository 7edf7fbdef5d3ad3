//! The Evencast lab: the test network in real time.
//!
//! Each node is the production daemon, in its own process and network namespace. Every packet that a
//! host sends goes to the hub, which asks the model what becomes of it and hands it on when it is due.
//! None of this needs root, and none of it has a link to the machine's own network.
//!
//! Call [`enter`] first. Then [`run_with_twins`] makes a report, or [`Lab::start`] gives a venue to do
//! with as you please: [`Lab::target`] for clients, [`Lab::apply`] and [`Timeline`] for faults.

mod accounts;
mod clock;
mod cores;
mod directory;
mod files;
mod host;
mod hub;
mod lab;
mod member;
mod reckon;
mod run;
mod script;
mod taps;
mod timeline;
mod times;
mod traders;

pub use clock::Clock;
pub use cores::Pace;
pub use directory::{ListedNode, Listing, default_directory};
pub use host::run_host;
pub use lab::{Entered, Lab, Setup, Unavailable, enter};
pub use run::{Patience, Progress, Run, run_with_twins};
pub use script::{Cast, Script};
pub use timeline::Timeline;

/// Passes on a thread's panic.
fn join<T>(thread: std::thread::JoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
