# What cannot be proven

The design's open questions, and what each came to. Figures are simulated.

## Asymmetry
The best correction I could find uses receivers' arrival times. Taking each sender's and each receiver's median out of them removes the
clocks' errors, so no clock need be synchronized. A peer is then corrected by the median of the *other* members in its city, never by its own word.
`cargo run --release -p evencast-survey --example rejected SEED` gives it true delays and no noise, at 1,000 `internet` nodes. Seeds 1 to 3:

| Correction | Head start of the median busy sender | Gain from a 20 ms lie | Harm from it |
|---|---|---|---|
| None | 25.4, 28.5, 36.5 ms | 0 | 0 |
| Both ways | 9.6, 8.2, 9.0 ms | 19.9 ms | 19.9 ms |
| Only ever lower | 17.4, 15.4, 16.5 ms | 19.8 to 20.0 ms | 20.0 ms |

It works, and it gives away both rules: only members behind a branch can see its asymmetry, and colluders can fill a small city. I had
expected "only lower" to be safe from gain. It is not, because a colluder keeps a lead that its honest twin would have reported away.
Not kept. Two other ideas were not built. A key that must come by several paths arrives at the latest of them, which is no average, and
its relays may collude. Helpers drawn at random could measure the way out alone, but only with forged source addresses or ICMP timestamps.

## A queue held from the start, and a slow router
In the model both are a constant added to every reply, and so is a long last link. Probe size, other senders' views and scatter cannot differ.
The host's own ping would expose a slow router, but then a host that delays its ping would gain, so it is not used.

| Policy for the last link | `flood-router` from the start | Cost |
|---|---|---|
| Credit any | 50 ms, of a 100 ms round trip faked | Behind slow routers, 99% of estimates over 250 us too high, by up to 14 ms |
| Credit none | nothing | The tenth of last hops that are 1 to 3 ms out are late, which alone breaks a 1 ms head start |
| Credit up to `max_last_link`, and nothing for a longer one | up to the limit | An honest site farther out needs a landmark |

Release 0.1.0 had the third, at 3.5 ms, which fitted the model by construction and let every liar win 3.2 ms. The default is now the second, and the keeper vouches
for each real long link: see [gates.md](gates.md).

## Routed blocks
One routed block earns at most the limit, or nothing if its forged hop hangs off a known last router. A liar with a block for each forged hop
passes every check, and if it puts the long link first it wins its whole lie. It then looks exactly like a city with one member.

- Crediting only one hop past the deepest router that is shared with other members would stop most of it. It would also cost every lone city its
  last links, and in a venue of 100 many cities are lone. Not built.
- Refusing a long link that every voter crosses would catch the liar, and also any honest region with one way in. Not built.

Release 0.1.0's answer was `pinned_only`. [Gates](gates.md) have replaced it, and are close to the second idea. At first a gateway whose router could not be checked earned nothing unless its parent fed other proven
routers. That let colluders make a victim 2.8 ms late by draining its router, and it denied a liar nothing that a second block would not give.

## Neighbouring addresses
For hosts behind silent last hops, at 4,000 `internet` nodes, by the same command:

| Stand-in | Within 1 ms | Over 250 us too high | Most too high |
|---|---|---|---|
| The gateway of the next /24 | 82 to 86% | 9 to 12% | 2.8 ms |
| The hop before | 86 to 92% | none | none |

The neighbour is no closer, it errs upwards, and a liar would choose its seat. Not kept. The subnet's own gateway is used where it answers ping.
