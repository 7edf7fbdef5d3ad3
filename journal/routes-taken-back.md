# The changes to how routes are credited were taken back

Commits c7d7007e and 53d4cd37 held fixes and traces for 31.4, 37.1, 61.2, 68.4, 71.2, 76.9 and 83.22, and arguments for several more. They were joined after only 14 tests of attacks had run. The whole set then had four failures, and in one a site was credited 73 ms too much after a start. 0fc1319b reverts them, with their journal files.

With each part switched off in turn, the fix of 83.22 failed three of those tests, for a reason that is not known. The fourth, `mute_routers_do_not_pay`, showed 251 us against 250, and passed once two mends of 61.2 were off too. The rest can come back once it has passed every test of attacks.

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
