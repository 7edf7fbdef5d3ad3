//! A reader's bookmark costs time and heap in proportion to its bytes, and a node can read the one that it writes next.
#![no_main]

#[path = "../../crates/client/tests/bookmarks/cost.rs"]
mod cost;

const MOST_STEPS: usize = 8;
const MOST_ENTRIES: u64 = 1 << 12;
/// The code is instrumented.
const SLOWER: u32 = 20;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    match str::from_utf8(input) {
        Ok(text) if text.starts_with('{') => cost::check(text, SLOWER),
        _ => cost::check(
            &cost::build(&input[..input.len().min(MOST_STEPS * cost::STEP_BYTES)], MOST_ENTRIES),
            SLOWER,
        ),
    };
});
