# 85.2: a cursor of 0.4.0 left a newer writer's repeats unmarked

A tester, a model, found it on real daemons while trying to break the fix of [74.6](74.6-change-of-firm-hides-or-doubles-orders.md). It is fixed.

**How it showed.** A subscriber of 0.4.0 read a newer writer's orders, was upgraded, and resumed from its cursor. The second copies of those orders came with no mark.

**Cause.** The old cursor had saved the writer's turns without its mark, so the new one took it for another writer.

**Fix.** Turns that 0.4.0 saved count for any writer of that firm, name and number, as they did then.

**Test.** The last story in `crates/client/fixtures/copies.txt`.
