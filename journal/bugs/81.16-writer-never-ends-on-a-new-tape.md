# 81.16: A writer that stays open across a new tape never ends

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**The promise.** An order of a writer that no longer holds its name ends as fenced, and `Writer.ended` says why. A venue of one that loses its disk begins a new tape.

**How it shows.** A venue of one starts on an empty disk while a Python writer is open. The new tape voids the writer's next order as `fenced`. That order ends as unknown, and `ended` stays `None`, so a loop such as that of `examples/book/maker.py` never opens the name again. An earlier tester had suspected this.

**Cause.** `Turns._handle_part` in `_turns.py` ends a writer only at a lapse or at another's opening, and the new tape has neither. It ignores its own turns that are `fenced`, and does not check that a block follows the last one. By reading, the Rust writer does the same.

**Fix.** A writer ends as lapsed at a block whose parent is not the last block that it read. If the new tape is shorter, no such block may come for hours. So a node whose tape has passed the time of the writer's request, and still lacks the block before the one asked for, answers `too_old`. That ends writers of 0.4.0 too.

**Test.** `it_ends_at_a_block_that_does_not_follow_the_last` in `crates/client/src/publisher/writer_tests.rs`, and its twin in `clients/python/tests/test_turns.py`. `test_a_writer_from_a_longer_tape_is_told_that_no_block_will_come` has the node's part.
