# 93.2: After one read error at its node, a writer gets no outcome again

A tester of the clients, a model, found it on real daemons. Release 0.4.0 has it too.

## The promise

The libraries reconnect, retry and resume by themselves. Once the faults end, every node confirms orders again.

## How it shows

A writer has one endpoint, and that node's disk fails its reads for a second. The node then confirms other clients' orders again. But each of the writer's orders ends as unknown, though the tape counts it. That was so for the 13 s that were watched, in Python and with `evencast publish --writer`. The writer does not end, and still holds its name.

## The cause

`Reading::read` in crates/api/src/tape.rs sends `unreadable`, and then sends no more blocks on that connection, which stays open. Both libraries' writers ignore that message, in `Turns.handle` and in turns.rs. A writer learns its outcomes only from blocks, and leaves a silent node only if it has another.

By reading, a damaged block that no peer has does the same, and such a writer never hears that it has been fenced.

## The fix

The node no longer ends a writer's reading at a failed read. It tries that block again at each tick, which mends the libraries of 0.4.0 too. If the block stays unreadable for 5 s, the writer ends, as in [93.3](93.3-writer-is-deaf-while-its-node-awaits-blocks.md).

`a_writer_reads_on_after_a_short_failure_of_the_disk_and_ends_in_a_long_one` in `crates/api/src/tape.rs` shows it.

## State

It is fixed.
