# 146.1: A credit that is kept for want of samples ignores its watchers

A model found it in the simulator, among 200 `internet` nodes under `hide-shortening+false-watch:lie=30ms:form=forges-its-inlet`, on seed 14631.

In the first half minute, up to five of 5,100 pairs at a time had 15 ms too much credit, each for one to four seconds. None of those senders had a figure for the site's gateway yet, and the sampled ones gave no cause and still refused orders.
It shows as much on wire 4, where the roster has no inlet and nothing is forged. So the knocks have no part in it.

## The cause
The gateway had no part in it. Those senders had just suspected a queue in their own uplink, and so forgotten their anchors' samples. A credit is kept while new samples are awaited, and only the gateway capped it meanwhile.
It had been worked out while it was still withheld, so the first sight then released it whole, with the shortfall not taken off. A sender that takes orders forgets its samples too, when a queue turns out to be false.

## State
It is fixed. A kept credit falls by whatever the shortfall grows. `a_site_that_forges_its_inlet_is_never_credited_its_lie` failed without that.
A sender that has yet to find that its routes have branches can still be half a branch too high. In that run it was 5 ms, at senders that refused orders.
