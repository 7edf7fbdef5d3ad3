# Posts on real daemons

## The problem
Floods of lending, a capped leg, a leap smear, a queue at a post and lenders that withhold had been played only in virtual time, on a line of six nodes with a
perfect estimator. The one run on real routers left members 45 ms late for a queue of 30 ms, and nobody had asked why.

## What the 45 ms were
They were two things that happened to give the same figure.

| Seed | Cause | Now |
|---|---|---|
| 86 | A member 46 ms from the owner had no post near it, and the cap made it late. The queue had nothing to do with it. | The same, and the member is told. |
| 147 | **The queue was not seen at all.** Its 30 ms came on top of 15 ms that the cap withheld. | It is seen. The owner serves the post's metro itself, 19 ms late in place of 30, and the far members 33 ms late in place of 45. |

A post believes a queue only if echoes to the nearest member outside are as slow, less the two last links. In seed 147 that member sat on the border router above
the post. Its last link of 2.2 ms led away from the post, and taking it off made a queue of 29.9 ms look like 25.8. The simulator seats every post where that cannot happen.

Reading that code showed a second hole. Only slow answers bore a queue out, so a colluder that was the nearest member could hide one by not answering. Now only
quick answers refute it.

A queue counted against other posts when a peer's server was chosen, but not against the owner. Now it does. The owner is then a stand-in and credits 1 ms,
so it takes over only peers that are nearer to it than the queue is deep. Two other remedies were rejected on paper.

| Option | Catch |
|---|---|
| The post sends early by its queue | The liar empties the queue, and its friends outside read 30 ms early. |
| The owner credits those peers in full | A queue would move a colluder to a lopsided leg, which is the gain that stand-ins exist to deny. |

## Tests that hold on a busy machine
`tests/lab/posts.rs` runs nine nodes and ten posts, and asks them through the command. A busy machine can make a copy late but never early, so the tests assert
what nodes say, which orders came by repair, and that no copy came before its instant. They passed while the machine had five runnable threads for each core.

I took out the posts' wait for their clocks, to see whether the tests would notice. The smear's test did, at 2.5 ms early. The test of poor clocks did not,
with bounds of 30 ms: a post that is fed just in time cannot send much early, whatever its clock says. It now uses 5 ms.

**A smear at the true rate** of 11.6 ppm was run once for 145 s. The owner first reported it after 31 s, when it had passed 0.3 ms. From then on the post waited
within 40 us of the true move, and the owner was `degraded` from 46 s. The test smears at 200 ppm, to be quick.

**Floods of lending** are now the attack `flood-lending`. One member can overfill only one tick in 120, so the test on real daemons shows that crowding is told
and that a flooded peer still opens its orders, and not that 101 colluders fail. Twelve colluders on real daemons lost no order in two runs, on a machine with over three runnable threads for each core.
The borrower's head start was 0.1 s at the median in one, where the lab was itself 22 ms late. It was **6 s** in the other, where the kernel dropped 97,000 datagrams at the daemons. I could not tell the
flood's part from the machine's, so this needs a run on a quiet one. In the simulator, 120 colluders filled every tick:

| The desk | Copies of the borrowers' 13 batches that came by repair | Head start at p99 |
|---|---|---|
| First come, first served | 191 | 705 ms |
| Sure places | 1 | 0.7 ms |

The attack is left out of `all`, since 150 colluders would send 400 posts 40 million datagrams a second.
