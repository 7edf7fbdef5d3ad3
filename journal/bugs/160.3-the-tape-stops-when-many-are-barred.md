# 160.3: The tape stops for about 12 s when many members are barred at once (open, no test in CI)

Its cause is not known, and no test reproduces it.

## Evidence

All of these runs had real daemons and the attack `host-only`, which begins with the flow.

| Daemons | Orders a second | What happened |
|---|---|---|
| 1,000, before the fix of [160.2](160.2-clerks-wait-for-a-barred-members-batches.md) | 20,000 | Nearly all orders were refused from second 6 to second 14, with the cause `tape`. |
| 1,000, with that fix and the same seed (7101) | 20,000 | Every node refused orders from second 5 to second 17, with the cause `tape`. 145 of the 150 colluders said `Barred` within the first 2 s. |
| 4,000 | 2,000 | 50% to 81% of the orders were refused from second 6 to second 16. The colluders were barred gradually. |
| 1,000 | 2,000 | There was no such stall. |

A node refuses once its orders have waited for 5 s, so the tape stopped in about the first second. It went on 12 s later, which is when the clerks report afresh. That suggests that no proposal can be built or verified from the first second's reports. The barring coincides with the stall, but no run has separated it from the attack's other forms.

## What is ruled out

By measurement, only 160.2: the stall remains with its fix. The rest comes from a short reading of the tape's code, and from no test.

- **A node's bar does not take batches from its clerk's desk.** `ClerkFeed` passes on every batch in the log whose chain has begun, and a desk drops a chain for its closure only once that is final. What a barring node still writes to its log was not checked.
- **The limit on closures does not itself hold up a block.** A report asks for at most 64, and the next reports ask for the rest. So 145 closures take at least three rounds, and reports that name those chains stay in use for longer.
- **A fork that has lost is not dropped at once.** A desk keeps its batches beyond the head for 200 reports, and counts those only while the tape keeps up.

## Guesses

None of these has been tested.

1. **A leader waits for batches that its first blocks do not need.** When one block lacks a batch, `Proposal::build_with` adds all that the later bundles lack, without regard to closures that are not yet final. One batch that nobody serves then holds up the very blocks that would close its chain. The fix of 160.2 helps only after the closure is final. But a counted row should have an honest holder, so this needs a second fault too.
2. **Forks.** Reports name different batches at one place of a chain, and a batch of the losing branch, or one of its ancestors, cannot be fetched. The reproduction of 160.2 had no fork.
3. **Colluding clerks** name batches that nobody serves, or lead views that fail.
4. **The daemon differs from the simulation.** There `Venue::accuse` only tells the clerks, and the cheats' batches go on reaching every desk. Real nodes bar a member at different moments, so their logs may end at different places of its chain.

## The designed fix

It rests on the first guess, and is not built. A leader whose later bundles lack a batch would propose the blocks before them. It would ask for the later batches in the same round trip, and wait only for those that its first block needs. A proposal may already have any number of bundles from 1 to 40, so no message, file or rule of the tape changes. This would not help if the first block's own batch cannot be had.

The cause should be found first. A clerk whose question has waited for a second should log the rows that it lacks, who named them and whom it has asked. One more run would then tell the guesses apart. The simulation needs about 150 members that fork their chains at 20,000 orders a second, and hosts that each stop taking a cheat's batches when they accuse it.
