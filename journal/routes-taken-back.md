# The changes to how routes are credited were taken back, and came back

Commits c7d7007e and 53d4cd37 held fixes and traces for 31.4, 37.1, 61.2, 68.4, 71.2, 76.9 and 83.22, and arguments for several more. They were joined after only 14 tests of attacks had run. The whole set then had four failures, and 0fc1319b reverted them.

With each part switched off in turn, the fix of 83.22 was blamed for three, and two mends of 61.2 for the fourth. That method misled. Any change in the probes throws a run's dice afresh, so a part can tip a test and not be the cause. With the same commits restored on their own, two tests failed, and they were not the two that had been named.
So I traced each failure by setting every sender's credit beside the true route, from moment to moment. All the parts are now back, and no test was changed. Figures are simulated.

| Test | What it showed | Cause |
|---|---|---|
| `no_route_that_is_hidden_from_the_start_is_credited_by_a_node_that_takes_orders` | A lead of 73 ms, which was read as a false credit | No credit was too high. The test compares each second with the last, and in the last a credit was **too low**. [83.22](bugs/83.22-second-subnet-moves-unseen.md#a-fault-in-the-first-fix) has the mend |
| `no_queue_at_a_sender_hides_among_late_replies` | Harm of 0.4 to 0.8 ms, and once that was mended a gain of 2.2 ms | [103.2](bugs/103.2-held-reply-passes-for-a-far-hop.md), and then [103.1](bugs/103.1-own-router-passes-for-a-detour.md) |
| `every_sender_sees_each_moved_address_and_lost_anchor_despite_false_reports` | A gain of 1,059 us | [103.3](bugs/103.3-early-reader-passes-a-batch-on.md) |
| `mute_routers_do_not_pay` | 251 us against 250 | It did not fail again, and nothing was mended. Under `nothing-before` most senders credit the victims' site about 380 us too little, which gave a harm of 241 and 247 us in two runs. So another throw can tip this test again |

The earlier run's other two failures were not recorded by name, so I cannot say that they were these.

## Three more failures

With those mends, 1,061 of the 1,064 tests of the estimators and the core passed. One of the other three is mended, and **two still fail**.

| Test | What the trace showed | State |
|---|---|---|
| `held_replies_and_stalls_leave_listed_venues_fair` | The partial fix of [88.1](bugs/88.1-flood-hides-a-quicker-branch.md) made an honest site 1.2 to 9.7 ms late, on over half of 40 throws | That fix is taken out, and none of the 40 fails |
| `a_flooded_gateway_behind_a_hop_that_is_short_of_errors_gains_nothing_by_a_slower_cable` | The sender's search for a quicker cable had 5 replies of the 12 that it needs when it said `fair` at 28 s, and none showed the quicker. Datagrams to another gateway, which I take for a tenant's of that hop, had drawn 22 errors. A liar gains on 14 throws of 200 | It fails. I twice tried to pause those datagrams while a search starves, finding the tenant first by the roster and then by depth and distance. Neither changed any sender's count of replies. The roster links no tenant to that site, and I did not find why the second did nothing |
| `a_signed_leg_gives_nothing_to_a_member_that_plays_its_gateway` | The liar is not early. In the **honest** twin it and three others are 2.0 to 2.4 ms late for one owner, and under attack at most 0.5 ms. That owner reports no queue, moved clock or late peer | It fails. Why those four are late is not traced. A race of ports at one post is my guess |

The 200 throws were not run without these changes, so I cannot say whether that gain is new.

## The uplink's changes too

Commits 7e951ab9, f8014a7b, c528d1b0, 992ef20c, 0877e7c8 and 4d20b545 held fixes for bursts and drops in a shared uplink, and for 5.2, 31.9, 39.3 and 83.2, with their journal files. Without the changes above, they fail `prompt_last_hops_on_the_internet_are_found`. It had passed once at -926 us, against a limit of -1,000.
I guessed that it needed the survey's fix of 76.9, but it failed with that too. The cause was not traced, so they were reverted as well.

They are back, and they had not been the cause. The test judges an open venue of 200 two minutes after its last node has become fair, and asks that under 5% of pairs be over 1 ms late. Nearly all of those pairs wait for their ECMP branch to be timed.
That share fell through 5% at about 280 s after the start, with the changes and without. But the last node becomes fair at any time from 160 to 193 s, as the dice fall, and the changes had thrown the earliest. These are simulated, with four throws for each build.

| Build | Late at the test's moment | The 5th percentile, in us |
|---|---|---|
| Without the changes | 4.55%, 4.65%, 4.39%, 4.83% | -888, -925, -426, -937 |
| With them | **5.08%**, 4.41%, 4.65%, 4.35% | **-1,348**, -428, -923, -430 |
| With them, and the mend below | 4.65%, 4.16%, 4.37%, 4.35% | -916, -365, -417, -395 |

The suspect had been the rule that lets all anchors fall together when a queue ends. It never acted in that run, and switching it off changed no figure.

The mend times branches sooner. A turn in which an anchor is pinged costs its router no error, so in a venue of up to 256 that turn now also times a flow that is still unknown. It costs one more probe in such a turn, until the flows are timed. The test is as it was.

The trace showed one cost of the changes that nobody had recorded. A member whose blind address is filtered at its city's core passes for a tenant of that router. Up to six of the 200 senders then set the nearest peers back by 0.3 to 0.4 ms. A true tenant could forge the same replies, so that errs on the safe side.
