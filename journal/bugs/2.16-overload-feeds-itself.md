# 2.16 Overload fed itself

**Found by** the project's own runs of 512 and 4,000 daemons, and narrowed down by a model that tested overload.

**How it showed.** After a spike or a pause, a busy venue did not recover while orders flowed.

**Cause.** Nodes answered slowness with more traffic, and nothing refused the excess of orders.

**Fix.** Witnesses ration publishers, and a node that is behind does less. [Overload](../overload.md) has the design and its figures.

**Cost.** Orders are refused as `overloaded` while it lasts.

**Tests.** `testbed/sim/tests/overload.rs` plays a spike, a pause, a partition and twice the capacity.

**What is not shown.** The runs that first showed it have not been repeated with the present rules: 4,000 daemons on too few machines, a start of 560 daemons on eight cores, and a restart of 512.
The causes of the last two were never found. They need many quiet machines, so no test plays them, and they may still fail.
