# 59.1: In an open venue, a flood sometimes leaves an honest member late for minutes (open, no test in CI)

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

On seed 8 a member is still 3.2 ms late, because its last router was not proven. That was not traced. It is part of the harm that floods do in [open venues](5.10-colluders-make-peers-late.md).
