# 145.1: Held replies pass for branches, and most peers are late for seconds (open, no test in CI)

A model found it in the simulator, when a change to how routes are followed failed `held_replies_earn_a_site_that_is_adrift_nothing`. Figures are simulated, from one run each.

**How it shows.** On `noisy` among 80 nodes, one honest member read 3.1 ms before the median from 22 to 28 s, while its publisher said `fair`. No credit was too high. Most of that publisher's were too low, by 0.8 to 6.6 ms.
[An earlier check](../checking-moved-sites.md) saw the same on seeds 13228 and 13229. So that test passes by the luck of its seed, and any change to the probes can tip it.

**Cause.** Three samples that agree within 200 us make a level, and three routes with levels make the `Census` believe in ECMP. With one reply in five held, chance does that for about one sender in seventy.
Here three anchors had levels at 13, 20 and 12 ms. Each route with a held reply then seemed to have a branch, and lost up to 13 ms of round trip for a quicker one, until it had twenty samples.

| Guess | Outcome |
|---|---|
| A false queue in the uplink lowers the credits | Wrong. A log showed no fall at any router |
| One route that widens twice fills all three places in the census | It could, but preventing that changed nothing on this seed |
| A route counts only if most of its slower samples recur | The early side over 300 us ended on seeds 13202 and 13229, where it had lasted for 9 and 3 s. On 13228 it lasted for 1 s, against 8 |

## It tipped the test
On 6f047933 the same test gave 1,034 us against its limit of 500, after changes to the probes that did not touch the census.
In second 25 alone, honest node 17 read that long before the median of honest sender 37, and 29 of that sender's honest peers were late. No colluder was the earliest.
A log of the sender's census showed three false levels within 2.4 s, on a network that has no branches:

| Route's floor | Level above it | Slower samples | Of those, near the level | Width counted |
|---|---|---|---|---|
| 100.0 ms | 5.0 ms | 7 | 3 | 7.4 ms |
| 23.3 ms | 26.9 ms | 6 | 3 | 29.5 ms |
| 88.1 ms | 27.3 ms | 6 | 3 | 29.0 ms |

On none of these routes do most of the slower samples recur, so the last change above counts none of them. With it, the test passes unchanged.

## State
That change is in the product. The bug is open for the rarer chance that remains, as on seed 13228, where three agreeing replies can be most of a route's slower ones.
The change has a cost that has not been measured: a route whose true branch first recurs among more held replies is left out of the census until it widens.

**CI has no test of it**, since about one sender in seventy meets it, and any change to the probes changes which. The expected failure of [182.1](182.1-held-replies-make-a-start-early.md) plays the same venue on ten seeds. To look for it, read the early side of the opening in:

    evencast sim run --seed 13228 --profile noisy --nodes 80 --cipher stand-in --no-twin --vouch all --pin-subnets --watch-opening --rate 20 --seconds 2 --warm-up-least 70 --warm-up-limit 70 --attack hide-shortening:form=shorter-for-a-few

One run of it after 0.5.0 gave at most 652 us.
