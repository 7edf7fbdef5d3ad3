//! The `evencast` binary as an operator uses it.

mod changes;
mod checked;
mod commands;
mod hosts;
mod keys;
mod posts;
mod signers;
mod upgrade;
mod venue;
