# 73.15: New archives wait for each other, or leave out old blocks

A tester, a model, found it on real daemons at 971e8a31. It is fixed.

**How it showed.** Two new archives that named each other stored nothing, while the nodes dropped blocks. A new archive also left out all blocks from before three clerks changed their keys, and never fetched the later part of a hole.

**Cause.** An archive never asked for what came before its first block, so it waited until every source had said where its tape began. An empty archive never says that.

**Fix.** An archive now uses [the nodes' fetcher](../holding-the-tape.md), which seeks every block that it lacks at every source. So it waits for nobody, and leaps to the first checkpoint that it can believe.

**Test.** `an_archive_outlasts_the_nodes_retention_and_fetches_what_it_lacks_from_another` in `tests/operate/archive.rs`, and `it_ends_with_every_block_that_any_source_has` in `crates/replica`. The first fails if an archive waits for every source before it leaps. The second fails if it seeks nothing before its first block.
