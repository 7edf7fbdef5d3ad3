# 120.1: A site that moves beside a few senders reads their orders early

A model found it in the simulator at 475c4788, and a model fixed it. Figures are simulated, listed, on `clean`, from one run each.

    evencast sim run --seed 8101 --cipher stand-in --no-noise --no-twin --vouch all --pin-subnets --nodes 1000 --rate 50 --seconds 1 --warm-up-least 40 --warm-up-limit 40 --attack hide-shortening:form=shorter-for-a-few

The early side was 36 ms under `fair`. Each colluder's subnet leaves the largest city for that of a busy publisher, floods its new routers, and holds a queue that keeps its gateway as far from that publisher as it was. It takes no large venue: among 60 nodes, two of six seeds showed it, with 38 ms on seed 12006.

## The assumption that it broke
**A watcher's figure was taken to hold for every sender's route.** A watcher measures only its own. That had four consequences.

| What was assumed | Why it is false |
|---|---|
| A router that is at least as far as the anchor shows the listed route | A route to another city passes such routers too. Watchers whose routes had grown reported the site as listed |
| The watchers' delay is at least the queue, so a sender's round trip to the gateway, less that delay, is at most its distance | A watcher whose route had shortened out of sight measured the delay from the listed distance, and so reported less than the queue |
| The watchers' shortfall bounds every sender's | The site can be far nearer to one sender than to the sixteenth watcher. Only a prompt gateway closes that gap |
| At a site with no anchor, only a route that has shortened is news | A route that has grown for the watchers may have shortened for others |

## The fix
1. A hop that lies far past the site is no sight of the listed route, once five replies in a row say so. A new hop at a known depth also has the route walked again, since the gateway need not come next any more.
2. On a route that has left its anchor, the delay is measured from the deepest hop that answers. So every honest watcher reports at least the queue.
3. If the route has left its anchor and the gateway is later than any route explains, the site is **adrift**. Its watchers report a shortfall of a second, and a sender credits only a hop that it has timed, or its own trace. Behind a silent gateway, that trace also caps any site that has left its anchor.
4. At a site with no anchor, a route that has grown is reported too, so that every sender traces it again.

The wire is unchanged. A node of 475c4788 reads that shortfall as no credit until it has timed the new hop, which is safe.

| Option | Outcome |
|---|---|
| Only a site that is elsewhere at its first sight earns nothing, and only if the roster lists its inlet | A study's trial. It gave 186 and 177 us on two seeds, but covers no later move, and 23% of sites on `routed` have an inlet |
| Each sender works out that a site is adrift, from the words `Left` and `Delayed`, as in [c27e8773](../routes-adrift.md) | Not taken. The two words can arrive a round apart, which is 28 s among 4,000, and a hop that is named but not yet timed kept the whole credit |
| Any site that has left its anchor is adrift | Not built. Every honest failover would be late by its whole distance for up to 100 s, although its gateway caps it |
| A lease that lapses behind a late gateway makes a site adrift | Not taken. A neighbour with a flood and a queue could then cost an honest site its whole distance |
| Watchers press on past a far hop at the full pace | The first build. It ended the early reads, but the 150 sites' watchers sent one flooded core router 4,767 probes a second. They now try every 4 s once the site is adrift |
| Only a route that has grown is adrift behind a silent gateway | The first build. With the gateways answering after 1.1 s, the test's colluders kept 53 ms, since most watchers' routes had shortened. That is why the trace is a cap there |
| A site keeps the watchers' figure until its trace has been made | The second build. Five pairs still had 53 ms after a minute. A sender may trace past silence once in a sweep, and that came free at the same point of every sweep, so some sites never had a turn. The pause is now drawn at random, and a site whose trace has to wait earns only its last link |
| A watcher that meets a far last hop looks again at once | The first build. `listed_venues_with_slower_branches_are_fair` then had a member 1.8 ms early. I guessed at the new rule for sites with no anchor, which a log cleared. The second look asked the very router whose branches that sender was timing, and probably spent its errors. It is now made only if the gateway has just become late, and the test passes |

## Results
These are of 2fae8936, under `shorter-for-a-few`. "From the first order" is the worst pair in any second, by `--watch-opening`.

| Nodes, seed | Early side at 475c4788 | Now | From the first order |
|---|---|---|---|
| 1,000, 8101 | 36 ms | 157 us | 177 us |
| 400, on the new seeds 120301 to 120303 | Not run | 118 to 141 us | 146 us |
| 60, 12006 and 12005, on the first build | 38 and 2.2 ms | 120 and 134 us | 130 us |

No honest member's credit was too low in any of them. Under each of the twelve forms alone, among 100 nodes on seed 120320, nobody was over 161 us early from the first order on. Three forms kept some node from `fair` for all 80 s.
Five tests in `tests/attacks/hidden_routes.rs` hold the fix: from the start, after it, behind a silent gateway, with a queue that swings, and with held replies. The first four fail without it.
**Rule 4 rests on reading alone.** `a_site_with_no_anchor_that_moves_beside_a_few_senders_soon_loses_its_credit` also passes without it, since senders among 60 trace again within 11 s anyway.

A second reader, a model, found that on `noisy` a colluder was then 6 to 10 ms early for a second. A named hop's first reply, or two of a trace, had been held. Two replies must now agree, and `held_replies_earn_a_site_that_is_adrift_nothing` holds that.

On real Linux routers, 14 of 16 and 15 of 16 listed venues of 8 were fair, on seeds from 120101 and 120201 with `--busy`. In the other three an honest member was 3.6, 15 and 23 ms late, and by just as much with 475c4788. With an earlier build, one run had an honest member 695 us early while the machine was overloaded, which did not recur.

## What it costs
- The busiest router got 2,952 probes a second among 1,000 nodes, where 150 sites had moved behind it (5.12).
- Under `host-only` among 200, the last node said `fair` after 81 s on `routed`, 51 s on `internet` and 36 s on `noisy`, where 475c4788 took 62, 44 and 49 s. On `routed` under this attack it took 93 to 107 s on two seeds, against 28 and 60 s, and on one of those a few nodes stayed off `fair` for another reason, which was not traced.

## What it leaves
**On `routed`, the attack still won up to 38 ms on some seeds**, which was [71.2](71.2-routed-venues-miss-two-targets.md). What is left of that is [155.2](155.2-silent-gateway-with-no-anchor.md).
A move still pays until it is found, and a route that shortens for a few senders and for no watcher is still found only by the gateway. Both are [5.1](5.1-lying-pays.md).
Behind a silent gateway, a site whose route has shortened for most watchers is credited by their figure until the sender has missed that gateway four times and checked its own route. A check comes with each turn of the anchor, which is 100 s for an idle sender among 4,000, and the lot's sites take turns.
