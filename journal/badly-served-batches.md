# A batch that is badly served

**The problem.** A block waits until two thirds of the clerks hold a batch that perhaps one honest clerk has. So the tape's pace was that of the worst batch that any member could get a third of the clerks to name. One offer stopped it for a minute ([180.1](bugs/180.1-one-offer-stops-the-tape.md)), two branches for 17 s ([180.2](bugs/180.2-two-branches-stop-the-tape.md)), and many forks for 12 s ([180.3](bugs/180.3-many-forks-stop-starved-clerks.md)). No large simulation had shown any of it, because the simulator's tape is ideal. `sim run --real-clerks` now puts the real ones beside the real cores.

**The choice.** Two designs were weighed.

1. Keep the wire, and hold the desk to one rule: it names a row only while it can give the row's whole path, and keeps that until the report is decided. Make each fetch one round trip.
2. Change the wire, so that a late row counts only when a quorum names it, and a timely row carries its parent. A batch that cannot be fetched is then never in a block.

The first is built, since a venue can take it node by node. The second is not. It is what would end the cost of colluders who each offer their whole share to a third of the clerks.

All figures here are simulated.

## What each change gains

The tester's runs of `sim tape --scenario forks --nodes 1000 --flow capped --real-signatures --charge 3` give the worst lag. A plus means that it was still rising.

| Build | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 8faa7a69 | 12.9 s + | 19.7 s + | 16.9 s + |
| A long turn sends more | 7.0 s + | 2.2 s | 7.1 s + |
| One round trip for a fork, and the oldest slot first | 2.0 s | 4.4 s | 4.8 s |
| One round trip for a fork, and a long turn sends more | 1.7 s | 1.9 s | 1.4 s |
| All three | 1.6 s | 1.8 s | 1.8 s |

## The review of the trial fixes

- **Narrow links.** A long turn may now give 5,000 notes, which is 6 MB. Sent at once, they would stand ahead of the node's timed copies for 48 ms at 1 Gbit/s. So the clerk sends 100 itself, and a thread sends the rest at 100 a millisecond. On links of 100 Mbit/s, with no charge, a lost quorum's backlog was final after 4.2 s, against 4.0 s before (`--scenario quorum-returns --nodes 1000 --flow capped --seed 82 --seconds 18`). The old build then fell behind again, and ended with 60,285 batches off the tape. That is one run of each, with the notes sent at once.
- **Unread reports.** The trial kept 256 of each clerk, of any size, which is 6 GB. They now have 4 MiB, and are not opened while their writer's gate is shut.
- **A leader's excuse.** A backlog excuses a leader's delays only in its own judgement of itself, and only up to one timeout. A false clerk could always lie about that, so it gains nothing.
- **Fewer different late rows, which was left out.** The trial had clerks name only one batch a second of a chain that is being repaired, which delays such a chain's newest row by 300 ms. It was meant to shrink the proposals after a partition. Alone, it did not: a leader's busiest second had 70.7 MB with it and 61.8 MB without, and the backlog was final after 4.0 s and 3.7 s (`--scenario cut-off --nodes 1000 --flow capped --seed 81 --seconds 20`, with no charge, one run of each).
- **The log.** The trial wrote four lines a second, and one for each view that it gave up. A clerk now writes one a second once the tape is 2 s behind, and slows to one a minute.

## Where it stands

These are `sim tape --nodes 1000 --flow capped --real-signatures --charge 1.5`, with 31 clerks at 20,000 orders a second, on new seeds. The machine had five to ten times as many busy threads as cores. A mean clerk's work then measured 0.27 to 0.37 cores, against 0.13 on a quieter machine, and a leader's 0.64 to 0.89. So this charge is at least as hard as a third of a core would be there. With `--charge 3` on seed 8011 the tape fell behind even with no attack, and under `forks` it was 4.6 s behind and rising after 8 s. A calm venue's worst lag is 0.9 s, at its start. The runs had the trial below in them, and nothing was run among 4,000 publishers.

| Scenario | Seed 8021 | Seed 8022 | Seed 8023 | Goal |
|---|---|---|---|---|
| `tangles`: one member offers rival openings twice a second, for 5 s | 1.22 s | 1.06 s | 1.00 s | 1 s, narrowly missed |
| `forks`: 15% of the members fork at once | 1.46 s | 1.77 s | 1.28 s | 2 s, met |
| `shares`: 15% offer their whole shares to two fifths of the clerks | | | | 2 s, not met until [later](bugs/180.9-offered-shares-hold-up-the-tape.md) |
| `quorum-returns` | 8.5 s, and 5.6 s six seconds after the return | | | Under 1 s within 5 s, not met |
| `cut-off` | 4.8 s and rising, seven seconds after the heal | | | The same, not met |

## A second try at the proposals after a partition

I guessed that the first trial had gained nothing because it still let each clerk name its own last batch. So I had all clerks name the batch that crosses the roundest sequence number, and 20 desks then named 3 different rows. The commit is "Try naming one agreed row of a chain that is being repaired". It gained nothing either. A leader's busiest second had 38.2 MB with it and 40.2 MB without, and the backlog was final after 2.9 s and 2.8 s (`cut-off`, seed 81, 6,000 orders a second, no charge).

So the rows that do not count are not what fills the proposals. My next guess is the entries themselves. A print names only one of a publisher's last 32 batches, so nearly every entry of a returning chain goes whole, in 42 bytes. A block may carry 16,384 of those, which is 690 KB, and the proposals were of 425 to 730 KB. The cure would be to give only a chain's last row, since a voter must hold its ancestors anyway, and that needs a new short form.

## Clerks that give nothing

This is [208.1](bugs/208.1-false-clerks-give-no-batches.md). Four false clerks of 13 name the batches of 30 members, and give none. One honest clerk has each. The clerks are up to 300 ms of round trip apart, and each row is one run of 40 s.

| Build | Worst lag | Usual lag |
|---|---:|---:|
| If the false clerks answer | 0.75 s | 0.5 s |
| Before | 12.1 s | 3 to 11 s |
| Short names are fetched by the last failure too | 5.0 s | 1 to 4 s |
| Debts in place of the last failure | 5.0 s | 1 to 4 s |
| That, and a debtor's report keeps nobody from being asked | 3.5 s | 1 to 3 s |
| That, and the third try goes to all who named the batch | 2.5 s | 1.0 s |
| All, with the holders of an ancestor that few have named, on three seeds | 1.5 to 1.9 s | 1.0 s |

The last row's lags rose to 2.4 s once a false proposal could no longer frame an honest holder. I expected the debts to end the spikes, and by themselves they did nothing. A trace showed the last cause, which is in the last row. With ten false clerks of 31 the tape is 3.5 s behind while the others find them out, and 1.2 to 1.5 s after that.

## More than a link carries

This is [203.1](bugs/203.1-copies-to-a-third-stop-the-tape.md). A member gives a third of the clerks megabytes a second in time, and the other nodes never get them. To make only that member wait, something must leave its rows out.

| Who leaves them out | Why not |
|---|---|
| A desk, above so many bytes of one publisher | It cannot know who else has them, so it would displace an honest publisher that every clerk hears. |
| The same, once other clerks fetch them and the tape is behind | False clerks can bring both about. So does the end of an outage. |
| The same, once final bundles show that a third lacked them | Ten false clerks and one slow one make every row look so. A threshold above any honest flow lets five members pass. |
| A leader, by its choice of reports | It needs spare reports, and one small batch that only those name makes it keep them. The next block that does have the chain has its whole backlog. |
| The block's rule, by a budget of bytes | It needs a new wire, and a false leader could make any row look scarce by its choice of reports. |

Each trades a stall for a displaced order, which is worse. So no row is left out, and the clerks fetch as fast as their links allow. These are the worst lags while one member sends for 8 s. Each is one run.

| Clerks, and the longest round trip | MB/s | Before | Asking by bytes, and 2 MB a proposal | That at 9 MB/s a link, with no ancestor asked for twice |
|---|---:|---:|---:|---:|
| 4, 2 ms | 3 | 0.3 s | 0.06 s | |
| 4, 2 ms | 6 | 6.8 s | 0.11 s | |
| 4, 2 ms | 12 | 26 s and rising | 25 s and rising | 0.06 s |
| 4, 2 ms | 16 | | | 0.11 s |
| 4, 2 ms | 30 | | | 7.6 s, and prompt 8 s after the member stops |
| 10, 2 ms | 16 | | 10 s | 0.06 s |
| 4, 150 ms | 16 | | | 2.9 s |
| 7, 300 ms | 16 | | | 7.3 s |

The faster link alone brought the third row to 0.16 s. Among far clerks a leader that lacks the batches gets one proposal's 2 MB in each round trip, which is the limit there.

**What it costs.** One clerk can make another read twice as many bytes a second. A leader counts each bundle's votes once more, but only when it has over two to propose.
