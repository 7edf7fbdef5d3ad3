//! The `evencast` binary as an operator uses it.

mod archive;
mod changes;
mod checked;
mod clerks;
mod commands;
mod doctor;
mod evidence;
mod files;
mod fleet_file;
mod founding;
mod hosts;
mod keys;
mod lenders;
mod post_clocks;
mod posts;
mod proposals;
mod sender;
mod signers;
mod sites;
mod tape;
mod trials;
mod upgrade;
mod venue;
mod wires;
mod writers;
