# The tests after the switch to the tape and to watchers

A test that was wrong may be replaced only by one as strict, and a test of a deleted mechanism may go. I am a model that wrote none of the changes, and I checked them against that rule.
**I only read. I built and ran nothing**, so each effect below is inferred from the code.

## What I read

I read the changes from 388d33c0 to b8b2bcdf in tests/attacks, tests/operate, tests/real_routers, the rehearsal and its rig, testbed/measure, testbed/colluders, the checker, and the tests of the simulator and the core. I also read the tests in 8cd15d27 and 3864f4cb.

I compared `reviews.rs`, the old tests of audits and the deleted scripts of tests/open_bugs only by their names. I read part of the clerks', the store's and the tape's tests, and did not review tests/record.

## What is weaker, worst first

"Listed" says whether the author's own journal names the change.

| | Change | Why it is weaker | Listed |
|---|---|---|---|
| 1 | The core's tests and `check sim` run on an ideal tape | They used to run the real confirmation. Now what is final stays so "even if every disk that held it is lost", so they cannot find a loss like [49.6](bugs/49.6-lone-clerks-disk-takes-final-orders.md). Only testbed/clerks and real daemons can | The design is, and this cost is not |
| 2 | `half_of_the_controls_that_have_moved_along_do_excuse_it` | Ballots caught this lie, which now wins its whole distance for good. The test holds the wrong answer as a pass. There is no bug file for it, and the changelog does not name it. A narrow subnet with one moved control pays too | As a wrong guess |
| 3 | Faults were made milder | At least seven tests of the core name special clerks, so that a revoked or absent member is none. The two false founders became 2 of 10 clerks, where the default would make them 2 of 4. The checker's signers restart a stranded tape. Only 7.2 keeps an old case as an expected failure | Yes |
| 4 | One colluder's spell covers other colluders' smaller leads on the same batches, in `unseen.rs` | Nothing checks that the batch was passed on. An idle sender has 90 s to see a change, so in a short run of many forms one unseen move can hide every smaller gain on that sender's orders. It should cover only reads that came by repair | The change is, and this cost is not |
| 5 | The attack `floats-once-cleared` | Its friends call it astray for the whole run, and those words now count towards the finding. So they help to convict it. Before, they withheld their ballots on it | No |
| 6 | The attack `false-alarms` | It sent 50 false reports a second. It now accuses only when its honest estimator sends a page, and so does `false-watch` | No |
| 7 | The simulator's warm-up | A sender that is `degraded` by its uplink counts as fair in `all_fair_s` and `fair_share` | No |
| 8 | Two tests of clocks in `restarts.rs` | One lost its bound on the new number, and the other its two stopped nodes. I found no test in their place | Yes |
| 9 | Floods that let nothing through | One form of `mute-router` may do 400 us of harm, where the bound was 250 and the measure is 252. A credit must last 25 s, and not 120 | Yes, but not the 400 |
| 10 | Smaller changes | `an_accepted_order_that_never_left_outlasts_a_stray_from_the_disk_before` no longer looks at the stray. The expected failure of 6.1 no longer requires that every miss is an early one. A late node in `disputes.rs` may go back several times. A leaver's last batch may be abandoned | The last two |

The new test of decoys behind a total flood allows 170 s, where the aim is 120 s and the measure is 123. So that miss has no expected failure.

Since then, the ideal tape has come to lose what all of its holders have lost (1), and the core's tests and the checker's seeds still pass. [One answer](one-answer.md) says what became of the two tests of clocks (8).

## What is as strict, or stricter

- **The checker's judge** has lost its excuses for leavers, revivals and the tape. It also checks each stream against the tape, in both directions, and has planted faults for that.
- **Queued copies** keep every old bound in `unqueued_twin`, and all copies get a second bound.
- **Several expected failures are now plain tests:** 2.6, 7.25, 28.1, 28.2, and a slower cable of 5.7. `floats-far-past-a-mute-hop` must now gain nothing.
- **The judge of real routers** has the same conditions. Its rig now forwards a known flow between nodes itself, but probes still cross the kernels.
- **`cry-overload`, `withhold` and the forger** follow the new frames, and `skip-hold` is stronger.
- **The other tests that the core lost** were of acknowledgements, promises, consent or elders, which are gone. One changed a key with no signed roster.
- **tests/operate** changed only where joiners now become clerks, or the signers must begin the tape.

## The known issues and the guarantees, at 3864f4cb

- The files of 49.7, 49.8 and 49.9 say that they are open, and the README lists none of them. It also lacks what is left of 45.1, and that a lone clerk waits for every member (49.2).
- The README has dropped 28.8, though docs/guarantees.md still makes such orders a `gap`.
- Its limit on a cold start of 4,000 nodes dates from before watchers.
- docs/guarantees.md gives Confirmed no exception for a restart of the tape. It gives Recovery no condition that the signers act, which the checker needs, and it leaves out 49.10.
- I found no mended bug that is still listed.
- Only tests/record/README.md still speaks of witnesses as present. The witness in docs/distance.md is an echo, and no page speaks of auditors or their ballots as present.
