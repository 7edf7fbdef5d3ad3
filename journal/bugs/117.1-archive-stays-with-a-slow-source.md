# 117.1: An archive stays with a source that is too slow

A tester, a model, found it on real daemons.

**Promise.** [The manual](../../docs/archive.md) says that an archive whose source is slow asks all its sources for the next block.

**How it shows.** An archive follows a node over a link of 100 kB/s, while the venue trades 130 kB/s. Its second source is sound. The archive fell behind by 0.44 s each second, and was 21 s behind when the run ended. `status` exits with 3, but says only that it is catching up. It catches up as soon as the slow link is cut. If it fell behind by more than the nodes retain, it would miss blocks for good, but we did not run it for that long.

**Cause.** `Follower::follow` sets `overdue_at` from the arrival of the last entry, whatever that entry's age. A source that gives one entry every 200 ms is therefore never raced.

**Script.** It is now the case `archive_stays_with_a_slow_source` in tests/cases/archives.py. It showed the bug in two runs of three, and in none of three controls. In the third run the archive changed its source.

## The fix

The archive compares the time that passes with the time that its blocks cover. Once it is 1 s behind its own best, all sources race for 2 s, and it stays with the quickest (crates/node/src/archive/pace.rs).

The first design put `overdue_at` off only for an entry that was fresh or that reduced the lag. I did not build it, for three reasons that come from reading:

- A challenger left as soon as it gave one old entry. A far source needs longer to connect than a slow one needs for an entry, so it would never win. It now goes on until the race ends.
- If the archive's own link is the slow one, a race without end shares that link among the sources, and makes a lag that would have passed grow for ever. So a race is short, and the next is measured from its end. That was not enough ([128.3](128.3-races-fill-an-archives-own-link.md)).
- Freshness needs the venue's time, which comes by heartbeats that wait behind the same blocks. Ground that is lost needs no clock but the host's.

**Left.** A source that keeps a constant lag is not raced. That loses no block.

**Tests.** Those of pace.rs run in CI. The script failed on 475c4788 and passes now.
