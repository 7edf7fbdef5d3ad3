# The checker judges writers

The guarantees said that the checker tests every promise, but it lacked Expiry, Turns and Fence. Only the Python recorders judged those.

| Option | Verdict |
|---|---|
| Mix writers into the usual campaign | A writer's order may be on the tape several times, and its renewals take sequence numbers. Every judge of subscribers would need an exception. |
| Add them to the simulation | Its traders stand in for the libraries, and a writer is nearly all library. |
| **A campaign of writers and readers of the tape, in the lab** | Chosen. `check lab --writers` plays the usual faults. |

At each node a new writer opens one name every 2.5 s, and writes for 0.5 to 4.5 s. So some lapse, and some are fenced while they write. Half of the orders have an expiry, on either side of the hold. The judge follows each name's holder and turn through the blocks, and holds every outcome against them.

One run of two minutes, on seed 21101 among seven nodes with 17 lost disks, broke no promise. It had 172 writers, of which 100 lapsed, and 7,613 orders that counted and 1,319 that expired. The tests in `planted_writers.rs` show that each rule can fail.

Each of the lab's nodes is a firm of its own, so a writer never fails over there. [The long record](../tests/record/README.md) covers that. The judge takes the tape's word for a lapse, and does not time the lease.
