# 81.5: `publish --writer --rate` sends all the lines that have waited at once

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**The promise.** The help says of `--rate`: "Send at most this many lines a second."

**How it shows.** The command sends a file with `--rate 10 --writer desk --lease 30`, and its link is down for 4 s. Then 51 lines were published in one second. Without `--writer`, the most was 11. This is [8.3](8.3-rate-is-not-kept-after-a-wait.md) again, for writers.

**Cause.** `Turns` in `publisher/turns.rs` ignores an order's spacing, and its `is_backed_up` is always false. The command takes both options together, and relies on those two.

**Fix.** A writer keeps each order's spacing, by the same code as a publisher. Turns that it sends again on a new connection are not spaced, since its renewals must follow them, and its lease could lapse meanwhile.

**Test.** `orders_that_were_held_up_keep_their_spacing` in `crates/client/src/publisher/writer_tests.rs`.
