# 90.6: One bad bit costs every block of its record

A model that was fixing the log found it, with the tester's script for [72.3](72.3-start-cuts-the-tape-at-a-bad-bit.md). Its grade is Loss.

**How it showed.** One bit flipped in an archive that had the only copy. On a busy machine, it then lacked 21 blocks in a row, with 1,528 confirmed orders. The script allows 12, and passed in two other runs. An earlier run of its control lost 32.

**Cause.** Blocks that become final together are stored as one record, with one checksum, and a tape that is behind makes many final at once. We did not inspect the file of that run, but the test below shows the same loss.

## The fix

Once no peer or source has given a missing block, the node takes its own damaged records for one more source. What it reads there is proven like any fetched block, and is written to a patch. No stored format has changed, so this also saves blocks from the files of release 0.4.0.

- A record's CRC-32 tells which bit is wrong, if only one is. That costs no block at all.
- After worse damage, the record's list of blocks tells which batches are sound. Only the blocks with a damaged batch are lost.
- The blocks before such a batch need the later ones to reach their certificate. So an entry may now be *cut short*: it lists those later blocks, but lacks their batches. It moves no ledger, and a node that is given one leaps.

| Option | Verdict |
|---|---|
| One record for each block | Rejected on paper. Each would have to repeat all later blocks and the certificate, and old files would gain nothing. |
| Only set one bit right | A bad sector would still cost the whole record. |
| Only pick the sound batches | A bit in the list of blocks or in the certificate would still cost all. |
| Salvage in the reader, before peers are asked | A node would keep entries that are cut short while its peers have whole ones. |

I first took a matching hash for proof of a batch. The hash leaves out the signature, so that is checked too.

**Cost.** Each new hole has the files beside it read once more. Release 0.4.0 takes an entry that is cut short for a malformed one. An archive of that release which needs such a block, and has no other source, waits there until it is upgraded.

**Tests.** Both tests in `crates/replica/tests/replicas/salvage.rs` fail without the fix. Older tests that flipped one bit to lose a block now do more damage, and assert the same.

## State

It is fixed. A record whose own list of blocks or certificate is wiped out is lost, since nothing else says which batches were in which block. The node names those blocks, as it does any that have no sound copy.
