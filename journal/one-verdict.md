# One verdict over every peer

## The problem
[The claim](one-claim.md) was made in one place, but from a count of only those peers that the node served itself and could reach. [A tester](bugs/78.7-fair-leaves-out-late-peers.md) had half a venue read late under `fair` in three ways.

## What was chosen
- A peer that a post serves counts by the same rule as any other: its copy lands over 5 ms late, and something besides its node's own answers says why.
- A peer that runs, but that the node's datagrams do not reach, is added to the same count. So liars have one allowance, and not one for each cause.
- A lender tells its borrowers the verdict on all that it sends. One that is still surveying does not lend. That verdict leaves out the lender's own loans, or members that lend to each other would keep each other `degraded` for good.

## Which silent peers are late
A member that is switched off is not late. One behind a filter is, and the two look alike.

| Option | Verdict |
|---|---|
| Count every silent peer | One dead node of four would keep the other three at 503 until it was back |
| Count those that the node still hears | It misses a filter that drops both ways, and any filter that is older than the session |
| Count those whose orders come by repair | It misses members that only read |
| **Ask random peers how many of the silent they hear** | Chosen. The node asks twice a second while any peer is silent, and takes the middle of seven answers |

Only the last was built. Nodes of 0.4.0 ignore the question.

## What it costs, and what is left
A borrower is `degraded` while most of its lenders are `unknown`. When many members die at once, the others can be `degraded` for the seconds in which some have noticed and some have not.

A node still says `fair` for the six seconds or so that the echoes and the answers take. If most of the peers that it reaches cannot hear the silent ones either, it takes those to be off.
