# 83.8: Auctions leave a gain on outside news (open, no test in CI)

A model that read [an earlier account](../auctions.md) found that it had no number. It was not run again.

**How it shows.** Even with auctions, a publisher that skips its hold gains 140 to 240 ms on news from outside the venue.

**Cause.** An auction hides other members' orders, and not the news. A cheat can send later than an honest member, and still make the same auction. The figures are simulated.

No fix has been tried since, and no test is expected to fail for it.
