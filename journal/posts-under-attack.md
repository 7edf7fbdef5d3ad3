# Where posts lost their targets

## The problem
At 56d1be2, 1,000 simulated nodes under `all` had a head start of 50 to 62 ms at p99, an added delay of 45 to 54 ms and a host's lead of 48 to 53 ms. None was traced.
I printed every order whose head start was over 3.3 ms, with its publisher and its late peers, and every peer that an owner called late. All figures here are simulated, in one run each.

## Four faults

**The simulator charged a handshake for every datagram to a post.** A host's lead was 12 ms at a fleet's first post and 21 ms at its 75th. Each beat cost its owner 130 us after it
was stamped, so later posts seemed farther and were fed too soon. I had first suspected ECMP, and then the posts' time for relays. The fix (960f2fa) changes nothing in the product.
With 1,000 `internet` nodes it took the lead from 18.1 to 13.6 ms, and the added delay from 12.1 to 10.2.

It is probably also the 163 ms at 4,000 nodes, where two owners had found all 80 of their posts silent. At 2,000 nodes an owner sends its posts 4,700 datagrams in the second in which
it places every peer anew. That was 61% of a simulated core, so twice as many peers would fill it, and posts that fall silent make it place every peer again. The old code did not collapse at 2,500 nodes.
**This is not confirmed**, since my run of 4,000 outgrew its memory.

**No post timed a peer behind a standing queue.** Its slow session made the owner distrust its own figure, and its slow echoes made no post seem likely. So the owner served it as a
stand-in, 5 ms later than the queue alone made it. The post that it answers soonest now tries first (befd46c). With 200 nodes under `queue-at-sender`, the head start at p90 fell
from 35.5 to 30.9 ms, and from 4.3 to 1.2 without queued peers.

**A borrower did not notice that a queue had turned outward.** The round trip stays the same, and it timed its lenders' posts only every 9 s, twice before it believed a rise. Every post was then late alike,
which is fair, but the borrower's neighbours read 10 ms early, as I take it by repair. My first mend timed the posts again as soon as the way to a lender moved (27023d3).
A later run had an added delay of 68 ms, and by the code a new queue then counted twice once the probes saw it too. Now a rise on the ways to most lenders stands in for the probes' figure where it is larger.

**An owner remembered only the queues that its probes saw.** Under `all` one owner's probes missed pulses of 3 s, and each pulse cost 0.55 s of orders 21 ms. Its beats had seen every one. It now
remembers for a minute what slowed most hauls at once. One post's host cannot cause that, and a clock's move does not, since the round trip must have risen too. That owner's posts were then fed 41 ms ahead, as they should be. The price is that
an owner whose own host stalls two beats in a second also waits for that long, for a minute.

## What a queue at the publisher must cost
More than one honest peer in a hundred shares a link with an inward queue of 30 ms, so the head start over all peers cannot be under 30 ms. An outward queue puts the same floor under the added delay.

For the other peers, a queue that is known costs no fairness. A new one does. A batch that leaves just in time is late if a queue begins, and one that leaves sooner can be read sooner if none does.
So against a firm that hosts the posts, its lead and the lateness add up to the queue's depth, whatever the design. These are the choices, for 200 `internet` nodes under `queue-at-sender`, at p99 over 10 s, before the last three faults were mended.

| A post is fed | Early side | Added delay | A host's lead at p50 / p99 |
|---|---|---|---|
| **7 ms before it must, plus the queues of the last minute** | 19.9 ms | 69 ms | 36 / 46 ms |
| The same, over 60 s of orders | 0.7 ms | 47 ms | 39 / 44 ms |
| 42 ms before, where there is time | 0.6 ms | 48 ms | 51 / 81 ms |
| As if a queue of 30 ms might always come | 0.5 ms | 70 ms | 40 / 74 ms |

The last two also add 30 ms or more to the lead in a venue with no attack, for every order. The first loses a fraction of a second once a minute at most, which only a short run shows at p99. So it stays.

A sibling could hold a sealed batch and pass it on by its clock. That would spare near posts the queue, but a firm that hosts both would read 150 ms early, so I did not build it.

The figure without queued peers also counts a borrower's own neighbours behind an inward queue, because the way from the publisher to them is clear. Their shares come through the queue, so they are as late as any queued peer.

## The cap
Without `queue-at-sender`, the head start is the cap less a liar's true leg, plus what honest members with long last links exceed the cap by. The liars are those whose vouched length is stale, or
whose address has moved and has yet to be found. On `routed`, with 600 nodes under `false-fact` and 1,000 with no attack:

| The highest cap | Lead at p99 | Head start at p99 | Head start at p50, with no attack |
|---|---|---|---|
| 2.7 ms | 2.6 ms | 3.2 ms | 1.3 ms |
| **2.5 ms** | 2.3 ms | 3.0 ms | 1.5 ms |
| 2.0 ms | 1.9 ms | 2.8 ms | 2.0 ms |
| 1.5 ms | 1.4 ms | 2.7 ms | |

No cap reaches 2 ms, and each step costs an honest venue as much as it takes from a liar. I took the highest that keeps a false fact's lead under 2.5 ms. A cap from the roster's facts
gains nothing here, since the fact is the lie. Only a post below each long last link would, and the plan does not place any there.

The 4.9 ms on `internet` is `queue-at-post`. The colluder takes New York's post from the busiest owner, and a stand-in 4.2 ms away then serves that city. A post with a router of its own, or a spare, avoids that.

## Becoming fair
A borrower is `fair` while most lenders have under one peer in fifty late. Under `all`, 12 to 17 colluders in 1,000 have legs that the cap cuts, which is just under that. `false-fact` deals such a leg to 55, so that venue never
says `fair`. Counting only peers whose echoes agree with their legs would pass more runs, but a liar chooses its echoes. The rule stays, since an honest member with such a leg looks the same and is late.
With clocks good only to 2 ms every owner is `degraded` by design. The `routed` venue that had not been fair after 150 s now is after 60 to 85 s, with other changes to the estimator as well.

## Where it stands
This is one venue of 1,000 `routed` nodes under `all`, seed 3, at p99. The later run has fewer orders and a shorter warm-up, and `all` has since gained forms, so the two differ by more than these mends.

| | Head start | Without queued peers, p50 / p99 | Early side | Added delay | A host's lead | All fair after |
|---|---|---|---|---|---|---|
| 56d1be2 | 50 ms | 3.3 / 22 ms | 15 ms | 41 ms | 52 ms | Over 150 s |
| 124b418 | 35 ms | 3.1 / 22 ms | 4.5 ms | 49 ms | **73 ms** | 55 s |

The lead is worse. The owners' posts hold a batch for 11 or 41 ms, but for a few, so it is mostly borrowers' shares. With 200 nodes under `queue-at-sender` it is 71 ms at p90 with the new form
`queue-at-border`, and 42 without. Either two queues lie in a row there, or a borrower counts one twice. I did not find out which.
