# 188.6: `venue wire 5 --at-block N` takes a venue on wire 5 back to wire 4 (open, no test in CI)

A model found it while [testing the operator's tools](../testing-the-operators-tools.md), on release 0.5.0. [A script](../../tests/open_bugs/operator_finds/a-switch-to-the-same-wire-goes-back.py) shows it.

The manual's command for an upgrade was given to a venue that was on wire 5 already. It printed only that "the venue switches to wire 5 at block 9000000", and every node went back to wire 4 until that block, which takes over five days. Orders and writers went on in the one run that tried them, with a firm and a share.

It showed in 3 of 3 runs. All 3 controls passed, with another change.

**The cause.** `Change::SetWire` replaces the switch, and a switch means the wire before until its block. `wire_switch::check`, in src/commands/operate/wire_switch.rs, does not ask which wire is in force. By reading, putting off a switch whose block has just passed does the same.

**A proposed fix.** Refuse a switch to the wire that is in force, and say so when a change lowers the wire meanwhile.
