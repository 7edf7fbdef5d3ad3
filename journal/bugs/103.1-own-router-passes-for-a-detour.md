# 103.1: A sender's own router makes a queue pass for a detour

A model found it in the simulator, while it traced [a failing test](../routes-taken-back.md).

**How it shows.** A neighbour holds a queue of 6.5 ms in a listed publisher's uplink, and a site nearby has no anchor. Two senders credited a colluder there 1.9 and 2.9 ms too much, until the run ended.

**Cause.** A sender takes no more of a queue off its round trips than the shortest of them, since its checks may have taken a detour. Those two took off only 0.5 and 2.5 ms.
A trace that meets silence can end at the sender's own router, which is then timed for the site, and lies before the queue. By reading, such a detour also outlived the router that had shown it, since only that router's next reply could end it.

I first guessed that one held reply had been credited. A log of the samples showed over a hundred, all alike.

**The fix.** A reply that has passed no router shows no detour, and a detour ends when its router is no longer timed. That run then met every target.

**Test.** `a_trace_that_ends_at_the_own_router_does_not_make_a_queue_pass_for_a_detour` credits 22 ms without the fix, where 12 are due.

## State
**Fixed.** On seed 4 of the same attack one pair still gains 837 us. That colluder's credit is right, so the cause is another, and I did not trace it.
