# 55.9: A node exits if its disk fails for a moment while it starts

[The tape's long record](../tape-record.md), by a model, found it at 70690aff, and twice before. Its grade is Crash, and it is fixed.

The node said that it could not open its log, and exited with 1. The packaged service would have started it again. The first fix had it try for 10 s by itself.

It still exited if the disk failed for longer. It now tries once a second until the log opens, or until it is told to stop. `tests/record/ailing_start.py` now fails the disk for 20 s, and failed without the fix.
`a_start_waits_for_a_failing_disk_until_it_is_told_to_stop` in `crates/node/src/start.rs` guards it in CI.

## State

It is fixed.
