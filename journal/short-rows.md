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
