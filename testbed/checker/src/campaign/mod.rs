//! Ways to make a record while nodes fail under load.

pub mod clients;
mod interface;
mod keeper;
pub mod lab;
pub mod lab_run;
mod memory;
pub mod plan;
mod rosters;
mod supervisor;
mod tape_readers;
pub mod virtual_time;
mod workload;
mod writers;

pub use interface::Interface;
pub use memory::Memory;
