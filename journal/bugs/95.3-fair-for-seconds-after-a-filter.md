# 95.3: a node says `fair` for some seconds after a new filter (a limit)

**Found by** a developer, a model, as what the fix of [78.7](78.7-fair-leaves-out-late-peers.md) leaves.

**How it shows.** A filter begins to drop a node's datagrams to many running peers, which then read by repair. The node says `fair` until its echoes have failed, and four other peers have said that they still hear those members. By the code that takes about 6 s.

**Why no fix is possible.** Until a round trip has passed, the node has seen nothing that a sound network would not show. After that, a filter looks just like members that have been switched off, until others have had the time to notice that too.

Counting silent peers as late until others had spoken would save 2 s of the 6. But every node of a small venue would then answer 503 at the same moment whenever one member stopped, and traders would have no node to turn to.

**Test.** `a_node_is_not_fair_from_the_moment_that_running_peers_stop_getting_its_datagrams` is expected to fail.

## State
No fix can close the gap. Those readers' subscribers are told that the orders were repaired.
