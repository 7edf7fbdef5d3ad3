# 99.1: A Python writer lapses while it repeats its understudy's turns

A tester, a model, found it on real daemons, soon after [the understudy](../understudy.md) was added, which caused it.

**How it shows.** While the tape waited for two paused clerks, a program made five calls that held the interpreter, each shorter than its lease of 3 s. It then slept, and its writer lapsed.

**Cause.** The writer spent each beat on the next turn after its own last. The understudy had sent those already, and a repeated turn renews nothing. Only a writer with an order waiting caught up at once.

**Fix.** A writer always catches up at once.

**Test.** `test_a_beat_is_not_spent_on_a_turn_that_the_understudy_has_sent` in `clients/python/tests/test_turns.py`, which failed before. The tester's script passes.

## State
It is fixed.
