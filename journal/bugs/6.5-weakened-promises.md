# 6.5: promises were weakened, or limits added, after failing runs

**Found by** a reviewer of the project's records, a model, at 44c44f3, who listed 35 as W1 to W35. A model that wrote none of the code then read today's documents against that list. **Partly fixed.** A limit in the manual is no fix, so each one that stands is an open bug or a limit of the design.

## Restored
| Id | The promise | By |
|---|---|---|
| W1 | A new disk catches up, also under keys that have gone | [2.5](2.5-retired-keys.md) |
| W2, W3 | Numbers and Confirmed do not rest on clocks | [2.3](2.3-forgotten-word.md) |
| W13 | A node starts on a disk that is new and full | [1.12](1.12-bad-sector-or-full-disk.md) |

## Partly restored
| Id | Restored | What stands | Bug |
|---|---|---|---|
| W6 | An opening or a hole cannot keep a confirmed order from a late node | Equivocation can | [2.9](2.9-dishonest-publisher.md) |
| W9 | An accepted order keeps its number, an instant is the same everywhere, numbers survive an old disk, and `id_reused` is true. The checker had gone on judging all four | CutOff does not say "in either direction", and the checker plays no such cut. "Nothing is missing in silence" is not said, and is not so in one case | [7.3](7.3-joiners-never-get-a-leavers-orders.md) |
| W10 | Surveying has its caveat again | NeverEarly fails [after a queue that ends](6.4-loosened-tests.md#what-a-restored-case-found) | 5.2, [5.5](5.5-false-fair.md) |
| W11 | An order that stands again is shown again, and marked | It can be told `abandoned` first, after two lost disks | 3.2 |
| W16, W18, W22, W26, W27 | The threat model speaks of promises again, and most lies gain nothing in a listed venue | Moved addresses and new queues pay there, and more pays in an open venue. Colluders can make honest members late | 5.7, 5.10 |
| W19, W20 | Through posts, asymmetry costs a few milliseconds with no attack | A leg is credited at most 2.5 ms, and a longer one is late | 5.9 |
| W28 | Admission passes over a slow anchor | An open venue may credit one | 5.7 |
| W29 | An overloaded venue recovers | A flood of datagrams cannot be stopped | 2.16, 2.17 |
| W31 | A node that was away polls its peers for rosters | It needs a file if most of them have changed their keys or addresses | [4.11](4.11-frozen-roster.md) |
| W34 | The figures give `all` through posts whole, marked as not counting | The README quotes the run with no attack, and says so | 5.9 |

## Standing
| Id | What stands | Bug |
|---|---|---|
| W4 | CatchUp needs at most four nodes on one peer. Since 0.3.0 it also needs spare cores | 2.18 |
| W5 | A new key with a new disk needs a third of the witnesses to retain the closing | What is left of 2.5 |
| W7, W14 | An unconfirmed order of a leaver may reach only some. There is no proof after a change of key, or from a node that was down | The design: only confirmed orders are held widely enough, and an ended key proves nothing |
| W8 | Witnesses that have just joined count towards the false third | 7.3 |
| W12 | After a lost disk, Once needs a whole cursor and at most 16 starts | 3.1, 3.12 |
| W15 | A log can outgrow its limit, since it keeps 90 s | The design: Once needs them |
| W17 | A colluder is assumed to have no power over routers | 5.7 |
| W21 | A post's leg that shortens is early until it is timed | 5.9 |
| W23 | A node stops waiting for distances, and takes orders | 5.5 |
| W24, W25 | An unlisted member or an unvouched last link earns nothing | 5.8, 5.14 |
| W30 | Many venues on real routers are unfair, a cold start takes minutes, and one publisher's burst is refused | 5.8, 5.10, 5.13 |
| W32 | A run through posts counts at 25 ms of added delay, where it was 10 | 5.9 |
| W33 | Bursts are measured at 300 nodes, where it was 4,000 and then 1,000 | 2.16 |
| W35 | The `stale` scenario pauses before each change | 5.2 |
