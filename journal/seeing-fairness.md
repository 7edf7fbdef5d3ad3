# Seeing fairness on a live venue

## The problem
A node showed "fair and keeping up" above "72 on time, 144 late". `fair` spoke of its own sending. `late` compared its clock with the publisher's, so one slow clock made everyone
flag that publisher's orders, and nothing named it.

## Three unknowns in one number
A copy's offset from its instant is the receiver's clock, less the publisher's, plus the copy's lateness.

| Option | Verdict |
|---|---|
| Compare offsets with other peers' | Takes out the publisher's clock. But a node that is late from everyone, which an unvouched last link makes the commonest case, looks exactly like one whose clock is fast. |
| Exchange times with the publisher, as NTP does | Takes out both clocks, but assumes a symmetric path, so it hides exactly the asymmetry that a trader wants to see. |
| **Exchange times with many random peers, and compare offsets with theirs** | The median over 49 paths gives this node's clock against the venue's, with asymmetry mostly cancelled. Peers report offsets with their own error taken out, and the median of 25 is the publisher's clock. |

A publisher whose copies all leave late still looks like one whose clock is slow. Neither moves one peer against another, and the advice names both.

Only peers drawn from the whole venue count for the medians, each with one voice, since neighbours and publishers choose their seats. With 15% lying the same way, the median of 25 moves to about
the 59th percentile of honest reports, which on `clean` is tens of microseconds. No hold or estimate reads any of this.

A node asks eight questions a second, and none in a venue with no orders.
