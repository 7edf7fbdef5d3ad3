//! The Evencast lab: the test network in real time.
//!
//! Each node is the production daemon, in its own process and network namespace. Every packet that a
//! host sends goes to the hub, which asks the model what becomes of it and hands it on when it is due.
//! None of this needs root, and no host has a link to the machine's own network. A lab can span
//! several [`Machines`], whose hubs then carry packets to each other.
//!
//! Call [`enter`] first. Then [`run_with_twins`] makes a report, or [`Lab::start`] gives a venue to do
//! with as you please: [`Lab::target`] for clients, [`Lab::apply`] and [`Timeline`] for faults.

mod accounts;
mod clock;
mod control;
mod cores;
mod directory;
mod files;
mod finality;
mod findings;
mod host;
mod hosted;
mod hub;
mod lab;
mod machines;
mod member;
mod nodes;
mod posts;
mod reading;
mod reckon;
mod run;
mod sample;
mod script;
mod sheet;
mod spans;
mod state;
mod taps;
mod timeline;
mod times;
mod timesheet;
mod traders;
mod warm_up;

pub use clock::Clock;
pub use control::{Control, Fault};
pub use cores::Pace;
pub use directory::{ListedNode, Listing, default_directory};
pub use findings::{ClientRecord, Findings};
pub use host::run_host;
pub use lab::{Entered, Lab, Setup, Unavailable, enter};
pub use machines::{Machines, Meeting, Outage};
pub use nodes::stranded_tape;
pub use run::{Patience, Progress, Recording, Run, run_with_twins};
pub use script::{Cast, Script};
pub use timeline::Timeline;
pub use traders::{Scribe, Shown, Slip, Step};

/// Passes on a thread's panic.
fn join<T>(thread: std::thread::JoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
