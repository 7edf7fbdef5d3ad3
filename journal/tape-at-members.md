# The tape at members

The clerks agree on blocks. Every other member, up to 4,000 of them, must get those blocks, check them, keep them and give them to traders, and none of it may slow an order.

## How blocks travel

| Option | For | Against |
|---|---|---|
| TCP from each member to three clerks, as the trial planned | Off the core thread. No pieces to join | A new port in every firewall, a second handshake, and 0.7 Gbit/s at the busiest clerk by the trial's reckoning. Catching up would rest on the clerks alone |
| **Notes over the sessions that exist** | No new port or key. Any member can serve any other | The core thread seals each datagram, and we write the resending |

We first proposed TCP between the clerks and notes for the members. The clerks went over the sessions too, since the manual opens only UDP.

A member has one **feed**, which pushes each entry. It also **tries** one other peer every 2 s, and every 100 ms while the feed is quiet. Whoever first brings the next certified entry becomes
the feed. That one rule covers a dead feed, a false one, one that drips, and a full one. The trial's design had three feeds, two of which sent only numbers. A number can be a lie, and then needs
a rule of its own. An entry cannot.

A node feeds at most 256 others. In a test of 300 members with one clerk, the rest found other members within 3 s, and nobody was over two blocks behind. Colluders can take all 256 places at a clerk.
Honest members then get each entry from their tries, some 200 ms later. We have not measured that.

In virtual time, with 20 ms round trips, a dead feed cost under 0.5 s, and a member that had the batches was sent under 4 bytes for each.

## What is kept

A block names batches by hash. We could have kept only the blocks, and read the orders from the log. But the stream still has its own idea of what stands: it can abandon a batch that is final on the tape, and then the
log drops it. So an entry holds its batches too. That doubles the writes, and it makes the tape's files enough by themselves, for readers, for peers and for proofs. Once the tape alone decides what stands, the
second copy can go.

Each file begins with the ledger before its first block. Every certificate commits to the cut, so that is also the checkpoint for a joiner, and there is no second mechanism. A node takes a checkpoint
only after it has asked all clerks and eight other members, and nobody has given it the next block for 1.5 s. Otherwise one peer could say "too old", and make it throw its tape away.

A new disk first fetched every block in turn, and took no order until it had the last. That took over 145 s for a tape of 15 minutes on a busy host (49.10). A faster fetch would only move that limit.
So a node that is far behind takes a peer's present ledger, and the blocks in between are fetched as if they were damaged. Its hashes are not checked against the ledger that it leapt to, beyond the certificates of both.

A reader that meets damage has the node write that file afresh, from its sound records and a peer's. Patching the record in place cannot work, since a peer's certificates and stretches differ from ours. [Patches beside the file](holding-the-tape.md) have since replaced that.

## Orders from before the tape

An upgraded node's log has orders that were matched long ago. A clerk must not offer them. At its first start with a tape, a node writes down where each chain ends, and offers only what follows an opening after that.
A clerk with an empty disk has no such note, and in a venue of three its word alone counts. So among batches that it has fetched as history, it begins only at a publisher's latest opening. One hole is left: a member that has
not run since the upgrade, in a venue where a third of the clerks have lost their disks, can have its last epoch put on the tape, late.

## Wrong guesses

1. **That the tape's thread could pass the log's batches to the clerk.** It looked every 5 ms. On a busy host it is often away for longer than the 25 ms of grace, and the clerk then reports without batches that had come in time.
   The core thread now passes them on, as it does to subscribers.
2. **That a dependency changes nothing that it is not asked to.** The engine turns on two features of our logger. The node then wrote colour codes, and every library's messages. The test that nothing shows a held order caught it.
3. **That two more open files could not matter.** The test of clients that take all descriptors began to fail. The server shed a connection only if the newest had a high number, and every other one took the low number of the last that was shed.
   So strangers could always fill the table, and the test had passed by the parity of the count.
4. **That having asked was the same as having caught up.** A lone clerk with an empty disk whose peers were slow to answer would have made block 0 again. It now needs answers from most of them.
5. **That an offered checkpoint would still be there.** A tester gave nodes 1 MiB of retention, which held about 2 s of the tape. A joiner waited 1.5 s for better offers, asked for one that had been retired meanwhile, and began again, for ever.
   It now asks that peer for its latest.
6. **That a member could go on asking for batches until it was level.** One that was 75 ms from its peers lacked a batch for a moment after a restart. It then fetched whole entries at one window for each round trip, or 500 KB/s, from a tape
   of 800 KB/s, and never caught up. It now goes back to briefs as soon as its stream has an entry's batches.

## What is left

- The log does not wait for the tape, so a long stop loses orders from it. Keeping a publisher's batches until they are final would make the stream stop with the tape. That belongs with the end of the witnesses.
- Hand-over at a clerk rose from about 1.0 to 1.7 ms at p99. We did not find how much of that is the core thread's part, and how much is threads that share cores.
- On a machine with over 100 other threads waiting, four clerks in one city gave 227 ms at p50, and 20% of orders were late. On a quiet one it was 68 ms, and none.
