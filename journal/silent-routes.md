# Every subnet is watched, and a silent route is asked faster

At 8faa7a69 a hidden move paid for 39 to over 170 s among 60 nodes, and that of a router's second subnet paid for good. Figures are simulated unless they say otherwise. They come from the example `paid` of `evencast-sim`, which sets every credit beside the true route twice a second:

    paid --rate 5 --warm-up 25 --nodes 60 --seconds 45 --seed 21011 --attack hide-shortening:form=FORM:start=1s

The figures for 8faa7a69, and for the options that lost, are from an earlier trial on the same seeds.

## The surge

Only a leak from the *listed* route counted as proof of a flood, and a site that has moved gives none. So its watchers kept to 30 probes a second, while those of an honest flooded site sent 190. Now a watcher surges once a route that had been seen has been silent for 2 s, or a reply has leaked, if the anchor still answers echoes. Only its own probes set that off.

The table gives the last second that paid, with the most probes in a second at any router in brackets. Each is one run.

| Form | 8faa7a69 | The flood's pace | Three times that, chosen | Ten times |
|---|---|---|---|---|
| `shorter-for-a-few` | 39 (262) | 20 (294) | 18 (302) | 20 (851) |
| `anchor-left-unseen` | 66 (252) | 37 (258) | 17 (349) | 12 (819) |
| `anchor-left-among-decoys` | 119 (303) | 35 (287) | 19.5 (537) | 16 (1,592) |
| `anchors-left-for-one-router` | 105 (500) | 75 (442) | 22.5 (1,013) | 13 (3,056) |
| Among decoys, with 250 nodes | Over 120 | | 18 (579) | 14 |

No honest pair was over 0.1 ms late in those runs. The size of the gain is unchanged, and the publisher often says `fair` while it lasts.

**A lease must not shorten with the pace.** The trial counted it in probes, and honest sites behind a flood that leaks 0.2% were then late 23% of the time, against 4%. A surge now gets three times the tries, and no lease is shorter in seconds than before. In one such run of 170 s those sites were never late, though nodes said `fair` for only a tenth of it. Under `silence-town+silence-router+false-watch` on `routed`, 0.08% of honest pairs were late, as before.

**A flooded start has more sites to see**, now that each subnet is one. At three times the flood's pool, and only after a watcher's own first leak, `flooded_sites_are_seen_in_half_a_minute_and_within_the_budget` left 18 peers without credit, where 5 are allowed. So the front of a line surges from its first try, and the surge is 570 probes a second whatever timing takes. That still left 15, since a sight needs five answers or more and 30 s gave about 130. Four fifths of 1,000 for the front left 9. Four fifths of 1,100, with the sites that have the most members first, left 7 and sent hardly more probes. We guessed that a router's subnets, which had the same wardens, met the limit of 90 probes a second for one watcher. But wardens of their own also left 7. Taking eight sites at a time in place of four then left 2, and sixteen left none, with at most 962 probes in a second. All these changes stay. They were chosen on that test's own three seeds. Two more sets of three were then run under the same limits, with no further tuning. They left 0 and 2 peers without credit, with at most 1,023 probes in a second. Every figure of `paid` here is from before those changes.

**What is left.** The budget is for each lot, so lots that move behind one router add up there, and that grows with the venue. Watchers of different lots do not hear each other. Nor can one budget serve: a finding needs sixteen answers, so 1,200 probes a second through a flood that leaks 1% find at most 22 sites in 30 s. [Sharing one was tried](bugs/5.12-probes-under-attack.md#the-storm-traced), and a move then paid for over 70 s. A venue of under 40 does not surge.

## Among 1,000
These are single runs on a new seed, with `--warm-up 40 --seconds 40 --seed 20101`. The sites move after 1 s, and the table gives the last second that paid. Each run of 1,000 took 20 minutes or so on a loaded machine, so only four forms were run. That of `hop-left-in-silence` among 1,000 had [the quicker audit](bugs/83.22-second-subnet-moves-unseen.md#with-no-anchor), which was taken back for a while.

| Form | 200 nodes | 1,000 nodes | Most probes a second, at a flooded router and at any other |
|---|---|---|---|
| `anchor-left-among-decoys` | | 27 | 584 and 197 |
| `shorter-for-a-few` | | 14, and stopped at 15.5 | |
| `hop-left-in-silence` | 24 | **32**, and stopped at 33 | 139 and **552** among 200 |
| `shorter-way-to-anchor` | Never | Never | None and 199 among 1,000 |
| `anchors-left-for-one-router` | 17.5 | | **8,209** and 257 |
| `anchor-left-by-a-little`, with `--over 120` | 22.5 | | 353 and 252 |

**`hop-left-in-silence` misses the aim by a second.** About 30,000 pairs of a sender and a liar paid at first, and 6 were left after 26 s. We did not trace those six. That venue began to take orders only 10 s after the move, so it had not settled.
The 552 is over the 350 that the tests allow an unflooded router, and was not traced either.

**`shorter-way-to-anchor` shows nothing of how long a move pays.** The liars were credited the shorter route even before it came, and we do not know why. It did show [that honest peers become late](bugs/201.1-a-fall-makes-honest-peers-late.md).

## Every subnet is a place

| Option | The move of a second subnet pays for | The most probes at a router, among 300 with no attack |
|---|---|---|
| 8faa7a69 | For good | 185 |
| Audit its gateway against the first one's | 83 to over 150 s | |
| A place for each subnet, each with its own first sample | 13 to 15 s | 344 |
| A place for each, and the first one's gateway caps them all. Chosen | 13.5 s, and 14.5 s behind floods | 214 |

The second option [remains for routers with no anchor](bugs/83.22-second-subnet-moves-unseen.md#with-no-anchor), where a place for each subnet sent one router 1,162 probes a second. In the chosen one, the other subnets get no turn in a start unless something casts doubt on them, and all of a router's subnets share its budget for audits and knocks. We put the rise to 214 down to the watchers' own looks, but did not trace it. All 300 said `fair` after 13 s, where they had taken 11.

Four more ways past the watchers were closed with this: [182.4](bugs/182.4-site-behind-own-anchor-is-exempt.md), [182.5](bugs/182.5-new-hop-as-far-as-the-anchor.md), [182.6](bugs/182.6-findings-are-forgotten.md) and [182.7](bugs/182.7-joiner-is-credited-unseen.md).

## On real routers

    evencast routers run --seed 18201-18232 --members 8 --facts listed --busy --jobs 5

### Side by side
**Neither build was fair in all 32, and the new one was not shown to be worse.** Release builds of 8faa7a69 and 7a1e0716 took turns on eight cores of their own, five or six venues at a time, while the machine's other cores were overloaded.
A turn ended after 150 s, which cut off seven seeds for one build or both. For those, both builds then ran at the same moment on the overloaded cores. The table counts each seed once, under the same conditions for both.

| | 8faa7a69 | 7a1e0716 |
|---|---|---|
| Fair of the 25 that both finished on their own cores | 23 | 23 |
| The others, with how late an honest member was | 18208 (2.0 ms) and 18218 (540 us) | 18213 (825 us) and 18217 (622 us) |
| Fair of the seven on overloaded cores | 5 | 3 |
| The others | On 18207 a liar gained 530 us. On 18231 some members read nothing | On 18207 a liar gained 530 us. A member was late on 18212 (32 ms), 18214 (698 us) and 18229 (4.7 ms) |

The rig's wires were behind in all of these misses but those of 18218 and 18229, and on about half of the frames for 18212 and 18214. In a second turn, 18213 and 18217 were fair with both builds.
On cores of their own, 8faa7a69 also missed on 18215 (525 us) and 18229 (3.4 ms), where 7a1e0716 was cut off. So both builds can make a member of 18229 late with no fault of the rig's, and that was not traced.
No liar gained over 25 us but on 18207. **18212 and 18214 have yet to be run with the new build on quiet cores**, since they take over 150 s.

An earlier run of the new code on quiet cores had all of the first eight venues fair, in 170 s.

### At first
Other work overloaded the machine during the first runs of the new code, which was also a debug build. It lacked only the last change to first sights, which no venue of eight uses.

| Build | Fair | The others |
|---|---|---|
| 8faa7a69, with four jobs | 31 of 32 | On seed 18207 a liar gained 530 us |
| New, stopped early for the load | 2 of the first 5 that were read | 18201 to 18203 had missing, late or early copies. It also lacked the mend of 182.4's first form |
| New | 22 of 32 | In all ten, the rig's wires were behind on 21 to 98% of frames. 18212, 18214 and 18217 never started. In 18215, 18219 and 18229 some members read nothing. Liars gained 530, 670 and 1,376 us on 18207, 18221 and 18222, and an honest member was 526 us late on 18202 and 3.1 ms late on 18207 |
| New, again for those that had failed, and stopped after four | 18214 | 18202, 18207 and 18212 failed again, with the wires behind on 64 to 96% of frames |

Rehearsed in virtual time, the same 32 shapes give the same result before and after: every venue starts, and the only miss in timing is a gain of 516 us on seed 18207.

Of the tester's scripts on real daemons, that of [182.8](bugs/182.8-saved-route-is-believed.md) passed with its control. Those of 182.4 and 182.7 failed in their set-up in four tries, since the loaded venue never settled. Both passed in a fifth, on quieter cores. The control of 182.4 passed once, and that of 182.7 never got past its set-up. The fixes of 182.5 and 182.6 rest on unit tests that fail without them.
