# Keepers: tried, and not chosen

Each publisher times its own copies. So one stall of its host, or one queue in its uplink, spreads an order, and every member must keep a distance to every other.
In the other design, sealed batches travel ahead with no timing. A committee of **keepers** sends every member one key for each tick, and any `t` of the `n` keys open that tick's batches. Only the keepers need good timing.

Two throwaway trials were made beside 8dbe794, by models, and are not in this repository. One was a numerical model on the testbed's own worlds, with 4,000 members of whom 15% collude. The other was a lean real node. The figures here are from their reports, and were not taken again.

## What it would have gained

| Modelled, on `clean`: head start at p99 | Direct | 17 of 32, by lot | 4 of 7, named |
|---|---|---|---|
| Whole hosts stall | 737 us | 201 us | 197 us |
| Only single threads stall | 261 us | 193 us | 199 us |
| Crowded virtual machines | 5.0 ms | 412 us | 884 us |
| 10,000 members | 944 us | 509 us | 518 us |

Where the simulator could check the model, the model was 10 to 50 us too kind.

| Real, one ordinary node at 20,000 orders/s, the median of six runs | 8dbe794 | With keepers |
|---|---|---|
| Cores | 0.84 | 0.21 |
| Hand-over at p50 and p99 | 121 and 916 us | 14 and 64 us |
| The busiest publisher's cores, from fewer runs | 6.2 | 0.72 |

That node had no repair, probes, handshakes or confirmations, and no relay lied to it. Its own report advised building keepers, and the model's advised against.

## Why it lost

**One queue reaches every order.** The coalition holds `f` keys of its own, so it reads at the `(t - f)`-th honest key, and everyone else at the `t`-th. Any gap between those two is its gain. With 17 of 32 and five traitors, delaying eleven honest keepers opens that gap.

| Modelled, with queues of 10 ms | Head start at p50 | The coalition's mean gain |
|---|---|---|
| Direct, and a standing queue has been seen | 232 us | 0 |
| Direct, with pulses beside the publishers of half of the orders | 10.2 ms | 5.0 ms |
| 17 of 32, with standing queues at five keepers | 171 us | 28 us |
| At eleven | 10.1 ms | 9.9 ms |
| At whichever keepers already share a router with a colluder | 10.1 ms | 7.7 ms |

Half of the honest members share a last router with a colluder, so 86% of committees are open to this as they are drawn. By arithmetic, evicting queued keepers raises the colluders' share to 26-54%. Drawing only members that sit alone raises it to 72%.

**Named keepers are an operator.** Seven on uplinks of their own would protect every order, but any four of them could read every order early, unseen.

**On asymmetric routes lying begins to pay.** The keepers' keys land far apart at one seat, and a liar takes the best of them. On `routed` with no posts, the head start at p50 fell from 49 to 29 ms, but the gain from lying rose from nothing to 8.2 ms, or to 4.7 ms with named keepers.
The benefit and the gain have one cause. Putting all keepers at one site ended the gain, and gave a head start of 51 ms again.

**Publishers would still need their estimator**, so keepers would have added a mechanism and removed none.

## Wrong guesses

- That keepers could steer their clocks to the median of each other's landings. Five liars of 32 pulled them 2.7 ms apart within two minutes. Dropping the outer thirds and taking the mean held, until over a third lied.
- That the lean node's speed came from keepers. Most of it came from a common tick, bodies that are checked ahead, a ring to the client and full datagrams, and none of those needs a committee.

## What was kept

A threshold is safe only where its keys land within about 100 us of each other, or where the timed leg is capped. [Lenders](ways-out.md) follow that rule.
