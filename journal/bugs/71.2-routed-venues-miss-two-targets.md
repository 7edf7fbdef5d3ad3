# 71.2: With false watchers, a routed and listed venue misses two targets

A tester, a model, found it at 7e3ac058. Figures are simulated, and are the worst of two new seeds.

```sh
evencast sim attacks --attack hide-shortening+false-watch,far-address+false-watch --estimator anchor --vouch all \
  --pin-subnets --profile routed --nodes 60 --rate 20 --seed 71100 --seeds 2 --warm-up-least 200 --threads 2
```

Under the first attack, node 59 plays `shorter-for-a-few`. A busy sender takes 19 s to see a change, and one pair still gains 2,099 us afterwards. Under the second, the harm to an honest member is 436 us. Both targets are 250 us.

`false_watchers_hide_no_shorter_route_on_a_routed_network` in `tests/attacks/open_bugs.rs` is expected to fail, and shows a gain of 4.6 ms. We did not run these seeds on an earlier build, or without the false watchers.

## The cause
I set every sender's credits in the attacked run beside those of its honest twin. Eight senders credited node 59 by 1.2 to 2.5 ms more than its distance, and the false watchers had no part in it.
Its queue had made each of them trace its own route, and the site kept what that trace showed. That was one probe, which can take a branch that is 5 ms slower there and back.

## The fix
A sender's own trace now counts [less the widest branch](../routes-adrift.md) that it knows. No colluder's credit was then over 0.4 ms too high at the end of that run.

That was not enough for a sender that knew of no branch so wide, and one pair still gained 2,153 us. So a sender now also keeps the least of its last six to twelve traces. That pair's credit was then right after 12 s.

## What that attempt gave
The gain of 2 ms for good ended. The target is still missed, so that far **both attempts failed**: the test now shows 254 us against 250, and is still expected to fail. The 12 s are the search for a quicker branch, as in [6.1](6.1-flaky-tests.md#state).

With the mends of 83.22 and 103.2 the test shows 845 us. That pair's colluder is never early. In the honest twin its credit falls by 5 ms for 2 s, which the measure counts as a gain in the other run. I did not trace that fall.
Node 59 still keeps 2.3 ms on one sender, for 18 s of the 20.

The harm under the second attack no longer shows. After 200 s of warm-up it was 99 and 28 us on the two seeds, over 20 s. It had been 94 and 346 us, and I did not find which change ended it.

## The second attempt
The fix above [was taken back](../routes-taken-back.md#taken-back-again). With [120.1](120.1-a-site-that-moves-beside-a-few-senders-reads-early.md), a site that has left its anchor behind a late gateway earns its timed hop, or the least of several traces less the widest branch.
`false_watchers_hide_no_shorter_route_on_a_routed_network` passed at 2fae8936, and this bug was closed too soon. Once a hop needed two replies that agree, the test showed 1.2 ms, against 4.6 ms at first. That was not traced, and the test is expected to fail again.

A second reader, a model, found more on `routed`, among 80 nodes under `shorter-for-a-few`. On seed 13202, 47 pairs still had 17 ms too much credit after 240 s, where 475c4788 had 173 pairs and 63 ms. Seed 13205 had 7.6 ms, and seed 13210 had 38 ms, as before.
In the one pair that I looked at, the credit was that of the sender's own trace. The likely cause is a router on the route that answers by a longer way back than the gateway does. Only the hop before the gateway would show that, and it is flooded.

## The third attempt: a hop in the middle of a route proves nothing
**The assumption was that a router on a route is no farther than the route's end.** That holds on the way out. But each router picks its own way back, and where providers route by policy that can be tens of milliseconds longer. It had been made in two places.

| Seeds | The site | What earned the credit | Now |
|---|---|---|---|
| 13202, 13205 | Had left its anchor, and was adrift | The sender's own trace | It earns only its last link, until its watchers name the hop before its gateway and the sender has timed that. |
| 13210 | Had no anchor, and a flood hid its last hops | The deepest hop that answered. The queue made the gateway seem to lie just past it | Watchers tell of a delay at such sites too. Unless the sender has met the hop before the gateway, the gateway less that delay is a cap |

I had expected one cause, and the verdicts of seed 13210 showed the second. It needs no move at all.

| Option | Outcome |
|---|---|
| A site with no anchor earns nothing until its last hop answers | Not built. Every honest site behind a silent hop would lose its whole distance |
| Believe a hop whose reply passed no more routers than the probe | Not built. A longer way back can have fewer routers |
| A site that has left its anchor behind a silent gateway is adrift too, and the trace is deleted | Built, and taken out. Every attack's test passed, but six tests of honest failovers failed, since such a site then earns nothing for good |
| The gateway less the delay is a cap | **Kept.** An honest site loses at most the hidden part that its median watcher sees |

These are colluders' credits that were over 500 us too high, at senders that took orders, read once a second for 70 s among 80 nodes.

| Seed | Before, at 100 s | Now |
|---|---|---|
| 13202 | 88 pairs, 17 ms | None |
| 13205 | 54 pairs, 6 ms | One pair, for six of the seconds until 26 s. The last had 0.8 ms |
| 13210 | 9 pairs, 38 ms | Two pairs for 2 s. The last had 2.1 ms |
| 14504 and 14505, new | Not run | None |
| 14506, new | Not run | Up to eight pairs from 31 to 39 s. **The last had 3.5 ms** |
| 14501 to 14503, new, with the option that was taken out | Not run | Up to three pairs, of which the last had 0.9 ms; none; one pair with 0.5 ms for 1 s |

Those that remain were not traced. A site with no anchor is credited before its watchers have told of any delay, which would explain seeds 13210 and 14506.
On real Linux routers, seven of eight listed venues of 8 were fair, on seeds 145101 to 145108 with `--busy`, and no liar gained over 6 us. In the eighth an honest member was 7 ms late, under a flood and a queue, and no earlier build was run beside it. Those routers' ways back are not lopsided, so the runs do not show the fix itself.

`a_router_that_answers_by_a_longer_way_back_earns_a_moved_site_nothing` plays the first three seeds. It was not run without the fix, so the first column is of `sim run`.

## The fourth attempt: one look is no sight, and a silent gateway shows no end
The guess above was wrong for seed 14506, whose sites have anchors. I printed what each sender knew of each pair that was over 500 us early.

| Seed | What earned the credit | Now |
|---|---|---|
| 14506 | The sender's own look. It met a router three hops short of the gateway that answered 0.8 ms later than the anchor, by a longer way back, and took the route to be as listed | A sender's own look is a first sight only while it hears too few watchers. No pair was early in 60 s, against up to 14 pairs by 3.6 ms for 32 s |
| 13210 | The gateway less the watchers' delay, 2 ms too high from 9 to 23 s. The delay had been told by then, so withholding the credit until the watchers speak would not have helped | That cap leaves out the widest branch until it has twelve samples |
| 13202, with gateways that answer after 1.1 s | The sender's own trace. **129 pairs kept up to 17 ms**, which nobody had played on `routed` | A site that has left its anchor behind a silent gateway is adrift, and that trace is deleted |

The last is the option that the third attempt took out. It now acts on what watchers tell, and not on a sender's own look. So the six tests of honest failovers, whose sender hears no watcher, still pass, and **they do not show its cost**.
An honest site with a silent gateway, whose route bypasses an anchor that still answers, is late by its whole distance until it is listed afresh. It is told `anchor_left`. So is one whose lease lapses over 1 ms short of its anchor. One whose anchors have died is traced as before.

| Other options for a silent gateway | Outcome |
|---|---|
| Credit the deepest hop if most watchers meet the same one | Not built. Most watchers can sit in one region, and then share a hop in the middle of the route |
| Have the member prove that the hop is the last, by answering a probe that has two more hops to live | Not built. It is sound, but many hosts answer no probe, so the node would have to. That needs a frame with a TTL of its own |

## State
It is fixed for sites that have an anchor. `hidden_routes.rs` holds seeds 14506 and 13202, which showed the figures above without the fixes. A site with no anchor and a silent gateway is [155.2](155.2-silent-gateway-with-no-anchor.md).
