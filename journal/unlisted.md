# Members that the venue file does not list

Figures are simulated, at 100 `clean` nodes, with 30 ms of round trip faked.

## The problem
A member with no blind address is held only by the same-path check. Attacks from seats inside the threat model beat it and won the whole 15 ms: a second site
behind the router next door, a gateway in mid-subnet, and a tenant of a border router that replays real routers. The last draws exactly the packets that an honest
customer of that router does, so no probe will stop it. With every honest subnet vouched for, these few members still set the head start.

## Options
| | With `--vouch all` | With nothing vouched for | |
|---|---|---|---|
| Survey thoroughly where few are unpinned, or the panel is split | Closed four forms of eight. Nodes were not all fair after 400 s | Closed one. Fooled voters finish first, so they make the quorum before any dissent arrives | Not committed |
| Survey thoroughly up to 256 members | | No liar was credited, and no node was fair | Not committed |
| Where four in five are listed, credit an unlisted member only at an anchor that a listed one shares (ca75fbc) | Closed all but two forms that sit in pinned subnets, until a liar answered each sender's trace in the name of a far listed anchor, with its true delay: 74 ms | No change | Lost |
| **Where five in six are listed, credit no unlisted member** (07db4cb) | Closed for every unlisted seat | No change | Chosen |

The witness rule failed for the reason that the same-path check exists: naming a real router proves nothing about being behind it.

The chosen rule is `pinned_only`, reached without being asked for. I took it because a venue that has listed nearly everyone has already done the work, and what is left is no
more than the share that may collude. It has real costs, and `--vouch all` hides them, since there every honest member is listed:
- An honest joiner is late by its whole distance until it is pinned. It is told so.
- There is a cliff. Pinning one more subnet can take the credit from all the rest.
- It does nothing for a venue that lists less, or has up to 32 members. There those attacks still win.

So a figure with `--vouch all` measures what facts achieve, and not what probes do.

## Floating addresses
One vote covers a subnet, so a few addresses routed out of a far member's /24 took that member's distance: 20 ms of gain, and 127 ms for a pair with no lie at all if
the /24 was pinned. Voters now compare each member's way with the subnet's, at the last router and at one earlier hop drawn by lot.

Letting silence pass, so that floods would not split subnets, let the floater pass by not answering. Voting "nothing" for a pinned member that fails kept 22 of 34
nodes from starting, so it is surveyed as if unpinned. What is left: it still gets the link that is vouched for its prefix, up to 3 ms, and with floods on the way it won 15 ms
from about half the senders on one seed of two at 500 nodes.

## A false pin
A pinned subnet whose router forwards broadcasts, with its gateway where no survey looks, has no blind address either, and wins its whole lie. Finding the gateway
would take a scan of the prefix. A queue before a landmark is the same kind of fault. Both are facts that the roster must get right.
