# 10.2: after a failover, a listed site keeps the credit of a dead hop (open)

**Found by** the second fairness tester, a model, on real daemons and Linux routers. **Fixed.** Its grade is Wrong.

## The promise
docs/distance.md says that a round trip that falls counts at once, and that a way that has left its hop is traced again. The threat model allows a hidden shorter route only until the next probe.

## How it shows
Nobody lies, and every fact is true. A site's gateway answers nothing that is sent to its own address. Its link of 60 ms fails, and a spare way of 5 ms with two routers fewer takes over. The member reads 55 ms early, the publisher says `fair`, and `peers` says `on time`. It was unchanged after 200 s. The member's own prompt answers to pings do not help. It showed in 3 runs of 3, and in 2 of 2 with anchors listed, where the lead was 27 and 48 ms. If the spare way is 40 ms longer, the member is 40 ms late instead, for the 100 s that one run watched. The control, in which the old link stays up, reads within 0.1 ms. A pinned subnet that is surveyed follows the same failover within 12 s.

## The cause
The fix for [5.1](5.1-lying-pays.md) drops a kept hop only if that hop answers (`handle_kept_hop` in crates/distance/src/listed/kept.rs), and a hop behind a failed link never does. `Trace::next` in trace.rs does not look below the kept depth, so the new, shorter way is never met. `handle_miss` in timing.rs keeps the gauge of a traced station however many echoes it misses, and the place stays `Done`.

## The fix
[A kept hop must be met again](../kept-hops.md). One that neither a thousand probes nor a ping can reach is dropped, and the site is traced afresh. A dead anchor's cap is now lifted behind a mute gateway too,
once a farther hop answers. A member that ignored pings still read early for about 20 s, and the first 7 or so under `fair` (simulated). Two more changes end that in a venue of under 200.

- **Its node's answers cap it as its host's would.** No firewall stops those, so an honest member is capped at its next echo.
- **A new router on the way caps it too,** which no liar can slow. The sender notes the routers before the kept hop, and asks them again once that hop has missed two pings. A flood or a cut shows no new router, so neither costs anybody credit.
  The member loses the dead hop's credit within 3 s (simulated), and the sender is `degraded` from then until the new way is timed. It costs up to eight probes for each such site, and as many at each doubt.

I weighed withholding the credit after 100 silent tries. A flood that lets one probe in a hundred through stops that many 37 times in 100, so colluders could have made a site late every half minute at will. It was not built.

## What is left
A liar that also slows its node's answers keeps the lead until the hop has missed two pings, as with [any route that shortens](5.1-lying-pays.md). It keeps it for the whole inquest if no router of the new way answers, since that draws
exactly the replies of a flood. It does so too in a venue of 200 or more, whose routers have no errors to spare for the notes. `a_new_way_that_shows_no_router_loses_a_dead_hops_credit_as_soon` is expected to fail.

## Tests
`a_dead_hop_loses_its_credit`, `a_member_that_answers_nothing_loses_a_dead_hops_credit_once_that_has_missed_two_pings`, `a_way_that_fails_over_and_back_gets_its_credit_back`, `a_short_cut_takes_no_credit_away` and `after_a_long_cut_a_sender_is_not_fair_until_the_credit_is_back`, in `listed::tests` in crates/distance.

## Since watchers
[Watchers](../watchers.md) have replaced the inquest and the notes of routers. In a small venue a dead hop still loses its credit in 3 s, since a look waits for no probe once the hop has missed an echo.
If the new route shows no router, the credit stays until the lease lapses. That was once for good. A cut draws the same replies, and a short cut must take no credit away, so `a_new_way_that_shows_no_router_loses_a_dead_hops_credit_as_soon` is still expected to fail.

## State
What the tester showed is **fixed**. For a new route that shows no router, **a real attempt failed**.

I had a look report at once that the route has parted, if its hop has missed two echoes and no flood has leaked. The test that is expected to fail then passed, and four others failed.
Under a flood that lets one packet in a hundred through, an honest site fell from 60 ms of credit to 1 ms or less three times in ten minutes. A cut of 12 s did the same. So I took it out.

No rule can pass both sets of tests. The failover and the cut draw the same replies for as long as the cut lasts, and the flood draws them until its first leak. Nor would the rule have stopped a liar whose old hop stays alive, which gets the same minute by [5.1](5.1-lying-pays.md#state).
