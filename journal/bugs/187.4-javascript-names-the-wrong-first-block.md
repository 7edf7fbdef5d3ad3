# 187.4: JavaScript's `TooOld` names the last endpoint's first block

A model found it on real daemons of 8faa7a69.

The promise: The reader "throws `TooOld` with `first`", and loses nothing among several nodes.

Neither of two endpoints has the block that a reader asks for, and the first has many more than the second, as an archive would. JavaScript's `TooOld.first` was about 165, where the first endpoint began at about 43. A program that goes on from `first` skips blocks that it could have had. Python names the earlier one. It showed in 4 of 4 runs, and all 3 controls passed, which list the endpoints the other way round.

`Tape.#leave` in clients/javascript/tape.js throws whichever rejection came last. `Subscriber.#leave`, both `connect`s and `Writer.#run` do the same, so by the code the last endpoint's error hides a more telling one there too.

**Fix.** All three classes now choose their node through one class, `Nodes`, which has [the other libraries' rules](../choosing-an-endpoint.md#in-javascript). It keeps each node's last word, and throws the most telling.

**Tests.** `test_it_gives_up_once_every_endpoint_has_given_a_final_answer` now runs through every client, in both orders of the endpoints. `test_readers_are_told_truly_what_a_node_has_retired` does it on tapes that have wrapped, and is too slow for CI.
