# 75.4: A signed removal of dead members never spreads

A tester, a model, found it on real daemons at 971e8a31.

**How it showed.** Of seven members, only two of the four clerks were left. The signers removed the other five at one survivor. The other survivor kept the old roster, and the tape stayed stopped.

**Cause.** A node took a roster from a peer only if a third of the old members agreed, or half of a sample of 32. News also went only to random members, so in a large venue with few nodes running it seldom reached one.

**Fix.** Half of the clerks can answer in the members' place. A node whose last block is under a day old takes the roster on its signatures, unless as many members object as agree. News also goes to some clerks. [Absent members](../absent-members.md#rosters) says what that risks.

**Tests.** `the_last_survivor_takes_a_removal_on_its_signatures_only_if_its_tape_is_recent` and `a_roster_spreads_while_only_a_quorum_of_the_clerks_runs`, in crates/roster/tests/rosters/spread.rs.

## Why the tester's script cannot pass

It asks two things of the survivors A and B, with clerks C and D gone. Each is ruled out by itself.

1. **B takes the roster from A.** In another world C and D run beyond a cut, and have replaced the signers with A's help. A colludes with the old signers, who sign the same removal. Both worlds have the same blocks up to the cut and none that B can see after it, so no block tells them apart. A word from C and D as they stop would not either, since they may start again beyond the cut.
2. **A and B go on by themselves.** In another world C and D never hear of the removal, and a false A makes blocks with them. Those three are a quorum, and must trade. B gets the same bytes in both, so the tape forks with one false clerk of four ([73.7](73.7-one-false-clerk-forks-a-removal.md)). The script's control asks this too.

Both were built, and each row ran once on real daemons.

| Build | The script | The tests in virtual time |
|---|---|---|
| As it is | The roster does not spread. In the control it does, but no order is confirmed | Pass |
| Signatures suffice unless members object | It spreads, but no order is confirmed | Not run |
| That, and a third of the clerks may take over | Passes | One colluder of 40 captures a node, and the tapes differ at block 39 |

The signers' restart is the one thing that settles the second case, since they then answer for any block that is given up. The testers' scripts of [73.8](73.8-new-clerks-never-join.md) and [73.9](73.9-a-left-seats-vote-stops-the-engine.md) also wait for two of four to take over, and so do not pass either. With the manual's restart added, all three pass on real daemons. In that of 73.8, the restart names the two survivors as clerks, since the joiners have yet to start.

## State

It is fixed wherever enough clerks are left to take over. The rule about a recent block opened [97.1](97.1-replaced-signers-capture-a-lone-node.md), and is gone with its test. Two survivors of four clerks need a restart of the tape, and each needs that roster as a file. [No rule can spare them that](../vouching-for-a-roster.md) and keep one colluder from capturing a node.
