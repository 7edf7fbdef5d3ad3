# Checking the fixes of leases and verdicts

A tester, a model that wrote none of them, tried to break [122.1](bugs/122.1-understudy-outlives-a-crash.md), the [stragglers](stragglers.md) and [122.2](bugs/122.2-openings-count-as-missed-copies.md). The machine had 32 cores and a load of 50 to 380, and the binary was a debug build. Each figure is from one run.

## A Python writer's lease

These ran on one real node, with a lease of 1 s.

| What the program did | What happened |
|---|---|
| A long call that computes or sleeps: at once after opening, after a fork, in an exit handler, or after the main thread had ended | The lease held |
| It was killed, aborted, stopped, raised an error, called `exec`, or left only a forked child | A standby had the name within 1.2 s, and about 1.3 s after a stop during a long call |
| Its understudy was killed during a long call | The lease lapsed, with a warning |
| Its understudy was killed just after a long call, 30 times in six writers with leases of 2 s | No lease lapsed. The tape had all 5,321 orders once, in order |
| It had raised its switch interval, or its understudy was stopped | The lease lapsed with no warning. That is [129.1](bugs/129.1-healthy-writer-lapses-unreported.md) |

A program whose main thread calls `pthread_exit` keeps its lease, since the writer's own thread lives on. I did not try a frozen cgroup.

## `fair` under a queue that comes and goes

Seven real daemons stood behind Linux routers, in two regions, and one published ten orders a second. An order is late here if three readers had it over 15 ms after the first.

| The fault | Late orders under `fair`, at first | Afterwards |
|---|---|---|
| 40 ms more before the owner's post, for 0.3 s in each 3.2 (109.2) | 3 of 11, in 12 s | 0 of 24 |
| The same before borrowed posts | 15 of 15, in 15 s | 2 of 2 in 30 s, and none was late under quicker pulses after that |
| The same with no posts, in each second. The publisher and two members ran 475c4788 | 9 of 74, in 25 s | 0 of 48 |
| That again, but three members ran 475c4788 and the publisher did not | 26 of 75, in 25 s | 0 of 44 |
| All is lost for 1.5 s in each 8 | 15 of 47, in 20 s | 0 of 47 |
| Three datagrams in ten are lost, and orders have 4,000 bytes | 0 of 12, in 10 s | 0 of 25 |
| A link reorders by up to 30 ms | 1 of 3, in 20 s | 0 of 3 |

So a borrower said `fair` through five pulses, and then mended the lateness by waiting longer. That is within the stated need for a few dozen late batches.

A healthy venue sent 1,399 and 1,407 packets a second once it had settled, and at 475c4788 it sent 1,403 and 1,387. I did not measure the receivers' processor time.

I tried these for a false `degraded`.

- Every reader was stopped for 80 ms in each second. All 299 orders went under `fair`.
- A link reordered by up to 3 ms. The publisher said for 6 s of 20 that routes had changed, and never that copies were late.
- A venue with no posts ran on three busy cores. Its only reason was the older one, that the host sends late.
- The publisher was stopped for 40 ms in each second. Members reported it, as designed, and 5 of 269 orders were late.
- An owner and its post on busy cores often said that the post serves peers late, and so did 475c4788. On two cores, 156 of 996 orders went under `fair`, against 238 of 745 then. On three, 187 of 598 and 683 of 747 did, against 497 of 597. Where I counted, no order was over 5 ms late at three readers, so I take the cause to be the older rule about 1 ms. The status does not say which rule it was, and these runs cannot show that the new one adds nothing.

In virtual time I gave 20 members three colluders, who complained at every poll. Nine honest members had a pulsed queue in, a pulsed queue out, stalls, or a link that reorders by 8 ms. In all 24 runs, on six seeds, the publisher stayed `fair` for 90 s. In nine more runs, an owner's or borrower's post was stalled or had a pulsed queue before or behind it, or a borrower's bodies had one. No late order went under `fair` after the first 25 s.

## Members that miss copies among 20 daemons

I completed 24 runs of `evencast routers run --members 20 --busy`, with no liars, on two to ten shared cores, and with 5 to 60 orders from each member. No node gave that reason in its last status. That shows less than it seems to: only 14 venues started whole, since I had cut the patience to 4 or 25 s and the rig's wires were often behind. The rig also keeps no status but the last. Other reasons were common, chiefly late placing on the tape and untimed peers. The first sighting's cause remains unproven.

Two runs with drawn liars were given up, and one of them was still in `venue review` after 79 s. The rig says "no start in 90s" whatever `--patience` is.

## The tests that those fixes changed

| Test | As strict as before? |
|---|---|
| audits.rs | Yes. Two tests only lost their `should_panic` |
| The test of colluders, in standing.rs | Its case of a queue is, and fails with no allowance for liars. Its case of a stall was not, since the colluders were held in the stall too. I added a test in which they answer ahead of it. With no allowance, that attack won on all six seeds |
| test_turns.py | Yes, and it asserts more. It fails if a forked child keeps the pipe, or if either side forgets the failed claims |
| `queued_until` in net.rs | Yes. By default it changes nothing, and it draws no dice |
| The two `fair-while-*` scripts | Neither ran in CI. audits.rs tests all three of their faults in virtual time, with orders of 3,000 bytes. It allows no order under `fair` after 15 s, where they allowed 24 late ones after 30 s. No script in the repository tries them on real daemons now |
