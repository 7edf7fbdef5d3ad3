# 74.8: `subscribe --after` printed a writer's order twice

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**How it showed.** A program appended each plain line to its file. A writer failed over, and the command was stopped and started. It then printed the repeat that its first run had left out.

**Cause.** A plain line has no turn, so the cursor that was built from the lines knew none.

**Fix.** The command notes the id and text of each writer's order among the handled lines, and takes another order with both for a repeat. That costs 32 bytes of memory for each such line. A file that keeps only each publisher's last line is a bare position, as in [3.1](3.1-subscribers-miss-orders.md).

**Test.** `test_the_command_takes_a_copy_of_a_handled_line_for_a_repeat` in `clients/python/tests/test_writers.py`.
