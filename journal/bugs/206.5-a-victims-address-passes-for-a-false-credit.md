# 206.5: The simulator reports a false credit for a colluder that gives a victim's address

**Found by** a model, while it traced [202.4](202.4-floods-hide-a-moved-address.md).

**How it showed.** Large runs of `host-only` or `all` had a credit that was 100 to 146 ms too high. That stood in the reports of [114.1](114.1-a-full-size-start-does-not-settle.md) and of the full size on seed 9201, and was blamed for 202.4.

**Cause.** A colluder that plays `victims-address` is rightly credited the distance to its victim, which is where its copies go. The simulator set that beside the route to the colluder's own host, which no copy takes. The run on seed 9201 was not repeated, but 114.1 had found its largest errors at such colluders too.

**Fix.** A credit is judged against the host that has the registered address. Leads and gains come from reads, and are as they were.

**Test.** `a_victims_address_is_judged_by_the_route_to_the_victim`, which was not run without the fix.

## The early side of that run is still untraced
At the full size, the early side was also 10 ms at p99. I tried to shrink that to 200 nodes at 2,000 orders a second, on the same seed, and it did not show. These are simulated, at p99.

| Attack | Early side | Late side |
|---|---|---|
| `host-only` | 0.14 ms | 30.1 ms |
| The same without queues at senders | 0.13 ms | 2.5 ms |

So there the queues' floor is all on the late side, and no credit was over 0.09 ms too high. A venue of 200 has too few colluders to play every form.
