# 206.2: A site below the sender's own router keeps its credit after a hidden move

**Found by** a model, which played `false_watchers_hide_no_shorter_route_on_a_routed_network` on nine seeds. Figures are simulated.

**How it showed.** On seed 71103, two colluders had 15 ms too much credit from eight and four senders until the run ended, and most of those saw nothing wrong. Seed 71108 had one pair that looked the same.

**Cause.** The site's only listed anchor was those senders' own last router. A sender credits such a site the vouched length between the two routers, and only the gateway capped that. The sender's own trace showed the last hop 0.9 ms away, and watchers told of a delay of 30 ms. But a delay lowers no credit where a trace has reached the last hop, because that hop is then taken to be what is timed.

**Fix.** Once watchers hold anything against such a site, the traced hop and its stated last link cap it. A venue with no findings is as it was. The best pair on seed 71103 then gained 2.1 ms, which is [182.2](182.2-moved-site-gains-on-a-routed-network.md).

**What is left.** By reading, a site with no stated last link has no such cap, since that link may be the whole length.

**Test.** `a_site_below_a_senders_own_router_cannot_move_behind_a_queue` fails without it.
