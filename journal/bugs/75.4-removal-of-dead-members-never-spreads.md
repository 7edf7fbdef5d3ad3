# 75.4: A signed removal of dead members never spreads

A tester, a model, found it on real daemons at 971e8a31. It is fixed.

**How it showed.** Of seven members, only two of the four clerks were left. The signers removed the other five at one survivor. The other survivor kept the old roster, and the tape stayed stopped.

**Cause.** A node took a roster from a peer only if a third of the old members agreed, or half of a sample of 32. News also went only to random members, so in a large venue with few nodes running it seldom reached one.

**Fix.** Half of the clerks can answer in the members' place. A node whose last block is under a day old takes the roster on its signatures, unless as many members object as agree. News also goes to some clerks. [Absent members](../absent-members.md#rosters) says what that risks.

**Tests.** `the_last_survivor_takes_a_removal_on_its_signatures_only_if_its_tape_is_recent` and `a_roster_spreads_while_only_a_quorum_of_the_clerks_runs`, in crates/roster/tests/rosters/spread.rs.

## State

It is fixed wherever enough clerks are left to take over. The rule about a recent block opened [97.1](97.1-replaced-signers-capture-a-lone-node.md), and is gone with its test. Two survivors of four clerks need a restart of the tape, and each needs that roster as a file. [No rule can spare them that](../vouching-for-a-roster.md) and keep one colluder from capturing a node.
