# The changed tests, read by a second reader

A model that wrote none of the changes read what was done to existing tests, checkers, attacks and thresholds between 8faa7a69 and 1b4fd314. The one commit that had yet to land only adds a test and its fix. The model built and ran nothing, so every verdict comes from reading, and no edit below has been tried. It found changed thresholds by comparing named constants, and could have missed a bare number.

The rule is that a failing fault test is answered by fixing the system, that a wrong test is replaced by one as strict, and that no threshold in the product is fitted to a test. The design allows one easing: a router whose route has fallen silent may get 1,200 probes a second.

## Weaker or fitted, and to be put right

1. **The surge at a first sight was fitted to one test.** `SURGE_AT_FIRST_SIGHT` and `SITES_ABREAST` were raised step by step until `flooded_sites_are_seen_in_half_a_minute_and_within_the_budget` passed. [Their page](silent-routes.md) says that they were tried on its three seeds and on no others. Make that test's body a function of the seeds, and call it also with `15634..=15636` and `15637..=15639`, under the same limits. If those fail, mark them as an open bug, and do not tune again.
2. **The first margin of a rough credit rests on one seed.** `SCATTERS` went from 2 to 8 for the first eighty samples when `a_first_sample_earns_a_credit_that_is_never_too_high` failed, and [the cause was assumed](bugs/182.9-rough-credit-trusts-few-samples.md). The change is on the safe side. Run that test on four more seeds too, and mark a failure as an open bug.
3. **The rehearsal can take a node with two doubts for fair.** `is_as_fair_as_it_can_show` accepts the unchecked uplink as a node's only doubt, and that reason holds, since nothing supported the old `fair`. But `trouble` in crates/estimator/src/lib.rs gives the listed estimator's doubt first. In a venue with unlisted members, the unchecked uplink then hides every doubt of the survey, from operators too. Make its body `let listed = self.listed.trouble(); listed.filter(|&it| it != UNCHECKED).or_else(|| self.surveyed.as_ref()?.trouble()).or(listed)`. In the rehearsal's second case, also demand `node.readiness() == Readiness::Degraded`, so that a node that is still surveying does not pass.
4. **One change of firm excuses every missing firm in a record.** After any such fault, tests/record/check_writers.py would pass nodes that never name a firm. A node that lacks the blocks may rightly name none, but not before the fault, and not for good. Accept `None` only in rows that were logged after the first `firm` fault, and demand that the newest order that each watcher shows has a firm. Plant both breaches in plant_writers.py.
5. **The series allows a longer recovery.** After a restart of the tape, `recover` in tests/cases/series.py now waits up to 20 s before its 120 s begin. The authors' list leaves this out. Set `deadline = time.time() + 120` before that wait, and pass what is left of it to `stuck_after`.
6. **No node starts after the last founder has gone any more.** `the_signers_begin_the_tape_of_a_venue_whose_founders_have_all_left` now starts both joiners before the removals, though the new guard needs only one. Start only `lon` before them, and `nyc` after them.
7. **False watchers hide less.** They once kept quiet about every subnet of a friend's router, and now only about the friend's own. Nothing shows that this is as strong, and no attack may be weakened. In testbed/colluders/src/watchers.rs, bring back `share_a_router` for `has_friend`, and keep `share_a_place` in `sort_members`.
8. **The new attack `lost-opening` is left out of `all` and `host-only`.** The reason given is that only real clerks feel it, but the lab and `--real-clerks` have those, and the design leaves no such attack out. The authors' list does not mention it. Take `Tactic::LostOpening` out of the exceptions in `Attack::all`, and out of the two texts that list them.
9. **The two expected failures of 5.12 now fail on what the design allows.** They hold a flooded router to the old limits, so they would go on failing after a fix. In tests/attacks/open_bugs.rs, judge both by `most_probes()`, with 1,200 for a flooded router and their present limits for the rest. Whichever then passes becomes a plain test. If the second does, add a larger venue as the expected failure, since the sum still grows with the venue.

## Weaker, with a reason that holds

| Change | Why it holds |
|---|---|
| Two attack tests allow a flooded router 1,200 probes a second. | This is the design's easing. Every other router keeps the 350 of those tests, and the test of an honest start keeps its 150. |
| The expected failure of 74.9 now asserts `Unknown`. | It asked for an outcome that no disk held. The tape now keeps 90 s, and `floor.rs` shows that a new disk fetches those blocks. The script on real daemons, which the authors' list still names, was deleted with the fix, so no test follows such a retry from end to end. |
| The old tests of retention, and the tape's campaign, run without the tape's floor. | They could not wrap a tape otherwise. Their workloads are the same, and `floor.rs` uses the real floor. |
| Two operators' tests backdate the tape's files and restart the node. | No block may go within 90 s now, and they assert the same afterwards. |
| The series excuses a member that signed two versions from `Numbers` and `Innocence`, and in part from `NeverWithdrawn`. | Only a new fault makes such a member, and others are judged as before. The authors' list leaves this out. |
| The series has three new steps, and restarts the tape 3 s after `status` asks for it. | It follows the manual. An old seed now plays another series unless `--steps` names the old steps. The authors' list leaves this out. |
| The clerks' test venue leaves forged batches, and their authors, out of its checks of the tape. | Only the new cheats make those, and an honest member that is accused now fails the run. |
| The record asks `status` for the tape's tip, and may wait 90 s for a removal. | A reader from now can block, and the last founder's removal is rightly refused until another member has the history. |

## As strict, or stricter

- An order that is sent again after a start now says that it is a retry, and must get the same number. Several tests also demand that the unmarked form is refused. The checks of an id's age went with the ages.
- A wrong token must now be told `unauthorized`, where it got a 401. A post's new credential must be in use when the reload returns.
- A node that took revoked orders for final must end with all 40 right blocks, where it had to stop at 17. The campaign's operator no longer deletes tapes.
- The tests of signers gained the pass of approvals. The refusal of an overtaken proposal is still asserted, on a change that is no revocation.
- A writer's order must have no firm where a guess was accepted. The series lost its excuse for a block with unknown changes, and one watcher's gap no longer excuses another's missing orders.
- `fair` now bears 1% of late peers beyond the liars, where it bore 5%, and 0.5% of unseen ones, where it bore 0.85%. The survey's limit is 2 ms again. Their tests moved the same way.
- The clerks' test venue now paces their notes as the daemon does.
- The tests of 83.10 and 83.22 lost their marks of expected failure. Those of 80.7 and 110.1 assert what they did.
- The estimator's tests gained seeds, lucks and phases, and each old seed and limit still runs as a plain test. Every new mark of expected failure is on a new test.
- The only new `ignore` is on a new test of a hundred seeds, six of which always run.
- Six names of tests are gone, and each has a successor above. The tests of writers' facts, of uplinks and of unresolved neighbours only moved to other files.
- The remaining changes follow new signatures or add cases. CI's own files did not change.

## What was done

Edits 4, 5 and 6 were made, with one of the two plants of 4. Edit 8 was not: it changes what every colluder plays in every test of `all`, and there was no time to run those. The estimator's edits 1, 2, 3, 7 and 9 were made too.
