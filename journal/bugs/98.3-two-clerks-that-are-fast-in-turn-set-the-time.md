# 98.3: Two clerks whose clocks are fast in turn put the venue's time ahead (open, no test in CI)

A tester, a model, found this on real daemons, in a random series in which only one clock was wrong at a time.

- **Promise.** The venue's time is what most clerks' clocks say.
- **How it shows.** A venue has two clerks. One clock is a day fast for 2 s, and is set right. The other does the same 8 s later. Both are then right, but a confirmed order is dated 86,397 s ahead, and that lead fades by only a millisecond a second. It did not show with three or four clerks.
- **Cause.** This is read from the code. While its clock is fast, the first clerk signs a report that covers the next day. `Reports::add_own` forgets that report when the clock goes back, but the other clerk's `Tray::add` keeps it. When the second clerk reports on that day too, the two make a quorum. In the series' logs, the tape jumped to the time that the first clock had told, which fits. The first clerk also keeps a lead for 4 s after its clock is set right, so a pause of 3 s has the same effect by a second way.
- **Script.** tests/open_bugs/clocks/two-clerks-are-fast-in-turn.py showed it in 3 of 3 runs, and its control passed in 3 of 3. In one run each, b88321ad showed it, and release 0.4.0 did not.

## State

It is open.
