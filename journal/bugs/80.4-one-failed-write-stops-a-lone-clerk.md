# 80.4: One failed write of a block stops a lone clerk's tape

A tester of the core, a model, found it. It is fixed.

## The promise

A node with a full disk "refuses orders until there is room, and then goes on". Orders are confirmed while a quorum of the clerks runs.

## How it shows

A venue of four has one clerk. Another program fills its disk until one block is refused, and then frees it. The venue confirms nothing for about 25 s more. If a member that is no clerk is down, it had still confirmed nothing after 45 s, and `status` said that too many clerks had lost their disks. No node was restarted, and no disk was lost.

It showed with one disk for all of the node's files, after many fills. The script gives the tape a disk of its own, so that the first fill is enough.

## The cause

`Replica::handle_final` in crates/replica/src/replica.rs drops a final block that it cannot append, since "peers bring it later". No peer has a lone clerk's block, and the clerk never hands it over again. Every later block is then a gap. After 20 s (`UNSTORED`) the clerk gives up, and 5 s later the node starts it afresh. It then waits for every member, as at any start ([49.2](49.2-lone-clerk-on-an-old-disk-forks-the-tape.md)).

## The fix

The replica keeps its clerk's blocks in memory until the disk takes them.

`a_lone_clerks_blocks_wait_for_a_disk_that_refuses_them` in `crates/replica/tests/replicas/disks.rs` shows it. It fails without the fix.
