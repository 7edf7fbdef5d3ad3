# 200.1: A signed switch of wire that `submit` refuses holds up a revocation

A model found it by reading. It is a sibling of [193.2](193.2-a-half-signed-removal-holds-up-a-revocation.md).

Only `review` and `submit` asked whether enough members speak the new wire. Signers could so sign a switch that `submit` then refused. Their signatures bound them to that roster's number, so a revocation had to wait for the members' upgrades, or be signed with `--instead`.

**The fix.** The first signature now needs the same check, as it does for a firm or a removal. An only signer with no node is exempt, since the released manual has it sign there, and it can sign `--instead` without asking anybody.

**What remains.** Members can go down between the first signature and `submit`.

**The test** is `a_switch_of_wire_that_submit_may_refuse_holds_up_no_revocation`, in tests/operate/urgent.rs.
