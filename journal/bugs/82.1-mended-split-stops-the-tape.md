# 82.1: Mending two rosters of one number can stop the tape

A tester, a model, found this in release 0.4.0.

- **Promise.** governing.md says to agree on which roster stands, delete `rosters.toml` at each node that has the other, and start it with the right venue file.
- **How it shows.** Three of four clerks take a roster 2 that names other clerks, and confirm an order. After those steps all five nodes run, but they refuse orders as catching up. `status` says that the tape "needs 0 of its 0 clerks". We watched for 36 s.
- **Cause.** The stored tape names a committee of roster 2, which the roster that stands does not have.
- **Script.** A script, since replaced by the test below, showed it in 3 of 3 runs, and its control passed in 3 of 3.

## Why that repair cannot work

The wrong roster's clerks have made final blocks, and only that roster proves them. The old clerks cannot go on from their own last block, which would give those up. Nor can they go on from the end, which no other node can check, and past which the new clerks may still be signing.

So the roster that the tape has taken must stand. The manual now says so, and so does `status` at a node that has the other. `a_node_says_so_if_its_clerks_come_from_a_roster_that_does_not_stand` in `crates/replica` shows that. But that was only advice. An operator who picked the other roster still deleted the only proof of final blocks.

One of the tester's leads is mended with it. After a restart that names a block beyond the tape's end, `status` now prints the command for another.

## The fix

The rosters up to the one that named a tape's clerks cannot be replaced, so a node now keeps them in its folder `tape` too. At a start, if `rosters.toml` and the venue file together lack those clerks, it runs on the tape's rosters and passes the file over. `validate` fails, and `roster_alarm` says which roster must stand. So the wrong repair changes nothing, and the tape goes on. Whoever means to give those blocks up deletes `tape`, as after a restart.

| Option | Verdict |
|---|---|
| Keep whichever roster the last block names | Clerks on both sides of a split sign such blocks, so each side could hold on to its own. A split that changed no clerk could then no longer be mended. |
| Have the other side change rosters by itself | A running node would then undo a signed roster on its peers' word, which is what [replaced signers](../replaced-signers.md) need. |
| **Keep the rosters of the clerks, and yield to any chain that has the same clerks** | Only this was built. |

## State

It is fixed. `mending_a_split_at_the_wrong_node_keeps_the_roster_whose_clerks_have_made_blocks` in tests/operate/rosters.rs failed before the fix. Nodes that hold the other roster still need the manual's repair, which is part of [4.6](4.6-forked-rosters.md).
