# 160.1: After a lost quorum, clerks on narrow links catch up slowly (open, no test in CI)

**How it shows.** Run `evencast sim tape --flow even --scenario quorum-returns --link-mbit-s 100 --seconds 15 --seed 1601`. Five seconds after the quorum's return, the tape is still 4.8 s behind. With no limit on the links it is under 1 s behind after 2.75 s. With `--link-mbit-s 25 --rate 5000 --nodes 1000 --seconds 12`, it had gained nothing when the run ended 7 s after the return. No promise was broken.

**Cause.** A leader proposes the whole backlog at once, and sends each block to every clerk itself, at 2.3 to 4.3 KB a copy. At 25 Mbit/s that outlasts the others' timeouts, and each new leader begins again. At 100 Mbit/s the link explains about 1.7 s, and the rest has not been traced.

## State

Open. [Pacing the link did not help](../slow-clerks.md#after-a-lost-quorum). Next to try is a leader that proposes only once a quorum has acknowledged most of its last proposal. Two causes that hold on any link are fixed as [199.2](199.2-a-returning-quorum-is-held-up.md), and narrow links were not run again.

**CI has no test of it**, since it shows only among a thousand publishers or more. The commands above are its benchmark.
