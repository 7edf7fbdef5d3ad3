# 110.2: An absent node cannot follow some handovers

A tester, a model, found this on real daemons at e639d2bf, while it tested the fix of [4.11](4.11-frozen-roster.md).

- **Promise.** A node that was away while most members left needs no new venue file, unless the tape was restarted or no peer has kept the handovers.
- **How it shows.** A node is away while four new members replace the four clerks. Every running peer has the handover, but the node is still `cut_off` 60 s after its start. That happens if two old clerks were removed, one after the other, before the new ones started. It also happens if the node was given a venue file while it was stopped, and that file's clerks never took office.
- **Cause.** This is read from the code. In the first case two clerks of four sign the handover, as [they may](../seats-that-are-gone.md), but `Handovers::ending` asks `is_quorum`, which wants three. In the second, `adopt_proven` starts only from the node's newest committee or from `in_office`. The former never handed over, and since 107.4 the latter is empty if the node's last block is older than that committee.
- **Script.** The tester's script showed the first case in 3 of 3 runs, and the second in 2 of 2. Its control passed in 2 of 2.

## What failed

Two changes were built together, and run through the tests of letters.

| Change | Result |
|---|---|
| Take any conclusive certificate | `replaced_signers_get_no_proof_from_true_handovers_or_from_too_few_clerks` fails. Replaced signers remove two clerks in a rival roster, and the other two keys then capture the node. |
| Start from any committee that the node knows | The second case passes. It was not kept since, by reading, the keys of any former committee could then prove a rival roster. |

## The fix

- **Nodes keep the certificates that end epochs**, beside the handovers. Each that a quorum has signed lowers the next epoch's quorum just as it does for the clerks. So two of four prove a handover only after three have signed for a roster without the fourth, and signers alone lower nothing. They lie in the same file and note under keys that no committee has, so release 0.5.0 passes over them.
- **A node also starts from the clerks of its own last block**, or from their last heirs that it knows of, if a full quorum of them has signed. Such a node has missed the change of clerks, and the guarantees already say that a quorum of the former clerks can mislead it if no honest peer objects.

A node that has no block, and a file whose clerks never took office, still needs a new file. It cannot tell those clerks from former ones. So does one whose peers were all of release 0.5.0 when the epoch ended.

**Tests.** `two_clerks_of_four_prove_a_handover_once_three_have_ended_an_epoch_without_the_fourth` and `the_handovers_lead_on_from_a_roster_whose_clerks_never_took_office` in `crates/roster`. The second now gives its node a last block, as the tester's had.
