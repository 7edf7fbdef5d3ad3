# 146.1: A sender that has yet to hear a moved site's gateway can credit its whole lie (open)

A model found it in the simulator, among 200 `internet` nodes under `hide-shortening+false-watch:lie=30ms:form=forges-its-inlet`, on seed 14631.

In the first half minute, up to five of 5,100 pairs at a time had 15 ms too much credit, each for one to four seconds. None of those senders had a figure for the site's gateway yet, and the sampled ones gave no cause and still refused orders.
It shows as much on wire 4, where the roster has no inlet and nothing is forged. So the knocks have no part in it.

## State
It is open, and not traced. No sender that took orders was seen to do it, but nothing is known to rule that out.
`a_site_that_forges_its_inlet_is_never_credited_its_lie` holds that part, and is expected to fail on the rest.
