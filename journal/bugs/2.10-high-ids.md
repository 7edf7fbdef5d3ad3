# 2.10 A node said `caught_up` while it lacked confirmed orders

**Found by** the stress tester, a model.

**How it showed.** After a short partition, in a venue with an id of 60000, a node lacked ten confirmed orders for the 20 s watched, and `/health` gave 200. With an id of 4000 it took over 4 s.

**Cause.** One page of 80 ids was compared every 150 ms, empty pages too. Nothing else finds the last orders of a publisher that has fallen quiet.

**Fix.** Once there are over ten pages, each turn also compares a tenth of the pages that have members, each with a random peer. So every member's chain has its turn in 1.5 s.
The same case then had the orders 0.2 s after the heal. A sweep at the end of `cut_off` was rejected, since a cut can be too short to be noticed.

**Cost.** A venue of 4,000 sends six pings every 150 ms instead of one. Venues whose ids are under 800 send no more.

**Limits.** A page that has only leavers keeps the slow turn, and so do all pages while the node's own datagrams wait. A page whose peer does not answer waits for its next turn.

**Test.** `orders_missed_in_a_partition_come_within_three_seconds_however_high_ids_go` in `crates/proto/tests/venue/catching_up.rs`.
