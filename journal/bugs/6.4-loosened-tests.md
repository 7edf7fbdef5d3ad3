# 6.4: tests skip the cases that fail, or had their limits loosened

**Found by** a reviewer of the project's records, a model, at 44c44f3, who listed thirty as E21 to E50. A model that wrote none of the code then read today's tests against that list. It ran none of the tests of attacks or real routers. **Mostly open.**

[An earlier entry](../strict-tests.md) has what 0.3.0 restored, and what the stricter limits found. Most of what stands is there because a lie still pays, so only a fix of that bug can restore it.

## Restored
| Id | Now |
|---|---|
| E32 | False alarms may add a tenth to the probes, as at first |

## Partly restored
| Id | Restored | What stands | Bug |
|---|---|---|---|
| E21 | Four of the twelve skipped tricks are tested, and a listed venue is tested under every form but `hide-address` | An open venue skips 25 tricks, of which 17 are new | 5.7 |
| E23 | The twelve floods are held to gain and harm | Floods that let nothing through are held only to crediting nobody too much | 5.10 |
| E24, E25 | `hide-shortening` is held to the targets once it is seen | The gain until then has no limit. Power over routers is left out of an open venue's tests | 5.1, 5.7 |
| E27 | Three forms run on `routed` | The rest run on 40 `clean` nodes, with one seed and no stalls | 5.7 |
| E28 | The tests of each form hold the best pair to 500 us, once seen | `holds` ignores it | 5.7 |
| E30 | One listed venue plays every form but `hide-address` at once | Its harm may be 500 us, against a target of 250. No test has 4,000 nodes | 5.7 |
| E34 | Two tests of posts run on `routed` | Head starts are held at p50 and p90, and one test lifts the cap | 5.9 |
| E36 | The rehearsal plays most of CI's networks with 60 dice each | CI still plays seven chosen networks | 5.8, 5.14 |
| E37 | [A new test](6.2-blind-tests.md) fails if a sender does not hold its copies | CI still passes `--busy` | None |
| E39 | A flood no longer excuses a listed member's lateness | A silent router does | 5.8 |
| E41 | Lateness and no start fail a listed venue | They pass in an open one, and so does any load of probes | 5.12, 5.14 |
| E44 | Queues of 1.5 to 10 s are played again, [and fail](#what-a-restored-case-found) | The limit is still on the spread at p99, and not on each copy | 5.2 |
| E49 | tests/record fails disks and cuts their power, by a shim | The lab is as kind as it was | None |

## Standing
| Id | What | Bug |
|---|---|---|
| E22, E26 | Tests that pass while a lie pays have no upper bound, but for one. They are not marked as expected failures | 5.7, 5.9, 5.13 |
| E29 | A barred colluder may gain, if it stays 1 ms behind | None, since it reads nothing early |
| E31 | Three venues are still missing from `closed_holes_stay_closed` | Not known |
| E33 | Some defences are shown to matter only with others off | None |
| E35 | No test has nine tenths of a city withholding | 5.10 |
| E38, E40 | The judge of real routers takes a pair's tenth percentile, skips a pair with no read, and forgives an unvouched last link | 5.8 |
| E42, E45 | The limit of 100 probes a second is held only on `clean`. The test of seven cities ignores the load that its name speaks of | 5.12 |
| E43 | A credit may be 10 ms too high, and two routed blocks are expected to fool the survey | 5.7 |
| E46 | The simulator's head start is held at p90 | 5.13 |
| E47 | The fuzzer's replay may lapse after a far checkpoint | None |
| E48 | The measures forgive the latest 1% of peers, and a joiner's first 180 s | 5.5 |
| E50 | A subscriber's recorded times are kept from falling | None, since the judge goes by the order of events |

## What a restored case found
A publisher restarts while its uplink holds an outward queue of 30 ms, and the queue then ends. The test had it last 0.5 s, since 1.5 s was known to fail. It still does, and so do 3 and 10 s. In a simulated open venue of 40, most copies then land
30 ms early while at least one peer's is on time, for under 2.5 s. The cause is probably the sender's margin for the queue, and was not traced. `a_queue_that_outlasts_the_start_makes_no_copy_early` is expected to fail.

## Tests that changed since 0.3.0's commit
| Test | Verdict |
|---|---|
| `the_venue_takes_its_capacity_and_little_more` | **Weaker.** One seed had to hold, and now 9 of 25 must. The product is no worse: of 100 simulated seeds, 62 held before the change and 61 after, so the old seed held by luck. The other 16 could do anything, so the age is now held on every seed, and the refusals of all 25 together to 2% at the capacity and 5% past it. The 1% on every run is not restored |
| `the_surveys_of_seven_cities_fit_the_limits_of_their_core` | It runs without a defence, but its twin keeps the defence and fails on any miss but `steep` lateness. Together, over eight dice, they are stricter in all but that lateness, which is [5.14](5.14-steep-members.md). It is now judged 4 s after `fair`, and not at once. Judged at once, it passed too |
| The fuzzer of the log | **Weaker.** Any unreadable record ends its replay, and passes |
| `nothing_is_sent_to_another_node_at_the_same_address` | **Weaker**, slightly. It no longer sees the order that is in doubt end as unknown |
| The Python client's `take` | It passed over every repeat. It now does so only where a disk is lost |
| The test of a signature's table | As strict about the arithmetic. It no longer goes through the shared memo, which every other test of signatures does |
| The store's tests of damage and format, the cursors' tests, the test of a dropped member, the member that lacks a roster, the key's mode, and the holes that are listed | As strict, or stricter |
