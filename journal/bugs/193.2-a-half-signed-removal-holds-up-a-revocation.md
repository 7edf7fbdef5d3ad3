# 193.2: A half-signed removal holds up a revocation

It is what remains of [165.1](165.1-a-half-signed-change-holds-up-a-revocation.md). A model showed it on real daemons while [checking the fixes of revocations and cursors](../checking-revocations-and-cursors.md).

Two of four signers signed a removal, and the others declined. Only two signers were then free to sign a revocation, which needs three, and the stolen key went on having orders confirmed. The signers must enact the removal after all, or pass `--instead`.

It showed in 3 of 3 runs, and in one run of release 0.5.0. Both controls passed, in which the disputed change was a `reseed`.

**The cause.** A removal counted as urgent, so it was signed with no approvals.

**A sibling.** A removal that nobody signed stays in the proposer's `proposal.toml`, and now follows any later roster. In one run, `venue revoke` added its change to such a file, so the revocation's one round also carried the declined removal. It does print both changes. Release 0.5.0 said that the file was never enacted.

**The fix.** A removal waits for approvals, as any change but a revocation does. It still overtakes other proposals, and they keep their approvals. `revoke` adds nothing to a file that waits for approvals, which ends the sibling wherever a change takes several signatures.

The cost is a second round for each removal, and `revoke` can silence the member meanwhile. Two revocations still come one after the other, so one that too few signers want holds up the next until it is finished or given up with `--instead`.

**The tests** are `a_change_that_too_few_signers_want_holds_up_no_revocation` and `a_revocation_does_not_carry_a_removal_that_nobody_signed`, in tests/operate/urgent.rs. The script that showed it passed once after the fix, as did its control.
