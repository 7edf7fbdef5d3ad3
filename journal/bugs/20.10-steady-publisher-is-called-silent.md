# 20.10: a node that has just caught up calls a steady publisher `silent`

The fifth clients tester, a model, found it. Its grade is Promise.

## The promise

docs/client-api.md gives `silent` for a publisher that "has been quiet for 16 times longer than usual".

## How it shows

Node 1 publishes every 2 s, and node 2 is down for twelve of those orders. When it is back, its subscriber is told that node 1 is silent, after 1.5 s of quiet. If node 2 misses one order, it is not.

In a trial, node 1 published every 20 ms, and node 2 was paused for 2 s five times. Once, its subscriber was told that node 1 had been quiet for 2 s, half a second before `health` showed anything.

## The cause

`Listener::listen` in crates/api/src/silence.rs counts every batch as heard when it was appended. Repaired batches come together, so `Habits::hear` takes their pauses for zero, and the limit falls to 1 s.
`Habits::poll` also counts the time for which this node was itself stopped, if its tick comes before the waiting datagrams are read.

## The fix

Pauses are now taken from the batches' instants, so it does not matter when they came. Time for which this node was stopped for over a second does not count as a publisher's quiet.

`a_publisher_is_not_blamed_for_the_time_that_this_node_was_away` in crates/api/src/silence.rs shows it. The tester's script passed.
