# 83.8: Auctions leave a gain on outside news (a limit)

A model that read [an earlier account](../auctions.md) found that it had no number.

**How it shows.** Even with auctions, a publisher that skips its hold gains 140 to 240 ms on news from outside the venue.

**Cause.** An auction hides other members' orders, and not the news. A cheat can send later than an honest member, and still make the same auction. The figures are simulated.

## State

No fix is possible. A clerk sees when a notice arrives, and never when its order was decided. A member that is 10 ms away and sends 100 ms after the last call gives the same datagram, at the same time, as one that sends at the last call over a way of 110 ms.
A deadline for each member by its distance would need a figure that the member cannot lengthen and that is never too short. A credit has the first property only: it errs low on purpose, it is half of a round trip whose halves may differ, and a flood can take it to nothing. Colluders could then make any honest member's orders late.
`in_auctions_every_answer_to_outside_news_ties` in `testbed/clerks/tests/clerks/auctions.rs` is expected to fail.
