# 98.3: Two clerks whose clocks are fast in turn put the venue's time ahead

A tester, a model, found this on real daemons, in a random series in which only one clock was wrong at a time.

- **Promise.** The venue's time is what most clerks' clocks say.
- **How it shows.** A venue has two clerks. One clock is a day fast for 2 s, and is set right. The other does the same 8 s later. Both are then right, but a confirmed order is dated 86,397 s ahead, and that lead fades by only a millisecond a second. It did not show with three or four clerks.
- **Cause.** This is read from the code. While its clock is fast, the first clerk signs a report that covers the next day. `Reports::add_own` forgets that report when the clock goes back, but the other clerk's `Tray::add` keeps it. When the second clerk reports on that day too, the two make a quorum. In the series' logs, the tape jumped to the time that the first clock had told, which fits. The first clerk also keeps a lead for 4 s after its clock is set right, so a pause of 3 s has the same effect by a second way.
- **Script.** The tester's script showed it in 3 of 3 runs, and its control passed in 3 of 3. In one run each, b88321ad showed it, and release 0.4.0 did not.

## The fix

Both causes were real, and each has its own test.

- A clerk now drops another's reports on the far future when that one reports on the present again, just as their author does. `clocks_that_are_fast_in_turn_do_not_put_the_tape_ahead` in `testbed/clerks/tests/clerks/outages.rs` failed without that.
- The bounds that two clerks put on the time span both of their clocks, so each followed its own step. A node now prefers the reading that another clerk backs. A clerk that started with a fast clock thus drops its lead as soon as it is set right. The last two tests in `crates/replica/src/venue_time/tests.rs` failed without that.

To refuse every report that is ahead of one's own clock looked simpler. But the tape must go on while clocks disagree, and it then needs just those reports.

## State

It is fixed.
