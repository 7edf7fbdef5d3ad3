# 117.2: Mending an archive after a restart of the tape drops blocks that still stand (open, no test in CI)

A tester, a model, found it on real daemons.

**Promise.** [An archive keeps all blocks](../../docs/archive.md), and [a restart of the tape](../../docs/governing.md#restarting-the-tape) gives up only the later ones.

**How it shows.** An archive holds a few blocks that the signers have given up. Its `status` tells the operator to move away its newest files, back to the one that holds the named block. That file also holds up to 16 MiB of earlier blocks. If the nodes have retired those, the archive cannot fetch them again, and no longer serves their confirmed orders. If it was the archive's first file, `status` lists nothing as missing and exits with 0. The script's nodes retain 1 MiB. With the default retention, the operator would have to come much later.

**Cause.** The archive cannot set aside only the blocks that were given up, so `VaultError::GivenUp` has the operator remove whole files.

**Way round.** Keep the file that was moved away. In one run we let the archive go on, stopped it, and copied that file back. It then served the tape from block 0, and none of the orders that had been given up.

**Script.** `tests/open_bugs/core_finds/mended-archive-drops-final-blocks.py`. It showed the bug in three runs of three, and in none of three controls.

## State

It is open.
