# 215.3: A node that is cut off lets the signers remove the history's only holders

It is what remains of [204.2](204.2-a-short-partition-lets-a-removal-through.md). A model found it by reading that fix, and showed it on real daemons. It breaks Confirmed and Taped.

**How it showed.** A member was level with the tape, and was then cut off. The venue traded for a minute, and moved to two new hosts on slow links. The signers submitted the old members' removal beside that member, which had 14 of 1,362 blocks and said `cut_off`. `submit` accepted it with no `--gone`. A reader from block 0 then got at most 161 of 3,000 confirmed orders at any member. It showed in 2 of 2 runs, and nothing was lost when the partition healed first.

A partition of 5 s also let the clerks' removal through, beside a node that had 196 of 296 blocks and did not say `cut_off`.

**The cause.** `objection`, in src/commands/operate/history.rs, asks for `--gone` only if the node knows that it lacks something. A node that hears nothing keeps `behind` and `fetching` false.

**A sibling.** Just after the partition healed, the node said `caught_up` with 15 of 1,357 blocks, and the removal passed while the leavers were up. On that fast link it fetched everything in time.

**The fix.** Only a node that is getting blocks is believed. Beside any other the removal takes `--gone`, so that is now also the way to remove the dead clerks of a tape that has stopped. A removal that would need no node at all needs no option either.

**The tests** are `nor_does_a_node_that_was_level_when_they_fell_silent`, in tests/operate/clerks.rs, and [the script](../../tests/record/removal_beside_a_cut_off_node.py), which passed in its one run with the fix.
