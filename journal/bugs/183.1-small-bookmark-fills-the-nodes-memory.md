# 183.1: A reader's small bookmark filled the node's memory

A model found it in a review of 0.5.0, and showed it on real daemons. A bookmark of 68 KiB took 1.1 GiB, and one of 180 KiB aborted a node that had 4 GB.

`Recent::push` padded skipped numbers with blank marks, so two lines cost 655 KB. Besides, each of 256 connections could hold 32 MiB of bookmark, even at an archive.

Nothing is padded now, a bookmark's entries are counted before it is decoded, and [each token is charged](../bounded-cursors.md) for its bookmarks and cursors. An archive refuses `bookmark`.

`so_do_the_bookmarks_that_once_cost_far_more` and the seeded test beside it, in crates/client/tests/bookmarks, fail without the fix. The fuzz target `bookmark` shares their code. crates/api/src/budget.rs tests the charges.
