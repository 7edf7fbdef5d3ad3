# 81.14: Under `--rate`, a pipe's quotes count long after their expiry and timeout

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**The promise.** No node takes an order after its timeout, and an expiry keeps a stale quote from counting. The fix of [12.2](12.2-rate-publishes-lines-past-their-timeout.md) was meant to bound a live producer's lag by the timeout.

**How it shows.** A program writes 30 quotes at once into `evencast publish --rate 5 --expires-in 1 --timeout 2`. All 30 count, the last 5.8 s after the first. No fault is needed.

**Cause.** `Args::send` in `src/commands/trade/publish.rs` sleeps until a line is due before it submits that line, and the line's time begins only then. So the lines of a burst wait untimed in the channel and the pipe. The fix of 12.2 covers only a wait for the node.

**Fix.** With `--expires-in`, the command reads a pipe up to 65,536 lines ahead, and a line's expiry and timeout begin when it is read. A line that would be stale by its turn ends as not sent, and uses none of the rate. Without an expiry nothing changes, since `seq 200 | evencast publish --rate 10` is a documented use, and its lines do not go stale. A list of orders with an expiry must now come from a file.

**Test.** `test_a_pipes_quotes_age_while_they_wait_for_the_rate` in `clients/python/tests/test_writers.py`.
