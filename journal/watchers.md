# Watchers: a few members look, and senders only time

[docs/watchers.md](../crates/distance/WATCHERS.md) describes what was built. Figures are simulated, and from one run each unless they say otherwise.
[Landing the watchers](landing-the-watchers.md) has the later mends and figures.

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
**Findings are not signed.** The plan was to sign them, and a signed design was not built, so this choice rests on calculation. Every sender counts the notes that reach it over its own authenticated sessions, and a joiner gets them with each handshake.

| For each of 4,000 members, if there are 300 lots | Counted notes | Relayed certificates |
|---|---|---|
| One round | 3,600 datagrams of about 100 bytes, at 0.12 us each to decrypt | 300 of over 1,100 bytes, and 4,800 signatures at 14-20 us each |
| What sixteen watchers must agree on | Nothing. A sender takes the sixteenth largest figure | The same bytes, though each has its own round trips. That takes a second exchange |
| An old finding | Cannot be replayed | A colluder can replay a lapse to make an honest site late. So a certificate must expire within a lease, by clocks that watchers need not otherwise share, and the round repeats every minute |
| Watchers that are down | A finding takes eleven of 31 | A finding outlives them for that minute |

A certificate would save nine datagrams in ten when many lots have news at once, and would let a post check its owner. But a post already trusts its owner for everything that it sends.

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

## Why the first build was not landed
It failed five tests, and three more had been made weaker. Each had a cause that I had not guessed.

| It showed | My guess | The cause | What changed, and what that gained by itself |
|---|---|---|---|
| Five far floats won 115 ms under `all` | Audits waited for their look's first walk | They did, but starting from the gateway's echo left at least four of the five. Audits of 21 probes queued behind audits of 600 | Quick audits go first. Two floats were left |
| | | A reply that leaked from the very router that a member forged cleared it for good | A member whose last router differs is audited above until that is settled |
| | | False word of a leak gave the walks of a lot's 13 sites every turn, so nobody pressed on, and nothing ever leaked | Pressing keeps half the turns until a watcher has had a leak itself, and a walk stops at a station that is known to be mute. Then 31 of 31 watchers pressed on at 60 s, where 13 had |
| | | Audits with grounds still got a quarter of one probe a second | They go before the looks, at a flood's pace. One float was left |
| | | Near its listed site, floods hid both routes, so under sixteen watchers could see more than its last router differ | A member that has left its router, and answers from 10 ms past its gateway, has moved far |
| `floats-with-a-control` came back at 40 nodes | | By reading, one vain audit had its true accusers ignored for ten minutes | Only a watcher that accuses over four in vain is ignored |
| A tester, a model, saw a shortening of 6.4 ms pay for good on `internet` | | A hop before silence was allowed to fall short by the widest ECMP gap | It is allowed only what the credit already leaves out. The gain fell from 2,215 to 454 us. A few senders still give 2 to 5 ms, untraced |
| `floats-out-of-earshot` came back | | Its flooded router was given up as mute for five minutes | Any later answer from it starts the audits again |
| A gain of 53 us | Jitter in a shortfall. Allowing 150 us for it changed nothing, and was taken out | **Not found.** Its size is that of one order of about 120 ms in 2,267, at `floating-address` | Ending the warm-up 2 s after a finding gave 56 us, and holding a finding against one dissenter changed nothing. `every_sender_sees_each_moved_address_and_lost_anchor_despite_false_reports` allows 50 |
| A gain of 430 us under `subnet-moves-home` | The queue beside the publisher | In the *honest* twin a route that had grown by 1.4 ms passed for a delayed gateway, so the twin read late | The delay is taken from the hop before the gateway |
| A gain of 98 us among moved addresses | `anchor-left-by-a-little` | Floats were found up to 143 s late, behind audits that false reports had asked for | A late answer brings an audit forward, and an accuser's vote is split. That took 103 s, and the gain was 47 us |
| 621 of 4,000 senders never said `fair` | | A subnet had moved nearer to a minority. The false delay above had been all that made a finding of it | A hop far past the anchor is a finding too |
| A member was 5.8 ms late after a cut | Watchers competed for Linux's errors | A walk met silence during the cut, and compared routes after it | Each comparison tries the silent hop again |
| Seed 1021 took 49 s to be fair | The budget allowed no better | A sender's own flooded router passed for a leak at the site. Without that it took 86 s, since each searcher that gave up stretched the others' leases | A search ends once most searchers have given up, and that is no lapse. It takes under 30 s again, but 39 s by one luck in seven |
| A dead hop kept its credit for 5 s, not 3 | The lease required it | A look waited for each of twelve probes in turn | It waits for none once the hop has missed an echo |

Two tests stay weaker than before watchers, because the lease requires it. One held that a flood which lets nothing through takes no credit away for 120 s, and the target is that a shortening behind such a flood stops paying by then. The two draw the same replies.
The other held `mute-router` to 250 us of harm. Its victims now lapse, which cost them 252 us. A third test now expects the cause `silent` after a lapse, and not `anchor_silent`.

A reader, a model, found two attacks weaker than they had been against ballots, and both are mended. The friends of `floats-once-cleared` went on accusing it after it had moved, and false reports left only as often as true pages did.

## What it costs
A small venue is slower to say `fair` behind floods, since its senders no longer press on at 80 probes a second each. Of 120 rehearsed listed venues, 5 took over 30 s before watchers. On seeds 1001 to 1030, 17 of 120 did with the first build, and 7 after the mends above.
Where 17 sites with no anchor lie behind one flooded hop, each of 17 senders needs 100 probes for each, which is 107 s at the budget. A sender could borrow the hop from a sibling site, but a liar behind a nearer hop would gain meanwhile.

The budget is for each lot, and that cannot be mended within the time to find a shortening. If N sites move behind one router at once, looking at each every five seconds already sends it 6N probes a second.

## What was measured
The attack is `host-only` without `queue-at-sender`. Seeds 4301 to 4303 were new, and were run a few small changes before the last. Seed 4242 was run halfway through the mends, and guided them.

| Listed venue | Before | With watchers | Aim |
|---|---|---|---|
| Most probes a second at a router, with no attack, 1,000 nodes, seed 4242: `clean`, `crowded`, `internet`, `routed` | 25,355 on `routed`, at 300 nodes | 129, 131, 126, **250** | 150 |
| The same, at 30 and 100 nodes | | At most 144, but **164** on `internet` | 150 |
| The same under attack, 1,000 nodes, three seeds | 970 at 300 | 337, **360**, 336 | 350 |
| The same at 4,000, seed 4301 | 12,021 to 17,920 | **482** | 350 |
| Head start at p99 under attack, 1,000 nodes, three seeds; its early side | | 264, 262, 277 us; at most 149 us | |
| The same at 4,000, seed 4242 | 490 to 501 us | 295 us. One idle sender still gave `shorter-for-a-few` **65 ms**, and its mend was not measured at that size | 300 us |
| All fair under attack, 1,000 nodes, three seeds | | **103 s, and twice not by 150 s.** The first build took 50 s on seed 1 | 60 s |
| The same at 4,000, seed 4242 | 187 s or later | 104 s with the first build. The last was not measured | 120 s |
| Until a shortening stops paying, 60 nodes with lying watchers, worst of three seeds: no flood; 1% gets through; nothing does | Never, for some senders | 4.7; 53; 53 s | 10; 70; 120 s |
| The gain that is left after that | | 8; **75**; **70** us | 50 us |
| The same time among eight decoys: 1% gets through; nothing does | | **80 s**; **123 s** on one seed. That was over 200 s until sites that wait for their turn shared the lease | 70; 120 s |

Gain and harm were not measured for each attack at 500 nodes. The tests hold each to its target at 40.

Where the start was slow, no honest member was late, and no colluder early. Senders said that over a twentieth of their peers were unconfirmed. Each flooded site takes 1,600 probes, so I take floods on the anchors of large lots for the cause.
One leak could confirm a site for all only if its watcher were trusted. The 482 were half echoes, probably senders' second samples of a delayed gateway, and half audits. The 250 were at a last router that is probably also the hop before other sites.

The rest is of the first build. On real Linux routers, on a busy machine, seeds 22001 to 22007 with 8 members had no liar gain over 121 us. Five were fair. The other two had a member 3.6 and 5.0 ms late, the same figures as [without watchers](odd-replies.md#on-real-routers).

