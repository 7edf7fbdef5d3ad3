# 9.5: Commands that cannot see the node's rosters answer from an old one

The tester of the operator's tools, a model, found it. Its grade is Wrong.

## The promise

docs/rosters.md says that commands which are run beside a config, or are given one with `--config`, start from the newest roster that the node has
heard of, and that `venue export` writes that roster.

## How it shows

The signers revoke a key, and the node has heard of it. Run by a user who cannot enter `data_dir`, which has the mode 0700, `venue list` and `venue
export` exit with 0 and give the roster from before the revocation. So does `venue export` with a mistyped `--config`. Whoever gets that file, such as
a signer or somebody who checks evidence, takes the stolen key for valid.

## The cause

`read_kept_chain` in crates/config/src/signed.rs and `SignedFiles::newest` in src/commands/operate/signing.rs use `Path::exists`, which is false for
any error. The second also treats a config that was named and is missing as it does the default one.

## The fix

A config that is named must be readable, and only a `rosters.toml` that is known to be absent counts as no news.

The test is `commands_go_by_the_rosters_that_the_node_has_heard_of_or_fail` in `tests/operate/files.rs`.
