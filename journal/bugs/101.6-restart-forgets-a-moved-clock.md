# 101.6: a restart makes an owner forget that its clock has moved

**Found by** a tester, a model, on real daemons and Linux routers at 311b138f.

**The promise.** You can restart a node at any time, and it says `fair` only while it has no reason to doubt that its copies land together (docs/running-a-node.md).

**How it shows.** An owner's clock steps back by 30 ms, and its time source has yet to notice. The owner sees the step, says `degraded` and has its post wait, so all peers read together. It then restarts with its disk. The post's peers now read every order 30 ms early, under `fair`, in three runs of three. Without the restart they stayed within 0.2 ms.

In one run the clock was then set right. The owner took that for a move ahead. Those peers stayed 30 ms early for the 25 s that were watched, under `degraded`, and the tape marked every order `late`. Another restart ended it. The clocks' bounds came from the shim, and not from chrony.

**Cause, by reading.** `Drift` is not saved, so each start takes the delays that it finds for true. This is a way round the fix of [95.5](95.5-owners-step-back.md). It ends as the offset of [5.9](5.9-post-clocks.md) does, but here the owner had seen the move.

**Script.** Commit 8d7e447d has it, as tests/open_bugs/fairness_finds/restart-forgets-a-moved-clock.py.

**Fix.** The file `post-estimates` now ends with each post's `Drift`: the delays before any move, and the move. A file without that ending opens as before. The delays are kept even if nothing has moved, so a step after the last save, or while the owner is down, is seen too. Nothing is recalled of a host that has a new address.

**Cost.** A restart no longer ends a false move, such as that of [95.2](95.2-traded-routes-pass-for-a-clock.md). Three polls of chrony still do. The 35 minutes after which a move is forgiven begin again at each start.

**Test.** `an_owner_that_restarts_knows_whether_its_clock_has_stepped_back` in crates/proto/tests/venue/post_clocks.rs. Without the fix, peers read 30 ms early.

## State
It is fixed. In one run of the script, all peers read within 0.2 ms at the median, under `degraded`. An owner that has saved nothing, as on a new disk, meets the steady offset of 5.9. A clock that is set right after the restart still counts as a step ahead for 65 s, under `degraded`, by the code of `ClockWatch`.
