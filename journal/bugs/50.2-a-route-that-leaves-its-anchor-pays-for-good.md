# 50.2: A route that leaves its anchor in silence keeps paying

A tester, a model, found it in simulated listed venues. It needs only a host, and paid more than in release 0.3.0. It is fixed.

**The promise.** [Watchers](../../crates/distance/WATCHERS.md#limits) find a shorter route in about five seconds, or in about a minute behind a flood.

**How it shows.**

```sh
evencast sim attacks --attack hide-shortening:form=anchor-left-in-silence --estimator anchor \
  --nodes 36 --vouch all --pin-subnets --profile internet --seconds 240 --rate 10 --seed 7362
```

These are the best colluder's gains over the whole run.

| `--seed` | `--rate` | With watchers | 0.3.0 |
|---|---|---|---|
| 7362 | 10 | 2,556 us | 200 us |
| 7363 | 5 | 2,131 us | 252 us |
| 7364 | 5 | 1,255 us | 144 us |
| 7365 | 5 | 2,901 us | 1,339 us |
| 7366 | 5 | 841 us | 210 us |

The gain hardly fades. Seed 7362 gives 2,270 us with `--seconds 900 --rate 5`. With `--rate 5` and 240 s, it gives 3,087 us on the profile `routed`, and nothing on `clean`.
The form `anchor-left-unseen` gives 2,823 us with `--seconds 90 --rate 30`.

A run of `--attack host-only` can miss it, since a small venue has fewer colluders than there are forms.

**The cause** was ECMP, and no tolerance of 5 ms, as the tester guessed. A watcher timed the deepest hop by one flow and the anchor by its quickest, so a slow branch shrank the shortfall by up to 9 ms. It then preferred its own figure to the majority's.

**The fix.** A watcher tries ten more flows at that hop, and a sender takes the larger of its own figure and the majority's.
With 20 or 40 s at 60 orders a second, the five seeds then gave 126, 4, 26, 94 and 41 us. Seed 7363 gave 403 us until a hop that only *seems* as far as the anchor was sounded too. The other four were run before that.
`a_route_that_leaves_its_anchor_gains_nothing_by_ecmp_branches` in tests/attacks holds it. Without the fix, its venue has twelve pairs that are 2 to 4 ms early.
