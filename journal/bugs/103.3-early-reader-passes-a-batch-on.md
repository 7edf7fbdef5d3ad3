# 103.3: A node that reads over 50 ms early lets its neighbours read early too

A model found it in the simulator, while it traced [a failing test](../routes-taken-back.md).

**The promise.** No peer gives a batch out until shortly after its instant.

**How it shows.** Two members' addresses had just moved, and they read an order 143 ms early, as [5.1](5.1-lying-pays.md) allows. A third, which had no credit at all, read it 48 ms early.

**Cause.** A node waited for a batch's instant before it named or served the batch, but for at most 50 ms, since the publisher's clock may be wrong.

**A wrong turn.** I first took it for a fault of the measure, which excuses such a read only for a colluder whose own route has changed, and made it excuse this one too. A second reader refused that, since the product had passed the batch on. The measure is as it was.

**The fix.** The wait lasts for up to the venue's `max_delay_ms`, which is the most that a false credit can give.

**The cost.** If a publisher's clock is over 50 ms ahead of a peer's, that peer repairs its batches later by as much, up to 175 ms by default. Timed copies are as they were.

**Test.** `a_peer_that_reads_far_too_early_passes_nothing_on_before_the_instant` has the neighbour 89 ms early without the fix.

## State
**Fixed.** A colluder can still hand on what it has read by other means.
