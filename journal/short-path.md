# The short path from the socket to the subscriber

**The problem.** A colluder reads off the wire, so every microsecond between the wire and a trader is its lead. [The profile](what-a-wake-up-costs.md) shows that a turn costs what it touches, and that each turn touched everything: the log and its lock, the estimator, fairness, 17 timers and a dozen errands.

## The design

A timed batch that follows its chain's head is opened, checked and written to subscribers. Only the head and the publisher's allowance move before that write. The log, the embargo, the tail, the estimator and fairness hear of the batch afterwards, in the same turn.

- **A `Landing` borrows the core** while heads are ahead of the log, and books the batches when it is dropped. So the compiler ensures that nothing else meets a chain in between.
- **A subscriber's connection stays locked** from the write until the log has the records. So the API's own thread never sees a subscriber that is ahead of the log. The records pass through the same `Subscription::feed` as those from the log, so withholding and the checks of history are the same code.
- **A turn is short** unless something other than the flow has come, another thread has rung, or 25 ms have passed. It then polls seven timers and sends frames, and does nothing else. A debug assertion, which the simulator and the protocol's tests run, fails if the flow moves any other timer.
- **A backlog of under 1 ms is read in order of arrival.** Before, 64 waiting datagrams sent all through the intake, which opens each twice. So a burst made each datagram dearer just when the thread had no time.
- **A group's sessions, heads and keys are loaded together** before the first datagram is opened, so that their cache misses overlap.
- **`spin = true`** has the core thread read its socket without sleeping.

## The options

| Option | Verdict |
|---|---|
| Lane threads that each own some publishers | Not built. Each chain would pass between two owners, and the intake, the assembly and admission would have to be divided too. I expected the extra wake-ups to cost more at 20,000 orders/s than lanes save, but did not measure that. The figures below say that lanes are needed all the same |
| One owner, with the bookkeeping after the write | Chosen |
| Bookkeeping put off for up to 9 ms, to share its cache misses | Not built. By the profile it would save 0.3 of 10.9 cores. A client that reconnected would be ahead of the log, and the estimator would see a queue later |
| A table of timers that every input marks | Not built. Polling took 0.08 of 10.9 cores, and about 50 methods would each have to mark it. Three fixed groups need no marks |
| Dividing `Context`, and `Core`'s fields | Not done, since one owner does not need it |
| The program's code on huge pages, by `MADV_COLLAPSE` (d2e9db9a) | Lost. On one virtual machine a random load over 64 MiB took 86 ns with huge pages and 402 without, so I expected much. But 100 daemons took 21.0 and 21.2 cores with it, and 21.5 and 20.9 without. One member took 1.05 either way. I did not confirm that the benchmark's kernel granted the pages |

## What it gave

These are from 32 cores of Zen 3, with `evencast bench node --clerks 31 --seconds 5`. Each figure is one run, and pairs are the hand-over's p50 / p99 in us. The first column is the roofline's, from other runs. The last two ran in turn, each beside another benchmark, and also have the cheaper signature check.

| | 475c4788 | The short path (a30f39d4) | With the cheaper check and the log's lock-free reads (345ab179) | And short backlogs and loading ahead |
|---|---|---|---|---|
| Uneven, 20,000/s: cores | 1.27-1.39 | 1.05 | 1.18, 1.08, 1.04 | 1.04, 0.92, 1.02 |
| Its hand-over | 195-232 / 950-3,600 | 183 / 3,287 | 424 / 7,102; 222 / 3,631; 188 / 1,980 | 190 / 1,900; 155 / 1,784; 185 / 1,556 |
| The forwarder's, in the first of those runs | 113 / 422 | 103 / 244 | 118 / 1,743 | 125 / 1,371 |
| Both spin | | 57 / 860 | 77 / 3,050; 67 / 1,264 | 60 / 1,237; 47 / 442 |
| The spinning forwarder's | 22 / 143 | 24 / 104 | 28 / 111 | 29 / 136 |
| Even, 20,000/s: cores; hand-over | 1.65 | 1.48; 173 / 702* | 1.34; 160 / 559 | 1.33; 158 / 494 |
| Even, 60,000/s | 34,767 / 177,996 | 854 / 166,461* | 911 / 6,083 | 470 / 8,741 |
| Uneven, 100,000/s | Fails | | 1,054 / 240,779 | 448 / 25,575 |
| Even, 100,000/s | | Fails* | | |
| `--hostile volley` | | | 242 / 52,691 | 222 / 49,218 |
| `--hostile flood` | | | 406 / 12,272 | 474 / 18,022 |
| 100 daemons at 1,000/s: cores | 20.4-21.8 | 21.5, 20.9 | | 19.5 |

\* With huge pages for the code.

The host was busy in the first run of the last two columns, as the forwarder's p99 shows. No run that ended had an order missing or wrong. The last column's two changes were not timed apart. Under a flood that column is worse in its one run, which may be the millisecond that junk now waits in line with orders.

At 4,000 orders/s, the last build's 100 daemons refused 1,442 orders, and the head start was 2.6 s at p99. That is worse than 475c4788's 78 to 350 ms. The host kept that machine waiting for 86 core-seconds, and 475c4788 did not run beside it, so the cause is not known.

**Spinning** takes the core thread from 0.6 or 0.7 cores to a whole one, at any load, and the subscriber takes another. The two together save about 120 us at p50.

## What was checked

The 21 cases of `resuming`, `strays`, `hosts` and `keys` in tests/cases passed before and after the short path. So did eleven older scripts on subscribers, stale orders and rates, which ran only after it. One random series of 120 s broke a promise, by a retry that was published twice ([140.1](bugs/140.1-retry-is-published-again-after-a-kill.md)). Its other checks held.

## Wrong guesses, and what is left

**I expected short turns to move the venue of 100, and they did not.** Errands were only 0.9 of its 21 cores. A turn is also whole whenever the tape or the clerk has a word to say, and I did not count how many were short.

**One owner does not reach 100,000 batches a second.** The core thread is full at about 80,000, with the signatures on helpers. A profile at 100,000 gave about 2 us a datagram for the kernel's read, and 1.6 for opening it, most of which is a chain of cache misses to the peer's key. Neither needs the chain. So the next step is threads that each read a share of the port, open, assemble and check, and pass proven batches to a `Landing`. They need own no chain, and `Share` in crates/sys already steers by a sender's id. They would also keep a volley of junk on the control lane away from orders.
