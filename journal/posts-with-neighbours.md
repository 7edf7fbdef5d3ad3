# A post whose link a neighbour can queue

## The problem
On real routers, a queue of 30 ms in a post's subnet left members up to 45 ms late. [An earlier look](posts-on-real-daemons.md) had the owner take over as a stand-in, which credits 1 ms.
So everyone whom the post had served was late by the owner's whole leg, also members in a third city.

The neighbour switches the fleet between two states. It can neither gain nor do harm only if every copy lands at the same time in both.

## Options
| Option | Catch |
|---|---|
| The stand-in credits its clocked one-way delay to the queued post, for that post's own site | A queue that has always stood cannot be split into its two directions. On seed 147 the clocks show 21.5 ms there and 51.5 back. That fits an outward queue, and also a way there of 5 ms with 16.5 ms of inward queue. It would also lift a dense fleet's cap for a moved address. Not built |
| The stand-in credits what triangles with the post allow | Policy routing breaks them, and a liar picks its seat. Not built |
| No post with a neighbour is ever used | In a dense fleet, one colluder then makes a city late just by being admitted. Not built |
| Such a post does not count towards density | One colluder beside the largest post would lift the cap for every liar. Not built |
| **A sparse fleet does not use such a post** | Built. Its region gets halved round trips from the next host, with or without a queue |
| **An owner borrows while a post is out or queued** | Built. It needs lenders, and the owner must trust them |

## What each gave
| Run | Before | After |
|---|---|---|
| Real routers, one post, seeds 76, 86 and 147, on a busy machine: the latest honest member | 45.2 ms at worst, as published for 0.3.0 | 64, 121 and 93 us |
| Simulated, 40 `internet` nodes with two queued posts: the best colluder's gain | 14.0 ms | Under 250 us |
| The same with 60 posts, six of them queued, and a traitor among four lenders: head start at p90 | 44.5 ms | 0.94 ms |

**The first row flatters the rule.** Those venues have symmetric routes, so losing the post costs them nothing. And seed 86's 45 ms came from the cap, as one post made that fleet dense.
A fleet whose every post has a neighbour now is not dense. With a router of its own the post would still make that one far member late, by design.

A neighbour that is no member is not in the roster. Its queue, or one at a dense fleet's post, still makes peers late unless there is a spare post or there are lenders.

## What went wrong with borrowing
- My first trigger was any fault of the fleet. One pulse in the owner's uplink made every post send late, the owner turned to its lenders, and no later batch could clear the posts. Among 1,000 nodes under `host-only`
  that took the settled head start at p90 from 1.8 to 30.8 ms on one seed. Its bodies also left no time for a standing queue. Both were mended together, so I do not know their parts.
- It went back to a post as soon as that was fit, before the peers had heard it. They were 47 ms late. A fleet now ails for 30 s more.
- An owner with lenders began to sound them. In the lab, one stall of the wires then passed for a queue of 175 ms at every owner. Owners have their beats, and now sound nobody.
- An owner that borrowed said `fair`, so nobody would have been told to mend the post. It stays `degraded`.

An owner has only four other fleets to turn to. Three shares of four would leave none to spare beside a traitor, so the threshold is now half, rounded up.

## A fleet on lopsided real routers
`evencast routers posts` has given one figure so far. With 20 members, ten posts and three liars on seed 50001, the worst owner's median order had a head start of 368 us, where a member with no posts had 17.8 ms.
One liar held a queue at a post, and that city had a second post. The p99 was 22 ms, on a machine with several runnable threads for each core.

Eight other runs on that machine gave no figure. In three, a publisher said that it was cut off. In two, under half of a publisher's orders came out. In three, copies were missing when the run looked, and it now waits for them.
I take all that for overload, but did not show it. It needs a quiet machine.

Two later runs on that machine did give figures, and their median head starts were **62 and 75 ms**.

On twelve cores of their own, at c19304e7, seeds 50011 and 50012 gave medians of 235 and 202 us, where a member with no posts had 25 and 21 ms. Their p99s were **18.8** and 1.65 ms, against the aim of 2.
