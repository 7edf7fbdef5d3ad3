# 193.2: A half-signed removal holds up a revocation (open, no test in CI)

It is what remains of [165.1](165.1-a-half-signed-change-holds-up-a-revocation.md). A model showed it on real daemons while [checking the fixes of revocations and cursors](../checking-revocations-and-cursors.md).

Two of four signers signed a removal, and the others declined. Only two signers were then free to sign a revocation, which needs three, and the stolen key went on having orders confirmed. The signers must enact the removal after all, or pass `--instead`.

It showed in 3 of 3 runs, and in one run of release 0.5.0. Both controls passed, in which the disputed change was a `reseed`.

**The cause.** A removal counts as urgent, so it is signed with no approvals.

**A sibling.** A removal that nobody signed stays in the proposer's `proposal.toml`, and now follows any later roster. In one run, `venue revoke` added its change to such a file, so the revocation's one round also carried the declined removal. It does print both changes. Release 0.5.0 said that the file was never enacted.

**A fix** could have removals wait for approvals, since `revoke` can silence a member meanwhile. [The script](../../tests/open_bugs/breaker2_finds/a-half-signed-removal-holds-up-a-revocation.py) shows it.
