//! A false clerk sends a running committee any notes and messages.
#![no_main]

#[path = "../../testbed/clerks/tests/false_notes/liar.rs"]
mod liar;

/// Instrumented code is so many times slower.
const SLOWNESS: u32 = 10;

libfuzzer_sys::fuzz_target!(|input: &[u8]| liar::play(input).assert_bounded(SLOWNESS));
