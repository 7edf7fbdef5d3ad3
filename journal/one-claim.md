# One place that says `fair`

## The problem
Four places each lowered the claim: the estimator, the core's posts, its count of late peers, and the daemon, which then guessed the reason for `status`. A queue for the link was reported as a want of cores.
None could say "I cannot tell". And a node said `fair` while it held a neighbour back by 30 ms, or capped a peer by 48 ms and listed it `on time`, since its count allowed for 15% of liars even where no peer's word was involved.

## What was chosen
`proto/fairness/claim.rs` takes all the grounds and gives the claim with its reasons. The daemon hands the core what became of its copies, and no longer edits the answer.

| Grounds | From | Makes it |
|---|---|---|
| Copies left late, were refused, or queued for the card | The host | `degraded` |
| It holds copies back, by a margin or by `max_delay_ms` | Its own plan | `degraded`, past 1% of the peers and 2 ms |
| Peers are late by a cause and by their own round trips | The estimator and the peers | `degraded`, past the liars and 5% |
| Members with good clocks report a spread | Receivers, less as many as may lie at each end | `degraded` |
| A credit is awaited, in doubt or unconfirmed; the host has several uplinks | The estimator, the watchers and the routes | `unknown` |

One per cent is the share that the head start leaves out. With no allowance, one neighbour or one antipodal member would keep a sender among 4,000 `degraded` for good.

| Option | Why not |
|---|---|
| A fourth value in `health.fairness` | The released Python client indexes a tuple of three with that byte, and alerts test for `degraded`. So `health` says `degraded` for both, which is what its page always promised, and `claim` tells them apart |
| `unknown` until receivers have reported | They report only with a bounded clock and after orders have flowed. A quick start on loopback would never be healthy, and a trader that waits for `fair` would never send the first order |
| 2 ms for every cause | A colluder can give itself most causes, and an open venue's unvouched last links are up to 3 ms |

At first any margin of over 2 ms counted. An open venue with no liar was then never all fair, since a remote sender sets its neighbours back by its unvouched last link. They are that late for every sender, so such a margin counts from 5 ms.

A neighbour that holds a queue can now make its publisher `degraded` alone. That is true, since the publisher does hold its neighbours back, and it cannot know that they all collude. The lab, the simulator and the real routers no longer wait for such a node.

The count of late peers took 9% of a simulation of 1,000 nodes. It now looks at 200 peers a second, and at once when a queue comes or goes.

## What left the card
- The look for a queue left out AF_XDP, whose socket has no count of unsent bytes. The frames that have not come back stand for it. That was not run on a real driver.
- Any unresolved address in the ARP table turned off the look for a standing queue. Only one that has been unresolved for under 4 s does now, since a dead member's copies then go by another socket.

## What is left
A slow link past the host shows only in receivers' reports, and so only where they run chrony ([5.4](bugs/5.4-own-queueing.md)). A member that is late for a cause that a liar could feign is named in `peers`, but does not end `fair` by itself.
