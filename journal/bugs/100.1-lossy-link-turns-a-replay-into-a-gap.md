# 100.1: A link that loses datagrams turns a replay into a gap (open)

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

## The cause

This comes from reading crates/proto/src/repair/backfill.rs. `is_hopeless` gives a subscriber's hole up after 3 s in which no whole batch came, even if a peer has just said that it holds the range and has sent most pieces of the next batch.

A large batch has dozens of pieces. A fetch that completes none is followed by a rest of 500 ms, and the pieces live for only 2 s, so few tries add up. The fetch also always has `gap_us: 0`, so a shallow queue drops the same end of the batch each time. A catch-up spaces its answers in that case.

## The fix

- A peer whose pieces come is asked again at once, for up to 2 s before the others have their turns.
- A backfill spaces its answers by the same code as a catch-up.
- Once a peer has seemed to hold the range, and until it denies that, the wait is 15 s from the last whole batch. Otherwise it is still 3 s, and the rounds come more often.
- Pieces are kept for 10 s.

I thought that the first three would be enough. With distant peers and a quarter of the datagrams lost, twenty large batches still took over 80 simulated seconds, and one seed of three ended in a gap. Too few tries fitted into the 2 s for which pieces were kept.

**Cost.** A false member that claims a range, and gives none of it, now holds up a replay for 15 s and not 3. The pieces of a batch that never completes take memory for five times as long, within the same bound.

**Test.** `a_lossy_link_turns_no_replay_into_a_gap` in `crates/proto/tests/venue/gaps.rs`.

On real daemons, the tester's script then gave all 2,101 orders on the link that drops bursts. With a fifth of all datagrams lost it gave them all too, but only once its wait of 60 s for the replay was raised to 200 s. Each ran once, on a busy machine. The new test was not run on the old code, but failed with the first three changes alone.

## A publisher that holds the range

The wait is now 90 s if the publisher itself seems to hold the range, and counts only [time in touch](124.1-cut-off-node-tells-a-gap.md). The plan was to wait for ever, since a publisher could delay only its own chain. That is wrong: a replay reads all chains in the log's order, so one false member could hang every subscriber that resumes over a gap of its.

`a_publisher_that_says_it_holds_the_orders_is_waited_for_but_not_for_ever` in crates/proto/tests/venue/replays.rs failed without this.

## State

The gap is fixed, though a replay over such a link is slow. At a loss of 20% it missed the script's 60 s, and ended within 200 s. So the script stays, and the bug is open as a matter of speed. A publisher that gets no batch across in 90 s counts as out of reach, as does any other peer after 15 s.

`nor_does_it_make_a_replay_crawl` is expected to fail. In virtual time, 1.1 MB took 45 to 75 s on three seeds at that loss, where the script's pace allows 8.
