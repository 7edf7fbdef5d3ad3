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

## Promises that changed from 8dbe794 to a44a30d
A model that wrote none of these changes read them in docs/. In the first table, a fix has taken something away.

| The promise | What stands | Bug |
|---|---|---|
| Nothing can be added after a closing | With signers, a node asks earlier rosters if under half of the witnesses have run with the publisher, where it was under a third that had known it. Two false founders of three can then add an order with the ended key, once nearly all others have joined or lost their disks. **The guarantees give the rule, and not that cost** | [34.3](34.3-joiners-that-restart-never-ask-for-the-rest.md) |
| A node starts in spite of a bad sector | It refuses to, until its operator acts, if the sector lies where its own unconfirmed orders may. It used to start without them | [1.14](1.14-start-passes-over-unread-orders.md) |
| The race of ports puts a peer on the quickest branch | A host that picks its uplink by port ignores the winner, so that peer is late and the node is `degraded` | [35.2](35.2-own-port-is-late-under-fair.md) |
| A publisher's own subscribers read when its peers do | They also wait for a queue in its uplink. The manual does not say that one which points inward makes them late | [35.5](35.5-inward-queue-stamps-own-orders-late.md) |
| A connection that has sent no terms outlives a step back of the node's clock | It is closed if it sends its first within a minute | [20.3](20.3-small-step-back-extends-timeouts.md) |

In the second, the manual has gained a condition for what the product already did.

| The promise | The new condition | Bug |
|---|---|---|
| Only what is past retention is a `gap` | Orders under an ended key are one too, unless a third of the witnesses hold them, or one holds them with the next key's first batch. The section on giving up does not say that the holder of a useless piece now counts as a vote | [28.8](28.8-piece-before-a-holders-gap-is-never-proven.md), [28.4](28.4-ended-keys-piece-and-one-peer-down-stall-a-new-disk.md) |
| A tenant of a border router gains nothing | It gains if it has no blind address, or if only one of the two sites is listed. No fix was tried | [31.9](31.9-border-tenant-is-not-found.md) |
| A rise counts when it has been seen twice | It takes forty samples where a branch could explain it | [31.4](31.4-rise-after-a-detour.md), [35.6](35.6-rise-after-flaps-with-no-anchor.md) |
| A way that comes back gets its anchors back | It does so only after a cut | [31.6](31.6-way-that-comes-back-keeps-anchor-left.md) |
| A queue in the sender's uplink is seen | It is not while no router answers the checks. Part of it is missed while the anchor is silent, if the last link is zero or not stated | [31.7](31.7-silent-check-lets-a-queue-pay.md), [35.7](35.7-far-anchor-that-dies-hides-a-queue.md) |
| The peers of a `fair` node read together | Bursts in its uplink put a credit off by half a burst, and for longer in a venue of over 256 | [25.3](25.3-restart-under-a-bursty-queue.md) |
| A file gets each order once | A cut line stays if something else has written behind it, and its order comes again | [27.2](27.2-lock-leaves-a-cut-line-joined.md) |
| Damage is mended from any peer that has the batch | Just before a gap that the file `gaps` lacks, over a third of the peers must give it | [13.7](13.7-damage-just-before-a-gap-is-never-mended.md) |
| A post follows the signed rosters | It must be handed the founding that first names signers | [30.7](30.7-post-never-hears-of-the-founding.md) |
| A member that was removed can be admitted again | It needs a new key | [30.5](30.5-old-request-admits-a-removed-member.md) |

docs/client-api.md still says that a node takes no order after its timeout, although [a slew](20.3-small-step-back-extends-timeouts.md) extends one.
