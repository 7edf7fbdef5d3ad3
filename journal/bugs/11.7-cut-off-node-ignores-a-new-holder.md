# 11.7: A running node that returns from a long cut gives a hole up before it has the venue's roster

Found by the third core tester, a model. Its grade is Loss, and it is fixed. It is a way round the fix for 2.4.

## The promise

Only orders that are past retention at their publisher, and at all of its witnesses within reach, are reported as a `gap` (D11).

## How it shows

In a signed venue of seven with logs of 1 MiB, nodes 6 and 7 are cut off. Node 8 joins with a log of 1 GiB, and node 1 trades until the small logs wrap. When the cut heals, three times in four a returning node
tells a `gap` for 1,500 to 2,000 confirmed orders that node 8, a witness, can replay. If node 8 joined before the cut, both get them all.

## The cause

This is by reading. `Retention::doubt` in crates/proto/src/repair/retention.rs polls only while `roster_print.is_sure`, but that is set once, at the start, and stays true when every pong names other members.
`Retention::is_gone` then asks the witnesses of the old roster, and is done before the new one has come. The same should hold for a holder whose key or address changed during the cut. Bug 11.6 has the same root.

## The fix

Each answer to a fetch names its sender's roster, and is a vote only if that has the same members and keys as this node's. [11.2](11.2-moved-holder-makes-a-gap.md) has the rule for addresses.

**A wrong guess.** I first used the pongs' prints, which say `roster_agreed`. But a node that returns from a cut finishes a poll in one round trip, long before a third of its peers have been pinged.

**Cost.** Nine bytes in each answer. In a venue with no signers, a node whose file lacks a member takes no gap until it has the right file.

**Test.** `a_node_that_returns_on_an_old_roster_waits_for_a_holder_that_has_joined` in `crates/proto/tests/venue/holders.rs`.
