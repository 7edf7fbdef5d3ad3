# 187.4: JavaScript's `TooOld` names the last endpoint's first block (open, no test in CI)

A model found it on real daemons of 8faa7a69. `tests/open_bugs/record_finds/javascript-names-the-wrong-first-block.py` shows it.

The promise: The reader "throws `TooOld` with `first`", and loses nothing among several nodes.

Neither of two endpoints has the block that a reader asks for, and the first has many more than the second, as an archive would. JavaScript's `TooOld.first` was about 165, where the first endpoint began at about 43. A program that goes on from `first` skips blocks that it could have had. Python names the earlier one. It showed in 4 of 4 runs, and all 3 controls passed, which list the endpoints the other way round.

`Tape.#leave` in clients/javascript/tape.js throws whichever rejection came last. `Subscriber.#leave`, both `connect`s and `Writer.#run` do the same, so by the code the last endpoint's error hides a more telling one there too.

They should keep each endpoint's last word, and choose among them as Python's `most_telling` does.
