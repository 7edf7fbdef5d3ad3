# 188.6: `venue wire 5 --at-block N` takes a venue on wire 5 back to wire 4

A model found it while [testing the operator's tools](../testing-the-operators-tools.md), on release 0.5.0.

The manual's command for an upgrade was given to a venue that was on wire 5 already. It printed only that "the venue switches to wire 5 at block 9000000", and every node went back to wire 4 until that block, which takes over five days. Orders and writers went on in the one run that tried them, with a firm and a share.

It showed in 3 of 3 runs. All 3 controls passed, with another change.

**The cause.** `Change::SetWire` replaces the switch, and a switch means the wire before until its block. `wire_switch::check`, in src/commands/operate/wire_switch.rs, does not ask which wire is in force. By reading, putting off a switch whose block has just passed does the same.

**The fix.** The commands refuse a switch that would lower the wire in force until its block, as in [189.3](189.3-changes-before-a-switchs-block.md). `venue wire 4` still goes back on purpose. A block that passes between `submit` and the roster's arrival still takes the venue back, which no node minds, since those that are left speak both wires.

**The tests** are `a_venue_that_began_on_a_wire_does_not_switch_to_it` and `nothing_that_needs_a_wire_is_enacted_before_its_block_and_no_switch_goes_back`, in tests/operate/wires.rs.
