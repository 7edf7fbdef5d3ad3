# 19.7: Where logs have wrapped, a new disk says `caught_up` and takes orders before it has any history

The fifth core tester, a model, found it. Its grade is Wrong, and it can lead to Loss. It is a way round the fix for 2.11, and takes only a new disk or a new member in a venue whose logs are full.

## The promise

A new node refuses orders until it has caught up (F10, and docs/running-a-node.md), and `caught_up` is false while it lacks what most peers hold (O11). An operator is told to go on to the next node once one takes orders again.
A lost disk counts against confirmed orders until its node has caught up (D1).

## How it shows

In a venue of four or five, the logs have wrapped, and one node starts on a new disk. After 0.4 s it takes orders, `/health` gives 200, and `evencast status` exits with 0, although it has not one order of the venue.
That happened in each of 30 starts with the default link. With links of 30 Mbit/s it took one peer that was down. If the history takes longer, `caught_up` turns false at 2 s, but the node goes on taking orders.
Where logs have not wrapped, the node is ready only once it has every order, unless the network loses much. With 30% of datagrams lost, 4 starts of about 24 said `caught_up` and took orders up to 15 s too soon.

With logs of 192 MiB, all four disks were replaced one at a time, each as soon as `evencast status` exited with 0 for the one before. The last confirmed order was then on no node. The same steps lose nothing where logs have
not wrapped. Those steps came half a second apart, which is less than the 2 s that docs/guarantees.md also asks for. But the signs that a node is ready are false for as long as that, and it never refuses orders again.

## The cause

The first hole of a new disk is past retention, so no round moves its head until the poll and the search have ended. `CatchUp::stall` in crates/proto/src/repair/catch_up.rs counts each of those rounds, even with `met_retention`,
and six take a few milliseconds. `Repair::advance` in repair/mod.rs then finds the chain stuck, and clears `holds_up_start` for good. `has_started` follows at once, before the first poll of `Lag` can object.

## The fix

Six failed rounds no longer let a node start by themselves. A chain whose hole is past retention holds up the start for 30 s after its last progress, which is several times what the poll and the search take.
Any other chain that three peers reported holds it up for 10 s, which outlasts runs of lost rounds. A peer is no longer struck out for saying that its log has wrapped, since that let the start go on too.

**Cost.** A node with a new disk takes orders later: once it has the history. A chain that cannot be fetched at all delays a start by 10 or 30 s.

**A wrong guess.** The first version waited that long for every chain. But witnesses answer questions only once they have started. In the checker's seed 28, nodes that restarted together waited for each other's
word on an ended key, and orders went unconfirmed for over 35 s. So a chain still lets the node start at once if an inquiry into it has failed, if its opening is contested, or if its publisher is barred.

**Test.** `a_new_disk_takes_no_order_until_it_has_what_wrapped_logs_still_hold` in `crates/proto/tests/venue/holders.rs`.
