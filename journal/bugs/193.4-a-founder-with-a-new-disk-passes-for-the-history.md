# 193.4: A founder with a new disk passes for one that holds the history

It is what remains of [188.7](188.7-removing-the-old-clerks-loses-the-history.md). A model showed it on real daemons while [checking the fixes of revocations and cursors](../checking-revocations-and-cursors.md).

Three members joined a venue of four that had 5,000 confirmed orders, and one founder got a new disk. Those four, on links of 6 Mbit/s, became the clerks. `submit` then took the removal of the other three founders, beside that founder's node, whose own status had over 1,200 blocks left to fetch. Afterwards no member gave a reader from block 0 more than 97 of the orders.

It showed in all 4 runs that got past the set-up, and in one run of release 0.5.0, which has no guard. One control passed, in which the founder kept its disk. Three more runs, of which one was a control, failed in the set-up on overloaded cores.

**The cause.** `history::objection`, in src/commands/operate/history.rs, has no objection once any running member of the earliest intake stays. It asks nothing about that member's tape, even if it is the node beside the command. By reading, the junior member beside which the last founder was removed can also be removed next, while the others still fetch.

**The fix.** Age counts for nothing now. A removal needs either the word of a node that stays, or enough of every committee's signers. The node's status says whether it is `behind`, and which peers it has `yet_to_ask` for blocks that it lacks. [The decision](../taking-a-right-away.md#removing-the-last-holders) has the options and the cost.

**The same mistake elsewhere**, all found by reading:

- The junior member beside which the last founder was removed could be removed next.
- The guard read `health.caught_up`, which is about the log. A new disk that does not leap awaits no block while its tape is far behind.
- A node stops awaiting old blocks once the clerks and eight other members have none. In a larger venue it could then miss the only holders, and still pass. It now goes on until it has asked every peer.
- A node that had just started had met no peer, so every member that left passed for down.

A clerk's vote and its taking of office go by the tape's end, and not by age.

**What remains.** Members that the node cannot reach pass for gone, since the signers must be able to remove dead clerks.

**The tests** are `a_founder_with_a_new_disk_does_not_pass_for_one_that_has_the_history`, in tests/operate/clerks.rs, and `a_replica_names_the_peers_that_may_have_more_until_it_has_asked_each`. [The script](../../tests/record/new_disk_at_a_founder.py) takes several minutes with the fix, and has not been run to its end. We ran it once on each build with 2,000 orders over the same minute. Before the fix, the removal was accepted at once, and no member then had more than 36 orders. With it, the removal waited 66 s, and each had all 2,000.
