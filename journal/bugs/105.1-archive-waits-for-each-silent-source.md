# 105.1: An archive waits for each silent source in turn

A tester, a model, left it as [a lead](93-leads.md). Two archives missed 25 blocks when their source was paused, and the other nodes' small tapes wrapped meanwhile.

**Cause.** An archive asked its sources one at a time, and waited for seconds at each that was silent.

**Fix.** Once a block is overdue, by the rule that nodes use, the archive asks all its sources, and stays with the first to give it. That is 200 ms after a block with orders, and 650 ms after an empty one. A source that is merely slow thus loses its place too.

**Cost.** Each overdue block is fetched from every source. The order of the sources no longer says which is preferred.

**Test.** `an_archive_waits_for_no_silent_source_while_another_has_blocks` in `tests/operate/archive.rs`.

## State

It is fixed.
