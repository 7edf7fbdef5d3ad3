# 11.2: A node that was away while a publisher moved is told of a gap for orders that it holds

Found by the third core tester, a model. Its grade is Loss, and it is fixed. It is a way round the fixes for 2.4 and 7.22.

## The promise

Only orders that are past retention at their publisher, and at all of its witnesses within reach, are reported as a `gap` (D11). A node that was away fetches every roster that it missed.

## How it shows

In a signed venue of five, node 1 keeps 1 GiB and the others 1 MiB. Node 5 is stopped, the signers move node 1 to a new address, and the small logs wrap. Node 5 then starts on its own
disk, and no datagram is lost. Its subscribers are told a `gap` for over 2,000 confirmed orders that node 1 can replay, and they never get them. If the roster that it missed moves nobody, it gets them all.

## The cause

This is by reading. `RosterCheck::passes` in crates/proto/src/repair/roster_check.rs compares only members, keys and the seed, so node 5 is sure of a roster that has node 1's old address.
`Retention::is_gone` in repair/retention.rs calls node 1 there for 1.6 s, and gives the hole up, although every pong says that its peers hold other terms. Node 5 cannot win that race,
since `Succession::take_news` in crates/node/src/succession.rs now holds a roster with a move back for 1.4 s, which the round of chores makes 1.5 to 2 s. That wait is meant for the member that is moved, but a late node keeps to it too.

## The fix

Each answer to a fetch names its sender's roster. A silent witness is passed over only once two thirds of the poll hold just the roster that this node does, addresses included, and the search
begins again under a new roster.

The search had two more ways to take silence for retention. It went on while this node was itself cut off, and it excused a witness for as long as the catch-up lasted. Now it
stops while the node is cut off, begins again afterwards, and excuses nobody for more than 10 s.

**Cost.** In a venue with no signers, a node whose file differs from most peers' takes no gap while a witness is down. It says `roster_agreed: false`.

**Tests.** `a_silent_witness_is_waited_for_while_peers_hold_another_roster` and `a_node_that_is_cut_off_after_the_vote_does_not_take_silence_for_retention` in `crates/proto/tests/venue/holders.rs`.
