# 116.2: `subscribe --after` says to keep an order of which no copy stands

A tester, a model, found it at 5e0ff512 on real daemons. It lies in the fix of [102.1](102.1-resumed-subscriber-undoes-a-confirmed-order.md).

**Promise.** Agreement says that an order that one subscriber is shown reaches all, or else that subscriber is told `abandoned`.

**How it shows.** A writer's order has an unconfirmed copy at each of two nodes, and the command prints plain lines. The first node loses its disk, and publishes again. The command is stopped and started. Then the second node comes back with an empty disk, and the command says that its copy stands through other nodes. The order is on no tape, and is never withdrawn. Without the restart, the command says `abandoned`.

**Cause.** `FILE.repeats` lists both copies, and does not record that one was abandoned. `Repeats::recall` takes every copy below its publisher's position for a live one. The node's next `final` then passes that number, so the cursor takes the turn for confirmed.

**Script.** `tests/open_bugs/operator_finds/after-keeps-a-lost-order.py`. It showed the bug in three runs of three, and in neither of two controls.

## Where it stood at 475c4788

It is open, and no fix has been tried. The file could record `superseded` too, and `recall` could apply it. The last test in `src/commands/trade/subscribe/repeats.rs` is expected to fail.

## State

Fixed, by deleting plain lines from `--after`, and `FILE.repeats` with them. JSON lines have `superseded`. See [Only exact ways to resume](../exact-ways-to-resume.md).

`tests/cases/resuming.py` plays the same situation on real daemons, with `--json --after`.
