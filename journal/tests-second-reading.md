# A second reading of the tests of CI, the log, the rosters and the estimator

A tester, which was a model and had written none of them, read every test that was changed, replaced or deleted since f89eac90. [The clients' tests](clients-second-reading.md) had been read already.
For each it asked whether the promise is still guarded as strictly. Where a test's cases had changed, it put the old ones back and ran them, and that is how the first two finds came.

## What the changed tests had hidden

| Find | How the test had changed | Now |
|---|---|---|
| **Damage just before a range that was given up hid every sound batch back to the last waypoint.** After a restart, a read for a peer began behind the range, with no error, and the damaged batch was not fetched. Replays still showed the sound ones | `a_restart_remembers_what_was_given_up…` had lost that one case | Mended in `Shared::stretch`, which had looked before a gap only where no link led into it. The old cases are back, and each now checks the chain too |
| **[21.4](bugs/21.4-leaver-removed-after-the-joiners-were-added.md) loses confirmed orders for good.** A new key on a new disk opens past them, the founders keep them, the joiners never get them, and all say `caught_up`. A corrected `last_id` then changes nothing. Nor does it bring a leaver's last order that a founder had missed | Two tests that forbade such an opening had moved to a signed venue, where it cannot arise, and a third was deleted | **Open.** It has three more expected failures, and the known issue says so. Only a venue that ignores the first upgrade step can reach it. At f89eac90 the doubt made it a stall |
| [13.7](bugs/13.7-damage-just-before-a-gap-is-never-mended.md) still tells `gap` for an order that a peer holds. By reading, it is worse in a venue of over 14, where it takes five sixths of the peers and took a third | Its expected failure had become a test that demanded the loss | **Open**, with its expected failure and its known issue again |
| [4.8](bugs/4.8-founding-and-review.md) takes one more step than it did: whoever writes an unsigned venue's file names itself the signer | Its expected failure covered only the direct edit | **Open**, with an expected failure and a known issue |
| `a_replay_starts_at_the_cursor…` failed on a new seed | Not at all. But a replay from before a gap no longer scans from the log's start, so it can leave out a withdrawn batch that nobody was shown | The property was wrong, and now states the new rule exactly. It passed 2,000 cases, and two that failed are in the corpus. Nobody else has checked it |

## CI

[Its own entry](steady-ci.md) lists old beside new. It had not said that the benchmark took on the lab's relaxations.

| Test | Verdict |
|---|---|
| The benchmark's drawn venues, liars and probe | The same arguments, seeds and limits. The 14 venues of `TRIALS` match them |
| The benchmark's relays and posts | **Weaker**: the shared harness gave them `--relaxed`, and the borrower's lenient wait. Both are restored, but were only compiled, since they need a quiet machine. `lab up` still stamps frames there |
| The virtual trials and the virtual probe | As strict for the estimator, and with eight dice |
| The virtual relays | **Weaker**: nothing showed that the starved peer left its relays. Added |
| The judge of neighbours, `run.py`, `owners.rs` | Stricter |
| The rehearsal's 5.10 | It takes the bug from any of four dice. That is as strict for an expected failure |

## The log

| Test | Verdict |
|---|---|
| The older tests ran with retention by history off, which no node does | **Weaker**: no crash, full disk or damage had met it. It is now on, except in four tests of exact sizes or bytes |
| The two tests of holes in `holders.rs` | Their successor is as strict, with the same 5 s |
| The tests of gaps, by `is_damage` | As strict, or stricter. One of them had hidden the first find |
| 17.3 | Mended: the wait at such a gap is 3 s |
| 1.13 and 1.14 | Limits. One is a cost and the other a refusal to start, and neither gives a wrong answer. Both keep their tests |
| The false founder | Stricter. The old seed is among its six |

## The rosters

| Test | Verdict |
|---|---|
| The tests of edits that an unsigned venue must refuse | One test now refuses every edit, which is stricter. But **nothing showed that a signed roster cannot reuse an id**. Added |
| The venue file's watcher, the thief's ceiling, rotation, and the founding from an old copy | As strict, by the commands that replaced the old ones |
| 23.5 passes unchanged, and 30.7 has two tests | Mended |
| 26.1 and 36.2 | Dropped with their scripts. Only unreleased builds could reach them |
| The campaigns, tests/record and the testers' ported scripts | The same faults, limits and seeds. Every change is now signed, so no campaign meets a history of unsigned changes |

## The tape and the estimator

| Test | Verdict |
|---|---|
| A run counts up to 15 ms of added delay, not 10, and over the venue's longest delay | Looser by design, and the old figure is given beside it. An order's age counts from that delay too, so the overload tests allow a central publisher more time |
| The line of 20 in `standing.rs` is 162 ms long, not 190 | As strict. The old one was past `max_delay_ms`, which now has its own test |
| Neighbours that are held back | Stricter: one is enough |
| A check that meets a deeper burst takes three samples, not two | It follows [the new rule](odd-replies.md), with the same assertions |
| An opening brings the batches that it builds on | **Turned round.** A confirmed order can be in no block, which was stated only as a limit. It is now [41.1](bugs/41.1-the-tape-and-the-witnesses-differ.md), with the old test as an expected failure |
| The simulator's restarts excused any node that shared its uplink, and `routers run` timed a `degraded` venue as fair | **Weaker.** Their author now checks the reason, and gives such a venue no time |
| 25.3 and 31.2 had lost their expected failures, and stayed known issues | Their author mended 31.2, and ran the seeds of 25.3 again. Those found peers 10 ms early, and one is now the expected failure |
| One far peer of eight that seems next door leaves a node `fair` | Turned round on purpose, so that liars cannot degrade it. The known issue 5.5 covers it |

## The watchers

These were read on their branch, which had not landed when this was written. At first no test replaced the 20 of the auditors, none played `false-watch`, and one form of `hide-address` was judged nowhere. Their author added all three.
The new tests are of another mechanism, and were matched to the old by their names alone. Three promises are weaker by design:

- A member that answers nothing keeps a dead hop's credit for up to 10 s, not 3. The old form is an expected failure of 10.2.
- A credit lapses behind a flood that lets nothing through, where it used to stand. It stands if one probe in a hundred gets through.
- The rehearsed venue of seed 1021 with 20 members is no longer fair in half a minute. That is an expected failure too.

## What stays weaker

- The benchmark, which alone holds real daemons to the old limits, [has not passed since it moved](steady-ci.md#not-yet-shown).
- The test of the hold wants one order that draws no line on standard error. A line that only some held orders draw would pass.
- A damaged block of the tape is not fetched again. That is stated as a limit, and has no expected failure.
- CI holds real daemons to 5 ms, not 500 us. It no longer asks them to start within 90 s, to tell a late member so, or to pass a review of a drawn venue's facts. The benchmark does, and the virtual trials ask it of the estimator.
- On real daemons CI accepts relays, and a flooded borrower, that spare only one order its repair.
- No trial in virtual time has the post of seed 147.
- One test alone catches a log that does not sync.
- The log's model says nothing of what precedes a gap, though that is now served. Examples and the new property of replays cover it.
- Under retention by history, a property asks only that what is kept is in order and ends at the head.
- A late node can be given a stray from before a gap that release 0.2.0 took (11.3). No test shows it.
