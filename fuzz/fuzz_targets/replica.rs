//! A false member answers a replica with false entries, briefs and checkpoints, and with any notes.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/replica/tests/false_notes/liar.rs"]
mod liar;
#[allow(dead_code)]
#[path = "../../crates/replica/tests/replicas/venue.rs"]
mod venue;

thread_local! {
    static TRUTH: liar::Truth = liar::Truth::default();
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| TRUTH.with(|truth| liar::play(truth, data)));
