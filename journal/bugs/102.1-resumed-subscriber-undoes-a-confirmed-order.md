# 102.1: A subscriber that resumes is told to undo a writer's confirmed order

A tester, a model, found it at 311b138f on real daemons. It is a part of [74.5](74.5-confirmed-writers-order-is-undone.md) that the fix left.

**Promise.** A confirmed order is never withdrawn. A subscriber is told to undo a writer's order only if no copy stands.

**How it shows.** `evencast subscribe --after` prints a writer's order as a plain line, at a node that is cut off. That node loses its disk, and the writer has the order confirmed through another. The command starts again, calls the second copy a repeat, and then says that the first is `abandoned`. The order never comes to standard output again, so a program that obeys the event ends without it.

That happened in two runs of two. It also did so in two of two when the command resumed from a cursor that 0.4.0 had saved. With a cursor of the present release, the event was `superseded`.

**Cause.** `Copies` divides an abandonment only among the copies whose numbers and turns it knows. A plain line has no turn, so `pass_plain` only moves the position. `Handled` then marks the repeat by its id, but does not tell the cursor. A cursor of 0.4.0 has the turns without their numbers. By reading, Python has the same fault with such a cursor.

**Fix.** When the second copy comes, the cursor learns the first one's number. The command has it from the handled line. A whole cursor of 0.4.0 has it among its recent orders, where both libraries now look.

That mends only one run, since `--after` saves no cursor, and a later run does not read the second copy again. So with plain lines the command keeps each such repeat in a file beside its cursor, and syncs that before it prints a later order.

| Option | Why not |
|---|---|
| Print repeats, or turns, on standard output | Programs that read plain lines would double orders, or fail |
| Search the node's log at each `abandoned` | The lost node may return after the log has retired the second copy |

**Tests.** `clients/python/tests/test_resumed_copies.py`. Six cases failed before their fixes, and the last is expected to fail. The tester's script passes, also with the command of 0.4.0.

**A second fix.** We had called a brief cursor impossible to serve, since it does not say which order had the lost number. It need not. The library now names what it cannot account for, and the node [withholds the second copy](../withholding-a-copy.md). That also serves bare positions, and a file of handled lines that begins after the first copy. Those two held the order twice until the abandonment. They still get the second copy with no `repeat` mark, which is 3.1.

## Where it stood at 475c4788

It is fixed for a subscriber that reads the second copy under this release. What is left is one that read both under 0.4.0, so that nothing remains to withhold. No fix is possible for its brief cursor, which is the same whether the lost order was that copy or a plain order, and the two need opposite answers. A whole cursor has both ids but not their firms, so any member could pass for the second.

## State

Fixed. A cursor that has no record of the abandoned orders fails as `diverged`, and is not told to undo them. See [Only exact ways to resume](../exact-ways-to-resume.md).
