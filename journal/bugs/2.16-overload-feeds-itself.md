# 2.16 Overload fed itself

**Found by** the project's own runs of 512 and 4,000 daemons, and narrowed down by a model that tested overload.

**How it showed.** After a spike or a pause, a busy venue did not recover while orders flowed.

**Cause.** Nodes answered slowness with more traffic, and nothing refused the excess of orders.

**Fix.** Witnesses ration publishers, and a node that is behind does less. [Overload](../overload.md) has the design and its figures.

**Cost.** Orders are refused as `overloaded` while it lasts.

**Tests.** `testbed/sim/tests/overload.rs` plays a spike, a pause, a partition and twice the capacity.

**The tester's cases, run again.** Two were played in the simulator, once each, and neither lost an order.

| Case | Result |
|---|---|
| 516 nodes, 45% of them 20 times slower, and three times the load for 3 s | 39% of the spike was refused. In the next 5 s 96% of the orders were timely, and then all. The tester's patch gave the other nodes slower cores too, which the simulator's options cannot |
| 300 nodes that burst together from 10,000 to 150,000 orders/s for 0.6 s | 1% was refused, and 99% were timely in the next second. During the burst the head start was 391 ms at p99, since copies were lost and repaired |

The simulator was also given starts on slow cores, with estimates by ping. As it is, 256 nodes whose cores are 40 times slower are still cut off after 20 s, and the one that was traced had opened no session. That is the simulator's own fault:
it fires a due timer before it reads a queued datagram, so a node that is busy sending hellos reads none. A daemon reads first. These are single simulated runs with a trial change, which is not kept, that reads up to 64 datagrams between timers:

| Case | Result |
|---|---|
| A cold start of 256 nodes, 40 times slower | All were fair after 4.4 s |
| A cold start of 560 nodes, 70 times slower, as if on eight cores | All were fair after 11.1 s, and no order was refused |
| 512 nodes, 40 times slower, at 300 orders/s and then five times that for 4 s | 20% of the spike was refused. In the next 5 s 98.5% of the orders were timely, and then all |

The case of 50 real daemons on one core needs a quiet machine, and had none. It missed its limit in one run and met it in another, and in both the daemons were starved before the spike began.

**What is not shown.** The runs that first showed it have not been repeated with the present rules: 4,000 daemons on too few machines, a start of 560 daemons on eight cores, and a restart of 512.
The causes of the last two were never found. They need many quiet machines, so no test plays them, and they may still fail.
