# Watchers: a few members look, and senders only time

**This design is built, and is not on main.** Commit e372f8a6 has it, with its manual page, docs/watchers.md, and is called the branch below. It is in the history of main, and `git cherry-pick 58158294..e372f8a6` brings it back. Main has only the mend of the lost note.
Figures are simulated, from one run each, and were taken at several points of the work. None is of the branch's last commit.

## The problem
Among 4,000 listed nodes under `host-only`, a hidden shorter route still paid 15 ms on over a tenth of orders, 200 s after it began. One router got 16,800 probes a second, and 156,000 under `subnet-moves-home`.
On `routed` with no attack at all, 300 nodes sent one router 25,355. Every sender investigated every anomaly, so the load grew with the venue.

The 15 ms was a lost note. A sender needed 56 reports, and an auditor that had heard 56 never sent its own. So about 56 were ever sent, once each. Having it send its own too took the head start to 491 us, and ended no storm.
The other quorums of notes do not make that mistake. A panel's votes are asked for again, and a ballot was renewed.

## Options
| Option | Outcome |
|---|---|
| A ceiling on each sender's probes | 187 a second, and no liar found in 200 s. It swaps the storm for blindness |
| The TTLs of echoes | No effect. Liars and honest sites all differ from their anchors by one hop |
| Sharing probes by the square root of the flow | No measurable gain |
| Auditors and ballots, inside a budget | Not built. A ballot traces every hop of both routes, at 100 probes a hop through a flood. At 7 probes a second that is many minutes for each member |
| **31 watchers for each anchor, with one budget** | Built |

The first three rows come from a throwaway trial, in which colluding watchers were an oracle and there were no audits.

## Decisions
**Findings are not signed.** The plan was to sign them. But every sender counts the notes that reach it over its own authenticated sessions, and nothing relays them, so no signature would ever be checked against anything new.
A certificate would let a few watchers tell everyone. It is sixteen signatures and figures, which is over one datagram, and 4,000 senders would each check 4,000 signatures for a round (calculated). What a signature would buy is a joiner that needs no watcher to be up.

**Words go to the other watchers first.** A note to every member is 16 million datagrams for each round at 4,000. With ECMP, single watchers change their minds all the time. So the venue hears only what most watchers bear out, and a slow repeat.

**A route that shortens for a few senders is found through the queue that hides it.** The majority sees no shorter route, but it does see a gateway that answers late. It reports that delay, and each sender takes it off its own round trip to the gateway.
Letting each busy sender watch for itself was the other choice. Through a flood it needs 100 probes for each site, which an idle sender's share gives once in an hour or two (calculated).

**Decoys delay only the first answer.** Confirming a site through a flood takes about 1,600 probes, so taking sites in turn costs 8 s for each decoy. Watchers now spread over the sites, and all turn to one that any of them has seen move. An author whose word proves false is ignored for ten minutes.
Confirming every decoy still takes that long. So `fair` stops waiting for the 15% who may collude, after 50 s. With no such allowance, no node of 4,000 was fair after 150 s.

**Silence is an outcome.** An audit compares one hop. If one side answers at once and the other never does, that is already a difference, so it needs no pressing on. It also found `floats-far-past-a-mute-hop`, which ballots had not.

**The lease lapses from a cold start too.** A route that has never been seen looks the same under a total flood, behind an anchor that is mute by nature, and for a liar. So honest sites behind such anchors lose the distance from the last router that answers.
On `routed`, with 300 nodes, the share of estimates within 1 ms went from 80.7% to 80.4%.

## What failed, and my wrong guesses
| Guess | What showed it wrong | Now |
|---|---|---|
| That `floats-with-a-control` moves one control | The moved host answers for every unused address, so all the controls went along. I had allowed for one dissenter | Controls excuse a router only if they are split. Moving half of them still pays, and ballots would have caught that |
| That silence on the member's side three times is a difference | Linux makes one error a second for each prober, and a small venue's senders use them all. 18 more honest members were late in 120 rehearsed venues | It takes six silences, and two more for each on the other side |
| That a station's route meeting a farther router at the same depth shows a parting | ECMP branches with unequal numbers of hops do that | Only for a gateway that answers nothing |
| That colluding watchers can only keep quiet about a friend | Once they named a false hop with a shortfall of zero, eleven honest words made an empty finding, and senders acted only on the first | A hop is dropped when the shortfall first counts |
| That one watcher's word of a leak is harmless | Every lot has a colluder, so eight lots behind one router got 557 probes a second | The pace grows with the square of those who say so |
| That false accusations cost one audit each | Each cost one for every member of the lot, and five far floats were unseen after 200 s among 1,000 | The first vain audit calls off the rest |
| That a page says enough by leaving a word out | A shortfall that too few had seen yet counted as a confirmation | It is told until most watchers say otherwise |
| That a watcher's last page stands until it says another | An independent tester, a model, killed 30% of the members, and a shortening paid for good | Seats that have missed two repeats stop counting |
| That ids drawn below the next power of two are stable | The same tester let six members join sixty, and half of all seats moved | Ids are drawn from 16,384 |
| That the gateway's echo may wait only as long as its anchor's | A queue of 200 ms made it seem mute, so no delay was ever told | It waits a second |

## What it costs
A small venue is slower to say `fair` behind floods, since its senders no longer press on at 80 probes a second each. Of 120 rehearsed listed venues, 5 took over 30 s before and 18 do now.
Where 17 sites with no anchor lie behind one flooded hop, each of 17 senders needs 100 probes for each, which is 107 s at the budget. A sender could borrow the hop from a sibling site, but a liar behind a nearer hop would gain meanwhile.

A dead hop behind a mute gateway loses its credit after about 5 s, where it took 3. The tests that held a credit through a flood that lets nothing through now hold that it lapses.

The budget is for each lot, and that cannot be mended within the time to find a shortening. If N sites move behind one router at once, looking at each every five seconds already sends it 6N probes a second.

## What was measured
| Listed venue | Before | With watchers | Aim |
|---|---|---|---|
| Most probes a second at a router, with no attack, 1,000 nodes: `clean`, `crowded`, `internet`, `routed` | 25,355 on `routed`, at 300 nodes | 114, 134, 143, 149. The tester saw 225 on `internet` at 100 nodes | 150 |
| The same under `host-only` without `queue-at-sender`: 300, 1,000 and 4,000 nodes | 970 at 300 | 330, 322, 557. The last was before the pace grew with the square | 350 |
| The same with fifteen forms at 100 nodes, among them queues beside senders | | 440 | 350 |
| All fair under that attack, 300 nodes | | 26 s. At 1,000 and 4,000 it was not by 120 and 150 s, before `fair` allowed for decoys | 60 s at 1,000 |
| Head start at p99 under it, 300 nodes | 369 us | 341 us | 300 us at 4,000 |
| The same at 4,000 | 15 ms | 105 ms, from the new `shorter-for-a-few`, before the gateway's echo waited a second. The late side was 123 us. Not run again | 300 us |
| Until a shortening stops paying, 60 nodes with lying watchers: no flood; 1% gets through; nothing does | | 5.4; 71; 74 s, before the lease was cut by 7 s | 10; 70; 120 s |
| The same among eight decoys; for a few senders | | 98 s; not within a run of 60 s, and by 77 s in one of 40 nodes | |

On real Linux routers, on a busy machine, seeds 22001 to 22007 with 8 members had no liar gain over 121 us. Five were fair. The other two had a member 3.6 and 5.0 ms late, the same figures as [without watchers](odd-replies.md#on-real-routers).

## Why it is not on main
Three tests in tests/attacks/listed.rs fail on the branch.

| Test | It shows | What I know |
|---|---|---|
| `a_listed_venue_is_fair_under_every_form_at_once` | **Five far floats still win 115 ms after 200 s, so `all` is worse than with ballots** | They share one far site, whose lot and transit are flooded, and which was still unconfirmed. An audit waits for its look's first walk, and a walk goes down through every silent hop at one a second. I would start audits from the gateway's echo alone. Higher hops also get only 120 probes a second unprompted, and nothing now uses the sign that a member answers late at senders near its site |
| `a_listed_venue_is_fair_under_fifteen_forms_at_once_whichever_they_are` | A gain of 430 us, in the team with `queue-behind-load` and `subnet-moves-home` | Not traced. It passed on an earlier commit of the branch |
| `every_sender_sees_each_moved_address_and_lost_anchor_despite_false_reports` | A gain of 98 us in one team | Probably `anchor-left-by-a-little`, whose lead is too small for the measure to excuse until it is found, or `floating-address`, found just after the warm-up. Not traced |

The tester also saw joiners' orders give 15 ms for 20 to 40 s. A joiner now goes by a third of the watchers until it has a count, and the tester then measured 0.25 ms in three runs of three.
In the rehearsal, 2% of the lucks of seed 1030 made a member up to 2 ms late. I took that for ECMP passing for a gateway's delay, and the last commit allows for it.
After that and a rebase, two of the rehearsal's 56 tests fail that had passed: `a_slow_second_hop_is_not_taken_for_a_queue` is fair after 32 s where 30 are allowed, and `anchors_that_a_cut_has_silenced_still_cap_a_slow_router_and_are_timed_again` fails on one of its cuts.
Both had come and gone with other small changes. Watchers compete with a small venue's senders for Linux's one error a second, and one budget for all of a node's errors would probably steady them.

## One tracker: not begun
Open venues still have their panels and `survey/track`. This is how I would replace them.

1. An unlisted member's lot is its /24, as a panel's block is today. Its watchers run `survey/` once, paced by a `Lane`.
2. A new word carries what each has found: the beacon, and the gateway or blind address. `Tally` takes the beacon that most name.
3. `Listed::regroup` builds `Facts` from that as it does from the roster, with the beacon as an anchor of length zero. The blind address stands for the gateway, and a walk towards it already ends in silence as one to a mute gateway does.
4. That finding raises a credit, unlike today's. So it must take 16 of 31 even when some are down, and a sender should wait for it as it does for a roster.

The hard parts are members with no blind address, whose hops may be forged, and a sender's own uplink where no roster states its length. `track/course.rs` and `track/uplink.rs` hold those rules, and have no twin in `listed`.
