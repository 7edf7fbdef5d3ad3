# 6.4: tests skip the cases that fail, or had their limits loosened (open)

**Found by** a reviewer of the project's records, a model, at 44c44f3, who listed thirty as E21 to E50. A model that wrote none of the code then read today's tests against that list. It ran none of the tests of attacks or real routers. **Mostly open.**

[An earlier entry](../strict-tests.md) has what 0.3.0 restored, and what the stricter limits found. Most of what stands is there because a lie still pays, so only a fix of that bug can restore it.

[A later entry](../steady-ci.md#the-tests-that-64-calls-weaker) says what became of the tests that are called weaker below. CI no longer passes `--busy` (E37).

## Restored
| Id | Now |
|---|---|
| E38, in part | A pair with no read is a fault in every trial of real routers. It was one already, but not in a trial in which some member had no start |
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
| E38, E40 | The judge of real routers takes a pair's tenth percentile, and forgives an unvouched last link | 5.8 |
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
| `the_venue_takes_its_capacity_and_little_more` | **Weaker.** One seed had to hold, and now 9 of 25 must. The product is no worse: of 100 simulated seeds, 62 held before the change and 61 after, so the old seed held by luck. The other 16 could do anything, so the age is now held on every seed, and the refusals of all 25 together to 2% at the capacity and 5% past it. The limits on every run are now held by `the_venue_takes_its_capacity_on_every_run`, which is expected to fail. Of 25 simulated seeds, 11 refused 1% or more at the capacity of 160 orders/s, and the worst 3.6%. One still did at 150 and at 140, and none at 130, so no one rate is the edge of every seed |
| `the_surveys_of_seven_cities_fit_the_limits_of_their_core` | It runs without a defence, but its twin keeps the defence and fails on any miss but `steep` lateness. Together, over eight dice, they are stricter in all but that lateness, which is [5.14](5.14-steep-members.md). It is now judged 4 s after `fair`, and not at once. Judged at once, it passed too |
| The fuzzer of the log | Any unreadable record ended its replay, and passed. **Restored**, as the next table says |
| `nothing_is_sent_to_another_node_at_the_same_address` | It no longer saw the order that is in doubt end as unknown. **Restored** by `an_order_in_doubt_ends_as_unknown_if_another_node_takes_the_address` |
| The Python client's `take` | It passed over every repeat. It now does so only where a disk is lost |
| The test of a signature's table | As strict about the arithmetic. It no longer goes through the shared memo, which every other test of signatures does |
| The store's tests of damage and format, the cursors' tests, the test of a dropped member, the member that lacks a roster, the key's mode, and the holes that are listed | As strict, or stricter |

## Tests that changed from 66cc63e to e453668
A model that wrote none of these changes read them.

| Test | Verdict |
|---|---|
| Two of Python's tests of `evencast publish` | **They follow a change of behaviour.** Their piped input now ends its last line, since the command refuses a last line with no end ([3.6](3.6-exit-1-for-a-published-order.md)). A new test holds that refusal. A program that pipes in such a line worked on 0.2.0, and now fails |
| `a_spaced_order_is_not_taken_on_while_a_backlog_is_leaving` | As strict. The wait has moved from `submit` to its caller, and an order's timeout is now held too |
| The tests of a stepped clock, in both libraries | Stricter. The step must be followed after one question, where it had two minutes |
| `what_lay_in_the_socket_is_not_fresh` | Deleted with its mechanism. The tests of a backlog and of a slow link hold the promise |
| The test of a node that may lack rosters | Stricter. It now plays three starts, in one of which the node must not wait |
| `a_publisher_whose_opening_is_refused_stops_taking_orders_and_goes_back_at_its_next_start` | As strict. Its publisher is now cut off, since it no longer opens while it hears others, and a new test holds that |
| `the_signers_enact_only_a_rotation_that_the_member_has_asked_for` | As strict, of a new rule for venues of 0.2.0. The old rule still holds in a signed founding, where the fixtures of evidence test it |
| The store's tests of a lost or damaged checkpoint | As strict. They delete the new spare, so they reach the same code, and a new test damages each copy in turn |
| The store's model, and the core's stand-in for it | As strict. They follow the log in keeping a rewind and in leaving out strays |
| The two expected failures of 2.9 and 4.1 | Stricter, since they now must pass. The rest of 4.1 has a new expected failure |
| The script of 5.4 | It shapes the host's own link as before, or a later one |
| The script of 7.6 | Its slow nodes take 240 ms a read, where they took 60. It shows only what is still open, and a new test of the throttle holds the rest |
| The script of 2.18 | **Weaker.** It had real daemons and 30 s of absence. Two tests in virtual time replace it, with 8 and 16 s. The case of 30 s is an expected failure that runs only if it is asked for, since it takes gigabytes |
| The test of published signatures | As strict. It builds a table of its own, and still goes through `verify` |
| The fuzzer of the log | Stricter. It gives up each damaged place and reads on, and fails if it makes no progress |
| The tests of jumps, of a refused opening, of a leaver's orders, and of a command's roster | Stricter. Each keeps its case, and most add others. The expected failure of 3.9 now must pass |
| The test of `venue export`, the rehearsal's dice, and the fuzzer of connections | As strict |

Another model that wrote none of them then read the later changes, and those that the first reader had made. No test of working behaviour had become an expected failure.

| Test | Verdict |
|---|---|
| The judge of real routers | It had stopped faulting an honest member that started and then refused orders. That is restored |
| The subscriber of a removed node (E1) | It was weaker, since its new node made up for any stall at the old one. **Restored:** the old node owes all but the last 45 s again, as `a_stall_at_a_node_that_is_removed_later` shows. Its move still exempts it from the check that every steady subscriber hears of a fork |
| The test of 14.2 | It ran only on a log written by hand. **Restored:** `the_proof_is_logged_while_an_opening_is_still_contested` sees the real core log the proof |
| The survey's `is_done` | **Weaker**, slightly. It also takes a peer whose way has parted from its beacon's |

## Tests that changed from 389702c to 4dbce81
A model that wrote none of these changes read them, and built nothing. Three of its remarks were then worked in.

- The lab's test of a borrower wants `Lends` again. It passed 20 runs of 20 at a load of about 50.
- The judge of real routers holds a liar next door to the margin that its honest neighbours bear.
- The expected failure for a flood was deleted, since a passing test had held that case. The behaviour is still lost: it is [the price of fixing 18.5](../shown-ways.md), in which a member's own host gained 55 ms.

| Test | Verdict |
|---|---|
| The survey's `routers_that_run_out_of_errors_take_no_credit_away` | **It is weaker.** Four of its nine cases remain. The other five now assert that a flood takes an honest member's credit from 60 ms to 0 or 1 ms, which is the price of the fix of 18.4 and 18.5. One of the five is also an expected failure under 5.10, although it passed at 389702c, and that goes against the rule on expected failures. The README states the cost. |
| The judge of real routers | **It is slightly weaker.** It first excused a neighbour by the `held_back_us` that the daemon claimed, so with `--busy` a daemon that held neighbours back and reported nothing would have passed. Since 2096b3e it measures that time, and the claim excuses nothing. But it measures each neighbour apart, so a liar next door that escapes a margin which honest neighbours bear no longer shows a gain. It is stricter with far members, who may no longer read early by the margin. |
| The same judge on a busy machine | **It may fail at random.** With `--busy`, a neighbour's lateness is no longer capped at its plan. A listed venue fails if even the quickest copy to one neighbour is 500 us further behind than the far members' are. The reader did not run it. |
| The lab's `a_borrower_names_the_lenders_that_withhold_and_loses_no_order` | **It is weaker.** It takes `Late` for `Lends` in the two honest lenders, so daemons that called them late for good would pass, and that lateness alone can meet its check of `degraded`. It names the three that withhold as strictly as before. The core's own test still wants the exact states, in virtual time. |
| The simulator's `restarted_after_a_shortening` | **Its set-up is weaker.** With forty members and two of its four links, it accepts nodes that are `degraded` for late peers, even where the roster vouches for every site. Its limits on early copies, refusals and spread are unchanged. |
| The test of a slow greeting, in both libraries | **It is weaker by design.** After a slow greeting on one host, an order was `on_time` at once. It is now `late` until a quicker answer comes, which the fix of 20.2 needs. The test is stricter about a far link. |
| Five tests of a parted way in the survey | **They are weaker by design.** They expect a credit of 1 ms where they expected 5 ms, so they accept a member that is 4 ms later. They are still exact, and they allow less gain. |
| The scripts of 21.6 and 21.11 | **Their successors are weaker for an ordinary user.** The tests of ownership in crates/config/tests/owners.rs pass without checking anything unless they run as root. |
| The simulator's warm-up | It is as strict again. It had counted a node that was `degraded` for late peers in `all_fair_s`, which three test files and the checker's campaign rely on. Since 2096b3e such a node ends the wait, but it is not counted as fair. |
| The lab's tests of relays | They are as strict again. A share of a quarter had no floor, so one relayed batch of three would have passed. They now want over 40 relayed batches, or at most 14 direct ones. A batch holds at most eight of these orders, so either proves that over 40 were relayed. |
| The store's `damage_anywhere_gives_no_wrong_record_and_no_silent_hole` | It is as strict again. Its first replacement took a rewound chain's end from the log under test. That end now comes from the replayed fork, and every other chain has the old checks. |
| The store's model, and the core's `MemoryStore` | They are stricter. A fork now withdraws batches at once, so no read may return them. The stand-in for the core offers the last batch that peers have inside a hole, as the `Store` trait says. |
| The store's tests of formats and retention | They are stricter, since they keep every assertion and check the new fields too. |
| The checker's judge | It is stricter. It adds a check that a removed node had not stalled, with a planted fault that shows it, and it drops no check. |
| tests/attacks | No existing test changed. It has two new expected failures, under 5.7 and 5.9, and neither replaces a passing test. |
| `a_queue_that_outlasts_the_start_makes_no_copy_early` | It is unchanged from 389702c, where it was expected to fail. It passed for as long as a fix of 5.2 stood. That fix was undone, and the one test that had come with it was deleted. |
| `silencing_the_hops_that_showed_a_shorter_way_lifts_no_cap` | It is as strict again. For a while it let silence lift a credit from 1 ms to 5 ms, and it now allows no rise. |
| `a_few_stalled_replies_do_not_raise_a_cap_and_a_longer_way_does` | It is as strict. It has another way and two slow routers, but the same times, and it still wants no rise and then a rise of exactly 10 ms. |
| The survey's `assert_starts_with` | It is stricter, since it wants `Done` again, and the tests that expect `Parted` say so. |
| The expected failures of 3.16, 4.6 and 10.7 | They are stricter. Each now has a passing form, and the expected failure that remains is for a case that was already open. |
| `four_colluders_get_no_more_history_than_thirty` | It is as strict. It has the same limits and one more honest datagram in each round, and it has a passing sibling. |
| `a_late_node_that_was_given_another_order…` | It is stricter, since it wants the bar in every shape. |
| The tests of an edit's owner, a file after a crash, and the choice of uplinks | They are stricter, since each has more cases or more assertions. The script `multipath-on-the-host.py` allows 2 ms where it allowed 7 ms. |
| The default threshold of three signers | It is as strict, and it expects the new default of three. |
| The other rigs, the simulator's disk, the fuzz target and the tests that moved | They are as strict. They only follow new fields, names and methods. |
| The script of 22.3 | It is now replaced in full. Its first successor asserted nothing if `submit` failed. A second test stops the peers and wants that failure. |
| The other scripts that were deleted from tests/open_bugs | Each has a test in its place that waits for no fixed time. The reader did not see those tests fail without their fixes. |
| The runner of tests/open_bugs | A rig had been made executable, so CI would have run it as a script and failed. That is mended. |
| Eight new tests of the commands, in clients/python/tests | Their 15 cases passed in 20 runs of 20 at cb95d10, at a load of about 100. The new tests in tests/operate have their own namespaces and wait for events, and no new test binds a port that it has released. |

A further model then read the last forms, and took eight of the fixes out in turn.

| Test | Verdict |
|---|---|
| `damage_anywhere…` | **It is weaker for a chain that has gone back**, so the row above says too much. Reads of such a chain may stop early or give nothing. It is stricter in that none may pass the rewind. The tests in rewinds.rs hold what such reads must give |
| The judge of real routers | It is stricter about early readers, and counts a neighbouring liar's gain again. **It is looser** in that it excuses each neighbour's own lateness up to the link, and not one margin for all |
| The tests of 1.15, 7.21, 16.2, 19.6, 19.7, 19.8, 23.4 and 26.2 | Each failed without its fix. **Two parts have no test:** `is_offer_final` for a hole that ends in a gap (19.6), and asking the elders for a barred member's closing (19.8) |

## Tests that changed from 8dbe794 to a44a30d
A model that wrote none of these changes read them, and built nothing. No passing test was turned into an expected failure, and no existing test changed its seeds or lightened its workload.

| Test | Verdict |
|---|---|
| `a_clock_that_is_set_back_a_little_…`, in both libraries | **It is weaker by design.** Two heartbeats alone had to cut a deadline short, which is [29.2](29.2-two-stalls-expire-fresh-orders.md). Now the node's answer must, and the test gives that answer no time on its way. The deadline is still exact. A slew that the answer's round trip hides is not followed at first, and a new test looks only at its tenth heartbeat. The tests of a stall keep their case and add others |
| `an_own_anchor_that_answers_only_by_the_spare_uplink_leaves_no_old_cap` | It is as strict about credits, and follows a change of behaviour. It no longer wants `fair` at the end, which was [25.1](25.1-restart-on-a-longer-uplink.md). **It takes either answer**, so it does not want `degraded` in its place. A new test in testbed/sim does, of an uplink that has grown |
| `test_a_line_that_another_command_is_writing_is_left_alone` | It is as strict. A real second command holds the lock, where the test took a `flock` itself. That `flock` must now be ignored ([29.3](29.3-readers-lock-leaves-a-cut-line-joined.md)), so no test covers a second writer of an earlier build. **It may fail on a stalled machine,** since the stand-in never answers that command, whose limit on silence is 3 s |
| The checker's test of damage | It is stricter. Its seeds, nodes and earlier faults are the same, since the new draws come last, and every old disk now also lacks a stretch. So it no longer plays a whole old disk together with damage |
| The script of 25.3 | **Its successors are weaker, and part of the bug is open.** It ran on real routers, though not in CI. The passing test runs on the tracker's bench with seeds 0 to 99, and the expected failure has seed 122, so that pass rests on the choice of seeds. The bug's entry gives the rate |
| The scripts of 23.2, 25.4 and 26.3 | Each bug has a passing test in its place, in the pure core, the tracker's bench or the store. None of the scripts ran in CI. The second form of 26.3 is open, and the script never showed it |
| The new expected failures of 34.3 and 35.5 | **They show what a fix has cost.** Neither replaces a passing test. Their entries name the fixes of 34.3 and 25.1 as the causes. The script `own-port-leaves-a-peer-late.py` is such a case too, and peers read together there at 8dbe794 |
| `a_thief_leaves_the_new_holder_numbers_however_high_it_goes`, and the tests of a job's lock, of `/health`, of a mark that picks the uplink, and of a step back in the API | They are stricter. Each keeps its cases and adds others |
| The benches of both estimators, the sender's rig, the simulator's disk and the tests of elders | They are as strict. The new options are off in the old tests |
| Three scripts of the clients' open bugs | They are stricter, since CI now runs them |

## State

The refusals at the simulated capacity are open, after two real attempts. [One](../starved-tape.md#the-refusals-at-capacity-64) sent no second copies under a ration.

The other dropped a second copy as it queued. No seed of 25 then refused 1% at 160 orders a second, against 7, and the worst refused 0.5%. But a fifth past that load only 3.2% were refused, where the test wants 5%, so just 4 seeds kept both limits. It had only moved the capacity, and mostly in the simulator, since a daemon already drops a second copy unopened. It was not kept.

That change has since been [kept with others](../fewer-datagrams.md#the-slow-hosts-capacity), and the capacity measured again. It is 190 orders a second, at which the worst of 25 seeds refuses 2.4%. The strict test is still expected to fail.

Two more tests passed by their seeds: that of busy publishers on slower hosts, and that of a new disk among ended keys. Each now has [a sibling on other seeds](../undoing-what-was-eased.md), which is expected to fail.
