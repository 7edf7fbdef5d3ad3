# 107.4: One former clerk vouches for a roster after a restore

A tester, a model, left it as a lead in the fix of [97.1](97.1-replaced-signers-capture-a-lone-node.md). I, another, showed it in virtual time. No release has it.

**How it showed.** A node has the newest roster, and a tape from when the venue had three other clerks. It hears only one of those, and takes a roster from replaced signers on its word.

**Cause.** The clerks of a node's last block counted as being in office, however old that block was.

**Fix.** They count only if, at some time since the node's start, their block was no older than its newest committee. I first asked that at all times, and `nodes_pass_rosters_on_walk_the_chain_and_never_go_back` failed, since a stopped tape names no new roster.

**Cost.** If the tape stops, new clerks are named and a node then restarts, the old clerks' word is no longer enough for it.

**Test.** `a_former_clerk_cannot_vouch_to_a_node_whose_tape_is_from_an_old_backup` in `crates/roster`.

## State

It is fixed. A backup from while those clerks awaited their successors looks just like a node that was cut off then, which is part of [97.4](97.4-replaced-signers-capture-a-third.md).
