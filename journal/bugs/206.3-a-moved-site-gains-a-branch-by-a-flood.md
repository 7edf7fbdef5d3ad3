# 206.3: A moved site gains an ECMP branch by flooding its new hop

**Found by** CI, when the quicker audit of [83.22](83.22-second-subnet-moves-unseen.md) tipped `false_watchers_hide_no_shorter_route_on_a_routed_network` to a gain of 3.8 ms. Figures are simulated.

**Cause.** The audit was not at fault. A log of the sender's evidence showed it timing the site's new hop, which was flooded and answered only echoes. Six of those showed three levels, so the hop counted as sounded. But the quickest route was 4.9 ms shorter there and back. No echo took it in 70 s, and the copies did, from the port that won the race.

**Fix.** For a site that has left its anchor, a router that answers no datagrams keeps the whole margin for branches. The test's seed then gave 144 us.
An honest site behind a flooded anchor is as it was, since colluders could otherwise make it late. That gain remains, as [5.7](5.7-other-lies.md).

**Cost.** A site that has moved, and whose routers are flooded or drop datagrams, is late by up to half the widest gap between branches until it is listed afresh. That is 5 ms on `routed`.

**Test.** That test failed with the quicker audit and without this fix. [182.2](182.2-moved-site-gains-on-a-routed-network.md) has the other seeds.
