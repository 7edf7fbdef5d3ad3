# A set of figures that can be run whole

## The set of 0.4.0
The plan below was that of 0.3.0, and its code and results are in `bench/` as of 891fc32b, with the page that they made. Its scheduler and its writer of tables are gone. A job is now one command, and each run is a row of a CSV file, so a run on any machine can be added.

**The smaller set was not run whole either.** It started late, on 6d1d809b, one batch of fixes before the release. The real runs had a machine to themselves, but the simulations shared their cores with CI and took several times as long as planned. So most have one seed, and `open-host-only`, `gain-with-posts` and the auctions were not run.
I guessed that 180 s would start an open venue of 500 under attack. It took no order by then, so that job needs a longer limit before it can give a head start.

## The problem
A set that is too dear to repeat goes stale with the first fix. The first page of 0.3.0 came from 585 jobs and over 110 core-hours, and mixed two commits.
The second was planned for 36 minutes on ten machines of 8 cores and one of 32, and [took an hour](release-0.3.0.md). Nobody who reads the page has those machines.
So the budget is now **45 minutes on one machine of 32 cores**, which is 24 core-hours before any is kept idle.

The second plan was wrong because its minutes were guesses. Its stored durations were up to twice as long. Each result now records its wall time, CPU time and peak memory, and the minutes in `bench/measured` come from such records.

## The plan
`bench/figures.py plan` prints it.

| Minutes | Cores | Jobs |
|---|---|---|
| 0 to 7 | All, one job at a time | One node at peak load, and 100 daemons against gossipsub |
| 7 to 12 | 8 for each seed | Overload, with no simulation beside it |
| 7 to 40 | 2 and 4 of their own | The 30 minutes of promises, and the venues and liars on real routers |
| 12 to 38 | 21 of the other 26 | Two waves of three runs at 4,000 nodes, first those that can count |
| 12 to 42 | What those leave | The small simulations, on one thread each and at the lowest priority |
| 42 to 45 | All | 128 daemons, and one node among hostile members |

**The plan has not been run whole yet, and it has no slack.** So the runner starts no job that would end after the 45th minute, but for those behind the headlines, and names what it left out. The page does too, and the same command later runs only what is missing.
The quiet jobs that matter go first, because their length is known and the machine is never empty again until the end.

## What things cost
These are CPU minutes for one seed, from single samples on a Zen 5 VM whose 32 cores were all busy. The real jobs keep the wall times that they had at f05a0a4.

| Job | CPU minutes | Notes |
|---|---|---|
| 4,000 nodes, 300 s of warm-up, before ballots | About 82 | 13 for the handshakes, 49 for the rest of the warm-up, and 20 for the orders. It was stopped 5 s of virtual time before its end. It used 23 GiB |
| The same with ballots, and 180 s | About 90, **estimated** | At 1,000 nodes, the same CPU time took the old audit to 77 s and the new one to 48 s |
| A move of each form, at 60 nodes, before ballots | 13 | With ballots, 50 nodes took 14. It now has 40 |
| `routed` under `all`: 400 nodes, then 300 with ballots | 2.5, then 9.7 | The second was before the last two gains below. It now has 200 nodes |
| Posts: 1,000 nodes with no attack; 250 under `all` | 3.2; 4.7 | |
| An open venue of 200 | 1.1 to 3.9 | |
| The four simulated checks together | 16 | |
| The real check of promises | 0.95 cores | It takes three minutes more than it plays, at the start and the end |
| A listed venue on real routers | 0.3 | Over about 200 s, so ten at once use one core on average |

I expected cost to fall with the square of a venue's size. Below about 500 nodes it falls little faster than the size, probably because each sender probes at a set pace. So shrinking every table was not enough, and rows had to go.

## Options
| Option | What it gains | Chosen |
|---|---|---|
| Measuring the 4,000 nodes from 180 s and not 300 | About a third of their cost. It can only make a figure worse, since senders have had less time | Yes |
| Overload's three seeds side by side | Ten minutes of the whole machine. They share its caches and memory, though no core | Yes |
| Simulations on the real jobs' cores too, in the idle class | About four cores. But an unfair venue could then always be blamed on them | No |
| One thread for each small run, giving way to the large ones | The time that a large run's threads spend waiting for each other | Yes |
| One job for a whole table of attacks on a seed | Attacks that take the same seats share one honest run | Yes |
| Sharing one warm-up between attacks | Nothing. Attacks begin before the first probe, so no two warm-ups are alike | No |
| Starting from saved estimates | The warm-up, but it hides the cold start and the time until a move is seen | No |
| Smaller venues | Much, but a smaller venue starts sooner and has fewer colluders, which **flatters** | For all but the headline, and each table says so |
| Two seeds | A third | No |
| Dealing jobs out to several machines | Any size, for whoever has the machines | No longer. It is `bench/measured/shares.py` as of cc668a7 |

## Making the simulator cheaper
The earlier profiles were of 1,000 to 1,500 nodes, and [were flat](simulator.md#huge-pages-at-the-second-try). At 4,000, loops over the whole venue stand out, and three of these four were in the product.
The machine was too busy to time each by itself, so the gains are shares of a profile. Reports stayed the same, byte for byte, at 300 nodes for the first two and at 250 for the others. At 250 nodes those two gained nothing that one pair of runs could show.

| Change | Its share before |
|---|---|
| A new session no longer looks at every place for one that has left its anchors | 33% of the handshakes at 4,000 nodes |
| A rushing colluder finds the coalition's tricks once, and not for each vote | 5% of the handshakes at 2,000 |
| A member's auditors are drawn once for each roster, and not for each ballot | About 45% of a warm-up's second minute at 4,000 |
| `Ways::passes` no longer looks each depth up again | A part of its 7% at 1,000 `clean` nodes, and of its 13% at 300 `routed` |
| Larger caches of freed blocks in glibc: not kept | 1% and 5% less user time in one trial of two settings, which is within the noise |

What is left is mostly the audit. `Audit::review` works everything out again after each probe, answer and delay, and an auditor that has not cast compares its marks with every ballot at each answer.
A run under attack also plays ten more virtual seconds after its last order, for a tenth of its cost. Ending it sooner would change its reports.

## What was dropped
These are the last figures of what left the page, all of f05a0a4. `git show cc668a7:docs/figures.md` has the whole tables, and the larger sizes of those that stayed.
The runs on several machines are in [their own entry](machines.md#the-last-runs-on-several-machines).

| Dropped | Its last figures |
|---|---|
| Bursts to 100,000 orders/s while nodes die, at 4,000 nodes | From one node: 222 us, but 49.6% refused. From a few: 158 us, with none refused |
| The same at 1,000 nodes | From one: 6.1 ms, and 8.9% refused. From all: 87 ms |
| Relays that withhold in fits; a third of the venue dies | 212 ms in the first second and 187 us in the next; 187 and 203 us |
| 1,000 `internet` and `routed` nodes under the whole of `all` | 199 and 260 ms, over floors of 76 and 157 |
| Each attack on `internet` and `routed`, at 500 nodes | Gains of up to 2.7 ms, over a noise of 0.5 to 0.7. `flood-router` won 10.7 ms on `routed`, and moved addresses 48 to 64 ms |
| Open, 300 `internet` nodes under `host-only` | 214 ms, and not all fair after 600 s |
| Open, 300 `clean` nodes under `host-only` without queues at senders or hidden routes | 14.2 ms, with an early side of 387 us |
| Posts under `all`: 1,000 `internet` nodes; 4,000 `routed` | 32.9 ms; 49.8 ms |
| All but 10 of the 64 open venues on real routers | 43 of 64 were unfair |
| Gossipsub at 128 nodes and 1,000 orders/s | It ran out of cores, and added 3 s |
| The clients' hand-over at p99, which `clients/python/tools/timing.py` measures | 0.5 to 8.8 times a bare forwarder's, and over the target of 2 in 7 of 16 cases |
