# 49.8: Two simulated seeds break Proof and Retention (open, no test in CI)

[The tape's long record](../tape-record.md), by a model, found them at 388d33c0, with witnesses. Their grade is Promise, and they are closed with no cause known. A seed replays only on that commit.

| `evencast check sim --seeds 1` | Breach |
|---|---|
| `--seed 4900085` | A node withdraws one of its own orders from its subscriber with no proof, after it has lost its disk. |
| `--seed 4911002 --rosters --gaps --damage --rounds 3` | A subscriber gets a gap over a recent order. |

The votes on gaps and on openings have since been deleted. At 1f16ad6d, 200 seeds with the first line's options and 100 with the second's kept every promise, from 5500000 and 5510000. Each breach had shown once in 1,540 seeds, so that is weak evidence.
