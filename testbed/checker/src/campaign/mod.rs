//! Ways to make a record while nodes fail under load.

pub mod clients;
pub mod lab;
pub mod lab_run;
mod memory;
pub mod plan;
mod rosters;
pub mod virtual_time;
mod workload;

pub use memory::Memory;
