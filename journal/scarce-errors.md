# A router has one error a second

"Rehearsed" means Linux's rules in virtual time, on the networks that `evencast routers` draws, under the judge of the real runs. All venues here are listed.

## The problem
In [a spoilt run](unequal-cables.md#on-real-routers) on real routers, liars gained in three venues. The rehearsal showed the same gain in two of them, so load was not the cause.
Its seed 1007 had come and gone with unrelated changes. A liar gained 1.7 ms there with 17 of 24 sets of dice, and the test had one of the other seven.

I sorted the misses of 800 rehearsed venues, and worked on them: seeds 31001-31600 with 8 members, and 31001-31200 with 20. Other dice alone change about five verdicts.

## What was mended
| Each by itself, in the 600 venues of 8 | Unfair | A liar gains |
|---|---|---|
| Before | 46 | 9 |
| A sender whose second hop seems to hold a queue also tries the third | 44 | 9 |
| Its own router, or its own anchor, earns no more than an access link | 45 | 8 |
| Signers ask a hop for its branches through a flood, hold a near hop to a far site's link, and pass over their own slow anchor for every site | 40 | 8 |
| A hidden hop is tried on other flows, since the trace's may pass a silent spine | 42 | 8 |
| `fair` waits up to 75 s for a leak, while a flood leaves a peer plainly late | 45 | 9 |
| The search for a quicker cable gets its share of errors | 35 | 3 |
| All | 27 | 2 |

All together took the 200 venues of 20 from 33 unfair to 24, and from 6 with a gain to 5.

Linux gives each prober one error a second from each router. A border router is the hop before some sites and the gateway of others, so one sender's traces, looks, audits and searches all want that error.
In seed 1007 the search for a quicker cable got none for 20 s. Its probes left in a burst, which wins the next error no more often than one probe does.

| Seed 1007, after this step and those above it | Gains, in the same 24 sets of dice |
|---|---|
| Before | 17 |
| The other mends above, and the first two wrong guesses below | 11 |
| The probes are spread over the second | 6 |
| A starved search asks faster, and goes on while it checks a find. A reply from the hop itself needs no check. A gateway that answers few datagrams bears nothing out | 2 |
| A cable is held against the hop's quickest reply, and not the trace's | 0 |

Without any one of three parts of the fourth step, 2 to 6 sets had a gain. The search now also holds back `fair` for 28 s, and not 22. Of 24 new sets, one has a gain.

## On new seeds
**Most of that gain did not carry over.** These were run once, after the last change.

| Rehearsed, seeds from 42001 | Unfair before | After | A liar gains before | After |
|---|---|---|---|---|
| 600 venues of 8 | 27 | 29 | 2 | 3 |
| 200 venues of 20 | 39 | 29 | 6 | 5 |

The three greatest gains were 3.8, 4.4 and 8.2 ms, both before and after. They were not traced.

On real routers, each commit had 335 s of 32 quiet cores, for seeds 41001-41064 with 8 members and 41001-41016 with 20.

| Real | a8da8309 | 8c7cfd05 |
|---|---|---|
| Fair, of 64 venues of 8 | 61 | 62 |
| Fair, of the venues of 20 that ended in time | 3 of 15, and the wires were behind in the other 12 | 11 of 14 |
| A liar gains | 0 | 0 |

So only the venues of 8 compare. In each of the five misses a member was 3.8 to 8.9 ms late: 41019 and 41046 with 8 members, and 41004, 41009 and 41010 with 20.
In 41019 its sender said `fair`, and in 41046 it did not. That was not recorded for the others, and none was traced. Both commits passed the 22 real-time trials, in a release build.

## Wrong guesses
- **That 800 venues were enough to work on.** The misses have many rare causes, and the next 800 had others.
- **That a quicker cable's replies pass no fewer routers.** That kept one earlier router from passing for a rival. But the routes back can have branches of unequal length, and it gave seed 1007 its gain back.
- **That a site should take what another behind the same hop has found.** It changed no count in 48 sets of dice, and is gone.
- **That signers should excuse an anchor's slower cable, as they do a hop's.** More sites kept their anchors, and the count of unfair venues did not move.
- **That more probes are free.** They starved an audit, and one venue became fair at 33 s. The search now yields to an audit that holds back `fair`.

## What is left
| Cause | Who pays | Why it stays |
|---|---|---|
| A flooded or starved hop behind two or three unequal cables | A liar gains up to 1.3 ms, or an honest member reads early | Twelve replies through a flood take minutes |
| Slow spines beside a prompt one, all flooded (31110 with 20) | A liar gains 4.6 ms | The same, and the signers had passed over its anchor |
| A copy's branch goes by its address, so no port finds the quickest | Up to 1.8 ms late | A credit for the slower branch would pay whoever picks the address |
| A route enters a border with tenants [by a longer link](bugs/53.1-longer-link-into-a-border.md) than the listed one | Its whole site is late, by up to 25 ms | A tenant's queue draws the same replies. The roster has one length for each site |
| A slow router or a longer cable past a sender's exit | Its neighbours are late, and it says `degraded` from 2 ms | From inside it is a queue |
| [One slowness for all routes](bugs/44.1-one-slowness-for-all-routes.md) | Up to 2.5 ms late | |

So a member can still be over 2 ms late while its sender says `fair`. The sender gives a cause, but any liar can draw the same cause, and one liar must not take `fair` from everyone.

| Not built | What it would give |
|---|---|
| A TCP SYN to a closed port, in place of a datagram | Linux limits no resets, so every flow to a router would be answered, under a flood too. Real routers often filter it, and the node has no raw TCP socket |
| One queue for each router's errors | Every search would know its share. A sender cannot tell which addresses are one router's |
| Watchers tell a sender how late its own gateway answers | A slow hop makes that early, and a queue late, so the two could be told apart |
