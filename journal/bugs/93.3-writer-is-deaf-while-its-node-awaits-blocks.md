# 93.3: A writer hears nothing while its node awaits old blocks (open)

A tester of the clients, a model, found it on real daemons. In one run with release 0.4.0, the writer was told of its lapse.

## The promise

Orders are confirmed while a quorum of the clerks runs. A writer whose lease has lapsed raises `Fenced`, so that its program can open it again.

## How it shows

Node 4 of four is down while the others' small tapes wrap, so its writer's lease lapses. Clerk 3 stops, and node 4 returns. It says that it has caught up, and confirms other clients' orders. The writer's orders all ended as unknown for the 15 s that were watched, and it did not end. If clerk 3 runs, it is told of its lapse.

## The cause

The writer asks for the block after its last, which the node has leapt over. `Repairs` awaits such blocks for 90 s while any clerk is silent, and readers are told nothing meanwhile. The writer reads no later block, and no lease is as long as that wait. [93.5](93.5-awaited-block-holds-up-later-confirmations.md) comes from the same wait.

## The test

`tests/open_bugs/core_finds/writer-is-deaf-while-its-node-awaits-blocks.py` shows it.

## State

It is open, and no fix has been tried.
