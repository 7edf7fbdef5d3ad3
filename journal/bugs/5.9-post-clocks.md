# 5.9: a post's clock is believed when it is wrong (open)

**Found by** testers, all models, on real daemons at 44c44f3, and in the project's own records.

A post believed an SNTP client's bound of zero, and the clock of a machine that had been moved. It stood down under chrony's default polling, though that clock was good.
0.3.0 had already mended these, and all three scripts pass on it. A post now takes its bound from chrony, and sends late by that bound instead of standing down.
The tests are `post_clocks` in crates/proto/tests/venue and in tests/operate.

## Open: an offset that the time source does not report
A post whose clock has always been 8 ms ahead, while its source calls it exact, has its peers read 8 ms early. `an_offset_that_a_posts_source_does_not_report_makes_nobody_early` shows that in the core, and is expected to fail.

**No exchange of messages can show it.** Take a venue whose post has a true clock. Make a second in which the post's town does everything `d` sooner: every way into the town is shorter by `d`, every way out is longer by `d`, and the town's clocks are `d` ahead.
Each host then sees the same packets at the same readings of its own clock, so any protocol does the same in both. Yet the town reads `d` sooner in the second. This works for any `d` up to the one-way delay into the town.
So a post is safe without trusting a clock only if it waits for that whole delay.

I built that: each post also waited for its quickest haul, as its own clock and its owner's measure it. These figures are simulated, from one run each of 40 listed `internet` nodes with 8 posts and no liar.

| Head start through posts | Median | p99 |
|---|---|---|
| As released | 1.0 ms | 1.2 ms |
| Waiting for the haul | 170 ms | 236 ms |

Some nodes never became ready, so it was undone.

Members' own clocks are outside that proof if they are right, and the owner's polls use them. In the same test venue the owner is `degraded` within 18 s of trade, which
`members_with_good_clocks_tell_an_owner_of_an_offset_that_its_posts_source_does_not_report` shows. The polls must not move a post's copies, since the members of one town could then have theirs sent sooner by saying that they are late.

## Open: lies and queues through posts
A post credits what its probes time, so a lie that fools a node's probes ([5.7](../../docs/known-issues.md#a-member-can-read-early)) fools a post's. A dense fleet caps the credit, and a sparse one does not.
I put the cap on every fleet. These figures are simulated, from one run each of 40 listed `internet` nodes with 4 posts, under `false-fact:lie=30ms`.

| Through posts | As released | Every fleet capped |
|---|---|---|
| The best colluder's gain | 4.8 ms | 1.3 ms |
| Early side, p99 | 16 ms | 2.3 ms |
| Head start, p99 | 74 ms | 121 ms |

The lie paid less, but whoever sat beside a post then read 47 ms further ahead of the far peers, with no lie at all. So it was undone. `a_sparse_fleet_caps_what_a_false_fact_wins` is expected to fail.
The liar now wins 15.6 ms in it, which is its whole lie. The smaller figure above was probably owed to [45.1](45.1-sparse-fleet-stays-dense.md), which capped sparse fleets by mistake.
More vantage points do not help: a false fact adds the same delay to every host's timing, and so does an honest member's long link.

A neighbour's queue at a sparse fleet's post [no longer pays](../posts-with-neighbours.md), and nor does a played gateway in a dense fleet with [signed legs](../signed-legs.md). Where sites are not listed, `dense_credit_us = 0` is the costly cure, and is the owner's to choose. With 100 simulated nodes and 25 posts under `jam-router:lie=30ms`, it took the best colluder's gain from 236 us to 96, and the median head start from 0.9 ms to 1.9.
A leg that shortens is still early, by up to the cap, until the post next times it. A queue in the owner's own uplink was not measured again.

## State
- A bound of zero, a moved machine and the standing down are fixed.
- No fix is possible for an offset that the time source does not report, and the one that was built failed.
- For lies through a sparse fleet, a cap was built and failed.
