# 97.2: `venue review` passes a restart that is not at the tape's end

A tester, a model, left this as [a lead](82-leads.md).

**How it showed.** Beside a running node, `review` passed a `restart-tape` that was 100 blocks beyond the end, which stops the tape. It also passed one before the end, which gives up confirmed orders.

**Cause.** Nothing compared the two numbers that the proposer had typed with any tape.

**Fix.** Beside a running node, `review` fails unless the block and the hash are those at which that node's tape ends, and prints the node's own. `sign` does not refuse, since the reviewer's node may be the one that is behind.

## State

It is fixed. `a_review_beside_a_node_passes_only_a_restart_at_the_end_of_its_tape` in tests/operate/rosters.rs failed before the fix.
