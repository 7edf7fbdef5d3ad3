# 59.1: In an open venue, a flood sometimes leaves an honest member late for minutes (open)

A model found it, when two tests of attacks failed after [the switch to the tape](../one-answer.md). Two causes are fixed, and one is open. Figures are simulated.

We had guessed that the switch caused it, and then that measuring began too early. Neither was so: release 0.3.0 shows the first form on two seeds of five, and the switch had only moved the dice.

| Attack | Harm | Cause | Fix |
|---|---|---|---|
| `flood-victims-echoes` | 11 ms | The surveyor's own first hops were flooded too. Its hunt widened to take them in, and then returned the outcome that it had reached without them | The survey reasons again once it has widened |
| `nothing-before` | 5.8 ms | A hop stays silent through 500 tries once in 150 times, and one honest voter of 20 then reported a rise of 14 ms. By reading, that vote and three colluders' made a quorum, since votes that agree with a finding are not sent | The member's own hops get 1,500 tries once a flood has leaked |

| Seeds 1 to 13 with harm over 250 us | Before | With both fixes |
|---|---|---|
| `flood-victims-echoes` | 2 | 0 |
| `nothing-before` | 2 | 1 |

On seed 8 a member was still 3.2 ms late. On later code that seed is clean, and of seeds 1 to 27 only 18 shows harm, of 5.8 ms. It is part of the harm that floods do in [open venues](5.10-colluders-make-peers-late.md).

## The cause of what is left
A log of the tally showed it. When the panel's time ran out, six honest voters had ended their hunts and found no rise, which was short of a quorum. Three colluders had found 29 ms, through their own queues, and completed it.
That finding counted as whole, so its tally was dropped. By reading, the honest votes that came later then had to add up from nothing.

`a_flood_of_every_router_before_a_colluders_own_makes_nobody_late` is expected to fail. After [120.1](120.1-a-site-that-moves-beside-a-few-senders-reads-early.md)'s fix, seed 18 gave 10 us, though nothing had touched this cause. Of seeds 1 to 67, only 50 then showed harm, of 2.5 ms, so the test runs that one.

## State
Two fixes were built, and neither is proven yet. Keeping a flooded block's tally cut the harm on seed 18 to 10 us. Keeping a finding open until a whole quorum has found its rise cut it to 14 us.
Each was run on that seed alone, where any change can move the dice. Both keep old votes, which could outvote a router that turns slow later, so they need the whole suite of attacks and a test of that.
