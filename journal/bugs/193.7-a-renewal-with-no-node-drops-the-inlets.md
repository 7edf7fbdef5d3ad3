# 193.7: A renewal with no node beside it drops a site's inlets

A model showed it on real daemons while [checking the fixes of revocations and cursors](../checking-revocations-and-cursors.md). It came with the fix of [189.3](189.3-changes-before-a-switchs-block.md), and release 0.5.0 does not have it.

A venue had switched to wire 5 at a block that had passed, as every upgraded one has. A provider's statement of a later day repeated a site's listed facts. `venue requests`, with no node beside it, printed that it had "left out its inlets", and the only signer enacted a roster without them. Such a site waits longer for its credit after a start. The upgrade steps ask for a node only at `submit`.

It showed in 3 of 3 runs. Both controls passed, in a venue that began on wire 5, and so did one run of release 0.5.0.

**The cause.** With no node, `wire_switch::is_known_in_force` asks as if the tape had no blocks, and `review::complete` then takes out even the inlets that were stated and listed.

**The fix.** A node that has read a roster with a provider, a share or an inlet can read another. So once the chain has one, the commands take that as proof, and ask no node before the next. Every statement has a provider in the chain. A firm still needs a node, since its notice depends on the wire that is in force.

Leaving the doubt to `submit` would have made every renewal need a node. A member's own request, in a venue that has named none of the three, still loses its inlets unless a node shows that the block has passed.

**The test** is the end of `nothing_that_needs_a_wire_is_enacted_before_its_block_and_no_switch_goes_back`, in tests/operate/wires.rs. The script that showed it passed once after the fix, as did its control.
