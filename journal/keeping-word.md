# Witnesses keep their word

## The problem
Acknowledgements and promises lived in memory. Two wrong answers followed, and neither needed a lost disk at any witness.

- Witnesses that had an order by repair, and then restarted one at a time as in an upgrade, let its publisher withdraw it, though it was confirmed.
- One witness's clock was 200 s fast, which raised a publisher's numbers. One order was stranded at that witness, the publisher lost its disk, and three witnesses restarted.
  The next epoch was lower than the stray. The witness never took it, lacked 101 confirmed orders, and said `caught_up`.

I had patched the second kind four times, each time with a rule about clocks: see [lost disks](lost-disks.md) and [keys](keys.md). Each rule left a condition in the manual that nobody could explain.
The cause was always that a node had told another something, and then forgotten it.

## Options
Only the last was built.

| Option | What goes wrong |
|---|---|
| After a start, defend everything in the log | A witness would defend a stray that it fetched after promising, and so stall an honest publisher. It does nothing for promises. |
| A file of its own for promises | A second sync, a second format and a second recovery, and no ordering against the batches. |
| Write an acknowledgement only for a batch that came by repair, since the log says which came timed | It saves the 0.25% below, and keeps two ways to know one thing. |
| **One record in the log for each publisher, replaced whenever it changes** | 29 bytes for each acknowledgement, and a new log format. |

An acknowledgement already waited for a sync, so its record rides that one. A promise now waits for the same sync, which comes at most 25 ms later.

That deleted the witness's clock, the wait for the clock to reach a number, the allowance for numbers ahead of the clock, and the store's question of how a batch had come.
The publisher's clock is left as the first guess at a number. It also keeps numbers rising when more witnesses lose their disks than the guarantees allow.

## A slow clock and no disk left
That last sentence held only for a publisher whose clock was right. The test in which every disk is wiped while its clock is an hour behind had gone with the rules about clocks,
and the independent check noticed. Restored unchanged, it failed: the new epoch began an hour's numbers low, so a subscriber that resumed would have dropped its orders.

The old mend had a witness refuse a number that was far behind its own clock. That makes a start depend on clocks, since one fast witness that the quorum needs can hold it up.
Now a witness only reports the number that its clock suggests. The publisher raises its proposal if most witnesses are over half a second ahead, which costs it one more round.
No minority can move the numbers or delay the start, and a second test holds that with three of six witnesses eleven years fast.

## What it costs
One real node at its share of 4,000 members and 20,000 orders/s of even flow (`evencast bench node --role ordinary-even --seconds 8`), on 8 cores, three runs of each in turn:

| | Before (6ca610e) | After (06431fe) |
|---|---|---|
| Core thread, in cores | 0.81, 0.85, 0.85 | 0.83, 0.85, 0.85 |
| Commits | 499, 507, 504 | 505, 502, 504 |
| Log written | 71.62 MB | 71.80 MB |

Hand-over at the median was 246 to 1,083 us before and 292 to 513 us after. The machine had too few cores for that figure to show anything.

## Old logs
An earlier release takes an unknown record for a torn write, and cuts the log there. So the format in `identity` becomes 2 before the first such record is written, and the earlier release refuses the log.

A log with no word in it cannot say what was acknowledged, so the node stands by every head that it finds. The same trap lay in bars. They used to lapse with a key, while the proof stayed in the log.
Had I simply stopped them lapsing, an upgrade would have barred a member that had been trading again for months. So a bar holds across a change of key only if the word says so.

## Bars
A bar is for life, even if the signers replace the key. Nodes that took different versions of a batch cannot be brought back to one chain, so a new id is the only clean start.

A new disk cannot check a proof whose key has ended, and must not try: a thief of any old key could then have its member barred. It takes the word of a third of the witnesses instead.
The first test of this failed, because a proof was not synced and every node lost it in a power cut. A bar now starts a commit.

## Whether the campaigns would notice
They had missed both faults, because a restart of many nodes rarely fell between two starts of one publisher. `--rolling` puts it there. With the words ignored at each start, and the rules about clocks gone,
it broke 5 of 200 simulated seeds, and the plain campaign broke none.

With the words kept, and a fault in [closings](closings.md) mended, it broke none of 3,700. What it cannot cover is a promise that outlives a third of the witnesses' disks: a new disk does not ask its peers what it had promised.

## Two bounds on work
- **Reordering.** Each lane remembered its last 128 counters. A catch-up sends more than that in 3 ms, so one datagram that overtook the rest made them all look like replays: 86,181 of 143,993 were dropped, and 200,000 orders took 18 s.
  A bitmap of 16,384 would take 2 KiB for each session, which is 32 GB in a simulation of 4,000 nodes. The control lane now lists its missing counters, which costs nothing on a path that keeps its order. None was dropped, and it took 3.6 s.
- **Signature tables.** One memo held every key that was ever checked, and was emptied at 12,000. Members' keys are now apart from all others, which share 256 places.
