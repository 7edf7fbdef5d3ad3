# 2.12 `cut_off` and `confirming` did not describe the present

**Found by** the testers of the core and of the operator's tools, both models.

| How it showed | Cause | Fix |
|---|---|---|
| A node that reached 26 of 60 peers said `cut_off` every few seconds. | One draw of 24 decided, and dead peers made the node draw again without end. | A draw that falls short is followed by a call to every peer, or to 192 of them. To end a cut, a draw of 24 needs half, so that luck does not make it flicker either. |
| A node that started in isolation said only `catching_up`. | No roll was called until the first sweep was over. | Roll calls begin a second after the start, and a millisecond later for each peer. |
| A quiet node said `confirming` with two of its four witnesses dead. | Only an order that waited could show that. | When some peer is silent and no order waits, the node pings its witnesses up to four times, and needs two thirds. |

The late notice of a cut had been [mended before](../cut-off.md). In 380 simulated seeds with these changes, the slowest notice took 900 ms.

Of 192 peers, a fifth must answer. By calculation, a node that reaches exactly a third would fall short of a third half of the time, and falls short of a fifth about once in 20,000 times.

**Cost.** A node that a few peers still answer says `cut_off` one call later, about 300 ms. A quiet node in a venue with a dead member sends about ten more pings a second.

**Tests.** `crates/proto/tests/venue/contact.rs`.
