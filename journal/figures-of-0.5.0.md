# Measuring the figures of 0.5.0

**The problem.** [The last page](figures-of-0.4.0.md) drew on nine commits, and most targets for speed and scale had no job in `bench/figures.py`.

## How the versions are compared

One rig, that of the newest checkout, now times every build in `bench node`, `bench venue` and the interfaces. An earlier release is given its own wire. Each build still runs its own lab, since the lab's hosts are the program itself. So 1ba8039 appears only there, as an open venue.

    bench/figures.py run 'node-*' 'lab-listed-*' --build 475c4788=../old:4 --build 30f50dcf=.
    bench/plots.py 30f50dcf

The host kept the machine waiting for 147 and 87 core-seconds during the first seed's labs, and for 4 to 33 during the others'. Those runs are in the ranges. The runs with 200 clients, and the even 100,000 orders/s, had no link-time optimisation. The latter was `bench node --seed 9511 --clerks 31 --seconds 4 --role ordinary-even --rate 100000`.

## What got worse, and was not traced

In all three pairs, the busiest publisher's copies left later at p99 than at 475c4788, and its added delay was 1 to 3 ms longer. A lone clerk's hand-over at p99 was longer in all three too, although its p50 fell from 222-238 to 169-185 us. A member takes 210 to 218 MiB, where it took 152 to 154.

## Ten thousand simulated nodes

Calm listed venues of 1,000 and 2,000 took 1.8 and 4.8 GB, from which I expected 75 GB and 8,000 core-seconds. The job `calm-10000` took 79 GB and 6,200, at 1f1977c3. A first attempt was stopped at 64 GB when the machine ran short. Under attack it would take about 125 GB, so that was not run.

| Simulated, 0.3 s at 20,000 orders/s | 1,000 | 2,000 | 10,000 |
|---|---|---|---|
| Head start at p50 and p99, us | 207, 260 | 220, 285 | 283, **823** |
| The busiest link, Gbit/s | 5.3 | 6.4 | 8.3 |
| All take orders after, s | 24 | 26 | 112 |

No copy of 60 million was missing, and no order was refused. The added delay was 15.5 ms, just over the limit at which a run counts, and 0.3% of the nodes had yet to say `fair`. [The head start misses its target](bugs/166.2-ten-thousand-nodes-miss-the-target.md).

A real daemon, as the busiest publisher among 10,000 played members, sent 8.8 Gbit/s on 10.8 cores and lost nothing. Its copies left 1.3 ms late at p99. That was one run, of 1f1977c3 with a cheaper tape thread and no link-time optimisation.

## What was not measured

- `climb-even` had not ended after 200 s, and a climb leaves no row until it ends. Signing a script takes most of a step: the one step at 100,000 took 55 s. It may still have been running beside `clerks-16` and `clerks-31-at-5000`.
- `clerks-31` gave no result within 65 s. A clerk takes 0.95 cores at that rate, which leaves none of 32 for the players.
- The simulations have one or two seeds, since the machine was shared. The jobs `peak-*`, `routed-*`, `posts-*`, `open-*`, `auctions-*`, `gain-*`, `tape-*` and `surge-full-link` were not run, nor were `leader-hostile`, `leader-slow` and `leader-cut-off`.
