# How long a notice takes

The hold took a clerk's credit for the notice's delay. A credit is half a round trip, and errs low, so a route that is over 2 ms longer out than back made every order late ([77.1](bugs/77.1-lopsided-route-makes-every-order-late.md)).

Only the chosen option was built.

| Option | Why not |
|---|---|
| Hold for the whole round trip | It doubles the hold of every far member |
| Lengthen the hold each time that the tape marks an order late | Orders must lose their places first, and again at each attempt to shorten it. A quiet publisher never learns. The mark does not say whether the notice or the batch was late |
| Clerks answer each notice with its margin | It adds a datagram for each notice, and the first orders still pay |
| **Use the questions about the time** | Chosen. They take the notice's route every 4 s, and each answer already says when the question came. That is the figure by which the clerk will judge a notice, errors of the clocks included |

A clerk's delay is the median of its last three, so that one stall does not lengthen the hold, and a longer route is learnt within 8 s. A question passes through one more thread than a notice does, so the figure errs high.

A publisher passes over as many of the slowest clerks as may collude. Those cannot lengthen its hold, and clerks that understate the delay cannot bring it below the credits.
The figure is part of the member's claim to the venue's reach, so other cities hold as long if over 15% of the members need it.

## Clerks that cannot vouch

I first reasoned that any quorum of reports then has a third that the hold covers. That spent the whole margin on slow notices, and left none for clerks that are down, or whose copies come after the grace ([77.8](bugs/77.8-orders-are-still-late-on-routed.md)).
So the hold also covers a quorum of the clerks that could vouch. While a quorum of honest ones can, false clerks add nothing by that. Otherwise one can claim up to 25 ms over its credit, and beyond that it counts as unable to vouch. The other choice was to let it make all of that member's orders late.
