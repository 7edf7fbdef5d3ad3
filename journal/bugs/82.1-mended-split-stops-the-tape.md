# 82.1: Mending two rosters of one number can stop the tape (open, no test in CI)

A tester, a model, found this in release 0.4.0. It is open.

- **Promise.** governing.md says to agree on which roster stands, delete `rosters.toml` at each node that has the other, and start it with the right venue file.
- **How it shows.** Three of four clerks take a roster 2 that names other clerks, and confirm an order. After those steps all five nodes run, but they refuse orders as catching up. `status` says that the tape "needs 0 of its 0 clerks". We watched for 36 s.
- **Cause.** The stored tape names a committee of roster 2, which the roster that stands does not have.
- **Script.** tests/open_bugs/operator_finds/mended-split-stops-the-tape.py showed it in 3 of 3 runs, and its control passed in 3 of 3.

## Why that repair cannot work

The wrong roster's clerks have made final blocks, and only that roster proves them. The old clerks cannot go on from their own last block, which would give those up. Nor can they go on from the end, which no other node can check, and past which the new clerks may still be signing.

So the roster that the tape has taken must stand. The manual now says so, and so does `status` at a node that has the other. `a_node_says_so_if_its_clerks_come_from_a_roster_that_does_not_stand` in `crates/replica` shows that. The script picks the other roster, and still fails.

One of the tester's leads is mended with it. After a restart that names a block beyond the tape's end, `status` now prints the command for another.
