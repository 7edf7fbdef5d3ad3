# Which blocks may be served

**The problem.** After a restart of the tape, one number can stand for two blocks. Models found five paths that served the wrong one (181.2 to 181.5), and a remedy that deleted the right ones (181.1). Each path had its own idea of what may go out: `stored_entry` checked the lineage, `next_entry` only the end, the feeder nothing, the API's shared copies a number, and the second copy a count.

## One function

`Contents::judge` in `crates/replica/src/archive/gate.rs` decides, for two audiences. Clients wait for a second copy and for a conclusive certificate. Peers do not, since they are the second copy. Neither gets a block that a restart has given up or may have, nor a checkpoint after one, nor the earlier blocks of the same entry. Peers are told that the tape ends where the doubt begins.

| For copies in memory | Verdict |
|---|---|
| Empty the API's shared copies at a cut | It misses the readers that hold a copy of their own, and the replica would have to know of the API. |
| One count of cuts, and no copy from before the last | A slow reader of a standing block would fail at every cut. |
| Read the block's hash from the disk for each part | It undoes the point of sharing a large entry. |
| A stamp with the entry's numbers, its era and the count of cuts, judged again for each part | Chosen. It takes one lock for a part of 96 KiB. |

## A node cuts its own tape back

The node uses the archive's `cut_back`, on the same three grounds: the roster alone, a later committee's certificate that does not follow, or a checkpoint that shows a restart to be revoked.

**Why the node then starts afresh.** The core has taken the blocks for final. Its final heads only rise, and it keeps seams and closures. The API has outcomes and writers' facts from them. Teaching each of these to forget would add a path that runs once in a venue's life. A start already derives all of them from the disk, and the old remedy included one. So the node stops as for a signal and runs its program again in the same process, which needs no supervisor. It keeps its clients' listening sockets open meanwhile. At first it did not, and a tester's script that polled `status` was refused for 0.3 s. A cut during a start needs none of that.

**At once, or only when the new tape is seen?** Waiting would leave the blocks in place while the signers may still change their minds. But a node that is ahead asks for a block that the new tape will not have for a long time, so it would see no such evidence, and the new clerks must cut in any case. It cuts at once.

**What that broke.** The signers may take given-up blocks back (128.5), and the old clerks used to keep them until somebody deleted them. Now every holder sets them aside on seeing the first restart, so the second would name a block that no peer has. A node therefore looks among its folders of given-up blocks whenever the latest restart names a block that it lacks. It appends those entries again under the usual checks, after setting aside what it has followed meanwhile.

**A wrong hash moves nothing.** If no restart goes on from a block of this tape, the signers may have mistyped. The node withholds the later blocks, and says so.

**What it costs.** A restart at too early a block now takes effect at once, where the nodes used to stop and ask. The signers can take it back with another. A running node with given-up blocks drops its clients' connections once.
