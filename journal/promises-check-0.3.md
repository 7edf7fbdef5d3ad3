# The check of promises for 0.3.0

This check was made three times, each time by a model that wrote none of the code. It lists what the documents promise under faults, holds records of real
daemons against each promise, and reviews the tests that were changed. This entry gives the third check, of **d0ac87b**, and [the earlier ones](#the-earlier-checks) in short.

## What was found

No run lost a confirmed order, or doubled, altered, invented or misnumbered any order. No peer held an order that its publisher had lost with its disk intact. Four other things were found.

1. **CatchUp was broken on few cores.** A node that had been away for 30 s took 15.8 s on two cores, where 10 s are promised. To trace that, the same seed was run twice more. It took 11.5 s on four cores, and
   a build from before the changes reviewed here took 17.2 s on two. So it is not new, and more cores help. Seven daemons, the hub and the clients shared those cores, beside a full CI run, and on two the node kept saying `cut_off` even before it was killed.
   [Earlier builds](checking.md) took 3.6 s on eight cores. **This check did not see the promise kept**, and its stated conditions say nothing of spare cores.
2. **`evencast publish` could reorder two lines and exit with 0.** A line was in flight when the node died. Its retry was refused, the next line was taken, and the retry was then sent again. This was found by reading, shown on a stand-in node,
   and mended in d0ac87b: that line now ends as unknown. By its outcomes, real daemons then met the case once in 92 kills. **One case is left**, shown only on the stand-in. A line that was accepted and then lost with the node's disk can be published again after a later one.
3. **Nodes still say `degraded` after the faults.** In the four runs of drawn faults, 57 of 67 subscribers were last told so. The hosts were starved on purpose, so it may have been true. Recovery allows it, and no check shows that every node turns `fair` again.
4. **Some tests are [still weaker](#still-weaker)** than they were, or than their target.

## How the records were judged

Each saved record was judged twice. `evencast check` is the first judge. The second is a new Python script of about 80 lines, which is not kept in the repository. It was written from [the guarantees](../docs/guarantees.md),
and shares no code with the first. Both read the same record, so a fault in the recorder would fool both.

| Promise | What is verified | Judges |
|---|---|---|
| Confirmed | Every subscriber has each confirmed order, or a gap over it, and none is withdrawn. | Both |
| Accepted, Agreement | The same for other orders. A lost disk or a removal excuses only those of the 45 s before it. | Both |
| Refused, Once, Unaltered, Numbers, Retry | All of each. Bytes are compared by 64 bits of a hash. | Both |
| InSequence | Each step of each stream. The second judge allows any jump just after an `abandoned` or `gap` event. | Both |
| Retention | No gap covers a young confirmed order. | Both |
| Innocence | Nobody is told of an equivocation, or of a fork by a node that has never lost a disk. | Both |
| Recovery | Each node's last health shows no fault but `degraded`. The second judge wants that from 5 s after the last order, with no further wait. | Both |
| NewHolder, Proof, CutOff, CatchUp, NeverEarly, Surveying | As [the checker](../testbed/README.md#the-checker) defines them. | The first |

A record from a trial on a slightly earlier build was spoilt in seven ways, and both judges caught all seven. A delivery was dropped, doubled or altered, two were swapped, a confirmed order was withdrawn,
a number was given a second meaning, and a node that had kept its disk forked.

My own scripts raised three false alarms, and each was traced in its record.

- In the trial, the second judge did not know that a library skips an abandoned order when it comes again. It was corrected before the runs below.
- In Everything, it found three accepted orders that nobody was shown. They were submitted within 0.4 s before their node lost its disk, and carry that disk's numbers. The recorder had noted their acceptance only with their outcome, 30 s later.
- In Publish, the script stopped seven late readers after 6 s, when they had read 88% of the log. What they had read agreed with the seven live subscribers, which had everything.

## The runs

All are real daemons of d0ac87b, on an AMD EPYC machine that was running CI too. Each was run once, but for Absence. A run of 30 minutes is part of [the figures](../docs/figures.md#promises-under-faults), and this check did not see it.

A node that is behind now [books a burst ahead of its sync](capacity.md), which the simulator does not play. A kill alone cannot test that, since what was written survives in the page cache. So two runs had a preloaded **lag**.
It made the core thread doze for 12 to 20 ms before it read, and the log's thread for 10 to 150 ms *before it wrote*, so that a kill lost the commit in progress. In a separate venue with that lag, a debugger saw the log's thread release 199 of 200 bursts.

| Run | Cores | Options of `evencast check` |
|---|---|---|
| Lagging | 2, with the lag | `lab --minutes 8 --nodes 10 --rate 400 --rosters --signers --rolling --vouch all --seed 9101` |
| Everything | 2 | `lab --minutes 6 --nodes 10 --rate 300 --rosters --signers --posts 3 --retention-mib 1 --clients rust,python,websocket --vouch all --seed 9102` |
| Relays | 1 | `lab --minutes 3 --nodes 13 --rate 1500 --relays --vouch all --seed 9103` |
| Stalling | 1, and `fsync` stalls for up to 1 s in every 3 | `lab --minutes 3 --nodes 10 --rate 1500 --vouch all --seed 9104` |
| Absence | 2 | `absence --rate 20000 --vouch all --seed 9105` |
| Reroute | 2 | `reroute --seed 9106` |

| Run | Confirmed | Deliveries | Lost disks | Changes of roster | Forks; gaps | Slowest CutOff | Breaches |
|---|---|---|---|---|---|---|---|
| Lagging | 132,176 | 1,577,344 | 125 | 79 | 12; 0 | 881 ms | None |
| Everything | 88,719 | 2,821,971 | 52 | 37 | 0; 4 | 890 ms | None |
| Relays | 97,528 | 1,539,421 | 24 | 0 | 23; 0 | 130 ms | None |
| Stalling | 159,422 | 1,917,963 | 25 | 0 | 0; 0 | 801 ms | None |
| Absence | 942,924 | 1,885,848 | 0 | 0 | 0; 0 | | **CatchUp** |
| Reroute | 37,088 | 333,792 | 1 | 0 | 0; 0 | | None |

In Reroute one copy was 4.2 ms early. The judge allows 5 ms for a busy machine, against routes that shorten by 20 ms. That was not traced.

**Publish** was a run of its own, of four minutes on one core with the lag. Four `evencast publish` commands sent numbered lines into a venue of seven, through 92 kills, 29 pauses and 25 partitions. Every disk was kept, so any `fork` or `abandoned`
would have been a breach, and there was none. The commands waited 371 times. Of their lines 957,984 were confirmed, 2,800 refused and 2 unknown. Each of seven subscribers had exactly the confirmed lines, once, in turn and under the confirmed numbers.

The run of 30 minutes was made afterwards, on 0084476, and only the first judge saw it. It had no breach in 13,864,815 deliveries, through 284 lost disks and 175 changes of roster. Absence was run again on ten cores, and caught up in 5.4 s,
so the promise now names spare cores. The test of descriptors fails again if `status` is ever mute. The model that made this check saw none of those three.

## What was not checked

The documents and the design also promise the following, and no record here bears on it. The project's own tests cover most of it, nearly all in virtual time.

- **Dishonest members.** Every node in these runs was honest.
- **Rosters under attack**: rival rosters, replaced signers and an unsigned founding. Evidence and `verify` were not checked either.
- **Fairness under faults.** The records do not show head starts, or whether `fair` was true. By reading, a burst that waits for its sync moves whole, and so stays fair.
- **Overload**: the recovery within 5 s, the age of orders at twice the capacity, and the fairness of refusals.
- **Size.** No venue had over 13 nodes, so every member was a witness of every other.
- **Real power cuts.** The lag loses a commit that is not yet written, but not one that is written and not yet synced.
- **The upgrade from 0.2.0, stale orders, and the lag of `caught_up`.** Retention was hardly exercised, with four gaps.

## The tests that were changed

These verdicts come from reading the changes to tests, judges and measures between cc668a7 and d0ac87b. No test was run for this review. Of the scripts behind the figures, only the jobs and tables of attacks, overload, promises, real routers and the simulator's head start were read.

### The four that had to be restored

| Test | Verdict |
|---|---|
| The limit on probes under false alarms | Restored. It is 1.1 times. |
| The survey's wait after a route changes | Restored. It is 15 s. |
| `holes` | Restored. It names its forms, and replays them. |
| Every attack at once | Stricter than the test of 15 forms that it replaced. One venue plays every form of `all` **but the three of `hide-address`, which pay**, and now asserts gain and harm too. It holds harm to 500 us, where the target is 250. |

### Still weaker

These are the rows of the second check. A quotation is from the design or from the plan for this release.

| Test | Now |
|---|---|
| The rehearsal of open venues | Weaker, as ordered: "Probes cannot beat a routed prefix, so add no more rules against one", and "Delete the rules that served only against routed prefixes, where they make honest members late". That liar may gain its 15 ms on two networks. |
| Harm, in the tests of each form | Weaker, as ordered: "A queue really delays whoever shares its link, and no sender can undo that. Report those members' lateness apart from harm." That reading is generous, since under eight forms the sender itself holds those members back. |
| The gain once seen | Two of the three runs are back at 50 us. **One is simply weaker than its target**: `queue-behind-load` is allowed 125 us. It is new since 0.2.0, so no assertion was lost. The gain on one publisher's orders is still allowed 500 us, and the runs still last 7 s. |
| Moved addresses in a listed venue | A new test covers a move that is there from the start, after 200 s. A later move still has 600 s, where it first had 7 and 120 s. The design says to "trace to the member at a slow pace", but it names no such time. |
| Every form at once | Stricter than it was, and **simply weaker than its target**, as above. |
| The edge of `fair` for a post's clock | Restored. A unit test pins it to the microsecond. |
| The survey's flooded routers and dead anchor | Weaker, as ordered: "Unproven distance earns no credit." |
| Looks that false reports can draw | **Simply weaker.** It still allows 60 vain looks, where it first allowed 4. |

These became weaker since the second check.

| Test | How |
|---|---|
| Remote sites that are common | Weaker, as ordered by the same sentence on unproven distance. It takes 18 sites beside 36 others, where 14 were credited. A new test pins that 15 are late by their whole link. |
| The walk-through | **Simply weaker.** It asked once, after 20 s, whether both members had reported. It now trades until they have, and the cause of its failure was not traced. |
| The lab's tests of posts | **Simply weaker**, as a side effect. Any refusal used to fail a trade, and `publish` now waits a passing one out for up to 60 s. |
| Clients cannot take the last descriptors | **Simply weaker**, slightly. `status` may now fail while the test waits, and there are five tries for the refusal. |
| The figures | **Simply weaker.** Most simulated venues are half their former size or less, and [some tables are gone](figure-set.md#what-was-dropped). The captions say so. |

### As strict, or stricter

| Change | Verdict |
|---|---|
| The simulated capacity, from 128 to 160 orders/s | Stricter. Every load is a multiple of it, the limits are the same, and a test holds it to its definition. |
| Three unit tests of rations | As exact. They pin the new law, under which a ration begins later and grows more slowly. |
| `anchor`, `holes` and `each_form` | Stricter. Twelve floods are now held to gain and harm, and two allowances are gone. |
| `listed` | Stricter. Four forms that paid are now held to the targets, and colluders no longer report their friends. |
| The dense fleet's cap | As strict. Its first run is unchanged, and its control now has 35% colluding, with the same limits. |
| The rewritten audit's unit tests | As strict, after one mend. The thinnest leak had gone from 1 in 1,000 to 1 in 400, and 6718fb7 put it back. An address that goes to and fro is now tested in `listed`. |
| The end of the checker's record | About as strict, after one mend. It had ended at the first good instant, so flapping health passed. Since 11003b4, health that was bad must stay good for 5 s. It has 15 s more to clear, and Recovery names no time. No record here needed them. |
| A peer that its city starves | As strict. One test keeps the judge and the deliveries, and another holds the starved peer's own counters to the same limits. |
| The rehearsal, and the wires of real routers | Stricter. Cuts are new, and a venue with no cut has the same limits. The tests on real routers did not change. |
| The simulator's warm-up | Stricter. An address now goes to and fro during it too. |
| CI's priorities, and the labs' ports | No test or limit changed. |

## The earlier checks

**The second** was of f05a0a4. It judged a run of 30 minutes and four shorter ones, with 1.3 million confirmed orders, and found no breach. One run had 140 nodes, and so drawn witnesses. Those shared 8 cores, and still refused 44% of the orders
in the 10 s after the faults. It found that nodes say `degraded` long after the faults, and Recovery was reworded to allow that. `git show cc668a7:journal/promises-check-0.3.md` has all of it, with its review of tests.

**The first** was of f05ad98 and the commits before it, with a run of 30 minutes on 56d1be2. No run lost a confirmed order, or doubled, altered, invented or misplaced any. It found four other things.

| Finding | Now |
|---|---|
| CutOff took up to 1,853 ms, against 779 ms in 0.2.0, because the patience with a slow venue had no bound. | [One rule](cut-off.md) mended it, and it has held in every cut since. |
| `key_replaced` came again after each reconnection, 68 times for 2 replacements. | [Mended](announcing-holders.md). |
| A replay of 328,000 orders across many replaced keys kept the API thread busy for five minutes. | [Mended](announcing-holders.md). No check has timed it again. |
| A busy venue confirmed 53 to 56% of its orders under faults, against 61% in 0.2.0. | The second check saw 70% on another seed, which does not prove a gain. |

Two promises were tried by hand then. Seven daemons of 0.2.0 lost power together under 1,000 orders/s, came back as 004ec73, and lost power again. All 99,021 confirmed orders reached all 23 subscribers.
And when a node and then its Python subscriber were stopped for up to 2 s, all 796 orders that were over 100 ms old were flagged `late`.
