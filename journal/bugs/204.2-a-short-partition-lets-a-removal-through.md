# 204.2: A partition of 5 s lets the signers remove the only holders of the history

It is what remains of [193.4](193.4-a-founder-with-a-new-disk-passes-for-the-history.md). A model showed it on real daemons while it [recorded clients through removals and outages](../records-through-removals.md). It breaks Confirmed and Taped, whose conditions allow for a partition.

**How it showed.** The venue of [204.1](204.1-a-removal-does-not-wait-for-the-log.md) moved to new hosts. `submit` refused the removal, and said to try again later. The signers did, and the node beside them lost its link to the old members for about 5 s. Those were running, and the other new member was still fetching from them. `submit` accepted the removal with no warning, beside a node whose `status` had about 1,000 blocks left to fetch. A reader from block 0 then got at most 150 of 3,000 confirmed orders at any member, and the removed members cannot come back.

It showed in 3 of 3 runs, after 4.5 to 5.0 s of partition. The control, with no partition, passed in its one run.

**The cause.** `objection`, in src/commands/operate/history.rs, drops each leaver that the node does not list as up at that moment, and has no objection once none is left. So a node that is cut off permits what the command would refuse with no node at all. The manual does say to check that such members are really gone. But the signers here know that they run, and are not told that the command took them for gone.

**Elsewhere, by reading.** A restart or a pause of the leavers has the same effect.

**The fix.** A node that lacks blocks or orders, or has given blocks up, no longer takes silence for an answer. The command refuses, and names the leavers that the node cannot reach. No node can tell a dead member from one that is cut off, and the signers must be able to remove dead ones, so they say which it is, with `submit --gone`. Only the enactment needs that. A node that lacks nothing still lets dead members be removed with no option.

Waiting out the node's own patience would need no option, but would only move the loss to a partition of 90 s.

**The tests** are `a_node_that_lacks_the_history_does_not_take_silent_members_for_gone`, in tests/operate/clerks.rs, and [the script](../../tests/record/removal_through_a_partition.py).
