# 34.1: One member that was away keeps itself and the joiners from a chain whose publisher is down

The ninth core tester, a model, found it. Its grade is Loss, and it is fixed. It is a regression that came with the fix for 28.1, and 8dbe794 passes.

## The promise

A confirmed order reaches every subscriber, even if its publisher changes its key (D1). What is past retention is a `gap` (D11). A node that lacks confirmed orders must not say `caught_up`.

## How it shows

In a venue of four, node 4 is down while node 1 trades until the logs wrap. Node 1 stops, or its key is revoked. Node 4 returns on its own disk, and two members join.
After a minute none of the three has a `gap`, or any of the 900 confirmed orders that nodes 2 and 3 hold. Node 4 says `caught_up`, and so do the joiners if the key was not revoked.
Nodes 2 and 3 then replace their disks, each once the last is ready, and no running node has those orders. If node 4 stays up, all get them.

The tester showed it with a script on real daemons, which passes with the fix.

## The cause

`Retention::is_voted_gone` in crates/proto/src/repair/retention.rs now counts a stuck peer only if it never ran with the publisher. A joiner has two votes and one stranger, and needs four. Node 4 waits for the joiners, and they wait for it.
Once the three are half of the venue, `Question::held_by_most` in repair/lag.rs finds that most hold nothing more.

The wait protects accepted orders that only the publisher may hold. Here it keeps back confirmed orders past the hole, for as long as the publisher is down.

## The fix

Any node now leaves stuck strangers out of the draw, and takes two thirds of the rest, and at least two. That is the vote that the venue would have held without its joiners.
If it falls short, too few of those that ran with the publisher have passed the hole for anything there to have been confirmed, or some of them are down.

**Test.** `a_founder_that_was_away_and_those_that_join_then_pass_a_gap_while_its_publisher_is_down` in `crates/proto/tests/venue/holders.rs`.
