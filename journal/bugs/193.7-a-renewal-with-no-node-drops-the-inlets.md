# 193.7: A renewal with no node beside it drops a site's inlets (open, no test in CI)

A model showed it on real daemons while [checking the fixes of revocations and cursors](../checking-revocations-and-cursors.md). It came with the fix of [189.3](189.3-changes-before-a-switchs-block.md), and release 0.5.0 does not have it.

A venue had switched to wire 5 at a block that had passed, as every upgraded one has. A provider's statement of a later day repeated a site's listed facts. `venue requests`, with no node beside it, printed that it had "left out its inlets", and the only signer enacted a roster without them. Such a site waits longer for its credit after a start. The upgrade steps ask for a node only at `submit`.

It showed in 3 of 3 runs. Both controls passed, in a venue that began on wire 5, and so did one run of release 0.5.0.

**The cause.** With no node, `wire_switch::is_known_in_force` asks as if the tape had no blocks, and `review::complete` then takes out even the inlets that were stated and listed.

**A fix** could keep stated inlets, and leave the doubt to `submit`. [The script](../../tests/open_bugs/breaker2_finds/a-renewal-with-no-node-drops-the-inlets.py) shows it.
