# 7.1: Witnesses that got a confirmed order by catching up consent to its withdrawal

Found by the core tester, a model. Its grade is Loss, and it is fixed.

## The promise

docs/guarantees.md says that even a dishonest publisher cannot withdraw a confirmed order (D17), and that a new witness counts against the third only
until it has caught up.

## How it shows

In a venue of four, node 1 confirms an order and is then quiet. Nodes 2 and 3 replace their disks one at a time, and each catches up and replays the
order. Node 1 then signs an opening that passes over the order, by one start on an empty disk with a venue file that lists it alone. The witnesses
consent, subscribers are told `abandoned`, and the order stands on no node, not even on node 4, which acknowledged it. If nodes 2 and 3 are only
restarted, subscribers get `fork` and the order stands.

## The cause

`objects_to` in crates/proto/src/confirm/attest.rs defends only up to `Word::acknowledged`. A witness that fetched the chain never acknowledges it
while its publisher is quiet: `Core::handle_session` and `Witnesses::follow_roster` solicit with an end of zero, which never makes `Watch::is_current`
true, and `Witnesses::handle_timeout` solicits nothing once all is confirmed. A dishonest publisher would not solicit anyway. By reading, the same
holds for members that joined later and for witnesses that a new seed has drawn, so one `reseed` in a large venue leaves a quiet publisher's whole
chain undefended. Also by reading, `Core::stance` in engine/chains.rs answers before the node has started, so a witness with an empty disk consents
before it has caught up.

## The fix

A publisher solicits a witness with its head whenever their session is new, or the roster draws it. A witness also [reviews](../reviews-and-appeals.md) each chain that it holds and has not acknowledged, after its start and after each change of roster.
It takes no stance on an opening before it has started.

The cost is one question to each fellow witness for each such chain, at no more than 500 a second.

Members that joined together, and were two thirds of a silent publisher's witnesses, still found too few who had acknowledged. An answer now says if its sender has given the publisher neither an acknowledgement nor a promise. Where most say so, a witness counts among the longest run of low ids
in which two thirds have acknowledged something, since ids rise as members join. That needs no history, so it works without signers. To count among all who claim an acknowledgement was rejected, because colluders among many newcomers would outnumber the founders.
`members_that_triple_a_venue_defend_a_silent_publishers_orders` in `crates/proto/tests/venue/reviews.rs` shows it. It takes two such elders, so a venue that grows from two members is not covered.

`witnesses_that_have_replaced_their_disks_in_turn_defend_a_silent_publishers_orders` and `witnesses_that_a_new_seed_has_drawn_stand_by_a_silent_publishers_orders` in `crates/proto/tests/venue/withdrawals.rs` show it.
