# 101.5: a publisher says `fair` while a lossy route makes a region read by repair

**Found by** a tester, a model, on real daemons and Linux routers at 311b138f.

**The promise.** A node says `fair` only while it has no reason to doubt that its copies land together, and `degraded` when members with good clocks read its orders over 2 ms apart (docs/running-a-node.md).

**How it shows.** Three in ten of a publisher's datagrams to three of its seven peers are lost. Those peers read its orders of 4,000 bytes 114 ms late or more at the median. Half a minute into the fault, all three read 30 of 40 orders late, and it said `fair` for all 40. In another run it said `fair` for 128 of 239. All members had good clocks, and none was late without the loss. A loss of one in ten made 16 of 239 orders late for some peer.

With the same loss, a borrower's peers were 11 ms late at the median, and it said `fair` for all 239 orders.

**Cause, by reading.** The poll goes by `Floor`, which is each reader's quickest copy in 4 s, so one timely copy hides the rest. A peer counts as unreached only once its echoes fail. A borrower's peer that got no part of the body does not answer the audit.

**Script.** Commit 8d7e447d has it, as tests/open_bugs/fairness_finds/fair-while-a-route-loses-its-copies.py.

**Fix.** The verdict had no evidence that copies arrive. A member that is polled now also says so if four of the publisher's last 32 batches came by repair, the latest within 30 s. The publisher is `degraded` if more say so than could be lying. That holds whichever host sent the copies, and needs no clock. A poll outlasts a change of the posts that serve, since a failing post can cause many. Nodes of 0.4.0 neither send the new note nor heed it.

Counting requests for repair would not do, since they choose themselves, and mostly go to other members.

**Cost.** An idle publisher stays `degraded` for up to 35 s after such a fault. The fault takes one poll to show, which is 2 to 16 s by the size of the venue, as in 95.3.

**Test.** `no_publisher_is_fair_while_a_town_misses_many_of_its_copies` in crates/proto/tests/venue/audits.rs. It fails without the fix.

## State
The first fix was incomplete. My one passing run was on a machine so busy that the node never said `fair` at all, and a tester then saw the script fail three times in three. What remained is [112.1](112.1-fair-between-two-polls.md).
