//! Short cuts in arithmetic on public values, for the two steps that a node does most: checking a
//! signature and coding shards. No library offers them without build flags.
//!
//! Each is tested against the library that it stands in for. Unsafe code only calls what the processor
//! has been seen to run, loads and stores slices, and has one product in assembly.
#![allow(unsafe_code)]

mod bytes;
mod comb;
mod field;
mod inverse;
#[cfg(target_arch = "x86_64")]
mod lanes;
mod multiples;
mod plain;
#[cfg(target_arch = "x86_64")]
mod words;

pub use bytes::add_products;
pub use multiples::Multiples;
