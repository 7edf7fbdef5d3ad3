# 6.1: tests that fail now and then (open)

**Found by** CI, which refused two submissions, and traced by the tester of flaky tests, a model, at 44c44f3. Another model traced the rest. Figures from the rehearsal are simulated.

**Since then** CI judges microseconds and rates only in virtual time, and [a later entry](../steady-ci.md) has that. The failures under load that this entry ends with now belong to the benchmark.

## How it showed
`drawn::venues_in_one_city_are_fair_with_and_without_facts` failed with an honest member late by 1.7 to 4.2 ms, always in the open venue of seed 5. That venue is one city with a leaf-spine, three remote sites and two tenants of the border router.
A daemon draws fresh dice at each start, and the rehearsal had only one set. With 500 sets, 12 runs were unfair. Real routers were worse, since a rig that waits for a core loses replies.

## The causes
The venue's panels have seven voters and a quorum of three, and for several members only three voters could see straight. One more bad survey then left a sender to its own wrong guess. Each row has the failures after that step and those above it.

| Fault | Mend | Unfair runs |
|---|---|---|
| As it was | | 12 of 500 |
| A voter met its own broadcast address among a member's wider masks, and voted that the member was on its link | A node [knows its own subnet](5.6-one-lan.md), and skips those masks. With it came three mends by the tester: late votes count in a small venue, a narrower vote keeps the rest of the one that it replaces, and a node wakes for its last call | 178 of 600 |
| A silent probe was repeated while its router was still dry | It waits until no router is overdrawn (the tester's mend) | 85 of 600 |
| A sibling last router, 394 us nearer than the true hop, passed for it as "just as far away" | The survey seeks an address that comes from the same router as the member's flow, and compares exactly | 1 of 600 |
| A tenant of the border ran its own router dry with unused addresses, and took that silence for its own link | Silence at the first hop needs a control | 0 of 600, and 12 of 2,500 |
| The tracker took a dry router for a shorter way | [Only replies end a trace](../silence.md) | 1 of 2,000 |

Seeds 6, 13 and 29 then had no unfair run in 2,000 each. What is left in seed 5 is [a rise](5.14-steep-members.md) that too few voters refute.

**The first mend made it fifteen times worse.** Voters behind long uplinks take their own uplink for a slow router. While they had abstained by mistake, that did no harm. An earlier attempt met the same wall, and was taken out.
The way through was to count why each vote was wrong, and not only how each run ended.

**A wrong guess.** I had voters survey again for as long as a rise stood against them. That took 85 failures to 39, but the same flows gave the same wrong answer each time. Once the comparison was exact it was worth 2 runs in 2,500, so it is gone.

## Other tests
| Test | Cause | Mend |
|---|---|---|
| `review::true_facts_pass…` | The rig stalled for a third of a second, and the review took 31 answers of 48 for an anchor's rate limit. A brief outage would do the same to a signer | It tries for up to three seconds |
| `signers::a_member_that_has_moved…` | Its peers took the roster that moved a member, and ended their sessions with it, before it had polled them. It then never took that roster | A move now waits 1.4 s, as a removal does, and the test waits until its nodes have met. The race showed once. `a_member_that_is_moved_or_removed_has_time_to_hear_of_it` in the node now shows the wait |
| `drawn::a_listed_venue_with_slower_branches…` | Once, beside CI's other jobs, the wires were behind on 5% of frames, and an honest member read 1.8 ms early. It then passed 8 runs of 8 | The tests on real routers now run before the others, and alone. That was a wrong guess, since the rehearsal fails as often with no loss. [The causes](#unequal-branches) are below |
| `comb::tests::a_table_passes…` | Other tests' keys emptied the shared memo between two checks | The test has its own entry |
| `relays_carry_every_order…` | It wanted over 40 relayed batches for its 160 orders, and a starved publisher puts those into fewer batches | It wants over 40 relayed orders, which too few direct batches also prove. A first form asked for a quarter of the batches, and a second reader found that weaker |
| Any property test | Each run drew new cases | CI seeds them from the tree's hash, so one tree always gets the same |
| The Python tests | Ports were let go before they were used | Each venue has its own loopback address |
| `a_borrower_names_the_lenders…` | [Probably a disk that the release build stalled](../unsure-tests.md) | Besides the earlier mend, CI's compilers now end before real daemons start |

I wanted to run the rig's wires in real time, but the machine refused to raise that limit, so they run as before.

## Unequal branches
The listed venue of seed 1030 has ECMP branches of unequal delay. In the rehearsal it was unfair with 34 of 3,000 dice, and with 48 if one reply in twenty was lost. All three causes made a real member early or late, under `fair`.

| Fault | Mend |
|---|---|
| A gateway whose errors the start's traces had spent missed two bursts of datagrams within a second, and was taken to answer none. Its quicker branch was never found, and its member read 1.8 ms early | Silence is counted in seconds, and it takes twelve. With six, the count for all three mends was 15 |
| An audit drew a new flow after each miss. While the router on one branch was short of errors, sixteen answers in a row came from the other, which passed for proof that an honest member had moved. It read 23 ms late | A flow is kept until it is answered |
| The search for a nearer way out went only to gateways. Where a router picks its branch by address, all five could lie behind a slow hop, which then passed for a queue. Peers read up to 4 ms early | Those probes go to any address of the subnet |

It is now unfair with 7 of 3,000 dice, and with 10 under loss. `a_listed_venue_with_slower_branches_is_fair` in `dice` replays one failure of each kind.

A second pass traced five more causes, each from one set of dice that `chance_among_slower_branches_convicts_nobody` replays.

| Fault | Mend |
|---|---|
| An audit took all of a gateway's errors for 12 s, so the search for its quickest branch was given up. Its member read 1.8 ms early | Silence during an audit does not count, and the audit's own answers do |
| Sixteen flows in a row took one branch by chance, which was a proof against an honest member | Where routers have shown branches, a proof takes 24 |
| Six of seven auditors cast the same ballot on their first flows, and a finding is not withdrawn when later flows refute it | There, a ballot waits for those flows |
| Three pairs of probes left exactly a second apart. Each time the first came 3 ms before the router's next error was due, and the second took it. That passed for a way that had left the hop, and cost 38 ms | Later pairs leave at a random time |
| The hop behind an anchor answered by a quicker branch than the anchor ever does, which passed for a way that had left it | The check allows for the spread of the anchor's own datagrams |

The venue went from 6 unfair runs in 3,000 to 1, and to 6 if one reply in twenty is lost. The cost is that a moved address can keep its credit some seconds longer, in a venue of under 40 with unequal branches.

## What can still fail
- That venue, about once in 3,000 starts. Its ways branch three times, a router makes one error a second, and the search for the quickest branch ends after 22 s, complete or not. A member then reads 1.4 ms early until a later flow finds it.
  `the_quickest_branch_is_found_by_any_luck` is expected to fail. It loses two replies in five, so that one start in ten shows the bug. With watchers and no loss, 4 starts of 6,000 did, by up to 1.8 ms.
- On a machine with several times more work than cores, the rig loses replies, and the lab's tests of relays repair more orders than they allow.
  Of ten runs of the suite on real routers at 8dbe794, the seven that ended at a load of under 50 on 32 cores passed. The three at 55 to 100 failed, with gains of 0.6 to 1.7 ms or a late member. Four of its tests failed at e05f510 too, beside other work that took the load past 80. So CI runs that suite alone.
- At a load of 400 on 32 cores, `a_borrower_names_the_lenders…` failed in one run of two. It waits for the honest lenders to be on time, which [they rightly are not](../unsure-tests.md#what-can-still-fail) on a starved machine. That is the likely cause, and it was not traced.
- In a listed venue, a cut of one second just after the start held one node for 31 s, in one rehearsal of 20. Its trace was silent, while its probes to a gateway that ignores ping took that router's errors.
  A stalled rig did that once to `liars::a_queue_in_a_posts_subnet…`, which allows 30 s and usually needs 5.
- The simulated attacks replay exactly, but some lie near their limits, so any change to the estimator's dice can tip one.

## Tests
`dice` in testbed/routers/tests/rehearsal runs CI's venues with 60 sets of dice each. `a_brief_outage_is_not_taken_for_an_anchors_limit` fails without its mend.

## State
The tests' failures are **fixed**, or have moved to the benchmark. For the early start among unequal branches, **a real attempt failed**, and no complete fix is possible.

I let a node hold back `fair` for up to 80 s, in place of 28, while routers showed branches and a search was short of its twenty replies. Figures are rehearsed.

| It waits for | Seed 1030 says `fair` after, with no loss | The test that is expected to fail |
|---|---|---|
| Nothing, as now | 28 s | Fails on its fifth dice, by 1.6 ms |
| Each router that is timed | 49, 62 and 80 s | Not run |
| That router or the gateway | 30, 33 and 45 s | Fails on its sixteenth, by 1.3 ms, with `fair` at 89 s |

Both broke the half minute that other tests allow a start, so I took them out. A branch shows only to a flow that takes it. A route whose quickest way is taken by one flow in eight looks, after `n` flows, just like a route without that way, `(7/8)^n` of the time. Linux answers one flow a second.
So any wait leaves some starts early, and crediting every route less by a branch that nobody has seen leaves them all late.
