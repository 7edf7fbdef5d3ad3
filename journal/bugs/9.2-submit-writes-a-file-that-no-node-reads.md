# 9.2: `venue submit --config` can put a revocation in a file that no node reads

The tester of the operator's tools, a model, found it. Its grade is Hole.

## The promise

docs/rosters.md says that `submit` adds the roster to a member's venue file, from which its node passes it on, and that a revocation shuts out a
stolen key. docs/walk-through.md says to run `venue` with `--config /etc/evencast/node.toml` on a real host.

## How it shows

The manual's `install -m 644 venue.toml /etc/evencast/venue.toml` leaves a copy in the working directory. There, `venue propose revoke`, `sign` and
`submit`, each with `--config`, all exit with 0, and `venue list --config` then shows the key as ended. No node ever gets the roster, and orders under
the stolen key are still confirmed. With that copy deleted, the key is shut out. Bug 4.3 is the same slip in `rekey`.

## The cause

`Args::run` in src/commands/operate/venue.rs prefers ./venue.toml to the `venue_file` of a config that was named. `SignedFiles::submit` writes to that
path, and `SignedFiles::newest` merges it with the node's own rosters, so later commands agree with the false result. By reading, the direct edits of
a venue with no signers, such as `venue revoke --config`, take the same path.

## The fix

A config that is named now decides the venue file, for every command. [4.3](4.3-rekey-writes-another-file.md) has the rule.

The test is `a_roster_is_submitted_to_the_file_that_the_node_reads` in `tests/operate/files.rs`.
