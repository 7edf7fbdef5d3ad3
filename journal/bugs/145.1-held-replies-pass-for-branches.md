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

## State
The last change is in the product. It is open for the rarer chance that remains, as on seed 13228.
