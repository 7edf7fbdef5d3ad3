# `fair` needs evidence

The verdict was a list of alarms, and a node said `fair` whenever none rang. Two of its thresholds had also been moved to suit a test or a benchmark. Figures are simulated.

| Case | Before | Now | The cost |
|---|---|---|---|
| [A pulsed queue](bugs/163.4-guards-that-depend-on-timing.md) | `fair` in the second pulse for 11 of 60 senders | For none of 200. One seconded onset of over 5 ms ends `fair` for a minute | A stall of the host can pass for such an onset |
| [An uplink that was never checked](bugs/31.7-silent-check-lets-a-queue-pay.md) | `fair` for good | `unknown`, at a listed sender with a neighbour | A silent or flooded router past a site with no anchor keeps it there |
| Peers that wait for a first sight | 0.85%, which is just what the head start's p99 forgives | 0.5% again | A large flooded start says `fair` later. That was not measured |
| [Late peers](bugs/5.5-false-fair.md) | 15% and 5% besides | 15% and 1%, or 1% alone if their leases have lapsed | A member whose anchor is silenced altogether can make a venue of up to 100 `degraded` |
| [Neighbours behind a router that is short of errors](bugs/163.2-neighbours-keep-each-other-degraded.md) | Any route that parted at the sender's router was allowed 2.4 ms | 2 ms again. A member of the sender's own /24 is then next door | Such neighbours share the allowance for liars, as all members next door do |

## Options

**Ending `fair` at an onset that had no witness** would also cover a quiet publisher's first pulse. But the first late reply after any calm has no witness, so one held reply would cost a minute. It was not built.

**The unchecked uplink** was once tried and undone, because three rehearsals have such a sender and demanded `fair`. They demanded a claim that nothing supports. The rehearsal now accepts `unknown` from a sender only if that is its one doubt, and the plan has a silent or flooded router right past its site. Its time limits are the same.

**Late peers.** Most causes are in a member's own hands: it can slow its gateway and its answers, and then looks just like an honest member behind a long link. So the allowance for liars stays for those. A lease lapses only when a router above the member answers nothing for most of a minute, which the brief's adversary cannot bring about.

**The neighbours** are still about 0.55 ms late, since no reply proves a peer's access link. We first meant to give the simulator's nodes their netmask, as daemons have it. That would have thrown the dice of every open venue afresh, and we had no time to trace what that tips.
