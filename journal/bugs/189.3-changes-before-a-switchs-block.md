# 189.3: A firm or a share before a switch's block stops the tape, or strands a member

A model found both on real daemons of releases 0.4.0 and 0.5.0, with the switch to wire 5 set for a far block. A firm then made the two releases' clerks build different blocks, which stopped the tape, and showed the older node's readers a false lapse. A share made a roster that the older node could not read, so it never heard of a later revocation.

**The cause.** Five guards compared the switch's wire with 5, and ignored its block.

**The fix.** Each guard calls `WireSwitch::is_in_force`, with the number of blocks that it knows. A signed roster must mean the same whenever it is read, so the chain asks whether the wire ever will be in force, as before. The commands ask a running node for the tape's length, and refuse a firm, a share, a provider or an inlet until the block has passed. With no node, `review` notes the doubt, and `submit` and [the first signature](193.1-a-refused-roster-holds-up-a-revocation.md) wait. `venue requests` adds inlets only when it knows.

We did not make the signers enact a second, plain `venue wire 5`. That needs no node, but costs a roster in every venue that has switched at a block. A chain that already has such a change keeps it, and only an upgrade of its older nodes mends that.

**The test** is `nothing_that_needs_a_wire_is_enacted_before_its_block_and_no_switch_goes_back`, in tests/operate/wires.rs.
