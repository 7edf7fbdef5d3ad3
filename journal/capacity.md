# Capacity on a shared core, and what a spike leaves behind

## The problem
Fifty daemons on one core showed 192 orders/s, against 203 at 44c44f3. After a spike one run was only 69% as timely as before, and after a partition one was 94.7%.

All figures are real unless marked, from 32-core AMD EPYC VMs with four to eight venues side by side. The VMs have no instruction counters, and CPU time is no steadier than the capacity, since the core is 95% busy from 60 orders/s on.
Their speed moved by a factor of two between minutes. So only venues that ran at the same time can be compared.

## The result
The load rose by 7% every 3 s from 130 orders/s. The capacity is the most that was shown at a median age under 100 ms, with under 5% refused. The two builds ran in turn, with four venues each time.

| Round | 44c44f3 | Mean | fe84ede | Mean |
|---|---|---|---|---|
| 1 | None held 130, while the host kept the VM waiting for 63 s | Void | 241, 241, 243, 243 | 242 |
| 2 | 216, 214, 215, 212 | 214 | 243, 234, 241, 241 | 240 |
| 3 | 208, 204, 209, 236 | 214 | 218, 236, 248, 214 | 229 |
| 4 | 200, 186, 190, 198 | 194 | 240, 210, 224, 226 | 225 |

The medians are 214 and 234, and the rounds' means do not overlap, though single venues do. At that load the old build's orders were 55-98 ms old at the median, and the new one's 20-53 ms.

`bench/overload.py` ran on four seeds at once, twice. The first build is a9605a9, with a target wait of 20 ms. The timely shares are those 5-9 s after the trouble, in percent of the share before.

| | a9605a9 | fe84ede | Target |
|---|---|---|---|
| Capacity that it found | 275, 257, 253, 276 | 333, 278, 311, 305 | |
| After a spike | 104, 102, 95.8, 107 | **80**, 98, 98, 106 | 95 |
| After a pause | 103, 100, 100, 99 | 99, 103, **79**, 100 | 95 |
| After a partition | **94.7**, 99, 100, 101 | 104, 104, 103, 100 | 95 |
| The least of those 9-17 s after | 98.5 | 98.8 | 95 |
| Timely before, least and most | 89, 100 | 89, 99 | |
| At twice the capacity: shown, % | 120, 128, 121, 116 | 115, 133, 109, 119 | 90 |
| Age at p99 then, ms | 267, 261, 256, 261 | 235, 228, 245, 237 | 500 |
| Refused then for a reason other than overload | 0, 0, 0, **3** | 0, 0, 0, 0 | 0 |
| Honest orders refused beside slow members or stuffers | 0 | 0 | 0 |

**Recovery within 5 s is still missed, in 2 of 12.** Both misses are on the seeds whose search found the most, and both were over by 9 s. They are not traced, since the benchmark keeps no timeline.
A ration that lingers would look like this, and so would a slow few seconds of the host. The three odd refusals did not come back in six more runs, and their reason is not known.

In the simulator, everyone-bursts.toml has a head start of 0.87, 0.79 and 0.86 ms at p99 in the three seconds after its burst. It had 0.58, 0.78 and 0.69. At p99.9 the first of those seconds went from 4 to 24 ms.

## Where the limit was
The profile is flat. Fifty processes take turns, so each waking probably starts with cold caches: an idle venue's core threads took 120 us a waking. For each order, the venue must send, read and check 49 copies. It also sent about 40 acknowledgements,
which is as many datagrams again, and each burst's sender woke 13 times and spun for up to 60 us each time. So the floor in datagrams is about half of what it was. I did not get a floor in time.

The larger finding was that **rations, and not the core, set the capacity**. The venue began to refuse while its median order was 20-40 ms old, and the old build was measured up to 100 ms.

## What each change gained
The first screen ran eight venues at once, with steps of 12% from 170 orders/s. In four of its six rounds the host was so slow that hardly any variant held the first step, so single changes are known only roughly.

| Change, by itself | Median age at 170 orders/s in two rounds, ms | Verdict |
|---|---|---|
| None | 108, 76 | |
| The log's thread releases a burst that was booked ahead | 50, 51 | Kept. An order waits twice for the core, not three times |
| Acknowledgements rest 50 times the lag, up to 500 ms | 90, 67 | Kept, but scaled by their number, so that a venue of a few nodes confirms as soon as before |
| Digests rest longer | 94, 87 | No gain shown. Kept at twice the old rest, for fewer datagrams |
| A sender that is behind does not spin | 120, 69 | No gain shown. Kept, since spinning was about 3% of the core in the profile |
| Fat link-time optimisation, with one code unit | 94, 65 | Not taken. The build took 335 s beside a plain one, against about 80 |
| Huge pages for the heap | 94, 77 | Not taken |

On top of the four that were kept, these showed nothing either: sending all acknowledgements without the courier, gathering a sender's waves by 150 us, and relief from a lag of 2 ms.

The second screen ran six variants side by side, four times, with the benchmark's own definition of capacity:

| | Capacity, orders/s | Timely 5-9 s after a spike, % (before) |
|---|---|---|
| As it was | 169, 150, 169, 184 | 99 (99), 99 (100), 99 (93), 95 (99) |
| Those four, and one rule to begin and keep a ration. Target 10 ms | 236, 241, 264, 236 | 97 (99), 79 (90), 99 (94), 99 (100) |
| Target 20 ms, and quicker lifting | 269, 300, 245, 302 | 99 (99), 92 (76), 99 (98), 96 (98) |
| Target 30 ms | 269, 301, 269, 300 | 99 (98), 90 (73), 99 (98), 98 (97) |

The variants were switches in a build that was not kept.

## The law
**Less kept a ration than began one.** A mild wait counted by its square towards beginning a ration, and in full towards keeping one. So near the capacity a venue could have no ration before a spike, and one for good after it.
That fits the 69%, but it is read from the code and shown only in a unit test. Both now count by the square.

**Slower acknowledgements make rations overshoot.** Simulated, publishers that batch under a ration were 97-99% timely before this work. Each row gives four to ten seeds.

| Target wait | Rations double in | A rest is cut short when the wait passes | Timely, % |
|---|---|---|---|
| 20 ms | 2 s | 14 ms | 80-90 |
| 20 ms | 6 s | 40 ms | 86-98 |
| 20 ms | 6 s | 20 ms | 92-99 |
| The same, with fetched batches counted | | | 93-99, and 94.7 on the test's seed, which failed it |
| **15 ms** | **6 s** | **15 ms** | 94-99, and over 96 on nine of ten |

The price is that a deep cut is undone more slowly, which may be behind the two misses. The second screen lifted rations after 2 s and doubled them in 1 s, and recovered from a spike within 2 s in three rounds of four. Lifting after 2 s put the simulated publishers at 84-87% on four seeds of six.

## After a partition
Counting frames by kind in each half second showed three things.

- Answers to fetches came about a second late. The server's burst was 300 us of work, and a thread that is behind comes to it only once in a round of the scheduler. The burst now grows by twice the lag. Eight times gained no more.
- `status` swept the returning peers with about 2,000 full-size echoes a second. A node that is behind now makes 3 extra visits a tick, not 16. With both changes, in one run each, the third second was 98% timely against 74%.
- The ration bit only after the catching up had ended, and then refused up to 40% of the orders for two seconds. The witness had left fetched batches out of the flow that it got through, and now counts them.
  Side by side, near the capacity, the fifth second was 86, 99, 94 and 99% timely with that, and 56, 55, 90 and 82% without.

In those runs a second and third partition, 13 s apart, left only 47-81% timely 5-9 s later, with or without it. The host was slow then, but the same happened on another machine, so it needs a trace. Feeders that stay shunned for 20 s are one suspect.

## What is left
- Trace the two misses with a timeline of refusals. If it is the ration, let it grow quickly up to the flow that the host last took without waiting, and slowly beyond.
- Roll calls are as many datagrams as pings, since a far peer's answer comes after the 225 ms of patience.
- The simulator does not book ahead of a sync. Only unit tests and real daemons that fall behind exercise that.
