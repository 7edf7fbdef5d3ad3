# 9.9: Giving signers to a running venue undoes what has changed since the copy was made

The tester of the operator's tools, a model, found it. Its grade is Loss.

## The promise

docs/guarantees.md says that a confirmed order reaches every subscriber, even if its publisher leaves. docs/rosters.md says to give signers to a venue
by working on a copy of its file, and then to hand the finished file to every member.

## How it shows

While the founding goes round the signers, the running venue revokes a stolen key and admits a fifth member, which has an order confirmed. `review`,
`sign` and `submit` run beside the file in force, exit with 0 and give no warning, and `submit` overwrites that file. Running nodes take it. The
stolen key is valid again, and the fifth member is gone without its id being retired, so a node with a new disk is healthy and never gets the
confirmed order. With the copy made after those changes, both hold.

## The cause

`SignedFiles::chain_for` in src/commands/operate/signing.rs compares the draft with the unsigned venue file by name alone, and `SignedFiles::submit`
replaces the file. `parse_file` in crates/config/src/venue.rs returns for a file with signers before it checks for members that are gone, so
`VenueWatch::reload` in crates/node/src/venue_watch.rs takes it too.

## The fix

Beside a venue file with no signers, a founding must have been drafted from that file as it stands. Nodes also judge a founding by [what they
remember](4.2-dropped-member.md), so they refuse one that drops a member or brings back a revoked key. The cost is that edits to the copy must be made by `propose`.

The test is `a_founding_from_an_old_copy_undoes_no_later_change` in `tests/operate/proposals.rs`.
