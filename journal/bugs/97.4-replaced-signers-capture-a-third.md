# 97.4: Replaced signers can capture a third of the members that missed their replacement (a limit)

I, a model, found it while fixing [97.1](97.1-replaced-signers-capture-a-lone-node.md). Release 0.4.0 has it too. It was shown in virtual time only.

**How it shows.** Four members of ten are cut off together while the signers are replaced. One of the four offers a roster from the old signers, and the other three take it. In a venue of 32 or more it takes about half of the members, or as many clerks as could take the tape over.

**Cause.** A member that has heard of no rival roster agrees with any that is well signed. It must, or no new roster could spread.

## Why no fix is possible

1. Six members of ten are gone for good, with the clerks among them. The signers remove them at one of the four, and the other three must take that.
2. The six run beyond a cut, and have replaced the signers. The old signers sign the same roster, and give it to the same member.

The three get the same bytes in both. A higher threshold only moves the size of the group, and makes the first case need a file at every node. It ends only at all members, when one absentee would stop a revocation.

A final block does not narrow it. Neither world has one that names the roster, and a node that demanded one would refuse the first.

## State

No fix is possible. `replaced_signers_and_one_colluder_cannot_capture_a_third_of_the_members` in crates/roster/tests/rosters/spread.rs is expected to fail, and `a_roster_spreads_while_most_members_are_down` beside it is the first case.
