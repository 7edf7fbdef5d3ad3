# 100.1: A link that loses datagrams turns a replay into a gap (open, no test in CI)

A tester, a model, found it by reading the backfill's code.

## The promise

Retention: confirmed orders are a `gap` only if they are too old for the logs of the publisher and of the other peers within reach.

## How it shows

One node of four publishes 8 MB in groups of 30 orders of 4,000 bytes, and keeps them all. The other logs wrap. A subscriber then resumes at one of those nodes.

| The link | What the subscriber got, of 2,101 orders |
|---|---|
| Loses nothing | All |
| Loses 5% | All, after many seconds |
| Loses 10% | Its replay did not end in 60 s |
| Loses 20% | A `gap`, and 306 to 341, in all three runs |
| Into that node, passes 5,000 datagrams a second in bursts of up to 20 | A `gap`, and 300 or 360, in both runs |

The node went on confirming orders. On similar links, a node that was catching up got every order, and so did one that mended damage which three peers could give back.

`tests/open_bugs/core_finds/lossy-link-turns-a-replay-into-a-gap.py` shows it.

## The cause

This comes from reading crates/proto/src/repair/backfill.rs. `is_hopeless` gives a subscriber's hole up after 3 s in which no whole batch came, even if a peer has just said that it holds the range and has sent most pieces of the next batch.

A large batch has dozens of pieces. A fetch that completes none is followed by a rest of 500 ms, and the pieces live for only 2 s, so few tries add up. The fetch also always has `gap_us: 0`, so a shallow queue drops the same end of the batch each time. A catch-up spaces its answers in that case.

## State

It is not fixed.
