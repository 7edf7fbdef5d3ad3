# 187.3: After a busy moment, a JavaScript writer's fresh quotes expire at once

A model found it on real daemons of 8faa7a69.

The promise: "The order counts only if its time on the tape is within this" (evencast.d.ts).

A program computes for 600 ms, well within its lease, lets the event loop turn, and submits a quote that is good for 300 ms. Of 20 such quotes, 6 to 12 were void, though most were on the tape about 14 ms after the call. Many had an expiry that lay before the call. It showed in 4 of 4 runs, and all 3 controls passed, in which the program sleeps.

`Writer.#handle` in clients/javascript/writer.js keeps only the last heartbeat, with the moment at which it was read. One that has waited makes `atNode` early by that wait, until the next comes half a second later. `deadline_ns` goes by the same reading, so a short timeout fails too. A heartbeat that waits behind large blocks, or for a lost packet, should do the same.

**Fix.** The writer has Python's `Deadlines`: it goes by the heartbeat that waited least, allows for drift, and asks the time when a heartbeat says less than it should. Each message is stamped as it comes, and not as it is read.

The subscriber had a shortened form of Python's clock too, which took a link that had slowed for a drifting clock ([12.7](12.7-slower-link-is-on-time-again.md)). It now has the whole rule. Rust and Python had neither fault.

**Tests.** `test_a_quote_has_its_whole_life_though_heartbeats_have_waited_for_its_program`, and `a_link_that_has_slowed_stays_late` in `scripted_node.mjs`.
