# 80.3: One datagram from anybody stops a running venue of one for 30 s

A tester of the core, a model, found it. It is fixed.

## The promise

Orders are confirmed while a quorum of the clerks runs. `catching_up` means that the node has just started, or is fetching what it missed.

## How it shows

A signed venue of one is running, and has confirmed an order. A datagram of 64 bytes arrives, whose header names member 9 and whose rest is zeros. The node refuses every order as `catching_up` for 30 s. The sender needs no key.

## The cause

`RosterCheck::handle_sender` in crates/proto/src/repair/roster_check.rs believes the sender's id in a datagram that does not open. `listens` stays true for as long as a signed roster has one member, and `Core::refusal` asks `hears_strangers` even after the start. [2.2](2.2-founding-roster.md) admits only that a stranger can prolong a venue's first start.

## The fix

Once a node with signers has started, only a later roster that they have signed stops it. Later members bring that by letter. It takes a second or two longer than their first datagram did, and a sole founder on a new disk takes orders meanwhile ([2.2](2.2-founding-roster.md)).

Strangers can still prolong the start of a venue of one. They can also still stop one that has no signers and began with an empty log, since nothing could prove their claim there.

## The tests

`a_sole_founder_starts_and_stops_taking_orders_once_it_has_proof_of_later_members` in crates/proto/tests/venue/old_rosters.rs, and `a_sole_founder_learns_of_a_later_roster_though_nobody_can_vouch_for_it` in crates/roster/tests/rosters/letters.rs.
