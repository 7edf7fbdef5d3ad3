# 11.2: A node that was away while a publisher moved is told of a gap for orders that it holds

Found by the third core tester, a model. Its grade is Loss, and it is open. It is a way round the fixes for 2.4 and 7.22.

## The promise

Only orders that are past retention at their publisher, and at all of its witnesses within reach, are reported as a `gap` (D11). A node that was away fetches every roster that it missed.

## How it shows

In a signed venue of five, node 1 keeps 1 GiB and the others 1 MiB. Node 5 is stopped, the signers move node 1 to a new address, and the small logs wrap. Node 5 then starts on its own
disk, and no datagram is lost. Its subscribers are told a `gap` for over 2,000 confirmed orders that node 1 can replay, and they never get them. If the roster that it missed moves nobody, it gets them all.

`tests/open_bugs/core_finds/moved-holder-makes-a-gap.py` shows it.

## The cause

This is by reading. `RosterCheck::passes` in crates/proto/src/repair/roster_check.rs compares only members, keys and the seed, so node 5 is sure of a roster that has node 1's old address.
`Retention::is_gone` in repair/retention.rs calls node 1 there for 1.6 s, and gives the hole up, although every pong says that its peers hold other terms. Node 5 cannot win that race,
since `Succession::take_news` in crates/node/src/succession.rs now holds a roster with a move back for 1.4 s, which the round of chores makes 1.5 to 2 s. That wait is meant for the member that is moved, but a late node keeps to it too.
