# 102.2: An archive that is far behind says that it is healthy

A tester, a model, found it at 311b138f on real daemons.

**Promise.** `status` and `/health` say how far behind the tape is, and a client leaves an endpoint that is behind.

**How it shows.** The clerks' clocks are an hour fast for 3 s, so the venue's time stays ahead, as the manual says. A new archive then catches up over a slow link. At block 26 of 87, it passed for healthy, and said that its last block had ended 290 ms ago. The truth was about 30 s. A reader from now, which named the archive and then a node, started 60 blocks in the past.

It was healthy in two runs of two, and in one more in which only its own clock was slow. With right clocks it said `BEHIND`, and the reader chose the node. In another run, an archive whose clock was 5 s fast had every block, but answered 503 and said that it was catching up.

**Cause.** `Follower::announce_growth` subtracts the block's end, which is in the venue's time, from the host's wall clock. A negative lag counts as none. The source's heartbeats have the venue's time, and are ignored.

**Fix.** An archive takes the venue's time from the heartbeats of the source that it follows, if that differs from its own by over half a second. It goes by the one that has waited least behind blocks. Its own heartbeats pass that time on to a second archive.

**Test.** The last of `clients/python/tests/test_archive.py` failed before. The tester's script passes in both forms.

## State

It is fixed.
