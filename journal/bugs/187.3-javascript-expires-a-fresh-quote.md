# 187.3: After a busy moment, a JavaScript writer's fresh quotes expire at once (open, no test in CI)

A model found it on real daemons of 8faa7a69. `tests/open_bugs/record_finds/javascript-expires-a-fresh-quote.py` shows it.

The promise: "The order counts only if its time on the tape is within this" (evencast.d.ts).

A program computes for 600 ms, well within its lease, lets the event loop turn, and submits a quote that is good for 300 ms. Of 20 such quotes, 6 to 12 were void, though most were on the tape about 14 ms after the call. Many had an expiry that lay before the call. It showed in 4 of 4 runs, and all 3 controls passed, in which the program sleeps.

`Writer.#handle` in clients/javascript/writer.js keeps only the last heartbeat, with the moment at which it was read. One that has waited makes `atNode` early by that wait, until the next comes half a second later. `deadline_ns` goes by the same reading, so a short timeout fails too. A heartbeat that waits behind large blocks, or for a lost packet, should do the same.

The writer should keep the heartbeat that waited least, and allow for drift, as Python's `Deadlines` does.
