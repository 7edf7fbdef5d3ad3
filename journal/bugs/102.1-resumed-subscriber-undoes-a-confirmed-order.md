# 102.1: A subscriber that resumes is told to undo a writer's confirmed order (open, no test in CI)

A tester, a model, found it at 311b138f on real daemons. It is a part of [74.5](74.5-confirmed-writers-order-is-undone.md) that the fix left.

**Promise.** A confirmed order is never withdrawn. A subscriber is told to undo a writer's order only if no copy stands.

**How it shows.** `evencast subscribe --after` prints a writer's order as a plain line, at a node that is cut off. That node loses its disk, and the writer has the order confirmed through another. The command starts again, calls the second copy a repeat, and then says that the first is `abandoned`. The order never comes to standard output again, so a program that obeys the event ends without it.

That happened in two runs of two. It also did so in two of two when the command resumed from a cursor that 0.4.0 had saved. With a cursor of the present release, the event was `superseded`.

**Cause.** `Copies` divides an abandonment only among the copies whose numbers and turns it knows. A plain line has no turn, so `pass_plain` only moves the position. `Handled` then marks the repeat by its id, but does not tell the cursor. A cursor of 0.4.0 has the turns without their numbers. By reading, Python has the same fault with such a cursor.

**Script.** `tests/open_bugs/operator_finds/resumed-subscriber-undoes-a-confirmed-order.py`. `OLD` names the command of 0.4.0, for the second case.

## State

It is open.
