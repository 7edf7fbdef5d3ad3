# 194.2: Openings that never attach make each of a member's batches dear for every clerk (open, no test in CI)

A model found it by reading, and showed it on unchanged daemons with [false members](../checking-the-clerks-fixes.md). 8faa7a69 has part of it, and the fix of [180.1](180.1-one-offer-stops-the-tape.md) adds to it.

**How it showed.** A member offered the clerks 2,500 openings that can never attach, once. It then published 460 batches a second, and offered beside each an opening that loses. Nobody was barred. The controls left out the 2,500.

| Build | False members | Share of a core for a clerk's thread | In the control |
|---|---:|---:|---:|
| After the fix | 1 | 19 to 20% | 10% |
| 8faa7a69 | 1 | 14% | 7% |
| After the fix | 3 | 25 to 39% | 15% |
| 8faa7a69 | 3 | 32% | not run |

With three, and fairly quiet cores, an honest order's median confirmation took 0.6, 1.7 and 4.2 s, against 0.11 and 0.17 s in the controls and 0.12 s in one run of 8faa7a69. In three later runs the clerks got under a fifth of a core, and both builds took 3 s or more, so those say nothing. The cost is therefore better shown than the delay. The three were of eight members, but a clerk pays the same in a venue of twenty.

**Cause, by reading.** `Pending::set_head` (crates/tape/src/desk/pending.rs) runs for each entry of a block, and looks up every opening that is held. If one has lost, `disown` now also walks all that is held after it. Each call resets `astray`, so the openings are never given up while the chain moves.

**Proposed fix.** Index the openings by their parents' ends, disown once for each block, and drop orphans after some seconds even if the chain moves.

**Test.** `tests/open_bugs/breaker3_finds/standing_openings_slow_the_tape.py`. It needs quiet cores.
