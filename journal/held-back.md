# Three designs that were built, and held back

Two have since [landed](#what-became-of-them). The rest of this is as it was written then.

Watchers, one tracker and the switch to the tape were built side by side. Each runs, and each fails a check that it had to pass. We changed no limit to let one in.
All are in the history of main, by merges that took none of their code. So git will not merge them again. To bring one back, branch from its commit, merge main's later work into that, and take the resulting tree.

| Design | Commit | It stands on |
|---|---|---|
| [Watchers](watchers.md), with [the mends for unequal cables](unequal-cables.md) | 67e9b0d0 | Main |
| [The tape alone decides](one-answer.md) | d9b187d9 | Main |
| [One tracker](one-tracker.md) | 9692f7d6 | Earlier states of both |

The last two files say what stops them. This is what stops the watchers, which are nearest:

| Check | State |
|---|---|
| `neither_slow_routers_nor_a_queue_at_a_border_pay_on_a_routed_network` | It fails, with 7.4 ms for one pair where 5.5 are allowed. It tests an open venue, which has no watchers. Five builds gave 2.8 to 7.4 ms for a form, so main probably passes by luck |
| `every_sender_sees_each_moved_address_and_lost_anchor_despite_false_reports` | It fails. One team gained 56 and 67 us in two builds, where 50 are allowed. The cause is unknown, but some moves take 100 s to find |
| The rehearsal's seed 1007 | It came and went with unrelated changes |
| `all` may get no worse | [42.1](bugs/42.1-half-the-controls-move-along.md) and [50.2](bugs/50.2-a-route-that-leaves-its-anchor-pays-for-good.md) pay more than they did with ballots |
| A cold start | At 1,000 nodes, two seeds of three were not fair by 150 s. The first build took 50 s |
| Real routers | The only large run was spoilt by other load. Liars gained 1.1 to 4.5 ms in it, on seed 31038 with 8 members, and 31016 and 31030 with 20. The real-time trials were not run |

## Why the open venue's pair gained
The liar was credited the same in both runs. Its sender sits below six tiers of spines, and had to meet each hop of a member's route with one of ten flows, among dozens of addresses.
It failed, and credited 25 of its 59 peers almost nothing. The honest median then lay where few members read, and a few credits that differed between the runs moved it by 6.5 ms.

Once senders remembered their own spines, the three attacks gave a pair 2.8, 0.3 and 0.6 ms. On seeds 22 to 24, which no test holds, `queue-at-border` still gave 6.9, 8.0 and 23 ms, and those were not traced.
With that mend the watchers passed the 22 real-time trials in three quiet runs. [Seed 1007](scarce-errors.md) had a cause of its own.

## Wrong guesses

- **That three rewrites could share 32 cores.** The load stayed between 100 and 340. The slowest tests of attacks then took a quarter of an hour, so each author had only a few tries at them.
- **That each author's green tests would add up.** The first run of everything together came late, and eleven tests failed.
- **That taking back the mend of [35.6](bugs/35.6-rise-after-flaps-with-no-anchor.md) would make the first test above pass.** Another form then failed it. Commit 67e9b0d0 still lacks that mend, which should be put back.
- **That the same test failed because gains now count queued copies.** The old measure and the new gave the same figure for the pair.

What did land passed the 22 real-time trials, in one quiet run. Commit 6301d42d has a stricter judge for [the long record](tape-record.md), which the switch should use.

The order that is left is this: find why an open venue's pair gains 7 ms, make the long tests quick, land the watchers alone, and then the switch.

## What became of them

Watchers and the switch are on main. [One tracker](one-tracker.md) then lost to the panels among 1,000 nodes. It is at 542b467e, which is in main's history in the same way.

| The failure | Its cause |
|---|---|
| An open venue's pair gained 7 ms | The liar's credit was the same in both runs. Its sender could not match its own spines, and credited 25 peers nothing, so the honest median moved. Seeds 22 to 24 still give one pair 7 to 23 ms, which was not traced |
| A listed team gained 56 us | A colluder got five batches by repair from friends whose moves took 100 s to find. They are now found in about 40 s |
| Two tests of harm failed only after the switch | [Two old faults of the survey](bugs/59.1-hunts-believe-silence-too-soon.md) |

So each test that seemed to fail by luck had found a real fault. We came near to missing the second: a change to the measure excused those reads, and we took it back once the mend proved enough by itself.

The long tests were not made quicker, only split. Running one part at a time was what let an author try a mend in minutes.
