# 193.1: A signed roster that `submit` refuses holds up every revocation (open, no test in CI)

A model showed it on real daemons while [checking the fixes of revocations and cursors](../checking-revocations-and-cursors.md). It came with the fix of [189.3](189.3-changes-before-a-switchs-block.md), and release 0.5.0 does not have it.

The venue's switch to wire 5 named a far block. Signers with no node beside them approved and signed a share, and `submit` refused it until that block. Their keys were now bound to that roster's number, so `sign` refused a revocation and told them to finish the share first, which nobody could. The stolen key went on having orders confirmed. Only `--instead` is left, and it leaves a fully signed rival roster about.

It showed in 3 of 3 runs. Both controls passed, with a `reseed` in place of the share, and so did both runs of release 0.5.0.

**The cause.** `objections::check` lets a doubt pass when a signer signs, and stops the last step with no way round. By reading, a signed removal that the guard of [188.7](188.7-removing-the-old-clerks-loses-the-history.md) refuses does the same, for as long as the history takes to fetch.

**A fix** could treat a doubt as a reason only to approve, until one signer has signed beside a node. [The script](../../tests/open_bugs/breaker2_finds/a-refused-roster-holds-up-a-revocation.py) shows it.
