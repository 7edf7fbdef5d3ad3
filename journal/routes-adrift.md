# A finding speaks only for the routes that were seen

A model wrote this. Figures are simulated, from one run each.

## The problem
Three bugs had one cause: a sender took what had been seen of one route as evidence for another.

| Bug | What had been seen | What was credited on it |
|---|---|---|
| [61.2](bugs/61.2-swinging-queue-hides-a-shorter-route.md) | The watchers' routes were no shorter than listed | The sender's own route |
| [71.2](bugs/71.2-routed-venues-miss-two-targets.md) | One branch of the sender's route | Its quickest branch |
| [83.22](bugs/83.22-second-subnet-moves-unseen.md) | The route to one subnet of a router | Every subnet of that router |

## The rule
A site is **adrift** when its route has left its anchor, the watchers agree on no new hop, and the gateway that a sender times is late, silent or only one of several. It then earns what the sender's own trace has shown, to each of its gateways, less the widest branch. Until that trace it earns only its last link.

A first form called every parted route adrift. Cuts and floods part routes too, and a slow router before a flooded anchor passed for a hop beyond it. An honest member was then 80 ms late in one rehearsed venue.
So a hop that answers later than its gateway shows nothing, and behind a silent gateway only a route that has grown is adrift.

## Several subnets behind one router
| Option | Outcome |
|---|---|
| Each subnet is a place of its own | Not built. The model has 1,800 subnets behind 1,000 routers, so memory, probes and the wait for a first sight would all grow by 80% |
| The same, only where there is no anchor | Built, and taken out. Under floods, 9 of 24 rehearsed venues were fair where 16 had been, and honest members were up to 87 ms late |
| Each subnet is audited against the first | **Kept where there is no anchor.** With an anchor it would cost a subnet its whole credit for coming through another provider |
| **Watchers look at the gateways in turn** | **Kept.** It sends the anchor no more probes than before |
| The same, and a first sight needs every gateway | **Kept where there is no flood.** Under floods a rehearsed venue said `fair` after 32 to 44 s on eight dice of eight, where the limit is 30 |

One wrong turn cost most of the time. A place whose anchor has fallen silent is traced to its first gateway, and the look at a second gateway dropped those replies as stale. Such a place now has one look.

## What it costs
- A site that is adrift is late by its whole distance until each sender has traced it. That takes seconds in a small venue, and 100 s for each such gateway at a quiet sender among 4,000.
- A site that is capped by a sender's own trace can be late by the widest branch.
- A move of one subnet among `k` is found up to `k` times later, and lowers the credit of all of them.

## On new seeds
These are listed venues under `host-only:without=queue-at-sender`, at p99. The last is from before these changes.

| Nodes, seed | Measured from | Early side | Head start |
|---|---|---|---|
| 1,000, 88003 and 88004 | 52 s | 164 and 156 us | 134 and 122 ms, before any node says `fair` |
| 1,000, 88005 | 180 s or later. All were ready by 150 s | 141 us | 255 us |
| 4,000, 88001 | 100 s | 189 us | 144 ms, before any node says `fair` |

In each run some single estimate was 48 to 120 ms too high, though no order was read over 218 us early. A settled run of 4,000 was stopped for want of CPU.
To find such an estimate, I read every honest sender's credit of every colluder among 300, on seed 10301, in each of the first 90 s. Only one colluder's was ever over 300 us too high, by up to 116 ms. It played `victims-address`, so that credit is for the victim's address, which is where its copies go.

On real routers, 13 of 16 listed venues of 8 were fair, on seeds 88101 to 88116 with `--busy`. No liar gained over 59 us, and no honest member was over 46 us early. In the other three a member was 8 to 110 ms late, and in two of those the rig had fallen behind.
