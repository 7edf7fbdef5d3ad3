# 155.2: A site with no anchor keeps a longer way back by silencing its gateway (open)

A model found it in the simulator, as the rest of [71.2](71.2-routed-venues-miss-two-targets.md). The venue is 80 `routed` nodes on seed 13210, under `shorter-for-a-few`, with gateways that answer after 1.1 s.

**How it shows.** Eleven pairs had too much credit for the whole minute. The worst had 38 ms, and all that I saw were of one sender.

**Cause.** A site with no anchor earns the deepest hop that answers. Its gateway, less the delay that watchers find there, exposes a hop that answers by a longer way back. A silent gateway exposes nothing, and a member can silence its own by loading it.
An honest site that truly lies past such a hop, behind a silent gateway, draws the same replies.

| Option | Outcome |
|---|---|
| Such a site earns nothing | Not built. On `internet` 17% of last routers are silent, and each honest site among them with no anchor would be late by its whole distance |
| The member's node proves that the hop is the last but one, by acknowledging a datagram with a small TTL | Not built. A flood of that hop would then cost an honest site its whole distance |

## State
It is open. An anchor prevents it, and posts cap it. `a_silent_gateway_earns_a_site_with_no_anchor_no_longer_way_back` is expected to fail.
