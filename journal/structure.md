# The structure after the tape and the watchers

The aim was that each new design would delete the one that it replaced. The product grew all the same.

| Lines of Rust, without test files, examples and the testbed | 8dbe794 | 78527fab |
|---|---|---|
| The product | 73,330 | 95,401 |
| `distance` and `survey`, which were to lose a third | 18,443 | 21,630 |

- **The witnesses are gone**, with their appeals, closings and elders, and with their frames and their metric. But the tape's three crates have about 10,000 lines, where the witnesses had about 3,400. Writers, tokens, TLS and the archive are new too.
- **The ballots are gone, and the panels are not.** [One tracker](one-tracker.md) was built three times, and lost to the two that it was to replace.
- **Among the product's crates no import runs back up.** Only the examples of `survey` use the testbed.
- **Inside crates there are 34 circles of files**, counting the testbed's. Nothing was done about them. Three of the product's files have over 600 lines: `listed/mod.rs`, `watch/look.rs` and the replica's `archive.rs`.

The manual has about 15,000 words besides its list of known issues, where it had 44,000.
