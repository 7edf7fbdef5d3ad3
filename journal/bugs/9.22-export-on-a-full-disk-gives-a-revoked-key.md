# 9.22: Beside a node whose disk is full, `venue export` gives a revoked key as valid

The second tester of the operator's tools, a model, found it. Its grade is Wrong.

## The promise

docs/rosters.md says that commands which are run beside a config start from the newest roster that its node has heard of.

## How it shows

The disk of a node fills, and the signers revoke a key. The node runs on that roster, and `status` shows its number, with an alarm that it cannot
keep it. `venue export` beside it exits with 0 and writes the roster from before the revocation, with no warning. It is right once the disk has room.
This is what is left of bug 9.5.

## The cause

`VenueFiles::newest` in src/commands/operate/files.rs reads only `rosters.toml`, which `Succession::keep` could not replace. It does not compare that
number with the one in the status of the running node, as `running_status` would let it.

## The fix

Every command that reads the roster first asks the running node for its number, and fails if the files end sooner. That costs one request to the node. The third tester of the operator's tools, a model,
saw that `validate` and `posts borrow` had been left out, and they now ask too. A node that does not answer cannot be asked.

`no_command_goes_by_an_older_roster_than_its_node_runs_on` in tests/operate/proposals.rs fails without it, and the tester's script passes.
