# Auditors: a sample finds a move for everyone

Figures are simulated, one seed each. The attack is `all` without `queue-at-sender`, in a listed `clean` venue, unless a row says otherwise.

## The problem
A member whose address is routed away from its listed site wins the whole distance until senders see it. [The first design](moved-addresses.md) had every sender that heard of a move look for itself,
and took it as true once a third of the venue had. Through a flood one look costs about a thousand probes, so at 4,000 nodes each move needed over a million. The head start was still 184 ms after ten minutes,
and routers got up to 60,000 probes a second. That entry ends by saying that tracing does not scale as a defence. This was wrong. What did not scale was the size of the vote.

## Options
| Option | Outcome |
|---|---|
| Spend more probes (8911b10) | 15 ms at 2,000 nodes after 300 s, with 38,000 probes a second at a router. Time falls only as probes rise |
| Lower the credit of a member that answers late | Reasoned. Only senders nearer to the old site than to the new one see it late, and for a far city they are fewer than the colluders. An honest member behind a queue looks the same |
| Serve a suspect through a neighbour at its site | Reasoned. Any colluder could then make any member half a millisecond late, and the neighbour may withhold |
| Each auditor takes one reply from each way, and the vote pools them | Reasoned. It needs a fifth of the probes, but under two-way ECMP half of an honest member's auditors would see a difference |
| The finder names the router, so that others try one depth | Reasoned. The liar forges every hop past its real one, so it would choose the name |
| **A public lot of about 168 auditors for each member, a third of whom are believed** | Built (18c1a1c) |

The threshold is the old one. A third of a random sample is as hard to fake as a third of the venue, if the sample is large enough: with 15% colluding, 56 of 168 are colluders for about one member in ten million.
A venue of up to 168 members behaves as before. The lot is one hash of the roster's seed and two ids, so a report costs no more to check in a large venue, and a join moves almost nobody's auditors.
A draw of exactly the first 144 would be a little safer for its size, but costs a hash for each member for each accused, which a false report could demand 4,000 times.

This is a vote at run time, which a listed venue was meant to do without. It can only lower a credit, and each voter goes by a router's word. A member next door to a sender can forge every hop that this sender sees,
so some vote cannot be avoided.

## False reports
The old rules ranked reports by their authors, engaged some authors for each, and made a sender rest after four vain looks. Colluders who spread their reports over many victims would have outranked a true finding.
Now each sender heeds a secret seventh of the members, and an author that has sent it on a vain look is ignored while that report stands. So all 600 colluders together cost a sender about 86 looks in half an hour,
whatever they say, and only about members that it audits. A lot for each report, not each author, was the first thought. One liar with 128 reports would then be heard by everyone.

## What each step gained
| Step | 1,000 nodes, at 240 s | 4,000 nodes | Most probes a second at a router, at 4,000 |
|---|---|---|---|
| A third of the venue (f05ad98) | 105 ms | 184 ms at 600 s, under all of `all` | 60,000 |
| Auditors, who press on at every flooded depth (18c1a1c) | 0.25 ms | 143 ms at 300 s | 12,000 |
| Patience that grows with the venue (df51ca5) | | 0.51 ms at 280 s | 14,600 |

A log of every finding showed why the second row still lost. From a first finding to a third of the auditors took 35 to 85 s, but five far moves had no first finding after 220 s. Patience with floods was rationed at ten
checks a second for the whole venue, so each liar's share fell as the venue grew. It is now rationed for each sender. A near sender also checks a member that answers late every 12 s, where it took 50, and a site with a long vouched
link is screened five times as often. Ranking suspects by how late they answer would have found the catalogue's liars sooner still. It was left out, since a liar chooses its decoys' lateness.

In a venue of 40, a far site may have no near sender at all, and the slowest of twelve seeds took 233 s. The first guess was that audits starved each other of a shared router's errors. Budgeting by the router's address changed
nothing, and was dropped. The patience was being spent at the last hop, which the liar forges. A small venue now goes on to every depth once one has proved flooded. With shorter waits, and 24 auditors drawn by a report and not 16, the slowest took 110 s.

## Three faults that were found on the way
| Fault | Before | After |
|---|---|---|
| A sender that left an anchor on the others' word kept its old trace, and so timed that anchor for good | `anchor-left-in-silence` was never seen at 100 nodes | 72 s |
| A site with no anchor kept its old hop for as long as the new one was flooded. The form `hop-left-in-silence` is new | A gain of 45.8 ms, never seen | Seen in 61 s, and then 0.22 ms |
| Two subnets that had moved nearer capped their old anchor, and so every honest site behind it | `hide-shortening` did 27 and 32 ms of harm on `internet` | 1.2 and 0.4 ms |

The last had been blamed on false findings. Those happen, at about one sender in a hundred on `internet`, but such a sender traces to the gateway and is right again. A gateway that is far nearer than its anchor now caps it for others
only until the anchor is next timed, or once a trace has shown that it is still behind it.

## What an independent attack did to it
[The attack](attacking-0.3.md) found six holes by reading, within minutes. Each mend was tried at 40 nodes.

| Hole | Mend | Outcome |
|---|---|---|
| Colluders move a narrow subnet's spare addresses, so that its honest member seems to be the one that moved. That did 97 ms of harm | Above the last router the gateway must answer first. A difference at the last router costs only the last link, and is a claim of its own | 0.2 ms of harm |
| A decoy moves and goes back, so every sender looks in vain for each honest author, and stops heeding them all | At most two vain looks for a claim | **Worse.** Colluders reported their own friend first, and used both up |
| | A look needs a report that is newer than the last look | Holds against both |
| A flood that leaks one probe in 500 outlasts a sender's patience | Six times the patience once any reply has leaked | Pushes the limit down, and does not remove it |
| The liar moves a second address along, and one control that meets its router acquits it | If the member's router is far nearer, all controls go to the gateway (ed1b6dc) | **Taken out again** (735fb08). Only 10 of 34 senders saw the move, and on real routers honest members with two providers were ruled astray in 4 of 11 runs, 27 ms late |

The last row is the lesson. ECMP that goes by address, with a branch that is a hop longer, sends the same packets as a move with a second address. I had reasoned that such branches were rare, and the real-router rig draws them by lot.
So `hide-address` has five forms that still pay, and the worst wins the whole distance for good. No rule on probes alone can close it without making those honest members late. What is left is a fact: a provider's word that it routes
no address out of the subnet. Posts cap it meanwhile.

The same runs showed that five controls through a flood were too few, since a sender's own rate limit looks like a flood. It now takes twelve, which makes a look through a flood over twice as long.

[Ballots](ballots.md) later closed four of those five forms, so that conclusion was wrong.

That had a price, which only the final figures showed. At 4,000 nodes, without `queue-at-sender` and `hide-address`, the three seeds give 0.50, 3.3 and 0.52 ms after 300 s, and a router gets up to 43,000 probes a second where it had
got 15,000. With 15 liars among 100 nodes, `floats-in-silence` was still unseen after 240 s. On real routers, an address that is routed out of another city's subnet now wins 42 ms after 20 s, where it had won nothing.
I take that for the new rule at the last router, which leaves the member most of its credit until an audit of every depth has ended, but I did not confirm it.

## What is still missed
- A move pays for one to four minutes, at busy senders too. The aim for a hidden shortening is 1 s at a busy sender and 90 s at an idle one. A busy sender cannot do better through a flood: at 100 probes a second and a leak of 1%, it gets one reply a second.
- A flooded router gets over 10,000 probes a second at the peak, against an aim of 100. At 100, the 56 auditors' 500 replies would take over eight minutes for each liar.
- On `internet`, a lost anchor that is worth 3 ms hides inside what ECMP branches may add, and is not seen.
