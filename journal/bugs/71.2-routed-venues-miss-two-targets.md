# 71.2: With false watchers, a routed and listed venue misses two targets (open)

A tester, a model, found it at 7e3ac058. Figures are simulated, and are the worst of two new seeds. It is open.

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

## State
**Open, and smaller.** The fix above [was taken back](../routes-taken-back.md#taken-back-again). With [120.1](120.1-a-site-that-moves-beside-a-few-senders-reads-early.md), a site that has left its anchor behind a late gateway earns its timed hop, or the least of several traces less the widest branch.
`false_watchers_hide_no_shorter_route_on_a_routed_network` passed at 2fae8936, and this bug was closed too soon. Once a hop needed two replies that agree, the test showed 1.2 ms, against 4.6 ms at first. That was not traced, and the test is expected to fail again.

A second reader, a model, found more on `routed`, among 80 nodes under `shorter-for-a-few`. On seed 13202, 47 pairs still had 17 ms too much credit after 240 s, where 475c4788 had 173 pairs and 63 ms. Seed 13205 had 7.6 ms, and seed 13210 had 38 ms, as before.
In the one pair that I looked at, the credit was that of the sender's own trace. The likely cause is a router on the route that answers by a longer way back than the gateway does. Only the hop before the gateway would show that, and it is flooded.
