# Catching up with a third of a core

**The goals.** With 31 clerks that have a third of a core each, at 20,000 orders a second, the tape must stay within 2 s when 15% of the members fork. After a partition or a lost quorum it must be back under 1 s within 5 s. **The first is met among 1,000 publishers. The others are not.**

All figures are simulated, by `sim tape --flow capped --nodes 1000 --real-signatures --charge 3`, in release builds without link-time optimisation. The machine had two to five times as many busy threads as cores. The runs had cores of their own, but shared its memory, and one build's lag on one seed differed by a factor of two between runs. Each figure is of one run.

## Where a clerk's time went

This is a profile of all 31 clerks of 7a1e0716 in a calm venue. A clerk took 0.19 cores, or 9.5 us for each batch, and a leader 0.36.

| Work | Share |
|---|---:|
| Taking batches and notices | 24% |
| Its own reports | 10% |
| Reading short proposals and reports | 11% |
| Making a proposal's blocks again | 9% |
| Its file, and the simulated disk | 13% |
| The engine, and checking votes and reports | 12% |
| Dropping what is final | 3% |

Across those, searches in the desk's sorted lists took 13%, and the kernel's fresh pages 15%. A leader is what limits catching up, since it reads every row 21 to 31 times.

## What was kept

| Change | What it gains by itself |
|---|---|
| The desk guesses a batch's place from its number, and reads that ahead. A leader does not look up rows that it has just found in its index. Gaps are read a word at a time | On seed 9001, a clerk went from 0.189 to 0.152 cores and a leader from 0.366 to 0.238. The worst lag under `forks` went from 3.1 to 1.5 s. These were not tried apart |
| [No new epoch, and no copies, after a lost quorum](bugs/199.2-a-returning-quorum-is-held-up.md) | A standstill of 1 s, and a fifth of a clerk's time during the backlog |
| [The last leader is no stranger](bugs/199.3-a-true-leader-is-charged-as-a-stranger.md) | Not measured by itself |
| A leader makes out each report as it opens it | Writing 96 reports' blank rows first took 14% of a leader's time. The gain was not measured by itself |
| [A megabyte of offers at a time](bugs/180.9-offered-shares-hold-up-the-tape.md) | The row `shares` below |

## Where it stands

| | 7a1e0716 | Now | Goal |
|---|---|---|---|
| Calm, cores of a clerk and of a leader, seed 9011 | 0.197, 0.361 | 0.159, 0.245 | |
| `forks`, the worst lag | 3.1 and 2.0 s, on seeds 9001 and 9011 | 0.95 and 1.7 s, on 9011 and 9012 | 2 s, met |
| The same among 4,000 publishers, seed 9013 | Not run | 4.7 s and rising | 2 s, **missed** |
| `shares`, seed 9011 | 5.9 s and rising | 1.1 s | 2 s, met |
| `quorum-returns`, until earlier orders are final | 6.1 s, on 9001 | 3.9 and 4.2 s, on 9011 and 9012 | |
| Its lag 6 or 7 s after the return | 5.5 s | 1.4 and 4.1 s | 1 s within 5 s, **missed** |
| `cut-off`, the lag 6 s after the heal | 5.0 s | 3.4 to 4.4 s, in trial builds | The same, **missed** |

## What stands in the way

**After a lost quorum**, the first proposal that counts leaves 1.1 to 1.5 s after the return, since the clerks that stayed have given up their leader. The lag is then 7 s, so a leader would have to make blocks at nearly four times the flow's pace. It manages two to two and a half.

**After a partition it is the bytes.** The members that `cut-off` parts are the busiest tenth, with half of the flow. About 60,000 of their batches then reach the tape late, and each goes whole to each clerk, since a print names only one of a chain's last 32 batches. Rows that few clerks have add about 30 KB to a block. Proposals had up to 915 KB, and a voter had three of those after 0.8, 1.3 and 1.7 s. So [the earlier guess](badly-served-batches.md#a-second-try-at-the-proposals-after-a-partition) was right, and the cure is a short form that gives only a chain's last row. With no charge at all the tape is prompt again after 3.7 s.

## What lost

The commit "Try seven ways to catch up sooner after a partition" has these. To be rid of the machine's noise, a trial build charged fixed prices for each input, row and signature, which came to 0.13 cores for a clerk. These are the lags 6.5 s after the heal, on seed 9001.

| Build | Lag, s |
|---|---:|
| None of the trials | 4.7 |
| All of them | 3.9 |
| All, and a leader fetches ahead only 16 of a report's batches, and not 256 | 4.0 |
| That, without short names for rows that most reports have | 3.9 |
| That, without keeping a batch with no parent out of the index's places | 4.1 |
| That, without sparing clerks that are far behind the proposals | 4.0 |
| That, without bursts of 200 ms | 3.5 a second and a half sooner, as with them |

None comes near the goal, and each adds a rule. Three more gained nothing.

- **A doubt beside each fetch** was to save a round trip. With `--slow 4` it made ten times as many doubts, and the worst lags were 1.25 and 1.7 s, against 1.5 and 1.2 s without any trial.
- **No second wait for a clerk that has missed one.** The mean lag beside such a clerk was 559 ms, against 577.
- **Naming no newest row of a chain that is being repaired** was the third try at the late rows, and is in no commit. The lag was 4.3 s, against 3.6.

## Fewer bytes after a partition

This is [208.2](bugs/208.2-late-chains-fill-the-proposals.md). **It halves a leader's bytes, and does not meet the goal.** No quiet cores were to be had, so these runs have no charge, and narrow links in its place. They repeat exactly, and say nothing of clerks with a third of a core. Each is `sim tape --scenario cut-off --flow capped --seconds 19`, which ends 7 s after the heal, and gives the worst lag and a leader's busiest second.

| Clerks, orders a second, Mbit/s, seed | Before | With runs | And named in every fourth slot |
|---|---|---|---|
| 7, 4,000, 20, 2081 | 1.0 s, 2.6 MB | 1.2 s, 2.9 MB | 1.1 s, 1.9 MB |
| 13, 20,000, 200, 2081 | 5.0 s, 59 MB | 2.2 s, 18 MB | 1.7 s, 10 MB |
| 19, 10,000, 300, 2081 | | 3.1 s, 32 MB | 2.1 s, 16 MB |
| 31, 20,000, 500, 2081 | 5.4 s, 105 MB | 4.2 s, 61 MB | 2.0 s, 31 MB |
| 31, 20,000, 500, 2082 | 5.4 s | | 5.1 s, 38 MB |

The tape was prompt again after 2.3, 5.9 and 5.0 s in the first three rows, and not within 7 s in the last two. I did not trace the last row, in which the leader's link is no longer full.

I had taken the short form for a new wire. It needs none, since a print was already two bytes that the reader looks for, and only where it looks is new. With runs alone, a block among 19 clerks still had up to 585 whole rows that were on the tape already, and up to 563 that too few had named. Every report repeats its late rows, so naming them less often is what cut those.

[Sharing the fetches among the holders](badly-served-batches.md#more-than-a-link-carries) came just before, with the faster links between clerks. After a lost quorum, among 31 clerks with 500 Mbit/s and no charge, it had the tape prompt after 3.7 s, against 4.5 s.

## The run of 1,000 real daemons

Its tape was 2 to 3.7 s behind four times. I read the clerks' lines, and could not bring that about in a simulation, so nothing here is shown to mend it. In the first of those, the leader's pipeline was full, and most voters waited for its answers to their doubts. Each view took 0.5 to 1 s. In each of the four, some voters refused a proposal, most likely for its age, and in the first the change of leader cost about a second more. A line does not say why a clerk doubted, which is what the next run should log.
