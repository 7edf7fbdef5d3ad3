# Naming rows by what every clerk holds

## The problem

A report had a row of 42 bytes for each batch, and a proposal an entry of 51. So a leader carried batches times clerks in hashes. These figures are simulated, for 31 clerks among 4,000 publishers at an even 20,000 orders/s, at b03e568d:

| `sim tape --flow even --real-signatures` | A leader's MB/s, in and out | Pace |
|---|---|---|
| Calm | 35, 37 | 100% |
| `--charge 2` | 40, 42 | 12% |
| `--scenario withheld` | 43, 66 | 99% |

## The roofline

A slot has 1,000 batches among 4,000 publishers, and the receiver holds nearly all of them. Saying which publishers they are of takes about 3.6 bits a batch, so a report needs 450 bytes and its signature. A proposal needs the same list once, and the signatures of 21 to 31 reports, which makes 2.0 to 2.7 KB. With 30 peers and 20 slots a second, a leader must take in 0.35 MB/s and send 1.2 to 1.6, beside its votes.

## The design

Signatures still cover whole rows, so no rule, block or file changes. Only the messages do. The receiver rebuilds the rows from an index of the batches that it has seen, and the signature or the ballot shows whether it has done so rightly.

| A row is named by | Bits | When |
|---|---|---|
| Its publisher alone | About 4 | It is that publisher's next batch with an instant in the report's slot |
| Its publisher, and 16 salted bits of its hash | About 20 | It is late, or its publisher's batches have been misread before |
| All of it | 340 | The sender has no reason to think that others hold it |

A receiver that lacks a batch needs that batch in any case, to vote. So it asks the nearest clerk that has named it for the batch itself, and loses no round trip to the short form. If that fails, or the rebuilt message is wrong, it sends the sender 16 bits for each row, and gets back just the rows that differ.

**Options that lost on paper.**

| Option | Why not |
|---|---|
| Ask for the whole message on a miss, and send that publisher's rows whole for a minute, as the study's trial did | One false clerk can name every publisher, and so force the long form on all |
| Name a late row by its slot and its place there | A publisher chooses its instants, so it could keep one old slot alive for ever, and clerks would count differently |
| Name it by the low bits of its end | A publisher chooses those too, by its openings. Nobody can aim at a salted print |
| Let the engine agree on the short form | Its files would shrink, but a clerk that had missed a proposal could then not learn its blocks without every batch |

## What it gained

All figures are simulated, by `evencast sim tape --flow even`, from single runs of 4 to 12 s. A leader's figure is the most of any clerk in any second, with its votes.

| Rows | A leader's MB/s, in and out | Final at p50 and p99, ms |
|---|---|---|
| Whole, at b03e568d | 35, 37 | 481, 603 |
| Four bytes each, as in the study | 3.2, 4.7 | 500, 719 |
| By publisher alone | 0.9, 2.3 | 497, 552 |
| The same through a burst of 100,000 orders/s, on links of 100 Mbit/s | 1.3, 2.8 | 496, 630 |
| The same with 15% withholding, before the clerks rested | 10.2, 11.3 | 516, 704 |

The tape had caught up 0.5 s after that burst. The four-byte rows are prints, padded to that size. They are in the commit "Trial: switch variants of the clerks' messages and pace by the environment", under `TRIAL=printed,four`. That commit also has two variants that were never run: proposals of two blocks, and fewer certificates passed on.

I did not trace the traffic with withholders. A clerk names each batch that it has fetched as late until that is final, which may be much of it.

**Colluders**, among seven clerks and 400 members at 4,000 orders/s, as in `testbed/clerks/tests/clerks/traffic.rs`. This was before slots had tables of their own.

| | A leader sends, KB/s | Mean wait, ms |
|---|---|---|
| Wire 4 | 1,490 | 217 |
| Calm | 182 | 216 |
| 15% withhold | 346 | 257 |
| 15% date every other batch back | 258 | 221 |
| Two clerks name batches that only they have | 186 | 245 |

A leader leaves out a report with many rows that few others name, if its quorum can spare it. Colluders that give each batch to a few honest clerks, spread evenly, can still make their own rows go whole in proposals. The signatures cover those rows, so I see no way round that.

## Wrong guesses

- **Finding a slot's batches by a search of each publisher's own.** Misdated batches broke the search, and the mean wait above was 602 ms. It also waited for memory at every row, and took 15% of a whole run. With `--charge 2` on a very busy machine the pace was still 13%. A table for each slot, with publishers read ahead, took that to 50% on a machine that was still busy. The two were not measured apart.
- **That the pages and the ramp could stay as they were.** They were most of the wait after a lost quorum. Among 400 members at 1,000 orders/s, the tape caught up in 2.0 to 2.8 s on wire 4, 2.0 to 3.7 s on wire 5, and 1.2 to 1.4 s with both 14 times as large. Wire 5 now has them four times as large, since a starved leader still needs the ramp, and wire 4 needs both.
