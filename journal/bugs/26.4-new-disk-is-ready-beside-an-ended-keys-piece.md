# 26.4: A new disk is ready with none of a chain, if one peer keeps a piece of it under an ended key

The seventh core tester, a model, found it. Its grade is Wrong. It is a way round the fix for 19.7, and no regression: d957075 has it too.

## The promise

A new node refuses orders until it has caught up (F10), and `caught_up` is false while it lacks what most peers hold (O11).

## How it shows

In a venue of five, node 2 has a longer retention than the rest, and is cut off. Node 1's key is revoked, and it trades under the next until the other logs wrap. The cut heals, and node 2 takes a gap.
Node 3 then starts on a new disk. Within about a second it takes orders and says `caught_up`, with no order of node 1, although every peer holds the last confirmed one. `caught_up` then turns false, and the orders come after 5 s.
That happened at every start, with signers or without. If node 2 was never cut off, or the key stays, all is right.

## The cause

Node 2 alone offers the piece under the ended key, so the inquiry names no closing and sets `Retention::is_unprovable`. `Want::lets_node_start` in crates/proto/src/repair/want.rs then skips its patience,
although the witnesses have started and answered, and all of them claim a later head. The search gives up node 2's piece only after `HOLDER_PATIENCE`, which is 5 s.

## The fix

A failed inquiry lets a node start at once only if no genuine batch waits behind the hole. One that waits is reached by a walk or a gap, and neither needs witnesses that have started.

**Test.** `a_new_disk_takes_no_order_while_it_tries_one_peers_piece_under_an_ended_key` in `crates/proto/tests/venue/holders.rs`.
