# Sequence numbers, retries and a lost disk

Promises have since gone [on disk](keeping-word.md), and the rules about clocks below are gone.

## The problem
Four promises meet here: no sequence number is reused, no order is doubled, each publisher's orders come in sequence, and a batch that
one honest peer handed over reaches all. Working the cases on paper showed that a publisher with a lost disk cannot keep all four and
stay available:

1. P sends batch n to one peer X, which hands it over. X is then cut off.
2. P loses its disk, starts, asks everyone it can reach, and hears of n-1.
3. If P goes on, the others hand over later orders before n. If it waits for X, it must wait for every member, and one silent colluder
   stops it for ever.

A node also cannot tell its own disk from last week's copy of it, so this is every start, not a special one.

## Options
| Option | What goes wrong |
|---|---|
| Go on from the highest head heard | Reuses n's numbers. An honest node looks like an equivocator. |
| Wait for every member | One silent member stops every restart. |
| A new, independent stream for each start; deliver stragglers late | n is handed over after later orders, and a retry of its order is doubled unless every receiver keeps every id. |
| **Jump the numbers at each start, and treat a passed-over tail as a fork** | An unconfirmed order can reach only some peers. All get proof. |

I chose the last, and built only that. It gives up only what was never promised to the trader: the order was not confirmed. The opening batch and the
stranded one are two signed batches for one place in the chain, so the proof, its spreading and its event are those of equivocation.
They differ only in whether a number has two meanings, which decides whether the key is barred.

## Details that took a second try
- **An epoch and a counter** was my first numbering. One number is easier for every client, so a run starts at the wall clock in
  microseconds (under 2^53, so JSON holds it), and at least 2^22 past anything known. At most 2^18 orders are ever unconfirmed, so the jump
  clears whatever the lost disk held.
- **The wall clock alone** fails when the disk is lost and the clock steps back. Witnesses promise each proposal, as in the first phase of
  Paxos. They keep promises in memory only: to matter, the promise must be lost at a third of them, with two lost disks and a clock set back.
- **Dropping repeats in the node** looked right: a peer that sees its tail abandoned knows the ids in it. But the commonest peer to have seen
  the tail is the publisher's own subscriber, and that node has just lost its disk. Only the subscriber still knows, so the client libraries
  drop the repeat.
- **Two lost disks in a row** can bring a passed-over batch back: the third run finds n at X and builds on it, while Y has handed over the
  second run's orders. I sketched a signed, two-phase cut to forbid that, and found that with promises in memory it could drop confirmed orders for
  everyone. Instead Y rewinds, says so in a fork event, and fetches n. Nothing is lost, and Y's sequence steps back once.
  The test is `two_lost_disks_in_a_row_lose_no_confirmed_order`. That was right of nodes, and wrong of subscribers that restart
  or replay: see [saved cursors](saved-cursors.md).
- **Acknowledgements from before the opening do not count.** A witness on the stranded branch reports a higher end than the publisher's, which
  says nothing of the publisher's branch. An empty opening batch gives them all something of this run to acknowledge.
- **"Catch up before you vouch" was first one flag.** On rereading, a colluder could keep it off for ever by claiming batches that it never
  gave, and a partition could turn it on by making honest claims look false. Now a stuck chain stops holding up the start, and the node
  declines to vouch for that chain alone.

## How many witnesses
With W witnesses and a quorum of two thirds, safety needs under W/3 of them to be colluders or freshly wiped, and progress needs under W/3
silent. These are binomial tails, computed and not measured:

| W | Over a third collude (15%) | Over a third silent (15% withhold, 10% dead) | Acks a node sends at 20,000 batches/s, 4,000 nodes |
|---|---|---|---|
| 24 | 5.9e-03 | 8.9e-02 | 120/s |
| 48 | 3.8e-04 | 4.2e-02 | 240/s |
| 64 | 9.5e-05 | 3.2e-02 | 320/s |
| 128 | 1.3e-07 | 6.2e-03 | 640/s |
| 192 | 6.5e-11 | 7.4e-04 | 960/s |

I chose a quarter of the venue, from 48 to 128. The floor was 24 until this table showed that a tenth of a small venue's publishers could then stall. In a small venue a fixed 128 would double the packets, since nearly every copy would be acknowledged.

## Order ids and retention
Ids are rebuilt from the log at a start, so a log that holds less than the retry span forgets some, and a retry is published twice. The checker showed it on every
seed with a retention of 6 s.

| Fix | Result, at a retention of 6 s |
|---|---|
| Refuse new ids until the oldest retained batch is 90 s old by the wall clock | One of five seeds still doubled, after a clock step. A quiet publisher also waited for nothing. |
| The same, judged by the span of other members' chains, on their clocks | 7 of 60 seeds doubled: in a small venue most clocks have stepped. |
| **Retire nothing younger than 90 s, on the monotonic clock** | The case cannot arise, and the core needs no code for it. |

I twice tried to detect the loss after the fact, with the one clock that the design says not to trust. Preventing it in the log was shorter than either. The price is that
the log can outgrow `retention_mib`.

## Numbers ahead of the clock
One in forty seeds of ten rounds found a wrong answer that 3,000 short ones had not. A node once started with its clock half an hour ahead. From then on its numbers were ahead of its clock, and rose by only 0.6 s at each start.
It then stranded an epoch at one peer, lost its disk, and all its witnesses restarted. Its next epoch was lower than the stranded one, and that peer never took it. A start now adds to the clock whatever
its chain's last batch was ahead of its own instant. That does nothing if the last batch that survives was itself signed by the wrong clock, which stays a condition.

Two of 2,000 seeds then reached the same end by one witness's fast clock. While over a third were silent after a wide restart, its promise alone raised the proposal by up to 268 s. No quorum can form then, so raising it
gains nothing. A lone promise now counts only after 5 s, and only if a quorum could form with it.
