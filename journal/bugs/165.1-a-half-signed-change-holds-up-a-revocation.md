# 165.1: A half-signed change holds up a revocation (open, no test in CI)

A change that admits nobody is signed in one pass, and each signature binds its signer to that roster's number. With 3 of 4, two signatures on a change of the rules leave only two signers free, so a revocation waits until that change is finished. With 3 of 3, one signature does it. If the other signers reject the change, the way out is `sign --instead`, which trusts whoever holds the first signatures not to complete them.

[Approvals](../admitting-thousands.md#an-admission-that-waits) would prevent this if every change needed them. We did not do that, because every change would then go round the signers twice, and the steps of the released manual would stop working. A `vouch` or a `move`, which waits for a provider, can be approved first.

One part is fixed. `venue revoke` used to fail while `proposal.toml` had such a change with an approval or a signature, and advised deleting it. It now writes `revocation.toml`, which `a_change_that_admits_nobody_does_not_stop_a_revocation_from_being_proposed` tests.
