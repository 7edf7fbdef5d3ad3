# 128.5: After a restart that takes given-up blocks back, a node serves the tape that it replaced

A tester, a model, found it on real daemons.

**How it shows.** The signers restart the tape at block 17, and some nodes and an archive follow it to block 22. The signers then restart it again at block 34 of the old tape. Those nodes and the archive leap to the new tape, list blocks 22 to 29 as missing for good, and serve their own blocks 17 to 22, which are on no tape any more. Where the peers had retired more, the node stopped instead, and blamed the clerks.

**Cause.** A restart names only a number and a hash. A tape that ends before that number cannot tell whether it leads there, and is taken to be merely behind. The mender later sees that the hashes do not join, but only refuses the fetched blocks.

**The first fix.** The blocks since the earlier restart leave the files on either of two proofs.

- A fetched block is proven by its hashes, lies after the held ones, and yet has a committee and a roster from before their restart. The mender then cuts the held blocks out of the middle of the tape, before it keeps the fetched one, so a crash only repeats the work. Nodes and archives share that code. The roster counts too because former clerks could sign a sound block again, and the block's hash covers its roster.
- A proven checkpoint of later clerks has a publisher less far than the held blocks have. That was the case in which the node blamed the clerks. An archive cuts back to the restart. A node hides the blocks and asks for `tape` to be deleted, because its log has taken those orders for final. On real daemons it then mended itself after all, since the standing tape took up its orders from that log.

Readers wait for the blocks in question while a node takes its bearings, while it awaits the named block, and during an archive's first round of mending after its start or its leap. That also delays them briefly after an ordinary second restart.

**What that left open.** If no source had any block between the held ones and the second restart, neither proof existed, and the blocks were still served. So they were while no source answered. The broken assumption was that a held block stands until something disproves it.

**The second fix.** A block between two restarts is shown only if it is known to stand. Each restart begins a branch, and the tape is the chain of branches that leads to the latest one (`crates/replica/src/lineage.rs`). A restart's parent branch is known in three ways: only one is possible; the named block is held; or the restart names that block's committee, in a new optional field. The reader checks each entry's branch as it gives it, so no crash or order of fetching can open a gap, and the mender no longer takes a revoked block on its signatures alone. Hidden blocks are listed as missing, and stay on the disk. The rule covers any number of restarts.

The field is left out of the digest when it is absent, so released rosters verify unchanged. `status` gives it only once there has been a restart, because a first one is never in doubt. A held block outranks the field, so a slip of the signers hides nothing that can be proven.

**What it costs.** After a second restart without the field, an archive that cannot get the named block from anybody hides its sound blocks since the first restart. That is the last design below, which lost at first for that reason. With the field the cost falls only on rosters that were signed without it, and hiding a block is no wrong answer.

A node now [cuts its own tape back](../serving-blocks.md) too, and the check has moved to the one function that every reader calls (181.4).

**Designs that lost at first.**

- The roster alone cannot show it. "Block 34 of the old tape" and "block 34 of the restarted one" are both a number and a hash. A restart that also named the block's committee would close the rest of this bug, but it changes the signed rosters' format.
- The commands cannot refuse it. Only a node that holds the named block knows its committee, and signers sign offline. It may also be the right decision, when the old clerks return with more orders than the restarted tape has. `venue review` objects beside such a node.
- Two restarts, one at the earlier place and then the one that takes blocks back, would make every node hide the blocks by the roster alone. But that is only advice, and an archive that missed the middle roster would not cut back.
- Doubting every block since an earlier restart for good needs no proof, but would hide months of sound blocks at an archive that was down across an ordinary second restart.

**Tests.** `crates/replica/tests/replicas/revoked.rs`. With `Tip::revocable_restart` giving nothing, its three tests of the fix fail. The last four are of the second fix, and fail without `hide_revoked`.
The script that found the bug passed in both its runs, and is deleted. A variant with an archive passed twice with orders on the revoked tape, and twice without.
