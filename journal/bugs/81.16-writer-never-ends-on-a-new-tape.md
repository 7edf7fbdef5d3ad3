# 81.16: A writer that stays open across a new tape never ends

A tester, a model, found it at 971e8a31 on real daemons. It is open.

**The promise.** An order of a writer that no longer holds its name ends as fenced, and `Writer.ended` says why. A venue of one that loses its disk begins a new tape.

**How it shows.** A venue of one starts on an empty disk while a Python writer is open. The new tape voids the writer's next order as `fenced`. That order ends as unknown, and `ended` stays `None`, so a loop such as that of `examples/book/maker.py` never opens the name again. An earlier tester had suspected this.

**Cause.** `Turns._handle_part` in `_turns.py` ends a writer only at a lapse or at another's opening, and the new tape has neither. It ignores its own turns that are `fenced`, and does not check that a block follows the last one. By reading, the Rust writer does the same.

**Test.** `tests/open_bugs/client_finds/writer-never-ends-on-a-new-tape.py` shows it, and passes with `CONTROL=1`.
