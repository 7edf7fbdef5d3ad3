# 147.1: An admission that is signed in one pass can hold up a revocation (open, no test in CI)

A signer signs one roster of each number. [Approvals](../admitting-thousands.md#an-admission-that-waits) keep an admission from taking that number while others still review it, but `sign` insists on them only once a proposal has an approval or a provider's statement.

So propose an admission with neither, let one signer sign it, and then run `evencast venue revoke`. That signer cannot sign the revocation until the admission is finished.

Insisting on approvals for every admission would fix it, and would break the steps that the released manual shows.
