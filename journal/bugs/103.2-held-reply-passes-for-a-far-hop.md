# 103.2: One held reply makes a watcher say that a route has left its anchor

A model found it in the simulator, while it traced [a failing test](../routes-taken-back.md).

**How it shows.** On the network `noisy`, routers hold some replies back. Under `queue-beside-publisher`, senders took an honest site's whole credit away for one to four seconds, which was up to 144 ms. In 8 runs of 24, on six seeds and four builds, the harm was over 2 ms.

**Cause.** A watcher reported a hop as far past the anchor on one sample, and kept to that for 20 s. By reading, enough watchers then said so at once to make a finding, and the site was [adrift](../routes-adrift.md). Each further gateway of a router adds a chance of that.

**The fix.** A far hop needs three samples, which are taken at once, and a look keeps its turn until it has them. A reply that has leaked through a flood still counts alone. The harm was then at most 354 us in 16 runs.

**Test.** `a_hop_that_holds_some_replies_back_has_not_left_its_anchor` fails without it.

## State
**Fixed.**
