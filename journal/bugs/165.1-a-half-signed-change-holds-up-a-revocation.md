# 165.1: A half-signed change holds up a revocation

A model found it on release 0.5.0. A change that admitted nobody was signed in one pass, and each signature binds its signer to that roster's number. With 3 of 4, two signatures on a change of the rules left only two signers free, so a revocation waited until that change was finished. With 3 of 3, one signature did it. Another model saw that an admission which shared its proposal with a `rekey` request or a `firm` needed no approvals either.

**The fix.** Every proposal now waits for approvals, unless it only revokes keys. New signers sign before the present ones, since one who never signs would leave the roster half signed for good. A revocation follows any roster that has overtaken it. [The decision](../taking-a-right-away.md#a-half-signed-change) has the cost.

**The tests** are the first three of tests/operate/urgent.rs.
