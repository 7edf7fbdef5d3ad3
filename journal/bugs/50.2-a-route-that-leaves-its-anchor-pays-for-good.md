# 50.2: A route that leaves its anchor in silence keeps paying

A tester, a model, found it in simulated listed venues. It needs only a host, and pays more than it did in release 0.3.0.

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

**The cause** is not known. No pair gained much over 5 ms, even where the lie was 30 or 100 ms, so some tolerance of 5 ms may let it pass.
