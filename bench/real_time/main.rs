//! Venues of production daemons on real Linux routers, held to 500 us in real time. Run them on a quiet machine,
//! before any change to the estimator lands: `cargo test --bench real_time`.
//!
//! A busy machine can fail them, so they are no part of CI. There the same venues are held to the same limits in
//! virtual time, by `testbed/routers/tests/rehearsal/trials.rs`.

mod drawn;
mod liars;
