# 117.1: An archive stays with a source that is too slow (open, no test in CI)

A tester, a model, found it on real daemons.

**Promise.** [The manual](../../docs/archive.md) says that an archive whose source is slow asks all its sources for the next block.

**How it shows.** An archive follows a node over a link of 100 kB/s, while the venue trades 130 kB/s. Its second source is sound. The archive fell behind by 0.44 s each second, and was 21 s behind when the run ended. `status` exits with 3, but says only that it is catching up. It catches up as soon as the slow link is cut. If it fell behind by more than the nodes retain, it would miss blocks for good, but we did not run it for that long.

**Cause.** `Follower::follow` sets `overdue_at` from the arrival of the last entry, whatever that entry's age. A source that gives one entry every 200 ms is therefore never raced.

**Script.** `tests/open_bugs/core_finds/archive-stays-with-a-slow-source.py`. It showed the bug in two runs of three, and in none of three controls. In the third run the archive changed its source.

## State

It is open.
