# 93.3: A writer hears nothing while its node awaits old blocks

A tester of the clients, a model, found it on real daemons. In one run with release 0.4.0, the writer was told of its lapse.

## The promise

Orders are confirmed while a quorum of the clerks runs. A writer whose lease has lapsed raises `Fenced`, so that its program can open it again.

## How it shows

Node 4 of four is down while the others' small tapes wrap, so its writer's lease lapses. Clerk 3 stops, and node 4 returns. It says that it has caught up, and confirms other clients' orders. The writer's orders all ended as unknown for the 15 s that were watched, and it did not end. If clerk 3 runs, it is told of its lapse.

## The cause

The writer asks for the block after its last, which the node has leapt over. `Repairs` awaits such blocks for 90 s while any clerk is silent, and readers are told nothing meanwhile. The writer reads no later block, and no lease is as long as that wait. [93.5](93.5-awaited-block-holds-up-later-confirmations.md) comes from the same wait.

## The fix

A writer that can learn no outcome is of no use. If the tape has passed its next block, and the awaited blocks have not changed for 5 s, the node tells it `too_old`. It then ends as lapsed, and stops renewing, which makes that true. The orders that it had sent end as unknown, and its program can open the name again.

Skipping to the later blocks was rejected, since the writer would miss its lapse and the outcomes of its turns. The cost is that a writer with a long lease ends, though the blocks might have come within it.

`a_writer_ends_if_its_next_block_is_awaited_and_none_comes` in `crates/api/src/stall.rs` shows it.

## State

It is fixed.
