# A third reading of changed tests

A reader who wrote none of them, a model, read each change to an existing test, judge or rig from the switch to the tape up to a312024b. The question was whether the new one is as strict. The verdicts are by reading, and no fault was planted. No attack or profile was weakened.

## What is looser

| Change | What it lets through |
|---|---|
| `eventually` in tests/real_routers counts only the time in which no frame was overdue | One overdue frame stops the count for that turn. On a busy machine the limit of 300 s can thus become the runner's hour, and a test that tries until two peers read together gets more tries |
| The record's `spoil_tape` picks only segments | It used to take the last file by name, which was `awaited` or `missing` whenever one existed. Hitting the segment is what it was meant to do, but now nothing damages those two files alone |
| The checker and the lab's traders take any other error of a publisher as `Unknown` | They set no expiry and use no writer, so the new `Expired` or `Fenced` would be a wrong answer. It would pass as one that promises nothing |
| In a venue that has lenders, a run counts if orders add up to 30 ms | That also covers orders that their publishers sent directly, which were held to 15 ms. No older test rests on it |
| The test of the venue's lenders expects that any two of four open a batch, in place of three | The promise itself was weakened, on purpose, so that one traitor leaves a share to spare. If 15% collude, they hold two of four seats with a chance of 11%, and three with 1.2% |

## What is as strict, or stricter

| Change | Why |
|---|---|
| The record always judges as `final=1` did | The excuse for a lost disk is gone. The check of witnesses that went was already skipped with `final=1` |
| `prove` has a time limit | It then exits with 124, which breaks Proof |
| CutOff goes by the members of its time | It makes more checks, with the same assertion |
| The record waits for every node's tip after a fault | The tip to pass can only be higher, and the wait comes out of the same limit |
| The store's model remembers a chain's floor | It differs only after a rewind has taken a chain's first batch. The case that showed this is kept |
| The lone clerk | It asks by HTTP, and wants both the refusal and its reason. What the command does meanwhile is no longer checked there |
| The benchmark's played peers say that they have every block | They play a new part of the protocol. Its figures hold no wait for a second disk |
| 3.16's expected failure is now a tap on TLS | The order must be confirmed through the tap, and must be hidden too. Only what the client sends is searched. Plain TCP beyond loopback is refused unless it is asked for, and that is tested |
| The famine | It takes the greater of the old figure and a new one |
| Tests on routers name their clerks | Only daemons that are never started are left out |
| Long attacks are dealt into parts | Each case falls to one part, teams are formed before the deal, and an empty part fails |
| Rehearsed venues are counted by the judge of real routers | The trials call the same judge with the same arguments. The count is a measure, and CI does not run it |
| `lead` in tests/attacks/each_form.rs | It has the same copies and limit. It was skipped whenever a spell lasted a millisecond, and now always applies. It newly leaves out only shorter spells, as gain already did. The allowance for `queue-behind-load` is gone |
| The ideal tape loses what every holder has lost | It was kinder than the real one |
| The replica's tests of a leap ask for other blocks | The newest are now fetched first, and the assertions are mirrored |
| The archive's metric is left out of the check of names | The dashboard's test asks a real Prometheus for it |
| The walk-through follows three pages | It runs every command that it ran before, and compares 12 outputs in place of 11 |
| The scripts of 31.7 and 35.4 are gone | Neither was in CI. Each has a test on a model, and none on real routers |
| Expected failures of 5.7, 39.4 and 60.1 to 60.5 now must pass | Their bounds are the same |
| 42.1's expected failure now checks that the split is named | One watcher cannot convict by it. A test of a whole venue holds the conviction |
| The test network seats more than five lenders in the cities with most flow | It used to leave them at their sites. No bound changed, but figures for many lenders now assume good seats |

I missed that the change to `plant_tape.py` left it unable to run. It has since been mended.

## Two cautions

The tests of overload did not change. But the rule for giving up notices was picked from eight, partly by which of them passed. [Its own table](one-hold.md) has 15 runs of 25 keeping to the capacity, against 17 before, so a pass is no evidence that the rule is better.

The judge for writers is new, and replaces the other two judges in its runs. No breach is planted for it. It does not check that a lease lapsed no sooner than it should, that a fenced order deserved it, or that an expiry on the tape is the one that was asked for.

## The watchers

The same reader read the watchers' code against the rules, and found [61.1](bugs/61.1-pulsed-load-makes-neighbours-late.md), [61.2](bugs/61.2-swinging-queue-hides-a-shorter-route.md) and [61.3](bugs/61.3-floated-controls-cost-a-long-last-link.md). Two other ideas failed, in one simulated run each.

- Watchers that can show nothing of a site count as having seen it as listed, so a crowded city might shield a liar. `anchor-left-behind` with `false-watch` gained 7 us among 60 on `crowded`.
- Floating all of a wide subnet's controls might cost a victim its whole credit where ECMP parts it from its gateway. It cost no more than in a /29. The model's routers hash ports too, so routers that hash only addresses remain untried.
