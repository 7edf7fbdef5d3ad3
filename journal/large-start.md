# A large venue starts in a minute

A model wrote this. Figures are simulated, from one run each, in listed venues under `host-only:without=queue-at-sender`, unless they say otherwise.
The measurements that guided each step were lost, so **what each change gains by itself is not known**.

## The problem
With [inlets](inlets.md), 1,000 nodes were on time after 51 s, but no run had been made with 4,000. Those had last taken [375 s](bugs/114.1-a-full-size-start-does-not-settle.md) to say `fair`.
On `internet`, 11% of honest peers had no credit after 90 s. Two waits remained. A site with no inlet needs leaks through its anchor's flood, and an anchor with ECMP branches needs several samples, each a sweep after the last.

## The decisions
| Change | Why | Commit |
|---|---|---|
| Through a flood, the first seven wardens that have yet to see a site get four fifths of the budget, for four sites at a time | A leak to a watcher of low rank does not count towards a first sight. Leaks that are spread over all sites leave all waiting until the last | b6b3241e, 09336a1e |
| A router's first sample earns a **rough credit**, less twice the greatest scatter that the sender has seen on any route | The peer is then late by milliseconds, and not by its whole distance. It still counts against `fair` | 45a5c759, 8b85c7f3 |
| A sweep pauses for a turn that is brought forward, and watchers get what timing leaves of 300 probes a second | The haste of a start must fit in the router's budget | 9524eeb8 |
| `fair` waits while over 0.85% of peers are unseen, where it was 0.5% | That is 1% of the honest peers, which a head start at p99 leaves out. **It is a looser limit** | 09336a1e |

They apply only to venues of 200 or more.

## At full size
    evencast sim run --seed 16404 --cipher stand-in --no-noise --no-twin --vouch all --pin-subnets --nodes 4000 --rate 20000 --seconds 1 --warm-up-least 90 --warm-up-limit 100 --watch-opening --attack host-only:without=queue-at-sender

**This ran before the five changes below were taken back.** Its build had the commits from 80fb79e9 to d489fd08, on a base without 67c7f962 and fe3882d2. It was not repeated on 2ed137f4.

| 4,000 nodes at 20,000 orders/s | 2fae8936, seed 120402 | Seed 16404 | Aim |
|---|---|---|---|
| Every node serves 99% of its honest peers on time from | Not measured | **51 s** | 60 s |
| All say `fair` after | 375 s | **68 s** | 90 s |
| Early side of the credits from the first order, at p99 and at most | 146 and 234 us | **152 and 222 us** | 300 us |
| Most peers waiting at a node that said `fair` | 0.48% | **0.85%** | 1% |
| Head start of orders at p99 | 281 us, at 492 s | 281 us, at 100 s | |
| Deliveries missing | 0 of 64 million | 0 of 55 million | 0 |
| Most probes a second at a router | | **616, a miss** | 350 |

At 100 s, the worst sender still gave three honest members no credit. The run took 3,000 core-seconds.

## Among 1,000 nodes, at 2ed137f4
The command is the same, with `--nodes 1000 --rate 200 --warm-up-limit 90` and each profile.

| Profile and seed | Honest peers of 850 with no credit at 90 s, at the worst sender | Honest nodes that take orders then | That have said `fair` | Most probes a second at a router |
|---|---|---|---|---|
| `clean`, 16403 | 0 | 850, from 50 s | All, by 50 s | 365 |
| `internet`, 16402 | **9, or 1.06%** | 849 | 18% | 379 |
| `routed`, 16401 | **164, or 19%** | 792 | None | 478 |

The aim was under 1%, so **both are missed**. On `clean`, 99% were on time from 51 s, and the early side was 187 us at most.
On `internet`, eight honest members waited at over nine senders in ten, and most nodes were `degraded` since too many peers were over 5 ms late. On `routed`, 849 nodes had yet to time a twentieth of their peers. An [earlier run](inlets.md#what-serves-the-other-sites) traced that to sites with no anchor, which each sender must trace.
Routes are asymmetric on both, so their early sides of 30 and 42 ms at p99 say nothing of the credits.

## Is a rough credit ever too high?
Its margin is learnt from samples, so it is no bound. `a_first_sample_earns_a_credit_that_is_never_too_high` holds it on `noisy`. I also set every honest sender's credits beside the quickest route's, once a second, at 2ed137f4.

| Credits over 300 us too high | Rough, while the sender refuses orders | Rough, while it takes them | Full, while it takes them |
|---|---|---|---|
| `internet`, 200 nodes, no attack, seed 16421, 40 s | 0 of 77,149 | None was rough | 0.3%, by up to 3.1 ms |
| `internet`, 300, seed 16423, 60 s | 0 of 308,984 | 0 of 67 | 0.1%, by up to 3.0 ms |
| `routed`, 200, no attack, seed 16421, 60 s | 61 of 88,039, by up to 27 ms | None was rough | 0.2%, by up to 2.6 ms |
| `routed`, 300, seed 16422, 80 s | 105 of 330,373, by up to 4 ms | 0 of 6,938 | 0.2%, by up to 5.1 ms |
| `routed`, 500, no attack, seed 16425, 80 s | 838 of 1,984,003, by up to 18 ms | 0 of 221,609 | 0.7%, by up to 5.1 ms |
| `routed`, 600, seed 16424, 80 s | 192 of 3,011,372, by up to 5 ms | 0 of 384,994 | 0.8%, by up to 4.9 ms |

So a rough credit can be too high in a sender's first seconds. A sender takes orders only once 60% of its peers have full credits, and by then none was. The last column is [164.1](bugs/164.1-full-credits-of-a-slower-branch.md).

## Each form alone, at 2ed137f4
    bench/forms.py evencast out --begin before --start-limit 70 --seen-after 0.5 --seconds 1 -- --nodes 200 --rate 200 --seed 16405 --no-noise --watch-opening

That ran all 110 forms of `host-only` and two more of `flood-router`, on `clean`. **No form ran among 1,000 nodes, and none began after the start.**
Under every form, all honest nodes took orders within 44 s, and no copy was missing. Under the 99 that fill no queue at a sender, the later orders' early side was at most 212 us at p99.
The busiest router got 1,387 probes a second under `anchors-left-for-one-router`, 486 under `shorter-for-a-few`, and at most 350 under the rest, in that run.
The 13 forms of `queue-at-sender` ran again with 20 s for seeing them, and no posts. **Three miss 300 us after that**: `quick-pulses-out` with 30 ms, `flicker-out` with 10 ms, and `creeping-queue-out` with 323 us. The first two are [5.7](bugs/5.7-other-lies.md). Five forms put about 360 probes a second on a router.
In both sets, the head start was about 1.3 ms even with no attack, nearly all on the late side. That was not traced.

## Built and taken back
| Change | Commit | Why it is not in the product |
|---|---|---|
| A site under a crowded border router goes by that router's credit until it is traced | d489fd08 | On `routed` seed 16401, at 2,000 orders/s, it left 177 honest peers without credit, against 164 without it. Two nodes said `fair` with up to 1.7% waiting, and it had no test |
| A fleet is `fair` while its slow posts serve up to 2% of its peers | 6043a8e4 | It loosens `fair`, and had no test or measurement |
| Each subnet's gateway is audited against the watched one | c37df641 | [83.22](bugs/83.22-second-subnet-moves-unseen.md)'s own test still failed, even with audits three times as often |
| A lot's looks share what one has learnt of a flood, and a look begins afresh at a gateway that has risen | 80fb79e9, 08b30bd4 | With any of the three subsets of these and c37df641 that I tried, or with all, a moved site had 1.4 to 2.0 ms too much in `a_router_that_answers_by_a_longer_way_back_earns_a_moved_site_nothing`. That may be [164.2](bugs/164.2-a-moved-site-on-a-routed-network.md), and no fault of theirs |

A lost run on seed 15602 had shown three honest members 92 to 108 ms late after they had left their anchors. Its command is lost too, and that was not traced.
