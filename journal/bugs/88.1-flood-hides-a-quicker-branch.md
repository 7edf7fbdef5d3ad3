# 88.1: A flood hides the quicker of two branches from a listed sender (open)

A tester, a model, found it in listed venues of 20 on real routers, and left no script. Three colluders answered late, forged hops, and used up the errors of their last four routers. An honest neighbour was 37 and 167 ms late, and in one run of two a liar gained 9.5 ms.

## The case
The new move `flood-way` plays it, with 100 packets a second in each prober's name.

    evencast routers run --members 20 --facts listed --seed 8813,8820 \
      --trick forged-hops+flood-way forged-hops+flood-way forged-hops+flood-way

I rehearsed seeds 8801 to 8824 in virtual time. A liar read 2.4 and 2.5 ms early under `fair` in two venues, and an honest member 3.5 ms early in a third. Honest members were 2 to 53 ms late in six. No gain of 9.5 ms showed, so I only infer that the tester's had the same cause.

## The cause
Linux sends every echo to one router by one branch, so only datagrams find a quicker one. A flood stops their errors at the anchor and at the gateway. The search then gave up, and the site kept the credit of the echoes' branch, while its copies took the quicker.

The lateness is that of 5.10 and 59.1. Four routers reach back into the backbone, so a site with no anchor is credited only as far as the last router that answers.

## The fix so far
In a venue of under 40, a site whose flooded anchor and gateway answer no datagrams is credited less by the widest gap between branches that the sender has seen elsewhere. It is told `branch`. That can make an honest member there late by the same few milliseconds.
`a_flood_hides_no_quicker_branch_than_a_sender_has_seen_elsewhere` holds seed 8813, which gained without it.

A first form did so for any site that answered few datagrams. Routers that were only short of errors then made members 1 to 4.7 ms late, in four of the rehearsal's tests.

## What that attempt gave
It ended the bug at a site with an anchor, for branches that are no wider than the sender has seen. At a site with none, **a real attempt failed**. The first form covered those, made an honest member behind a flood 3 ms late, and left the liar of seed 8820 its 2.5 ms.
Nothing can show a branch that no probe comes back from. `a_flood_hides_no_quicker_branch_at_all` is expected to fail.

## State
**Open. A real attempt is not in the product.** The last fix above passed its own tests, but [was taken back](../routes-taken-back.md#taken-back-again) with those tests, since the changes that it came with failed three others. `a_flood_hides_no_quicker_branch_at_all` is expected to fail.
After later changes to the probes, seeds 8814 to 8824 showed no gain and 8813 showed 582 us. Nothing had touched the cause, so the test now plays all 24 seeds until one shows it.
