# 14.1: A node that is cut off just after its start says so late

Found by the checker, once it held every isolation of a simulated campaign to CutOff ([6.3](6.3-checker-exemptions.md)). Its grade is Promise, and it is fixed.

## The promise

A running node that can reach no peer tells its traders within 1 s.

## How it shows

A node starts, and loses its peers before it has compared its log with theirs. It says `cut_off` up to about 1.8 s after its start. In simulated campaigns the slowest took 1.57 s from the cut, and 2 to 4 seeds in 24 had such a case.
Meanwhile it refuses orders as `catching_up`, so no order is at risk, but its traders are given the wrong reason.

`a_node_that_is_cut_off_just_after_its_start_says_so_within_a_second` in crates/proto/tests/venue/contact.rs shows it.

## The cause

`AntiEntropy::handle_timeout` in crates/proto/src/repair/anti_entropy.rs clears `Contact` at every ping until `greets_until`, which is 1 s after the start and 1 ms more for each peer. Silence counts only from then on.

## The fix

The wait is there so that a node which has reached only a few peers does not call itself cut off. Total silence needs no such allowance, so it now counts from the first ping.
A node that starts with no peer in reach says `cut_off` within a second, and so may one whose first hellos are all lost.

## A second form

At first a new session broke the silence, as an answer does. A handshake that was in flight at the cut then put the notice off, to 1,010 ms in one simulated seed. Now only the answer to a ping counts, since its stamp says when the node was heard.
`a_node_that_is_cut_off_during_its_first_handshake_with_a_far_peer_says_so_within_a_second` in the same file failed until then.
