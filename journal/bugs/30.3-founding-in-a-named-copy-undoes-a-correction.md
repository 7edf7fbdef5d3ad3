# 30.3: A founding that is made with `--venue COPY` undoes what has changed since the copy was made

The seventh tester of the operator's tools, a model, found it. Its grade is Promise. It is a way round the fix of 9.9.

## The promise

docs/rosters.md says to give signers to a venue in a copy of its file, and that if the venue's own file changes meanwhile, "`review`, `sign` and `submit` beside it refuse the founding".

## How it shows

Beside a running node, `venue signers` refuses, and advises `--venue COPY`. The operator gives that option to each step. A false last link is corrected meanwhile in the venue's own file, from 24,000 to 100 us.
`review`, `sign` and `submit` all exit with 0, and every node takes the founding, which vouches for 24,000 us again. They also pass a founding that undoes a revocation.

## The cause

`VenueFiles::chain_for` in src/commands/operate/signing.rs returns as soon as the named file has a chain, even a draft. It compares a draft only with that same file, and never with the one that the config beside it names.

## The fix

A draft is also compared with the file that the node's config names, if that is of the same venue and has no signers.

`a_founding_in_a_named_copy_undoes_no_later_change_beside_the_node` in tests/operate/proposals.rs fails without the fix. The tester's script passed.
