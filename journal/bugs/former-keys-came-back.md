# An older venue file could bring back a key that was rotated away

**Found by** the second tester of the operator's tools, a model, by reading. It left two smaller leads with it.

**How it showed.** In a venue with no signers, a node that first ran after a member's rotation took an older file, in which that member had its old key.

**Cause.** A node remembered only the keys that it had itself seen end, and not those in `former_keys`.

**Fix.** It remembers those too.

**The other leads.** The systemd unit brought `/etc/evencast/venue.toml` up to date, whichever file the config named. `venue export` with no file now takes the config's.

A node that was away while a member got both a new name and a revoked key refuses the new file. That is right, since the file is the same as one that gives the id to another firm.
But the message advised only a new id. It now also says how to accept the file.

**Tests.** `an_older_file_does_not_bring_back_a_key_that_was_rotated_away_before_the_node_first_ran` and `a_node_that_missed_a_new_name_and_a_revocation_is_told_how_to_go_on` in
`crates/config/tests/in_force.rs`, and `commands_go_by_the_rosters_that_the_node_has_heard_of_or_fail` in `tests/operate/files.rs`.
