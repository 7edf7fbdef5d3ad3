# 141.1: a dead publisher's last orders land far apart (open)

**Found by** a model that studied bursts in the simulator, at 475c4788.

**How it shows.** The orders that a publisher was sending as it died reach far peers on time, and near ones 0.4 to 0.6 s later at the median, and up to 2.4 s. None is lost.

**Cause and attempt.** [The journal's entry](../last-orders.md) has both. testbed/sim/scenarios/dead-publishers.toml shows it.

## State
It is open. One fix was built, and gained too little to keep.

`a_dead_publishers_last_orders_land_within_a_round_trip` in testbed/sim/tests is expected to fail. Among 100 simulated nodes, the spread is 0.9 s at p90.
