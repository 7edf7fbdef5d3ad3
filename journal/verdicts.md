# Never calling an unfair node fair

This follows [seeing-fairness.md](seeing-fairness.md), and overturns its choice of how to take out a clock.

## The problem
Two verdicts were wrong under default settings.

**A late member was shown green.** Four real daemons shared one clock, and two of them sat behind links of 2.9 ms that nobody had vouched for. They read 3.8 and 4.1 ms
after the instant, and the third reader 0.1 ms. Release 0.2.0 told a late one `fair: its clock is wrong`, at 0.3 ms ahead of the venue. On the same network it now reads `late: too little
credit`, 3.1 ms behind the first.

**A publisher called itself `fair` on asymmetric routes**, where its orders landed tens of milliseconds apart. Probes see only round trips, so nothing told it.

## What a member is told
| The old rule assumed | Why that fails | The rule now |
|---|---|---|
| The median peer is on time | Most peers may be late | Compare with the earliest report that liars could not have made: the tenth of 25 in a large venue, and the first in a venue of under seven |
| An offset that all share is the publisher's clock | It may be lateness that most share | Blame the clock only if an exchange of times puts it further off than the whole round trip. Otherwise say that it cannot be told |
| Exchanges with many peers give this node's clock | Many paths do not cancel asymmetry in the node's own link, which they all share. A way in that is 2.9 ms slow is taken out as clock error, exactly | A clock with a bound of 1 ms is not corrected at all. Any other is never shown `fair`, unless most peers are too near to hide a millisecond |

I first meant to show green when the correction came out near zero. But NTP over that same lopsided link sets the clock wrong by just the amount that makes it zero. The time source's bound is the only evidence.

## What a publisher says of itself
It asks up to 256 random members. Each answer is an interval: an offset, give or take that member's clock's bound. If k members may be lying, the (k+1)th latest lower end, less the (k+1)th earliest upper
end, is a spread that two honest members really have. Intervals need no threshold for a good clock, so a bound of 5 ms still proves a spread of 40.

k is 15% of the venue, or the most that a sample holds in 9,999 draws of 10,000 if that is less. The price is blindness to tails: in a large venue about a quarter must be on each side.
A sample of 1,024 would only bring that to a fifth. In 2,000 polls of 4,000 members with 600 liars, three kinds of lie never made a spread, and never hid one of 20 ms.

A sliding window of answers would have been simpler than polls. I dropped it on paper, since a step or drift of the publisher's own clock then shows as a spread between old and new answers.

### What each member should answer
Twelve real daemons each published 300 orders/s on the lab's `clean` profile. The lab could not keep time under that load, and 14 to 32% of orders came over 5 ms late in the eight-core runs. So this was a
symmetric network with queues that came and went. The table counts changes of verdict over all twelve nodes, in single runs.

| A member answers | Commit | Changes |
|---|---|---|
| The median of its last nine batches | cf41f80 | 37 in 120 s, on a busy shared machine |
| The second least of nine samples, half a second apart | b052a05 | 66 in 180 s on eight cores; 25 with a later, more punctual lab |
| The median of three minima, each over every batch of four seconds | 40178c0 | 12 |
| **The same, and a publisher is even again only after a minute's calm** | b5ce003 | 4 and 8, of which two were returns to even |

My wrong guess was that a median is robust. At 300 batches a second, nine batches span 30 ms, which is one stall, and members that are 240 ms apart report different nines. A route delays every copy,
so it shows in the minimum, and a passing queue does not.

Four to six publishers still turned uneven in those runs, with floors of up to 20 ms apart. The same four did so in every run. I did not trace why. Their copies reached the median peer early in one
reading, which would fit a margin for a queue in the uplink, and that does serve neighbours late.

On loopback, with no lab in the way, twelve daemons at 500 orders/s each under chrony showed no spread in 1,320 readings over two minutes, on a busy machine. On `routed`, all twelve turned uneven once and stayed
so, at 6 to 25 ms.

### Evidence goes stale
Two older tests failed at first, because a publisher that gained posts stayed degraded by what members had said of its old copies. Traders that wait for `fair` would never have given it new ones. So a change
in the number of serving posts, or in borrowing, voids the evidence.
