# 117.2: Mending an archive after a restart of the tape drops blocks that still stand

A tester, a model, found it on real daemons.

**Promise.** [An archive keeps all blocks](../../docs/archive.md), and [a restart of the tape](../../docs/governing.md#restarting-the-tape) gives up only the later ones.

**How it shows.** An archive holds a few blocks that the signers have given up. Its `status` tells the operator to move away its newest files, back to the one that holds the named block. That file also holds up to 16 MiB of earlier blocks. If the nodes have retired those, the archive cannot fetch them again, and no longer serves their confirmed orders. If it was the archive's first file, `status` lists nothing as missing and exits with 0. The script's nodes retain 1 MiB. With the default retention, the operator would have to come much later.

**Cause.** The archive cannot set aside only the blocks that were given up, so `VaultError::GivenUp` has the operator remove whole files.

**Way round.** Keep the file that was moved away. In one run we let the archive go on, stopped it, and copied that file back. It then served the tape from block 0, and none of the orders that had been given up.

**Script.** It is now the case `mended_archive_drops_final_blocks` in tests/cases/archives.py. It showed the bug in three runs of three, and in none of three controls.

## The fix

The archive mends itself as soon as it has the roster (`Vault::follow_restart`, and crates/replica/src/archive/given_up.rs). It keeps each affected file whole in `blocks/given-up-by-roster-N`, cuts it before the first entry that passes the named block, and opens its files again. Segments go last, so a crash leaves a tape that is cut again.

It cuts only where its own block has the hash that the signers named, or where it has no block to compare. So a mistyped restart moves nothing. After two restarts it goes back to the latest that fits.

The design was to copy the standing part and set the original aside. A crash between those two renames would leave no file in place, so the copy goes aside and the original is shortened.

**Left.** An entry can have several blocks, and span the named one. Its standing blocks are fetched again, and are listed as missing if every source has retired them. I tried on paper to keep them as an entry that is cut short, but such an entry would still show a given-up block that is empty, and its only certificate is one that the signers gave up.

**Tests.** `a_restart_of_the_tape_costs_no_block_that_stands` and the three after it in crates/replica/tests/replicas/vaults.rs failed without the fix. They replace the script, which passes once it no longer waits for the old advice.
