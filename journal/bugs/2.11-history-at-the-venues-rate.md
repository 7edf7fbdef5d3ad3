# 2.11 History came only at the venue's rate, and a node took orders before it had caught up

**Found by** the stress tester, a model.

**How it showed.** At a rate of 1,000 and a flow of 950, a new member still lacked 76,000 of 230,000 orders after 30 s. After 45 s it took orders all the same.

**Cause.** A publisher can pass anything off as history, so fetched batches were charged to its allowance once 120 s' worth had come. And a publisher can drip an endless past, so a start went ahead after 45 s.
Both defences took honest history for an attack.

**Fix.** A node that is behind already asks twelve random peers for their heads every second. What most of them hold has passed their allowances, so it is not charged again. And the start goes ahead after 45 s only if
no such poll has found the node behind for 3 s. A draw that colluders win frees their chain for one second, until the next poll. The same member was then level within 5 s of its start.

The test for the start found two more ways to the same wrong answer. A node whose port is full loses the poll's answers, and it took that for being level; the last finding now stands until enough peers answer.
And rounds that a policer tore counted towards giving a chain up as stuck.

**Cost.** A node on a very slow link now refuses orders until it has the history, however long that takes.

**Limits.** A chain of which six rounds in a row bring nothing still stops holding up the start, or one dishonest publisher could keep any node from starting. The node then says `caught_up: false`.

**Tests.** `history_that_most_peers_hold_comes_faster_than_the_venues_rate` and `a_node_takes_no_order_while_most_peers_hold_history_that_it_lacks` in `crates/proto/tests/venue/catching_up.rs`.
