# Helpers in place of lanes

**The problem.** After [the short path](short-path.md), the core thread was full at about 80,000 one-order batches a second, against a target of 100,000. A profile gave 2 us a datagram for the kernel's read and 1.6 for opening it, and neither needs a publisher's chain. Under an uneven flow the hand-over's p99 was [9 to 17 times the forwarder's](after-the-first-speed-work.md).

The numbers of the trials that led here were not kept. This entry says what the commits show, and what later runs measured.

## The design

The plan was lanes: threads that each own some publishers and read their own socket. What was built keeps one socket and one owner of every chain, and lends the core thread **helpers** that own nothing.

- **The core thread reads the port itself until one read brings 16 datagrams.** It then invites a helper to read and open them, and withdraws that when the socket is dry. So a lone order still costs one wake-up. There is one reader at a time, so datagrams keep their order.
- **A helper opens with a copy of the session keys.** The core still holds each datagram to its session and its replay window, so a stale copy can cost time and lets nothing in.
- **Helpers also decode a relayed body and check its signature.** What they have not proven when the core comes to it, the core checks itself. The core reads past a helper that has been at one read for 400 us.
- **The parts of batches pass a crowd of other datagrams** in the intake (e756cd3f), but only a crowd that makes the backlog (90cec8c8). Where the flow itself makes it, passing holds up the answers and blocks that help to end it.
- **The other threads keep off the core thread's core** (97a83f03), since Linux often runs a woken thread on its waker's.
- **The daemon allocates by mimalloc** (252d3d68), since helpers and the core free each other's memory, which glibc does under a lock. It [had lost before](cheaper-checks-and-builds.md), partly because its huge pages doubled a small daemon's memory. Only a node with 500 peers or more now allows those.

Lanes were never built, so the two were not compared.

## What each gains

These runs are of 99978ece's daemon with a throwaway switch for each change, on 32 quiet AMD EPYC cores, in turn. They were built with `lto = "off"` to save time. That also ends inlining between a crate's units, so they are dearer than a release and compare only with each other. All but the last row have [the project's own cipher](fewer-batches.md#the-projects-own-aes-gcm-and-its-removal), which has since been removed. Pairs are p50 / p99.

    evencast bench node --clerks 31 --seconds 4 --seed 1701 --role ROLE --rate RATE

| | Cores | Hand-over, us |
|---|---|---|
| **100,000 one-order batches/s** | 5.64, 5.55, 5.80 | 347 / 1,770; 325 / 1,365; 364 / 9,585 |
| No helper reads or opens. A third run was cut off by my time limit | 5.04, 4.82 | 3,901 / 62,128; 79,233 / 111,346 |
| **20,000 orders/s, uneven** | 1.12, 1.11, 1.09 | 207 / 6,521; 208 / 2,945; 212 / 3,189 |
| Other threads may use the core thread's core | 1.13, 1.07, 1.10 | 227 / 5,247; 209 / 7,352; 226 / 6,398 |
| With the library's cipher | 1.12, 1.09, 1.14 | 216 / 1,179; 206 / 1,111; 228 / 1,178 |

**The helper's reading is what carries 100,000 batches a second,** for about 0.7 cores. Keeping the core free costs nothing and may halve the p99, but the ranges overlap. I did not find why the library's cipher gave so much shorter a tail. The switch changed the rig's cipher too, and the gap did not come back in the runs below. The intake's passing, mimalloc and the loading of books together (446faf0b) were not timed alone.

## Against the targets

These are single runs on seed 1703, with the library's cipher and `lto = "thin"`. **The host was not quiet:** it kept the machine waiting for 25 core-seconds during the first six rows, which also ran beside a restart's test on six other cores.

| | Target | Measured |
|---|---|---|
| Uneven, 20,000 orders/s: cores | 0.5 | 1.29, and 1.04 under the profiler |
| Its hand-over, over the forwarder's | 1.2 / 1.5 | 10.4 / 10.4, where the forwarder's own p99 was 1.8 ms. Under the profiler it was 179 / 4,176 us |
| The same flow with the project's own cipher | | 1.05 cores, and 216 / 4,157 us |
| Even: cores | 0.75 | 1.14 |
| Its hand-over, over the forwarder's | 1.2 / 1.5 | 1.57 / 1.21, or 190 / 795 us against a disturbed 121 / 655 |
| Both ends spin, us | 30 / 200 | 36 / 237, against the forwarder's 28 / 112 |
| 100,000 one-order batches/s, at p99 | 5 ms | 1.4, 1.8 and 9.6 ms in the table above |
| 200,000 orders/s uneven, at p99 | 5 ms | No figure: the run passed my limit of 80 s. At 140,000 it was 4.8 ms, on 4.4 cores |

So only the rate of one-order batches is reached, in two runs of three. These runs show no fall in a member's cores from the [0.85 and 1.2](after-the-first-speed-work.md) of a release build on another seed, and I did not time the two in turn.

**What stands in the way.** Helpers add capacity and remove no work. Of the 1.05 cores under an uneven flow, the core thread took 0.59, the senders 0.18, helpers 0.09, relaying 0.07 and the rest 0.12. Under an even flow the core thread alone took 0.85, or 42 us a batch. So it is over either target by itself, and [its earlier profile](what-a-wake-up-costs.md#one-member-among-4000) is flat. The trials that reached such figures put instants on a common grid, so that a node wakes once for many batches, and that changes what publishers do. At 140,000 orders/s the core thread took 0.97 cores, so 200,000 needs the work on each chain to be divided after all.

My own profile by function was of no use. `perf report --comm` merges the samples of all threads unless `comm` is also a sort key, so it showed the rig's spinning as the core thread's.

## What failed

- **A node that was stopped under load could wait for ever** for a helper that was still invited to read. Helpers now look at the closing flag first (99978ece).
- **No test in CI held real daemons to their answers with helpers awake.** A node with up to 128 peers has none by default, and the one test with two sending threads runs at 100 orders/s. `helper_threads_lose_and_spoil_nothing_of_the_backlog_after_a_pause` now pauses each of four trading nodes for 0.7 s, and holds every live subscriber to the confirmed orders. It passed 20 times of 20 on busy cores, and failed 6 times of 6 with a helper that flipped bits in what it read. Four nodes use no relays, so only the protocol's tests and the benchmark cover a helper's decoding.
