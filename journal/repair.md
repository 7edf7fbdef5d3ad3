# Repair, or sending twice

## The problem
A lost copy must be made good within 20 ms, with no trip to the publisher, even when it was the publisher's last. And because orders are
read in sequence, one loss also holds up the next two or three batches of a busy publisher.

## Options
1. **Send every copy twice.** No state and no delay, but twice the packets, and it cannot help a peer that was down or cut off. So repair
   is needed anyway, and the question is only whether twice is worth adding.
2. **Digests from near feeders, then a fetch.** Two feeders, every 8 ms.
3. Pushing digests to a ring of successors needs no subscription, but a remote peer that is nobody's neighbour would get none. Not built.

Simulated, `clean`, 1,000 orders/s of uneven flow for 10 s, seed 1, `--estimator direct-ping` so that only sending is compared. Twice at every size is
commit 50bea12, and repair alone is the same code with `TWICE_UP_TO_PEERS` at 0.

| Nodes | Loss | Design | Head start p50 | p99 | Copies repaired | Repair p99 | Datagrams/s into a node |
|---|---|---|---|---|---|---|---|
| 100 | 0.01% | repair | 125 us | 3,920 us | 102 | 10.7 ms | 1,371 |
| 100 | 0.01% | twice too | 87 us | 465 us | 6 | 5.3 ms | 2,265 |
| 100 | 0.1% | repair | 129 us | 9,814 us | 881 | 11.8 ms | 1,375 |
| 100 | 0.1% | twice too | 87 us | 1,285 us | 20 | 5.5 ms | 2,274 |
| 500 | 0.01% | repair | 125 us | 864 us | 428 | 11.8 ms | 1,363 |
| 500 | 0.01% | twice too | 115 us | 942 us | 4 | 11.6 ms | 2,228 |
| 500 | 0.1% | repair | 128 us | 912 us | 4,867 | 11.9 ms | 1,352 |
| 500 | 0.1% | twice too | 116 us | 880 us | 81 | 12.9 ms | 2,226 |

## The choice
Both, by size. With 84 honest peers the 99th-percentile peer is the last one, so any loss is the head start, and a second copy costs
microseconds. From a few hundred peers on, the lost few fall inside the 1%, and twice only doubles the packets. The line is 128 peers.

The model loses each packet independently. Real losses come in bursts, so two copies sent back to back will gain less than this table shows.

## Wrong guesses
- I expected repair alone to do at every size. The first lab run at 100 nodes had a p50 of 157 us and a p99 of 4-7 ms, all of it loss.
- The first comparison showed no gain at all from twice: 134 copies lost either way. The simulator drew its luck from a packet's bytes, so
  two identical packets shared one fate. Each now draws its own.
- Sources were first tried one after another: feeders, a neighbour, the publisher. Under `withhold` that put repair at 236 ms at p99, since after
  two failures the node sat out a whole round trip to the publisher. After a failure it now asks three neighbours at once, and drops a feeder
  that claimed a batch which another peer then gave (32529c7): 12.7 ms at p99, at 500 nodes and 0.1% loss.
- "Serve anything that has been handed over" satisfies the rule that nothing shows an order early, but on asymmetric paths some honest peer reads
  early, and a colluder could poll it. So a batch was served only 2 ms after both its arrival and its signed instant, which the next section shows was not enough. The wall clock is used
  there only to withhold, and for at most 50 ms, so a wrong clock costs time and no answer.

## Asking blindly
On `internet`, `early-repair` gained 574 us, `withhold` 182 us, and two honest runs differed by 182 us (2.7 ms for a pair). I took all three for one fault: peers that
asymmetry makes late get orders by repair, at times set by digest phases and the choice of feeders.

To test that, I held every batch for 100 ms, so that repair could never beat a timed copy. `early-repair` fell to 0, and the other two did not move. With `direct-ping` the
noise was 3 us. So only the first was repair's. The rest is the estimator's: between the two honest runs 167 of 9,900 estimates differed by over 250 us, in both directions, and in most of
those that I read the anchor was the same.

A source cannot tell a slow copy from a lost one, and the asker's word is worth nothing. So there are two ways out: give nothing until slow copies are in, or give an honest peer
all that a blind asker can get. All figures are simulated. Gain is `early-repair`'s at 100 nodes for 10 s on `internet`. Repair is at 1,000 nodes on `clean` with 0.1% loss.

| A batch is given | Gain | Worst of 5 seeds, `direct-ping` | Repair p50 | p99 |
|---|---|---|---|---|
| After 2 ms (c57d7a9) | 574 us | 976 us | 5.1 ms | 12.5 ms |
| After 100 ms | 0 | | not run | |
| After 14 ms, named in digests at 2 ms, and the fetch waits at its source (3c6953b) | 241 us | | 5.4 ms | 15.7 ms |
| The same, or after 11 ms and the asker's round trip if that is later | 2 us | 7 us | not run | |
| **After 10.5 ms and the asker's round trip** (dfe8ce9) | 5 us | 5 us | 5.5 ms | 14.5 ms |

- I expected 14 ms to do, as the longest wait that repair's 20 ms allows. What remained was one colluder alone in Melbourne, 11 ms late on average, with feeders in Sydney. When honest,
  its digest and fetch came back after the batch was ripe. What matters is not how long the wait is, but that an honest fetch is there before it ends.
- With that, the floor of 14 ms bought nothing, and it broke two tests that want a repair within 12 ms. It went.
- A wait on every repair would stall a busy stream for four batches at each loss. But there the next batch comes within 3 ms and names the lost one's hash, which proves the loss. The
  existing `Receipt` frame carries it, so the wire format is unchanged. Pongs had to wait too, since eight of their prints add up to that hash.
- A fetch that waits cannot time out quickly, so it goes to both feeders at once.
- Not built: an honest peer that waits out its usual lateness before it asks. It would only hand the blind asker more.

What is left is the choice of source. A colluder that I had ask all 100 members every 8 ms gained 66 us (worst of three seeds of 5 s, `direct-ping`), presumably since the best of many
neighbours is ripe sooner than the better of two feeders. And none of this stops a colluder from passing an order to a late friend.

## Catching up
A node away for 30 s at 20,000 orders/s must catch up in 10 s. My own test of that passed, with a neighbour 40 ms away and no flow meanwhile. The checker's, with the flow
still on, took 34 s: one 512 KiB window a round trip is no more than keeps coming, and one lost datagram voided the rest of its window. Windows now grow to 4 MiB,
the source paces them in slices of 64 KiB, and a round asks for up to 128 holes at once. The same run then took 4.3 s.

The checker also found two ways to be stuck for ever, both from rules that I had added against colluders:
- What three peers claimed at a start was never struck out, in case their silence was a partition. So three withholders could stop witnesses from ever vouching. A poll in which most
  peers lack the batch now overrules them.
- A gap needed two thirds of a poll to say "past retention", and peers stuck at the same hole counted against. They now count for it, once the publisher says so too.

Three more came from the same checker, each after the fix before it:
- Under 5% loss a remote peer fell behind a publisher of 1,900 orders/s without end. Asking for all holes applied only to backlogs, and a live repair took one hole a round
  trip while thirty a second appeared. My tests had loss or a high rate, never both for long.
- A gap went from the head to the first batch that was waiting, which could be a live copy. So a node gave up 90 s of orders that its peers still held, and a wiped publisher forgot
  its ids that way and doubled orders. Answers now say where retention begins, and a hole is given up only if its end is below that.
- That made a node chase the edge of retention: by the time it had polled and backed off, the edge had passed what it had fetched. It now fetches a whole window at the edge, and
  starts afresh after a gap.

Retention was the weakest part of the first design. I had tested it with a log that was trimmed once and then stood still.
