# Undoing what was eased before 0.5.0

A model audited the history from 475c4788 to 8faa7a69 for promises, tests and thresholds that had been weakened, and read the documents against each other. Another then went through that list against the product, and this page has the state of each line. "Earlier" means that another change had already mended it, which was checked by reading. Figures are simulated.

## Promises and conditions

| What was changed | State |
|---|---|
| 22 open bugs became limits, six of them with a fix untried | 74.9 and 83.10 are fixed, and so is the wait of 80.7. 77.5, 11.3 and 5.5 are narrowed, and stay conditions, as does 83.23. No page now says that no design lifts the conditions, and the README names the wrong answers that they allow |
| A third of the clerks that are behind delay the tape | The reason holds. The manual promises no bound, and no test holds the one of about a second that 121.1 gives |
| An order loses its place if its node waits 2 ms | Earlier: the hold allows for the node's recent delays |
| Damage to `senders` lets a new order pass for an old one | Earlier: only a marked retry matches |
| A lease needs its child process to run | The reason holds |
| Queues under 10 ms stay under `fair` | It is now the open bug [212.5](bugs/212.5-a-shallow-queue-stays-under-fair.md), with a test |
| A node knows its peers' distances "at least roughly" | It stands. A rough credit's margin has since been widened, and is tested on more seeds |
| The hold "varies" | Earlier: a trader gains nothing by filling its batch |
| An open venue "cannot withstand" routed addresses | It meant the same |
| A block may lack `changes` | Earlier: fixed, and the sentence has gone |
| The README dropped its two worst rows | Earlier: they are back, and single seeds are labelled |
| Two forms of `subscribe --cursor` were removed | The reason holds, and the changelog's first line allows for it |
| A dead clerk counts as up for 40 s | The reason holds |
| The example book no longer drops an order that is sent twice | It stands, since no marked retry is now published twice. An unmarked one can be, which the conditions say |

## Tests and checkers

| What was eased | State |
|---|---|
| Three guards of the uplink passed by one phase | Earlier: they play many, and the failing ones are expected failures of 163.4 |
| The series accepts a writer's opening that "has lapsed" | The product is fixed: an opening that may have fenced ends as unknown. The excuse now covers only one that was never sent, and stays |
| The series accepted a block with no `changes` | Earlier: removed |
| backlogs.rs allows more lag | The reason holds |
| Inlets: 8 of 16 seeds need be seen, and two tests lost half of their seeds | **Restored.** Both have 16 seeds again, the forgery lasts 60 s, and every flooded seed must be seen within 300 s. The longer times stay, since a knock now only votes |
| Twins: 10 posts in place of 30 | **Not restored.** With 30, the test finds no member that is served from another site, with twins or without, after a minute's run. Why is not traced. The changelog no longer says that a member cannot delay a twin |
| Busy publishers pass on one seed | A sibling plays other seeds, **and fails**, so it is an expected failure of [6.4](bugs/6.4-loosened-tests.md) |
| A new disk may check 20 bad signatures, on one seed | Four seeds give 14, 28, 28 and 14, which is one or two for each chain, and none dropped too many batches. The sibling is an expected failure of 6.4 |
| 2.16's expected failure passes by its seed | It stands. That bug stays open for real daemons |
| `new-seeds` left CI | The testbed's page says to run it before each release |
| The two `fair-while` scripts were deleted | **Not restored.** Their rig has gone, and their successors run only in virtual time |
| The archive may lag 5 s on a slow link | It stands. The 3 s were of another case, in a first draft |
| The mean extra hold may be 150 us | I restored 100, and it failed at 125. That is half of the 250 us between the test's orders, so the measure is off by as much, and 150 stays |
| Rolling restarts, the upgrade's lease, three deleted expected failures, new seeds for 59.1 and 88.1, and the simulator's charges | The reasons hold |
| The book's test of an order that is sent twice | It went with the behaviour, as above |
| Large runs leave out the nodes that were cut off | The figures now say so of confirmations too |
| Three easings that had been restored | They still are |
| 23 open bugs had no test | See below |

## Thresholds

| What was loosened | State |
|---|---|
| `fair` bore 0.85% of unseen peers | Earlier: 0.5% again. The start of 4,000 has not been timed with it, which the figures say |
| A neighbour was late only after 2.4 ms | Earlier: 2 ms again, with the cause mended |
| A leader may be later by 0.7 to 5 s | It stands. The known issues give both figures, and say that no fix is known |
| A ration jumps sooner only under 7 batches a second | **It stands, and is still fitted.** There is no figure from real hosts to replace it with |
| Digests come 32 ms apart after a calm | It stands. [166.1](bugs/166.1-one-late-peer-in-a-small-venue.md) ran without it, and found another cause |
| The wait for a batch comes off the hold | Earlier: not for a batch that closes early |
| A small fall of the time, and Python's hold on a burst's end | Both are stated |
| A fleet was `fair` with 2% late | It had been reverted |

## Contradictions

| | Subject | State |
|---|---|---|
| 1 | How many posts limit a gain | Earlier |
| 2 | What the checker tests | Earlier: it has Expiry, Turns and Fence |
| 3 | "No design lifts", and "can be fixed" | The guarantees earlier, and now the README and the known issues |
| 4 | Faults "must not break" the promises | Earlier: "within the conditions" |
| 5 | A retry is not published twice | The product is fixed, and the entry of 0.5.0 says "at its first node" |
| 6 | Orders keep their places | That entry names the conditions |
| 7 | Every order on the tape has its firm | Earlier: it is true |
| 8 | Old clients keep working | Earlier |
| 9 | Where a node keeps rosters | Earlier |
| 10 | No token can spoil another's use | Earlier: both faults are fixed |
| 11 | `degraded` "if some are late" | The page says "too many", and the condition reads forwards |
| 12 | "The same time ahead" | It says "about" |
| 13 | 68 s against 138 | The figures earlier, and now 114.1 |
| 14 | "No wrong answer" in the records | Earlier |
| 15 | Three targets for the head start | The figures say which is for what |
| 16 | A permit at each clerk | Earlier |
| 17 | What exit status 0 means | Earlier |
| 18 | The default of `pinned_only` | Earlier |
| 19 | Python's docstrings, and `surveying` | The docstrings earlier. The manual now names `surveying` |
| 20 | `orders()` and undone orders | `orders()` raises at a loss, and the manual says who must read the events |
| 21 | The book and ties | Earlier: it clears them together |
| 22 | The README's wrong answers | It names them |
| 23 | 5.13 is both open and a limit | Earlier |

## Defaults

The link's rate is [212.3](bugs/212.3-the-links-rate-is-assumed.md), and `--found` is [212.4](bugs/212.4-found-stays-in-the-environment.md). `subscribe --output` already turned a cut line into an event at its next run, so only the manual was wrong. It does not shorten the file, since `tail -f` would then repeat all of it.

## The series' own cheat

The series could blame Turns for an order that its own step `equivocate` had replaced, and now excuses just those. A run of only that step then broke Accepted ten times. Each order had been accepted by a member that had already signed two versions, and was about to be barred. The promises are for honest publishers, so the checker now excuses those too.

## Open bugs with no test

100.1, 112.3, 141.1, 155.1, 157.1 and 163.1 now have quick tests that are expected to fail. Two of them had been seen only on real routers, and I expected them to need a benchmark. The rehearsal shows each in under a second, with nearly the same figures.

163.3 and 164.1 have ignored tests, since a change to the probes would tip them in CI. 2.16, 83.21, 132.1, 145.1, 160.1, 160.3 and 166.2 have commands, of which only that of 145.1 was run again. **157.2 and 165.2 have neither.**

## Code for old programs

The reader of the file `members` has gone, and so has the refusal for clients that knew no terms. A cursor's venue stays optional, since saved cursors lack it, and the rules for rosters of 0.2.0 stay, since signed chains hold them.
