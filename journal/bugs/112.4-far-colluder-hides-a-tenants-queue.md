# 112.4: the farthest member can hide a tenant's new queue

**Found by** a tester, a model, on real daemons and Linux routers at 876cbb38.

**The promise.** Nothing that a peer says or does moves its copy earlier (docs/guarantees.md).

**How it shows.** An unlisted tenant of the router above the publisher's begins a queue of 28 ms in that router's uplink. The farthest member is nine hops from the publisher. Its host says that the publisher's probes have expired there, from two addresses by turns. The tenant read 17 to 21 ms early at all 20 looks, which were 40 s and 150 s into two runs. The publisher said `fair` at 14 of them. In two runs without those answers, the tenant was at most 1.6 ms early, and the publisher never said `fair`. Answers from one address hid the queue for about 45 s.

Two of the four members colluded. By the code, the same two would do in a venue of any size.

**Cause, by reading.** This is a way round the fix of [31.9](31.9-border-tenant-is-not-found.md). `watch_trunk` traces nine hops towards one member, and does not stop at that member's gateway. `handle_trunk` forgets every grown hop if a later one has not grown, and a hop with a new address never has.

**The fix.** A later hop now clears a grown one only by answering sooner than it. A host can change its address, or answer late until the queue begins, but it cannot answer through the queue sooner than the router at its end.

**The cost, by reading.** A router that turns slow by less than the round trip of the link after it can pass for a queue, which makes near members late as in [112.3](112.3-longer-way-out-leaves-a-near-member-late.md).

## State
Fixed, by the change first made in d6b21b35. `a_host_that_poses_as_the_last_hop_hides_no_queue` plays both tricks, and failed on both without it.
The tester's script is now `queues.far_colluder_hides_a_tenants_queue` in tests/cases, with the same limits. In that script, at d6b21b35, the tenant was at most 0.6 ms early in one run, and 12 to 19 ms late in another. As a case, it passed once more.
