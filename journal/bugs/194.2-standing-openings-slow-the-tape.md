# 194.2: Openings that never attach make each of a member's batches dear for every clerk

A model found it by reading, and showed it on unchanged daemons with [false members](../checking-the-clerks-fixes.md). 8faa7a69 has part of it, and the fix of [180.1](180.1-one-offer-stops-the-tape.md) adds to it.

**How it showed.** A member offered the clerks 2,500 openings that can never attach, once. It then published 460 batches a second, and offered beside each an opening that loses. Nobody was barred. The controls left out the 2,500.

| Build | False members | Share of a core for a clerk's thread | In the control |
|---|---:|---:|---:|
| After the fix | 1 | 19 to 20% | 10% |
| 8faa7a69 | 1 | 14% | 7% |
| After the fix | 3 | 25 to 39% | 15% |
| 8faa7a69 | 3 | 32% | not run |

With three, and fairly quiet cores, an honest order's median confirmation took 0.6, 1.7 and 4.2 s, against 0.11 and 0.17 s in the controls and 0.12 s in one run of 8faa7a69. In three later runs the clerks got under a fifth of a core, and both builds took 3 s or more, so those say nothing. The cost is therefore better shown than the delay. The three were of eight members, but a clerk pays the same in a venue of twenty.

**Cause, by reading.** `Pending::set_head` (crates/tape/src/desk/pending.rs) ran for each entry of a block, and looked up every opening that was held. If one had lost, `disown` also walked all that was held after it. Each call reset `astray`, so the openings were never given up while the chain moved.

**Fix.** A desk files each orphan, each opening and each descendant of one under its parent (crates/tape/src/desk/lineage.rs), so a step looks only at the batches that it changes. It refuses the offer of an opening that has already lost, which could otherwise have its descendants adopted and disowned with each block. Orphans still stay while their chain moves, in their publisher's own share.

The walk that this replaces gave up after 64 orphans that found no parent, so a publisher's strays could also keep its own true batches from being named.

With three false members, a clerk's thread of a debug build then took 22% of a core, and 24% in the control. The median confirmation took 0.09 s in both. That is one run of each.

**Test.** `a_batch_finds_its_parent_behind_any_number_of_orphans` fails without the fix.
