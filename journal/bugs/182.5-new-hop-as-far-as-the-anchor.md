# 182.5: A site can leave its anchor for a hop that is just as far away

**Found by** a tester, a model, on real daemons and Linux routers at 8faa7a69.

**How it showed.** A site with a listed length of 20 ms moved behind a router that was as far from the watchers as its anchor, and held a queue. It read 20 ms early for the 140 s that were watched.

**Cause.** `Look::fits` compared the hop before the gateway with the anchor's distance, and left out the listed length between the two.

**Fix.** Any such hop but the anchor itself must lie as far on as the length less the last link, within 1 ms of round trip and what ECMP may add. A sender's check of its own route does the same. If silence follows a hop that is too near, watchers press on past it. That lets no lease lapse, since the hop may be the anchor under another address.

A site that states no last link is judged as before, because that link may be the whole length. One that states too short a last link now loses the difference.

**Tests.** `a_new_hop_that_is_as_far_as_the_anchor_does_not_earn_the_listed_length`, and `an_honest_site_that_shows_no_hop_past_its_anchor_keeps_the_listed_length` for the other side.
