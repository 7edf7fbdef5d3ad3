# 200.1: A signed switch of wire that `submit` refuses holds up a revocation

A model found it by reading. It is a sibling of [193.2](193.2-a-half-signed-removal-holds-up-a-revocation.md).

Only `review` and `submit` asked whether enough members speak the new wire. Signers could so sign a switch that `submit` then refused. Their signatures bound them to that roster's number, so a revocation had to wait for the members' upgrades, or be signed with `--instead`.

**The fix.** The first signature now needs the same check, as it does for a firm or a removal. An only signer with no node is exempt, since the released manual has it sign there, and it can sign `--instead` without asking anybody.

Members could still go down between the first signature and `submit`, as most do overnight. With several signers, `submit` therefore now counts only the members that run a release without the new wire against the switch. Those that are down were counted at the first signature.

**The tests** are `a_switch_of_wire_that_submit_may_refuse_holds_up_no_revocation` and `members_that_stop_after_the_first_signature_do_not_hold_up_a_switch_of_wire`, in tests/operate/urgent.rs.
