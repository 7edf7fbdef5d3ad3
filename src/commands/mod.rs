//! One module for each group of subcommands.

mod dice;
pub mod node;
pub mod operate;
pub mod post;
pub mod probe;
#[cfg(feature = "testbed")]
pub mod testbed;
pub mod trade;
