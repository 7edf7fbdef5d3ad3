# 122.2: a node signs one opening after another, and is then `degraded` for copies that never existed

A tester, a model, saw the symptom at 475c4788, in listed venues of 20 daemons on Linux routers.

**How it showed.** Up to nine nodes said that 19 members miss over a tenth of their copies. No delivery was missing, and the head start was often within the rig's noise.

**The search.** I ran 25 such venues on a very busy machine, with `evencast routers run --members 20`, and none gave that reason. My guesses of a stall in the rig's wires, or of offers that overtake copies, did not fit: a wire keeps its order, and an offer never enters a clerk's stream. All 19 can only miss a batch that has no timed copy at all, which is an opening. But it takes four misses, and the logs of those runs had one opening for each node.

**Cause.** There were two faults.

1. `Misses` counted every fetched batch as a lost copy, an opening too.
2. A node that has yet to open follows its own chain. If a neighbour has the block with its opening first, the node fetches the opening from there. `try_to_open` knew no state in which the head is the opening and the tape has not said so, and signed another. That repeats for as long as the node's blocks come later than its neighbour's, and each round delays its start. A core hears of a block only once the archive has it on disk.

So I slowed each sync of a few nodes, and counted the openings in the logs, at 475c4788.

| Nodes with slow syncs | Further openings, by run |
|---|---|
| None | 0 in all 25 |
| Five, by 70 ms | 0, 0, 0 and 9 |
| Five, by 100 ms | 9 and 10 |
| Three, by 250 ms | 0, 1 and 0 |

In the run with 9 at 70 ms (seed 19), one node gave the very reason, with no order repaired in the venue and a head start of 171 us. I did not see nine nodes do so at once, and cannot show that the tester's runs had this cause. It fits that only listed venues showed it, since they take orders before the misses are 30 s old. Four restarts in a row do the same with no slow disk.

**Fix.** A batch with no orders is neither a hit nor a miss. A node whose head is its own offered opening waits for the tape.

With the fix, five such runs at 70 ms had no further opening and no such reason. The fault was rare there before, so that shows little.

**Tests.** Both are in crates/proto/tests/venue/openings.rs. Without the fix, `a_node_that_has_its_opening_from_a_peer_before_its_block_signs_no_other` saw 30 openings in place of 2, and in `openings_have_no_timed_copies_for_members_to_miss` all six peers reported misses.

## A second tester

A model that wrote none of the fix ran `evencast routers run --members 20 --facts listed` for twelve minutes, on six cores that other tests were loading.

| Build | Seeds | Nodes that said that members miss over a tenth of their copies |
|---|---|---|
| b03e568d | 7011 to 7013 | None of 60. No delivery was missing |
| 475c4788 | 7011 | Not known. The venue was judged fair, but the time ran out before the run wrote its nodes' reasons |

So the reason did not show with the fix, and the first sighting has still not been reproduced without slowed disks. Three venues are few, since 25 had not shown it before the fix either.

Most nodes of b03e568d were `degraded` for other reasons: late peers, orders placed late, and queues that liars held. Those fit the load, since the rig's wires were behind on 39% of frames on seed 7011, but I did not trace them. On seed 7013, which is one LAN with a held queue, the judge found a gain of 3.4 ms while the senders said `degraded`.

## State
It is fixed.
