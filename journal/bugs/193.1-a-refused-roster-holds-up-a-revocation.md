# 193.1: A signed roster that `submit` refuses holds up every revocation

A model showed it on real daemons while [checking the fixes of revocations and cursors](../checking-revocations-and-cursors.md). It came with the fix of [189.3](189.3-changes-before-a-switchs-block.md), and release 0.5.0 does not have it.

The venue's switch to wire 5 named a far block. Signers with no node beside them approved and signed a share, and `submit` refused it until that block. Their keys were now bound to that roster's number, so `sign` refused a revocation and told them to finish the share first, which nobody could. The stolen key went on having orders confirmed. Only `--instead` is left, and it leaves a fully signed rival roster about.

It showed in 3 of 3 runs. Both controls passed, with a `reseed` in place of the share, and so did both runs of release 0.5.0.

**The cause.** `objections::check` lets a doubt pass when a signer signs, and stops the last step with no way round. By reading, a signed removal that the guard of [188.7](188.7-removing-the-old-clerks-loses-the-history.md) refuses does the same, for as long as the history takes to fetch.

**The fix.** A doubt now stops the first signature that binds a signer. `sign` then only approves and says why, or fails if the roster takes no approvals. Once one signer has signed, the others need no node, so a signed roster is still finished on sight. That covers the history's guard too.

| Option | Verdict |
|---|---|
| `submit --anyway` | The way to a revocation would be to enact a roster that stops the tape. It was not built. |
| Every signature needs a node | A signer's key belongs off the node's host. It was not built. |
| **The first signature needs a node, or `--reviewed-at-node`** | One signer has one more step, and only for these rosters. |

A signer who passes that option untruly can still bind the others. A switch of wire for which too few members were ready did the same, which is [200.1](200.1-a-refused-switch-of-wire-holds-up-a-revocation.md).

**The tests** are `a_change_that_submit_may_refuse_holds_up_no_revocation` and `a_removal_that_submit_may_refuse_holds_up_no_revocation`, in tests/operate/urgent.rs. The script that showed it passed once after the fix, as did its control.
