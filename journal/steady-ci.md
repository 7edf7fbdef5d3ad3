# CI that a busy machine cannot fail

## The problem
CI refused work three times for tests that were right about nothing but the machine's load. The last refusal named three tests on real routers and one in the lab, and the lab's target alone took 692 s.
Two earlier entries, [6.1](bugs/6.1-flaky-tests.md) and [unsure-tests](unsure-tests.md), mended such failures one at a time, and then tried to keep the machine quiet. This one changes what the gate may ask.

**The rule.** Microseconds and rates are judged in virtual time. Real processes are asked only what lateness cannot falsify. The real-time limits remain, as a benchmark: `cargo test --bench real_time`.

## The two liars that "gained" were the judge's doing
Seed 30 showed a gain of 1,682 us, and seed 13 one of 2,498 us. On cores with little other work, 24 runs of the first and 32 of the second were all fair. Beside 20 busy loops on 10 cores, 13 of 90 runs of seed 30 were unfair, and five showed a gain.
In each of the five, the publisher had credited the liar **nothing**.

In both networks every honest member sits behind one router, and only the liar is outside. With `--busy`, the judge caps an outsider's read at its plan, but takes a neighbour's read as it was measured. It then moves the instant to the first honest read.
So a sender that was 700 us late with every copy made the liar look 700 us early. Seed 13 was not reproduced under load; it has the same shape. Seed 147's late member fits the same uncapped measure, and was not reproduced either.

**Wrong guesses.** I first blamed lost replies, which 6.1 had seen, and then first probes that waited for ARP. In virtual time, 300 dice for each of the two venues gave no gain at a loss of 0, 5 or 30%. The pairs in `--json` settled it in a minute, and I should have read them first.

I left `--busy` as it is. Excusing the neighbours' common lateness would also excuse a daemon that held them all back, and the benchmark runs on a quiet machine.

## Recording real routers
| Option | Catch |
|---|---|
| A capture of one run, replayed | It fits one sequence of probes, so any change to the estimator voids it. Not built |
| A committed table of every destination, TTL, flow and kind | Flows are drawn from 65,536 ports and a survey picks addresses at random, so the table always lacks something. Not built |
| The paper model alone, as the rehearsal had it | It shares our mistakes. It has no error for a neighbour that fails ARP, for one |
| **Ask the kernel at the first need, and replay from then on** | Built. It needs user namespaces, as the other tests do |

`Recording` builds the same namespaces as the rig. It hands one frame to one machine, and keeps what came out under the port, the addresses, the flow, the kind of packet, and whether the TTL ran out. Each replayed reply is checked byte for byte, from the addresses on, against the kernel's first.
Delays come from the plan, as they do on the rig. A marker frame on the same core shows when the kernel has finished, so no timeout decides that a router was silent.

Four things are not the kernel's own, because it does them by its clock or its own dice: the limit on errors, the three seconds of ARP, the IP id, and errors for want of a route. The last have a limit that no namespace can lift, so the router's table is asked and the error is made for it.
A host's choice of its first hop is also worked out on paper.

The readings then go to the very function that judges real daemons, without `--busy`. Fourteen venues with eight dice each take about 65 s of one core.

**A wrong guess.** The first replay had a member 24 ms early. I had left out that a publisher stamps its instant earlier by its widest margin.

## The lab
| Change | What it gained by itself |
|---|---|
| `--relaxed`. A lab that found the machine idle had made its daemons idle-class threads, which starve when load comes later | Not measured; found by reading |
| Frames carry the time at which they were due, as on the routers' wires. To a node, a late hub had been a queue in every link | Beside busy loops, `a_run_delivers_every_order…` went from 330 s to 63 s, against 62 s with no loops. The other tests of posts went from 26-61 s to 10-31 s. One run each, with 20 loops and the routers' suite before, and 16 loops after |
| Daemons take their estimator's seed from the run's | Not measured. Keys and nonces are still drawn afresh |

CI's own simulations ran as idle-class threads too. Beside busy loops they would have had under 1% of a core, so that is gone.

## Every test that was replaced
"Benchmark" means that the old test runs with its old limits in `bench/real_time`.

| Old | In virtual time | On real daemons | Benchmark |
|---|---|---|---|
| `drawn::venues_in_one_city…`, seeds 5 and 29, open and listed | `trials::leaf_spine_*`, `floods_*` | `drawn::` of the same names | Yes |
| `drawn::venues_across_cities…listed`, seeds 6 and 26 | `shared_router_listed`, `cities_listed` | The same | Yes |
| `drawn::…nothing_vouched_for`, seeds 6 and 13 | `shared_router_open`, `cities_open` | The same | Yes |
| `drawn::…slower_branches…`, seed 1030 | `slower_branches` | The same | Yes |
| `drawn::a_routed_block…`, seed 30 | `borrowed_routers` | The same | Yes |
| `liars::forged_hops_loads_and_floods…` | `loads_and_floods` | The same | Yes |
| `liars::a_queue_beside_a_publisher…` | `queue_next_door` | The same | Yes |
| `liars::a_slow_anchor_and_a_choice_of_port…` | `slow_anchor_and_picked_port` | The same | Yes |
| `liars::a_queue_in_a_posts_subnet…` | `queue_beside_a_post`, **with no post**, since the owner ends up serving every peer | The same. It waits for the old three facts: a queue over 29 ms, no peers at the post, and `degraded` | Yes |
| `probe::honest_hosts_get_their_last_router…`, 500 us | The rehearsal's `probe::`, by the same assertions at 500 us, with eight dice | The same assertions at 5 ms | Yes |
| `probe::stock_traceroute…` | | The same. It waits 20 s for a hop, not 3 | Yes |
| `hold::neither_the_publisher…` took any new line on standard error for the order. On a busy machine one came before the order was submitted | | It publishes until one order's hold has no line, which a line for each order never allows. A line that came only now and then would pass. Its other six watchers are unchanged | |
| The lab's `a_borrower_names_the_lenders…` | `loans::a_borrower_names…`, unchanged | It wants the same five states, but awaits `Lends` after the trade, since honest lenders really are late during one on a busy machine | As in CI |
| The lab's three tests of relays: under 480 of 960, and 120 of 160, repaired | `in_virtual_time_few_orders_need_repair`: the same workloads, attacks and limits. Every batch is relayed, by `--route` and not by a slow link | Some order needs no repair. All else is unchanged | Yes |
| The lab's `junk_at_every_post…`: under 50 of 100 repaired | `loans::no_flood_of_bodies_or_shares…`, unchanged | Some order needs no repair | Yes |
| `tests/open_bugs/run.py` passed whether or not a bug showed | | A bug must show, and its control must pass | |
| `owners.rs`: three tests that could return early | | None returns early. Two need root, and the gate runs them when it is root. Three new ones need none | |

**What the virtual trials hold.** The judge, its 500 us, and the start within 90 s are the old ones. They are stricter in having eight dice for one, and no `--busy`. A listed venue's facts pass three signers' reviews on the same recording.
They run the estimator and not the daemon, so they do not see its sockets, its sender, or what the core tells the estimator of arrivals and round trips.

**What the real daemons hold.** Every honest node starts. Every member reads every confirmed order, and none twice or out of turn, where the old judge wanted one read for each pair. No single copy comes 5 ms before its instant, where the old judge looked at the tenth percentile. A credited lie would win 15 ms.
Their facts are not reviewed first. The order in which copies leave is held by `a_far_peer_and_a_near_one_get_an_order_together`, unchanged. The wait that ends a hung test grew from 120 s to 300 s.

**What only the benchmark now sees** is an error of 0.5 to 5 ms in the daemon's own glue, and relays that work only in part there. The lab's runs in CI no longer spin, but for the demo's.

## Property tests
Their seed followed the tree's hash, so an unrelated change could draw a failing case. It is now fixed in .cargo/config.toml, to the one seed that is known to have found a bug ([1.15](bugs/1.15-withdrawn-batches-are-still-read.md)).
`.ci/new-seeds` draws others, and proptest keeps each failure in proptest-regressions/, which the gate replays first. No such file had ever been committed.

## Planted faults
`.ci/plant.py` plants each in turn. These runs used a part of the gate, about 520 tests at most, and the last three stopped at the third failure. So more tests may catch each.

| Fault | Where | Caught by |
|---|---|---|
| No hold | Every copy leaves with the farthest one | 37 tests. Among them are the core's `fairness::nothing_shows_an_order_before_its_instant`, the attack `listed::no_form_pays_by_starting_late`, and on real routers `hold::neither_the_publisher…`, `drawn::cities_listed` and `drawn::shared_router_listed` |
| No sync | The log's commit does not sync | **One test**, the store's `a_commit_fails_unless_its_sync_succeeds`. Its tests of power loss stand in a disk of their own, so they never reach that call |
| No check of signatures | Every signature holds | The core's `admission::a_batch_left_with_the_driver…`, `admission::false_signatures_get_few_checks…` and `bars::a_node_that_was_away…` |
| Timing the peer itself | The credit is half the peer's own round trip | `drawn::cities_listed` and `drawn::shared_router_listed` on real routers, and the attack `protocol::asking_for_held_orders…` |
| No embargo | A batch is given to whoever asks | The core's `fairness::only_the_proof_of_a_loss…` and `loans::two_shares_of_five…`, and the attack `protocol::the_embargo_stops_a_late_peer…` |

A first run with no check of signatures included the unit tests, and had not ended after ten minutes. I did not find which test hangs, so the script stops at the third failure unless it is told otherwise.

## What the new gate found
- **A false `fair`.** Once liars could no longer keep their neighbours `degraded`, a node of seed 6 said `fair` while two of its seven peers read 10.4 ms late, with 3 of 24 dice. Their anchor had changed after the start, and nothing counted such peers. They now count as yet to be timed, and all 24 are fair. The paper rehearsal saw it too.
- **My own test could fail.** The 14 drawn venues ran 20 times each, 28 at once on 10 cores of a machine whose load was 100 to 160. Two of the 280 failed, in the same two minutes, when `publish` got no confirmation for 60 s. Their neighbours took 150 s in place of 80, and a build had just linked some thirty programs, so a stalled disk is the likely cause. It is not proven.
  The test now publishes until 20 orders of each member are confirmed, and wants each of those at every member.
- **A rig can still be starved.** With the tape, a venue's wires take up to 12% of a core. I ran 28 venues and the whole benchmark at once on 10 shared cores, and the machine's load reached 340. The wires were then behind on up to 91% of frames, and 14 runs gave up waiting for a start. A drawn venue's start now counts only the time in which the wires keep up. `slower_branches` then passed in 371 s, on one core beside 25 busy loops that ran for 340 s.
  The benchmark failed 12 of 22 there, as it may. None of the gate's failures was an early read or a lost order. The gate runs ten such venues at once, on all its cores.

## The other tests of real processes
Beside 18 busy loops on 10 cores, one run each of tests/operate, tests/node.rs, the API's, the client's and the node's tests, the Python client, the examples, the open bugs and the walk-through had no failure that load caused. I also read their waits. They wait for events, and their limits only end a hang, but for these:

| Test | What load can still do |
|---|---|
| `operate::checked::every_client_keeps…` | It trades for 3 s and needs 50 orders in them. It had 618 under that load |
| `operate::post_clocks`, and the walk-through | They wait for `fair` on links with no stamps of their own |
| `real_routers::review` | Wires that are over 50 ms behind lose replies, which a review may take for a router's limit |
| The lab's tests of posts | They wait for fleets to settle, and a post that is starved for minutes rightly says that it is late |
| Any test that publishes | A disk that stalls for a minute times its order out |

## The tests that [6.4](bugs/6.4-loosened-tests.md) calls weaker
| Test | Now |
|---|---|
| The judge of real routers excused each neighbour by its own lateness | Restored to one margin for all, except under `--busy`, which CI no longer passes |
| The lab's borrower took `Late` for `Lends` | It wants `Lends` |
| `owners.rs` | Above |
| The survey's `is_done`, its parted ways and its routers that run out of errors | Left, since that tracker is to be deleted |
| `damage_anywhere…` for a chain that has gone back, and the untested parts of 19.6 and 19.8 | Left, since the tape is to replace rewinds, gap votes and elders |
| The venue's capacity, and the successors of the scripts of 2.18 and 25.3 | Left. Each strict form is an expected failure, so only a fix of its bug restores it |
| A slow greeting, a clock that is set back, and `an_own_anchor_that_answers…` | Left. Each follows a change of behaviour |
| The simulator's `restarted_after_a_shortening` | Left. I tried wanting `fair` wherever the roster lists every site, and the listed venue of 40 was not. The test adds 13 ms to a link that the roster states without them, so `degraded` is probably right |

## Not yet shown
- **The benchmark has not passed since it moved,** for want of a quiet machine. At 62ffba83, at a load of about 150, 18 of its 22 tests passed. In three of the four failures the wires were behind on 40 to 69% of frames, and in the fourth a post's haul had grown to 364 ms. That says nothing about the estimator either way.
- **Three clean runs beside 64 busy loops.** Two whole runs at loads of 100 to 300 took 1,221 and 1,469 s. The first failed on two lints and the false `fair`, and the second only on the old test of the hold.
- The time and the disk that CI takes on an idle machine. `.ci/test` now prints the second.
