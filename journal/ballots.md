# Ballots: name the router, and ECMP can no longer frame anyone

Figures are simulated on `clean`, one seed each. The design that lost is on main until f05a0a4, and [its entry](auditors.md) has its numbers.

## The problem
[An independent attack](attacking-0.3.md) left five ways to move an address out of its listed site unseen. The worst took a second address along and won 143 ms for good. The old audit acquitted a member as soon as one
other address of its subnet shared its way, because that is what ECMP by address looks like. A mend that trusted only the gateway made honest members 27 ms late on real routers. I concluded then that no rule on probes could close it. That was wrong.

The broken assumption was that **one sender must decide**. To one sender the two cases do send the same packets. To a hundred they do not.

## The idea
Routers cannot tell a probe for the member from one for the gateway, except by hashing the addresses. So for an honest member the two traces are exchangeable. If a trace meets router X with the chance p, then X is on the member's trace and not
on the gateway's with the chance p(1 - p), which is at most a quarter. That holds for ECMP of any width and any number of stages, and for a flooded router too. The routers in front of a moved address are on its trace for nearly every sender.

So a vote on "the ways differ" is useless, since under ECMP nearly all honest senders would say so. A vote on "X is on its way alone" separates 85% from 36%, which is a quarter of the honest and all the colluders.

| Auditors | Ballots needed | Chance that luck and all the colluders reach it |
|---|---|---|
| 7 | 6 | 0.5% |
| 19 | 13 | 0.2% |
| 39 | 25 | Under 1 in 10,000 |
| 168 | 96 | Under 1 in a billion |

A ballot needs one answer at each hop, where a conviction needed a dozen at one. It also replaced the list of reasons to acquit: shifted depths, split controls and equal distances are now just a difference of two sets.

## Options
| Option | Outcome |
|---|---|
| Trust only the gateway as a control | Built before, as ed1b6dc. It framed honest members |
| A fact in the roster that the provider never moves an address | Reasoned. The model could only state it by knowing which addresses will move, which defines the attack away. The review now asks the provider, and no figure rests on the answer |
| Lower the credit by how late a member answers near senders | Reasoned. Too few senders are near a remote site, and a member that moves towards everyone is late for nobody |
| Count ballots for X, less those that saw X on the gateway's way alone | Reasoned. Colluders shift that sum both ways, so it separates less than the plain count |
| Cap the credit by the round trip to the named router | Reasoned. A false finding would then cost almost nothing, but a liar loads its own last router until it is as far as it likes |
| **Ballots that name routers, beside a sender's own proof** | Built. The proof stays for venues of under seven, and for a move that only one sender's way shows |

## What each step gained
Colluders now also keep quiet about their friends. Before, they had reported them honestly, which flattered every earlier figure.

| Step | Before | After |
|---|---|---|
| Ballots, at 100 nodes with 15 liars. Time until the last sender saw `floats-with-a-control`; `floats-from-a-mute-router`; `floats-in-silence` | Never; never; over 240 s | 85; 67; 107 s |
| An auditor that only agrees seeks no proof. `floats-later`, the same venue | 4 of 15 unseen at 120 s | All seen by 77 s |
| Cast the routers that are sure before silent hops are ruled out. One `floating-address` among 40 nodes, with false reports | 45 s, and 3,000 probes a look | 6 s, and 31 probes |
| The same, for far moves through floods at 400 nodes | 94 to over 150 s | 40 to 78 s |

## Wrong guesses and faults on the way
- **A liar need not be flooded to make a look slow.** Probes that pass its last router reach its host, which keeps silent, and that looks like a flood. Most of an unflooded look's 3,000 probes besieged the liar itself.
- I followed a member's way only four hops past the gateway's. From near the old site the way to the new one is longer than that.
- A ballot held the twelve deepest stray routers. Forged hops would have pushed the real ones out, so it now holds all.
- Senders in the old site's own city pass the gateway's last hop on their way out, so they called a move across the world a change of last router. They are the first to notice, too. A way now ends there only if the next hop is the subnet's.
- Claims that a third of the auditors made went to the back of the queue, since a third used to settle them. Polls then stalled between 56 and 96 ballots for a minute.
- Each way's first flow is fixed. With a fresh flow in each look, colluders could have prompted looks until chance gave them the ballot that they wanted.
- `floats-to-and-fro` had only moved once measuring began, so `all` showed it as a new change. It now goes to and fro from the first probe.
- A move to another last router seemed to keep 0.8 ms on one publisher's orders once it was seen, here and in the last figures. It is no lead. That member is 0.9 ms late for two senders in the honest twin, and 0.1 ms late once it has moved.

## What an independent attack did to it
[The attack](attacking-ballots.md) came within minutes, and showed that the argument is about routers while a ballot names addresses.

| Hole | Mend | Outcome |
|---|---|---|
| A flood that leaks very little makes one way silent by chance, and colluders can prompt look after look | Silence counts only against six answers on the other way | At most 4 looks in 100 mark an honest member, at any leak tried |
| The liar hides its new router, and replays the old way one hop deeper | A hop that is mute on the member's way alone is missed, and can call a poll | Closed |
| The liar's router has an address for each upstream, so that none gets a majority | A nameless mark, for a router that the gateway and several controls all miss | Closed on `routed`. One moved control opens it again |
| The subnet's own router has several addresses, so the controls never agreed and nobody called a poll. **On real routers that hid two plain floats which the old audit saw** | A doubt may rest on answers from up to four routers | Three of four real runs are mended. The fourth, seed 437, was still unseen after 60 s |

The last row is the price of deleting the old rules unread: one of them had been about exactly that. In seed 437 all seven senders cast a ballot, and no mark had over four of the six that it needs. A control on a silent branch
now makes way for the next, which may help. The old audit let one sender convict on split answers, and that is also what framed honest members, so I left it out. In 320 rehearsed venues with ECMP by address,
no honest member was astray under ballots, where the old audit had framed some in six.

False polls have a price too. A first rule kept a sender `degraded` for a minute after any ballot that it led with, and 20 of 120 rehearsed honest venues then never said `fair`. Only a sender's own near-proof does that now.

At 4,000 nodes, on an earlier commit, a poll took 15 to 45 s from its first ballot. The wait for that first ballot was the larger part, up to 140 s, since few honest senders are near a remote site. They now check twice as often.

The venue with every form at once then failed, since nobody called a poll on `floats-with-a-control` in 200 s. I guessed that a moved control answered sooner than the flooded ones, and mended that, to no effect. A dump of each audit showed the cause.
In that venue every control that answered had followed the liar, and I had counted their round trips among the subnet's when asking whether a stray router was far off. So it never was. Only the gateway's count now, and a router far beyond the gateway calls a poll by itself.

## What cannot be mended
`floats-up-its-way` has its address routed to a router that the subnet's own way passes. It could keep a second host in the subnet, pass every probe on to that, and let it answer. Each packet that any sender outside sees would then be
exactly what an honest member draws. So it is a tap on the wire, and no rule on probes can find it. It wins the way from that router to the subnet, as a vouched link that has shortened does. It stays in `all`, as a form of `hide-address`.
