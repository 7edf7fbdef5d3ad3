# The clerk's own socket and thread

## The problem

Two real clerks of b03e568d at an even 20,000 orders/s made almost no block for 7 s. Their core threads took 0.91 to 0.95 cores, half of their 43,000 datagrams a second were notices, and the clerks' own threads took only 0.24. At 12,000 orders/s the same clerks were final within 150 ms. I first blamed the busy disk, but the stall was the same in memory. By my reading, votes waited in the core's backlog with everything else, until each view timed out.

In a venue of 100 daemons, the 31 clerks' threads also slept 39,000 times a second, since each batch, notice and vote woke one.

## The design

On wire 5, notices and clerks' notes have lanes of their own, which the kernel steers to a second socket on the node's port. The clerk's thread opens and seals them with the sessions' keys, and reads its batches from the log itself. The kernel stamps each arrival, so nothing needs to be read at once. The thread therefore rests 250 us for each clerk between turns, up to 8 ms.

| Option | Verdict |
|---|---|
| Only the clerk's thread reads the socket | Its buffer holds about half a second of notices, and a slow sync would lose the rest. Not built |
| A second thread that always reads it | Twice the wake-ups. Not built |
| A second thread that the core wakes only if the clerk has missed a whole slot | Chosen. It costs nothing while the clerk keeps up |

No release has checked a notice's signature, and no clerk passes a notice on. So publishers no longer sign one, and wire 4 carries zeros in its place.

A test network's hostile clerk still sends through the core, where its conduct can change each note. The core still carries wire 4's notices and notes, so that code goes only with wire 4.

## What it gained

These are single runs on a quiet machine of 32 cores, with short rows too, and with the same day's changes to the rest of the node.

| | Before | After |
|---|---|---|
| `bench venue --clerks 4 --flow even --seconds 6`: the longest lag | Up to 9 s | 0.4 s at the clerk that was read, with 99% final within 500 ms at all |
| A clerk's cores | 1.4-1.5 | 1.2, of which its thread 0.39 and the core's 0.63 |
| Its writes, MB/s | 55 | 24, where a member writes 14.6 |
| Late orders | None | 0.2%. The benchmark itself was up to 26 ms late, and the grace is 25 |
| 100 daemons at 1,000 orders/s: the 31 clerks' threads, cores | 4.5 | 3.6 |
| Their turns on a core, each second | 39,000 sleeps | 6,300 |
| The whole venue, cores | 21 | 16.7 |

So I was wrong that wake-ups were the clerks' cost. Six times fewer saved only a fifth. The rest has not been profiled, and I suspect the work of each view, which proposals of two blocks would halve.

On six cores of a very busy machine, two runs at 20,000 orders/s had 99.7% of the orders late. The benchmark itself was a second late in both, and I did not trace why.
