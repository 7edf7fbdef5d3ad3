# 10.2: after a failover, a listed site keeps the credit of a dead hop

**Found by** the second fairness tester, a model, on real daemons and Linux routers. **Fixed.** Its grade is Wrong.

## The promise
docs/distance.md says that a round trip that falls counts at once, and that a way that has left its hop is traced again. The threat model allows a hidden shorter route only until the next probe.

## How it shows
Nobody lies, and every fact is true. A site's gateway answers nothing that is sent to its own address. Its link of 60 ms fails, and a spare way of 5 ms with two routers fewer takes over. The member reads 55 ms early, the publisher says `fair`, and `peers` says `on time`. It was unchanged after 200 s. The member's own prompt answers to pings do not help. It showed in 3 runs of 3, and in 2 of 2 with anchors listed, where the lead was 27 and 48 ms. If the spare way is 40 ms longer, the member is 40 ms late instead, for the 100 s that one run watched. The control, in which the old link stays up, reads within 0.1 ms. A pinned subnet that is surveyed follows the same failover within 12 s.

## The cause
The fix for [5.1](5.1-lying-pays.md) drops a kept hop only if that hop answers (`handle_kept_hop` in crates/distance/src/listed/kept.rs), and a hop behind a failed link never does. `Trace::next` in trace.rs does not look below the kept depth, so the new, shorter way is never met. `handle_miss` in timing.rs keeps the gauge of a traced station however many echoes it misses, and the place stays `Done`.

## The fix
[A kept hop must be met again](../kept-hops.md). One that neither a thousand probes nor a ping can reach is dropped, and the site is traced afresh. A dead anchor's cap is now lifted behind a mute gateway too,
once a farther hop answers. A member that ignores pings still reads early for about 20 s, and the sender says `degraded` for all but the first 7 or so (simulated). One that answers them is capped by its own answer within 5 s.

## Tests
`a_dead_hop_loses_its_credit`, `a_short_cut_takes_no_credit_away` and `after_a_long_cut_a_sender_is_not_fair_until_the_credit_is_back`, in `listed::tests` in crates/distance.
