# What the survey still promises

Figures are simulated unless they are said to be from real routers. "Rehearsed" means the real routers' shapes, in virtual time. Each is one run on seed 1 unless seeds are named.

## The problem
Once the roster lists sites, the survey no longer has to stop a member with a routed prefix, which it never could. It has to stop a member that has only its host, and it
should not make honest members late by rules that were aimed at the other kind. It must also share a node with the estimator for listed sites.

## One estimator, or two
The listed estimator could have been a mode of the survey's tracker, which already timed landmarks. But that tracker's states (beacons, ways, hearsay) are what the attacks
on listed venues had used. So there are two, and a thin `Distances` hands each peer to one of them. A survey exists only while some member needs it.

The price is that a mixed venue runs two probers, and a router that both time gets two shares of probes. Each estimator counts unproven peers against the whole venue.
Counted against its own peers, one hidden member out of 4,000 was 100%, and would have kept every node from starting.

## Subnets wider than /22
A large venue's voters tried only masks from /22 on, so a member in a /19 had no blind address and won 50 ms with nothing but its host.

| Option | 300 `clean` nodes are all fair after | |
|---|---|---|
| As it was | 127 s | The lie pays |
| Try all six wider broadcast addresses in every survey | 256 s | Lost. In the model each ends at the voter's own city's router, and uses up errors that all its surveys share |
| After a dead end, ask the router that reported it first | Not run. Rehearsed, 49 of 120 venues were fair, against 51 | Lost, and not committed |
| **Try them, unless one probe shows that unused space ends among the voter's own hops** | Not run again | Chosen. The lie gains 13 us or less at 20, 40 and 100 nodes |

A liar can forge that dead end only for voters that are a few hops from its router. That is most of them only in a venue of one city.

## The check of IP ids is gone
It compared the IP id of a hop's error with those of two echoes, and believed only ids whose TTL began at 64. Junos sends errors with a TTL of 255, so its routers were taken for forged.
Exempting such errors would have let any liar pass by choosing that TTL, so the rule had to go or stay whole.

It had a real effect. Without it a routed block that replays real routers gains 15 to 33 ms in 7 of 120 rehearsed open venues (seeds 1 to 60), where it had gained in none. No liar with only its host gained by the change there.
A small venue that lists its sites needs `pinned_only` to be safe from that replay.

## A wrong guess: that the same-path check could go too
No host sees a probe to its subnet's broadcast address, so the last hop at which one expires is always real. I expected that to replace the whole same-path check, and with it most of the lateness of
privately numbered sites. It fails on routers that check the TTL before the broadcast. Behind one, the liar keeps a neighbouring address silent, and its true broadcast address then looks like unused space that ends upstream.
Honest paths have such ends, so the survey must pass over them. That liar needs nothing routed to it, so the check stays, and so does the lateness.

## Why `routed` never started
At 500 nodes under `host-only`, senders were still waiting for 175 honest members after ten minutes. I first blamed the probe budget, and let surveys take their share only from each router's part. That changed almost nothing.

The cause was in the turns. Beacons of one finding are taken for one router's addresses, and share its one probe in each sweep. One address that was named for many subnets joined all of their beacons into one router.
With at most four addresses to a router, under one member was still waiting, and every node took orders after 480 s.

## The miss that came and went
The real routers' seed 5 has two faults. With no facts, a sender's own broadcast address is also that of a /21 around a member, so its lone survey took the member for a host on its own link, and made it 3.2 ms late.
That happened with 12 of 28 rehearsed draws of the nodes' secrets. A node now rules that out once its own panel has found its subnet, and none of the 28 fails.

The fault with true facts, in which a credit falls a link or two short, did not show in any of those 28 draws, before or after. I did not find its cause. On real routers, one of nine later runs with pins and no gateways had a member 4.2 ms late, which I did not trace either.
With a listed gateway that venue is no longer surveyed.

## False prompts
A prompt used to draw nine pings, and each author got four before it was ignored. Now it draws two, an early answer draws the rest, and an author gets three. The routine pings to members slow to half
their pace to make up for them. False alarms and prompts had added 17% to a node's probes with only the first change, and now add under 10%.

## A new hop before a last router
The test of route changes had been allowed 60 s, where 0.1.0 had 15. I guessed that subnets waited for their gateway's turn, which was only part of it. These are the pairs that were still wrong
after 15 s in the test's worst case, with 100 nodes, as each change was added.

| Change | Pairs |
|---|---|
| None | 280 |
| Subnets behind the same router are traced out of turn | 10 |
| A gateway that answers from a hop farther off goes before the doubts that earlier changes have left | 5 |
| A subnet that moves to a later anchor forgets its old caps, which had passed for a quicker ECMP branch | 0, at 15 s |
| That gateway brings its router's turn forward, and the traces come six to a turn | 0, from 10 s |

On four other seeds, 3 of 12 such changes still left pairs late after 15 s, at most 150 of 9,900. In one an old gateway's figure capped the new anchor. I did not trace the others.

## One check of the uplink
The survey had its own copy of the listed sender's check, which asked once a second at most. It now uses the listed one, and keeps only the rule for a link that nothing vouches for. With 60 nodes a busy sender now sees
`sudden-queue-out` after 398 ms, where it took 783. That misses the target of 50 ms. At the listed pace of 25 checks a second it took 59 ms with 40 nodes (ca165bb), but 100 nodes under `false-alarms` then sent one router 140 probes
a second, so busy senders now share 30 checks a second by their flow. An idle sender still checks only when a reply has moved, since steady checks added to the busiest router's load.

The test of the probe budget failed meanwhile, at 102 to 112 a second, and the checks were not the main cause. Senders become fair as each times the same last router, and then slow down, so their turns at that
router stayed bunched: 84 in one second, against a mean of 33. A sender now draws its turns afresh when it becomes fair.

## Still open
- 1,000 `clean` nodes under `host-only`, without the two forms behind slow routers, had an early side of 30 ms and a head start of 60 ms at p99, over the first 5 s of orders. The two that led most were hiding
  a route that had just shortened, which pays until each sender has seen it. The late side is queued and flooded members.
- A sudden inward queue in a sender's uplink holds its neighbours back until its direction has been read, as in a listed venue.
- Routers that are slow to answer have [an entry of their own](slow-routers.md).
- A sender checks only its own router's uplink. On `routed`, `queue-at-border` gave a friend 11 ms once seen, and it needs only a host. A listed sender learns from the roster which link to check.
- A subnet that moves to a slower anchor forgets its gateway's figure until the next ping, about a second later in a small venue. Two of 128 rehearsed venues ended with a member 2.3 and 3.8 ms early, one
  of them traced to that moment. Keeping the answer that ended the trace should mend it.
- 1,000 nodes under `host-only` were not run again after these changes.
- Floods still harm. With 60 nodes, `flood-victims-echoes` left a fifth of the members disputed and up to 121 ms late after 600 s, and under `queue-behind-silence` the last node was fair after 595 s.
  Both probably wait for the panels' hunts, where each probe needs about 100 tries and a voter makes 40 a second.
- A subnet with a queue in its uplink has no beacon that counts as close. If the routers before it are flooded too, each sender must hunt alone, and most serve it late by its whole distance. That was six of 425 honest members.
- 4,000 nodes under `host-only` simulated only 190 s in 18 minutes on 8 cores, so they were not measured.

## Two early answers no longer cap an anchor

In 0.2.0, two members that answered a ping sooner than their anchor had capped that anchor until it was next timed. That let an idle sender follow a shorter route in
seconds, at no cost to any router. It also let colluders take turns at hurrying their answers over a private line. Their honest neighbours were then 966 us late on
average (simulated, 40 nodes, `crowd-victim:form=crowd-by-turns:lie=30ms`). The released test had passed, probably by the luck of its timing.

| Option | Harm | 600 idle senders, 5 s after a route shortens by 26 ms |
|---|---|---|
| Two answers cap the anchor | 966 us | All right |
| An early answer only has its gateway asked, and the gateway caps | 5 us | About 1,500 pairs still 13 ms early |
| The same, and answers count if no gateway behind the anchor has ever answered | not run | Under 200 pairs still early |
| The same, and answers count if those two members' own gateways are mute (chosen) | 5 us | All right |

The first guess was that gateways alone would do. They did not, since some subnets have no gateway that can be asked. Colluders in such subnets can still do the old harm.
