# 181.2: A node passes on blocks that it knows to be given up

A tester, a model, found it on real daemons.

**How it showed.** One member had the roster that restarts the tape, and later blocks. Members that lacked the roster fetched those blocks from it, in eight runs of ten, and then needed the remedy of 181.1.

**Cause.** Only readers were kept from disputed blocks. The feeder read the files directly, and gave entries, checkpoints and the tape's end as they were.

**Fix.** The feeder asks [the same function as readers do](../serving-blocks.md), for each of the three.

**Test.** `it_gives_them_to_no_peer_though_its_disk_cannot_set_them_aside`.
