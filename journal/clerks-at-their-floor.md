# Less work and fewer writes for a clerk

## The problem

With [short rows](short-rows.md), a simulated tape of 31 clerks still ran at half of real time when each had half a core. [A real clerk](clerks-own-thread.md) wrote 24 MB/s, and the goal is 15.

## The design

| Change | Why |
|---|---|
| Among more than twelve clerks, a proposal has two blocks | Each proposal costs every clerk two votes to and from each other |
| A bundle keeps only a quorum's reports, if every row then counts as before | Every clerk checks each report's signature |
| The desk keeps a publisher's usual state in three lines of the cache, and looks for late rows only at those that may have one | With 4,000 publishers, each turn to one waits for memory |
| A clerk keeps the cut after its last vote, and the proposals that it has decoded | It made both again, several times for each block |
| The clerk's file refers to the batches that its node's log has synced, and holds a proposal once | [Both were options](tape-clerk-disk.md#the-55-mbs) that had not been built |

No rule of the tape changes, so clerks of earlier releases vote for the same proposals. The figures of the first trials were lost, and only the first change has since been measured by itself. These are single runs of `sim tape --flow even --nodes 1000 --rate 2000 --real-signatures --seconds 8 --seed 1601`, side by side on a busy machine. The first has `OFF=pair` in 71ec869d.

| Blocks in a proposal | Cores of a clerk, and of a leader | A clerk sends, KB/s | A member needs, KB/s | Final at p50 / p99, ms |
|---|---|---|---|---|
| One | 0.19, 0.32 | 473 | 39 | 348 / 454 |
| Two | 0.13, 0.21 | 272 | 24 | 364 / 445 |

## Is a reference as safe as a copy?

A vote promises that its batches survive a power cut. These are the ways in which the node's log could break that promise.

| Event | What happens |
|---|---|
| Power fails before the log has synced | Such a batch is copied, as before |
| The log takes a cheat's batches back | They are read by position, whether or not they still stand |
| The log retires them | It keeps a batch that was new when it came for at least 20 s of running time. A clerk refers only to batches from the last 5 s, and copies them at its start, or once their block has waited 5 s |
| The log is lost or damaged, and the clerk's file is not | That clerk lacks the batches, and counts among the false third for them. Batches are matched by hash, so other records at those positions do no harm. Among three clerks or fewer none may fail, so those copy everything |
| The node goes back to an earlier release | That would stop at an unknown record and call the file whole. So the first checksum now starts from the new mark, and it finds the file damaged |

A review found one hole. A log that is short of room keeps a fetched batch the less long, the older that was when it came, and the clerk went only by the time of arrival. It now goes by the batch's date too.

## What it gained

These are single runs of 0f17545e's code on a quiet machine of 32 cores, built without link-time optimisation, on seed 1601. The first table is simulated, by `sim tape --flow even` for 8 to 12 s, with 31 clerks and 4,000 publishers at 20,000 orders/s. The burst ran on a busy machine, which changes nothing in a run without `--charge`.

| | A leader's MB/s, in and out | Pace | Final at p50 / p99, ms | Goal |
|---|---|---|---|---|
| Calm | 0.7, 2.6 | 100% | 534 / 620 | 3 and 4 MB/s |
| Half a core | 0.7, 2.5 | 98% | 606 / 720 | 100%, and 1 s |
| 100 Mbit/s | 0.7, 2.6 | 100% | 549 / 639 | The same |
| 15% withhold | 4.6, 4.7 | 100% | 694 / 783 | 100%, and 2 s |
| Both of those | 1.5, 3.3 | 100% | 732 / 992 | |
| A burst, at 100 Mbit/s | 1.9, 3.3 | 100% | 560 / 639 | Caught up in 2 s. It took 0.5 |

The 98% is a lag that grew by about 0.1 s when the charges began, in a run that measures 6 s. A clerk took 0.21 cores, and a leader 0.48 in its busiest second, so half a core leaves a leader almost no slack.

The earlier figures in the next table were not measured again.

| `bench venue --flow even --clerks 4` | Before | Now | Goal |
|---|---|---|---|
| A clerk's writes, MB/s | 24 | 16.4, where a member writes 14.6 | 15, **missed** |
| Its own thread, cores | 0.39 | 0.22 | |
| Its whole daemon, cores | 1.2 | 1.04 | |
| Late orders | 0.2% | None of 159,812 | Under 0.1% |
| Its daemon at 20 orders/s, cores | 0.13 | 0.13 | 0.05, **missed** |

The clerk's file still takes 1.8 MB/s, of which the proposals' entries must be 1.0, at 51 bytes each. At 20 orders/s the clerk's own thread takes only 0.04 cores. The core's thread takes 0.05 and the tape's 0.02, while the daemon answers thousands of members and feeds 128 of them. No change here touches that.

**31 real clerks at the full rate were not measured.** Their daemons alone would need all 32 cores, two thirds of that on their core threads.
