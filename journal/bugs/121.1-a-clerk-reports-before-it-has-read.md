# 121.1: A clerk reported before it had read its backlog

A study by a model found it at 475c4788. A real clerk under an even 20,000 orders a second marked 9 to 95% of them `late`, with no datagram dropped. It is fixed.

**Cause.** A batch is on time by when it reached the host. But the clerk's thread wrote each report by the clock, while batches that had come in time still waited for the core thread.

## The rule

The core tells the clerk how far it has read, once for each slot, and the report waits for that. The time is the earlier of when the socket was last seen empty and when the oldest queued datagram came. It travels behind the batches, through whichever thread reaches the log's end.

The study's trial had the core speak only while its intake had a backlog. That misses a core thread that is waiting for a processor, whose datagrams are still in the socket.

## A flood at a clerk

**It must not stall the tape.** A source that floods takes turns in the intake, and those datagrams do not count. A clerk that is over 400 ms behind does not wait at all.

I first had such a clerk wait the full 400 ms, as the trial did. A flooded leader must also fetch its batches, and the two delays together had the others vote it out. A clerk also judged a leader's lateness by its own clock, though it was as far behind itself, and now allows for its backlog. This is the tape's worst lag in 15 s, among seven clerks in virtual time, on one seed:

| Clerks, and their backlog | No wait | Always wait, up to 400 ms | Wait only if that is enough |
|---|---|---|---|
| 7, 390 ms | 250 ms, and 1,627 batches late | 650 ms, none late | 650 ms, none late |
| 3, 390 ms | | | 600 ms |
| 3, 1,500 ms | 550 ms | 1,700 ms | 550 ms |
| 7, 1,500 ms | 250 ms | | 250 ms |

Before the allowance for a leader, the first row reached 1,750 ms, in a run of 30 s. So a flood that holds over a third of the clerks just under the limit delays finality by 400 ms. One that puts over two thirds past it still makes honest orders late, and about half of their reactions then come first.

**It must not backdate.** Only the kernel's times of arrival make a batch timely. Three other things did depend on when the desk looked:

- A publisher can leave a rival notice unanswered, or fork, to choose late whether its batch is on time. A waiting report would have lengthened that last look by 400 ms. Now only what arrived before the report was due counts.
- A batch that was read after its slot's report still counted as timely at the desk, which then waited for that slot's block before it named the batch as late. A reaction was named at once. With a wait that was too short for the backlog, reactions won 136 races of 166, against 66 of 148 with no wait. Such a batch is now late at once.
- A notice and its batch that are read in one turn can reach the clerk by two threads, in either order. The desk now takes them in either.

## The limit of 400 ms was the same bug

Three real clerks and their benchmark on six cores, which were too few, placed 74% of the orders late. A clerk that was over 400 ms behind did not wait at all, and so reported that it had seen nothing. The tables above call that a cost. It is a wrong answer, and the limit is gone: a report now waits for as long as its node takes. The core's queue holds about a second of work, which bounds the wait.

I looked for a rule that keeps the tape quick while three of seven clerks are behind, such as not waiting if the other four say that they are level. Two of those four may be false, and the other two are under a third. So any such rule lets false clerks take honest orders' places, and the tape must wait.

| Clerks, and their backlog | Late batches, with the limit and without | The worst lag, with and without |
|---|---|---|
| 2, 3,000 ms | 0, 0 | 300, 300 ms |
| 3, 1,500 ms | 0, 0 | 250, 1,750 ms |
| 7, 450 ms | 1,621, 0 | 250, 700 ms |
| 7, 3,000 ms | 1,371, 0 | 650, 3,650 ms |

The desk also forgot a notice 2 s after it came, by the arrival of later notices. Those have their own socket, so they can be read seconds ahead of their batches. A notice now stays until its slot has been reported. The test that asked for a lag shorter than every clerk's backlog could pass only with the wrong answer, and now asks for no late order in each case.

## On real daemons

`evencast bench venue --clerks 1 --others 0 --flow even` gives one real clerk 20,000 orders a second from played publishers, which heed no ration. The two release builds ran alternately, for 6 or 8 s each. Other work filled the cores, so each run met a different host.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Late at 475c4788 | 28% | 8.0% | 80% | 62% | 0 | 0.11% |
| Late at ab2ff586 | 7.8% | 71% | 0.004% | 0 | 27% | 0 |

That is too noisy to give a ratio. With the fix, the tape was at most 323, 140 and 120 ms behind in the three good runs, and 506 ms in that of seed 5. I did not keep that figure for the first two. So a clerk that is past its capacity still falls over 400 ms behind, and then marks orders late. A debug build, which is past it throughout, had 95 to 98% late with the wait and over 99% without.

Four clerks behind Linux routers gave a clearer answer. One member published 40 orders a second, and another answered each. Each row is one run of 10 s.

| Fault | The first member's late orders of 400, before | After | The tape's worst lag, before and after |
|---|---|---|---|
| The other three clerks pause for 200 ms in each second | 28 | 0 | 0.35 and 0.37 s |
| Two clerks get all the junk that a core each can send | 112 | 0 | 0.50 and 0.57 s |

No answer came before its order in any of these.

## Tests

`testbed/clerks/tests/clerks/backlogs.rs`, whose first test had 1,627 late batches with no wait, and the last three tests of `crates/tape/tests/rules/desks.rs`, which fail on the old desk. The core thread's part is covered only by tests on real daemons, and by the benchmark.
