# A first sight from the site's own router

A model wrote this. Figures are simulated, from one run each, in listed venues under `host-only:without=queue-at-sender`, unless they say otherwise.

## The problem
A site earns nothing until [its route has been seen](first-sight.md), and every sight of a lot came from its anchor. A flooded anchor leaks one probe in a hundred, so 190 probes a second draw two answers for the whole lot.
A sight takes about six. A lot of 77 sites so needs four minutes at the least, and [4,000 nodes took 375 s](bugs/114.1-a-full-size-start-does-not-settle.md) to say `fair`.

The other floor is the senders' own timing. Each of 4,000 senders must echo each anchor once. That takes 65 s at 62 probes a second, and 33 s at 120. So a start in a minute and a router that never gets over 150 a second cannot both be had at that size.

## The decision
The roster may list a site's **inlets**: its last router's addresses on links straight from the first anchor. In a venue of 200 or more, a watcher that has had no ordinary sight after 2 s **knocks**. It sends probes that expire at that router, and an answer from an inlet is its vote for a sight. Each site then has a budget of its own.
A trial on 475c4788 showed that this takes 4,000 nodes to 67 s. These are the ways in which the product differs from that trial.

| Question | The trial | Now | Why |
|---|---|---|---|
| How many flows must answer | One | Three | A host sees a knock whose ECMP branch has fewer routers than the gateway's had, and forges the answer. One flow fools a watcher in four. With 15% colluding, that wins a site in 18. Three fool one in sixteen, and one in nine at the worst split (all calculated) |
| Who presses on at a flooded last router | All 31 watchers | The first nine wardens that have yet to see it | Four answers for each would take 65 s at a 31st of the pool |
| How many inlets | One | Up to eight | Parallel links have an address each |
| What a watcher's own knock earns | The credit | Nothing, since it is only a vote | Among 40 `internet` nodes, four pairs credited a forger its whole lie while watchers went by their own |
| The first sweep | 160 echoes a second, twice | 120, for a minute | It leaves more of a flooded router's 350 |
| Orders are taken | Once 5% wait | After 50 s, once 15% wait | Colluders can draw out the timing of all their own sites |

A flow is never replaced when it meets silence. A host that floods its own router would otherwise only have to wait for a flow that it can see.

The gateway's depth must come from a quoted TTL, although echoes find it at once through a flood. A host can fill its link so that the echo at the true depth is lost, and every knock would then reach it.

**A node of wire 4 cannot read an inlet**, since a listing refuses unknown fields. So a roster can list one only after an earlier roster has switched to wire 5. A roster with no inlet has the same bytes and digest as before.

| 1,000 nodes, `clean`, seed 8104 | Honest peers late at 60 s | On time from | All `fair` | Early side from the first order |
|---|---|---|---|---|
| 475c4788, by the trial's report | 127 | Not by 70 s | | 165 us |
| The trial | 0 | 44 to 51 s | | 982 us |
| Knocks, with the old sweep | 0 | **51 s** | **By 60 s** | 138 us at p99, and **179 us** at most |
| 1bce40e3, on the new seed 14641 | Under 1% | **51 s** | Only 6% by 62 s, when the run ended | 131 us at p99, and **150 us** at most |

    evencast sim run --seed 8104 --cipher stand-in --no-noise --no-twin --vouch all --pin-subnets --nodes 1000 --rate 200 --seconds 1 --warm-up-least 70 --warm-up-limit 70 --watch-opening --attack host-only:without=queue-at-sender

In both runs a watcher still went by its own knock. **No run was made with 4,000 nodes.**

## The trial's two misses
The 982 us did not recur on its seed. The trial's report found that they needed its fourth rule, which [the product has in another form](routes-adrift.md). I did not rebuild the trial, so their cause is not traced, and nor is that of the 318 us.

## What serves the other sites
Only 23% of `routed` sites have an inlet, and I expected floods to hold back the rest. That was wrong. These are the honest members that a sender had yet to credit at 90 s, of 850, on seed 14601 with the old sweep.

| Site | Members | What it waits for |
|---|---|---|
| No anchor | 140 | The sender's own trace. That sweep takes 133 s, since 25 or so sites lie behind one border router, which already gets 190 traces a second |
| An anchor, no inlet and no flood | 94 | Further samples of an anchor with ECMP branches, or a sight in a large lot. I did not tell the two apart |
| An anchor and a flood, with no inlet | 5 | A leak |
| An inlet | 7 | |

So floods hardly matter there, and an inlet on an inner link would gain little. It would also show less, since an inner router can get a shorter uplink.
The large part needs a new rule. A site below a router with tenants could be credited that router's credit plus its vouched length, once watchers have seen its route pass that router. No sender would then trace it. That is not built.

## Real routers
`evencast routers run --members 8 --busy` ran seeds 14601 to 14603 with `--facts listed --trick flood-city`, and 14611 to 14613 with `--facts stated --trick flood-anchors`, on a build with [the strays' pool](probe-pools.md). All six were fair, and no liar gained over 78 us.
They took orders after 1 to 15 s, and after 1 to 12 s with `--no-inlets`. So inlets gain such small venues nothing, and these runs do not show that a knock gave any sight. Small venues have since stopped knocking, so **no knock has been shown on real routers**.

They did show a fault in the review. It called a true inlet suspect, because the route to the anchor's own address took a branch with one router fewer. A difference of one hop is now left to the provider.

## Attacks
`forges-its-inlet` answers every knock that reaches it in the inlet's name, from the city with the most unequal branches. It gained nothing at a sender that took orders among 200 `internet` nodes, but its test found [146.1](bugs/146.1-a-lost-echo-leaves-a-moved-site-its-lie.md).
`false-inlet` has its new router listed. Among 200 nodes that paid in full from 7 s until about 45 s, when the ordinary looks had found the route.

## Wrong guesses
- **That a false queue explains `noisy`.** With knocks, a venue of 80 took orders sooner, and some senders then under-credited up to 33 of 68 peers for seconds. The build before inlets showed 2.4 ms on another seed. I blamed a router that passed for a queue, and 7e479b9e guarded against that. It left 1.7 ms, and gave a site 13 ms too much behind a true queue, so it was taken back. Another reader, a model, traced the fault to held replies that pass for ECMP branches.
- **That `routed` waits because its rough anchors are not hastened.** I changed that rule without a measurement, and took the change back.
