# A cheaper check, another allocator, and one unit of code

**The problem.** Signatures are the largest single cost of a member: 0.30 of its 1.2 cores in an uneven flow, and about 0.6 in an even one. In a venue of 100 daemons [they take 2.4 cores](what-a-wake-up-costs.md), and most of the rest is cold caches. Four changes need no new design, so I measured each by itself.

## One check

`cargo run --release -p evencast-batch --example checks` gives the median of seven rounds, in microseconds. Each row adds to the one above. Zen 3 is a quiet machine, with three runs in turn. Zen 4 has AVX-512 IFMA, and was busy, with two runs.

| | Zen 3, one key | Zen 3, 4,000 keys | Zen 4, 4,000 keys |
|---|---|---|---|
| Before | 16.9-17.2 | 18.1-18.6 | 17.5-17.9 |
| The inverse by division steps | 14.3-14.7 | 16.1-16.3 | 12.9-15.0 |
| Products on four words with ADX, in assembly | **10.4-10.6** | **11.2-11.5** | 12.9-13.1, since it uses the lanes |

A check on four words is 62 additions and 18 doublings of seven products each, so 560 products. Less the inverse and the hash, that leaves about 15 ns for each. Fewer products need larger tables, and a key's table is already cold.

The inverse was [removed twice before](filled-core-thread.md), because 2 us were lost in a node's noise. They still are. It stays because it is now a sixth of a check, and because it checks its own answer by one product, so nothing but speed rests on it.
The assembly has `plain` as its portable twin. Property tests hold its product, sum and difference against fiat-crypto's, and each whole sum against curve25519-dalek's. A table can still only say yes: what it does not pass goes to the library.

## Whole daemons

These are b3d59db3 on 32 quiet cores of Zen 3, three runs of each in turn. Each row adds to the one above.

    evencast bench node --clerks 31 --role ordinary --seconds 4 --seed 1402 --program PROGRAM
    PROGRAM lab run --seconds 4 --colluders 0 --nodes 100 --rate 1000 --vouch all --pin-subnets --seed 1401

| | A member's cores | Its hand-over at p50, us | At p99, ms | Its MiB | 100 daemons' cores | Their MiB |
|---|---|---|---|---|---|---|
| Before | 1.32*, 1.16, 1.26* | 278*, 203, 242* | 7.2*, 2.7, 2.1* | 157-159 | 21.7*, 20.5, 20.6* | 3,800-4,100 |
| Both changes to the check | 1.10*, 1.03, 1.20* | 190*, 168, 221* | 4.0*, 3.9, 4.5* | 142-144 | 19.5*, 19.3, 18.9* | 3,800-3,900 |
| mimalloc | 1.03, 1.02, 1.09* | 176, 172, 191* | 3.6, 3.2, 7.2* | 205-212 | 19.2, 19.3, 19.1* | 7,900-8,000 |
| Fat LTO, with one unit of code | 0.97, 0.96, 0.98* | 162, 150, 161* | 5.2, 4.0, 3.9* | 207-210 | 18.5, 18.1, 18.5* | 7,900 |

\* The host kept the machine's processors waiting for 30 s or more in that round, so the second run of each is the fairest.

**mimalloc lost.** In the fairest round it changed neither cores nor the median, and it doubled a small daemon's memory, which is what its huge pages would do. An earlier trial had it halving the p99, and that did not recur. The commit "Allocate by mimalloc" has it, and the next takes it out. It is worth another try on a core thread that spins, where the system allocator's lock is one of the few things left to sleep on.

**One unit of code won**, by 0.06 cores or more in each round, where an earlier trial had seen 0.01 and 0.05. It costs only the time of a release build.

## Wrong guesses

We expected huge pages to be the largest gain of all, since a random load over 64 MiB takes 402 ns here without them and 86 with. I did not confirm that the heap was on huge pages in these runs, beyond its size. If it was, the misses that count are of code and of the kernel's data, which an allocator does not place.

None of the four moved the hand-over's p99, which is of bursts and stalls.
