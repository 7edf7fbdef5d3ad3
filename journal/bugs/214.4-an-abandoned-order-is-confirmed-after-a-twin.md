# 214.4: An abandoned order was confirmed, after a second process had used its node's key (open, no test in CI)

A random series showed it once, while a model [tested the fixes for clients](../testing-the-clients-fixes.md): `tests/cases/series.py` with `--seed 21402 --nodes 5`. A trader was told `confirmed` of two orders that are not on the tape. The manual forbids two processes with one key, but the series holds such a member to Confirmed.

**What the record has.** Node 3 had signed two versions 65 s earlier, and was not barred. The times are from the false answer.

| Seconds | What happened |
|---|---|
| -12.5 | Node 3 lost its log, and started again. |
| -9.8 | A second process started with its key and an empty disk, and a roster moved the member there. |
| -7.0 | The first process accepted the two orders, which only its own subscribers were shown. |
| -6.1 | The second process opened, which abandoned them. |
| -1.3 | The member had been moved back. The first process told its subscriber `abandoned`, and logged that another had published with its key. |
| -0.5 | Both were killed, and node 3 started again. It found bad checksums in at least 130 KB of its log, although the series had damaged nothing there. |
| -0.15 | Node 3 opened. |
| 0 | The library's retries were answered `confirmed`, with the abandoned numbers. |

**A possible cause, by reading.** If the records that abandoned the orders cannot be read, `Past::read_to` may remember their ids, and a retry then gets its old number. `Outcomes::read_log` calls an order with no expiry confirmed if the node's own log has it and its number is below the confirmed mark. It does not look at the tape. We do not know why the checksums were bad.

**A fix to try.** Confirm from the log only a batch that hashes link to the final head. Otherwise read the tape, or answer `unknown`.

**What did not show it.** In 41 scripted runs a node was restarted after such a second process, most often with damage at or around those records. Each retry was published anew, and was on the tape with the number that it was told. Those venues were idle, and their logs small. There is no test yet.
