# 187.6: A JavaScript subscriber is not told the health of a node that it connects to

A model found it on real daemons of 8faa7a69.

The promise: "A running node that can reach no peer tells its traders within 1 s".

A subscriber that connects to a node which is cut off is told nothing of that, so it takes the silence for a quiet market. One that moves from such a node to a sound one keeps `cut_off` as its last word, so a program that stops quoting then never starts again. It showed in 3 of 3 runs, and all 3 controls passed. The controls are Python's subscribers, which are told both.

A node sends its health once as it greets, and then only when that changes. `Subscriber.#open` in clients/javascript/subscriber.js reads up to the bookmark, and drops the events that `#take` returns on the way. The class has no other way to give the health.

**Fix.** A subscriber's first event on each connection is that node's health. Rust, Python and the command already told it.

**Test.** `test_a_reader_knows_that_its_node_is_cut_off_and_leaves_it_for_one_that_is_not`.
