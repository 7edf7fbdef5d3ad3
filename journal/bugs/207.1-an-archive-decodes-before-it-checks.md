# 207.1: An archive decodes an entry before it checks it

A model left it as the remainder of [the false entries](../false-entries.md) that members could send to nodes.

**How it showed.** By reading, a false source could make an archive hold 1 GiB, and then decode it at 33 bytes of memory for each. A checkpoint was decoded on trust too.

**Cause.** The archive had a reader of its own, which the fix for nodes did not reach.

**Fix.** It uses the nodes' checks. It holds 32 MiB that no certificate bears out, and decodes an entry or a checkpoint only once its certificate is sound. If that fails, it asks the source for later rosters and checks once more. A venue file or a checkpoint may take 256 MiB.

**Cost.** An archive checks each certificate twice.

**Test.** `an_archive_decodes_no_false_entry_and_holds_little_of_an_endless_one`, in the replicas' tests of false notes. No false source has been run against a real archive.
