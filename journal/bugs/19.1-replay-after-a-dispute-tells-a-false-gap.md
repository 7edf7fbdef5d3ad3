# 19.1: A node that has gone back after a dispute tells every replay of a false gap

The fifth core tester, a model, found it. Its grade is Wrong, and it is fixed. It came with the fix for 2.9.

## The promise

Orders that are past retention are reported as a `gap`, and no other orders are (D11).

## How it shows

Two processes with one key sign orders under the same numbers. One node is given the version that opens lower, and the witnesses confirm the other. That node goes back, as it should.
From then on, each replay there from before the fork is told a `gap`, although no log has wrapped. It is then shown the last orders of the false version, and is told `abandoned` of them.
If the two versions change places, the replay has no gap.

## The cause

`Feed::replay` in crates/api/src/feed.rs leaves out the batches of an epoch that was given up, but only while their ends lie in a jump of the present chain. A false version runs on into numbers
that the true one uses. Its first such batch is taken for part of the chain, and `read_batch` reports all that was left out before it as a gap.

## The fix

A replay now leaves out an opening, and each batch after it, for as long as the present chain has another batch in that place. It compares their hashes, and not their numbers. That costs two hashes for each opening in a replay.

`a_replay_leaves_out_all_of_a_version_that_ran_into_the_confirmed_ones_numbers` in `crates/api/tests/rewinds.rs` shows it.
