# 93.2: After one read error at its node, a writer gets no outcome again (open)

A tester of the clients, a model, found it on real daemons. Release 0.4.0 has it too.

## The promise

The libraries reconnect, retry and resume by themselves. Once the faults end, every node confirms orders again.

## How it shows

A writer has one endpoint, and that node's disk fails its reads for a second. The node then confirms other clients' orders again. But each of the writer's orders ends as unknown, though the tape counts it. That was so for the 13 s that were watched, in Python and with `evencast publish --writer`. The writer does not end, and still holds its name.

## The cause

`Reading::read` in crates/api/src/tape.rs sends `unreadable`, and then sends no more blocks on that connection, which stays open. Both libraries' writers ignore that message, in `Turns.handle` and in turns.rs. A writer learns its outcomes only from blocks, and leaves a silent node only if it has another.

By reading, a damaged block that no peer has does the same, and such a writer never hears that it has been fenced.

## The test

`tests/open_bugs/core_finds/read-error-leaves-a-writer-deaf.py` shows it.

## State

It is open, and no fix has been tried.
