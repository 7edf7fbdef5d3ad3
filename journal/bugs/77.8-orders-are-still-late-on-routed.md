# 77.8: Over 0.1% of honest orders are still late on lopsided routes

A model found it while [measuring the fixes](../cost-of-one-time-and-one-tape.md), with seven real daemons on `routed`.

**How it shows.** The tape marked 0.66 to 0.74% of the orders late, where release 0.4.0 had 0.79 to 4.7%. With auctions, 9 runs of 15 had 0.28 to 0.57%, and 4 took 1.7 to 1.9 s to become final at p99.

**Cause.** I had expected 77.1 to mend it. A build that logged every notice, copy and vote at each desk showed that one publisher's batches always had just three votes of seven.
Its copies came 26 ms late at two clerks, over a lopsided route, and the grace is 25. Its notices came 3.5 ms late at two others, which its hold passed over as the slowest third. A leader proposed as soon as it had five reports, so the batch was late whenever one of the three came last.

**Fix.**
- A leader waits while the reports that it lacks could put any row on time. A false clerk can delay a block by that until 250 ms after its end, and for longer only once in a term. This alone gave no late batch of 12,344.
- The hold [covers a quorum of the clerks that could vouch](../a-notices-delay.md#clerks-that-cannot-vouch), so that one clerk's silence cannot make all of a member's orders late.

**Tests.** `so_do_those_that_only_a_third_had_on_time_of_whom_one_is_far` in `testbed/clerks/tests/clerks/witnesses.rs`, and `the_hold_covers_the_slowest_clerk_only_if_another_cannot_vouch_and_only_up_to_the_grace` in `crates/proto/tests/venue/holds.rs`.

## State
It is fixed.

Seven daemons on `routed` then ran at 700 orders/s for 15 s, once for each row, on a quiet machine. The later build also had a trial of another change, which acts only on a tape that is behind.

| Seed | Auctions | Late, before | Late, after | Time to final at p99, before | After |
|---|---|---|---|---|---|
| 7701 | None | 0.68% | 0 | 775 ms | 730 ms |
| 7711 | None | 0 | 0 | 660 | 693 |
| 7712 | None | 0 | 0 | 650 | 631 |
| 7701 | 300 ms | 0.29% | 0 | 761 | 1,673 |
| 7711 | 300 ms | 0 | 0 | 520 | 578 |
| 7712 | 300 ms | 0 | 0 | 706 | 733 |

The delay of 1.7 s came in 4 runs of 15 before the fix too. It costs no order its place, and is not traced.

Seeds 7701 and 7711 ran again at 5e0ff512 on a busy machine, once with auctions and once without. None of the 10,500 orders of any run was late.
