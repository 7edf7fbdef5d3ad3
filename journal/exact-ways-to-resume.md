# Only exact ways to resume

## The problem

Six open bugs (3.1, 3.11, 8.24, 83.11, 102.1 and 116.2) had one cause. A subscriber could resume from less than a whole record of what it had been shown, and the product then guessed the rest. Five of their files argued that no fix was possible, since two histories gave the same input and needed opposite answers. That was true, and the mistake was to keep answering. Each mend had also made the next bug: 74.5 led to 102.1, and its fix to 116.2.

## The command

| Way | After a crash | Verdict |
|---|---|---|
| `--cursor` alone, into a pipe | Repeats unread lines, and loses those in the reader's buffer | Deleted, with the cursor that followed the pipe, and the exit status 3 |
| `--after` with plain lines | Needed a side file for repeats and abandonments. It kept a lost order in three runs of three | Deleted, with `repeats.rs` and `handled.rs` |
| `--output` | Exact | Kept |
| `--json --after` | Exact | Kept |

The dropped forms exit with a usage error that names the other two. Plain lines remain for people to read. Standard error now says that a repeat stands and gives its line, since a program that obeyed `abandoned` lost such an order in four runs of four.

Reading the two kept ways again showed that neither knew what was final after a crash, which is [125.4](bugs/125.4-fork-after-a-crash-withdraws-confirmed-orders.md).

## The libraries

Python refuses a plain mapping of positions, and Rust has no `From<Positions>`. Every saved cursor still opens, and so does one that is made by hand from old positions, which is the upgrade step.

A cursor now knows below which number it has passed orders with no record, and saves that as `unrecorded` until they are final. An abandonment that reaches below it fails as `diverged`. The same holds for a file of `--after` that leaves orders out. The code that guessed a first copy's number from recent ids is gone.

| Which cursors count as having no record | Verdict |
|---|---|
| All that lack `confirmed` | A subscriber that began "now" has none at first, and `--after` keeps that cursor for good. It would fail over orders that it was never shown |
| All from 0.4.0 or earlier | A whole one with no writer's turns has all that is needed, and the fixture `stray.json` is rightly told `abandoned` |
| **Those with writers' turns and no numbers, and those that have read and kept no order** | Chosen. `crates/client/fixtures/unrecorded.txt` has each case, for both libraries |

It has two costs. A cursor of 0.4.0 that was saved between a writer's two copies used to get the right answer, by [withholding](withholding-a-copy.md), and now fails, since it looks like one saved after both. And a brief cursor of 0.3.0 that had seen no `restart` looks like one that began "now", so it is told `abandoned`, and a retry comes unmarked.

## The node

The plain `subscribe` with positions stays, for clients with no library.

A position inside a lost epoch used to get `abandoned` and a `gap`, which was false unless the epoch had passed over orders. The node kept a list of restarts to make that rarer. Now it gets `abandoned` and `diverged`, and `restarts.rs` is gone. A client that remembers its jumps subscribes again at the first of those, as before.

A `gap` now always comes before `key_replaced`. A subscriber that stops between the two would count as told at a node that has the earlier batches. The design was to announce again only at such a gap's end, but the second node cannot know that a position is one. So every position that comes with no last order in `history` is told again, and the event's `roster` shows a repeat.

## Tests

`clients/python/tests/test_subscribe.py` and `test_resumed_copies.py`, and `subscribing.rs`, `feed.rs` and `holders.rs` in `crates/api/tests/server`.
