//! Production daemons on real Linux routers and in the lab, held to microseconds and rates in real time. Run them on a
//! quiet machine, before any change to the estimator lands: `cargo test --bench real_time`.
//!
//! A busy machine can fail them, so they are no part of CI. There the same limits are held in virtual time.

mod drawn;
#[allow(dead_code, reason = "the lab's other tests use the rest")]
#[path = "../../tests/lab/harness.rs"]
mod harness;
mod liars;
#[path = "../../tests/lab/posts.rs"]
mod posts;
#[path = "../../tests/real_routers/probe.rs"]
mod probe;
#[path = "../../tests/lab/relays.rs"]
mod relays;

/// The modules that CI shares hold their strictest limits here.
const IS_QUIET: bool = true;
