# The speed work, against 0.5.0

**The question.** Each change for speed was timed by itself, and mostly against its own parent. These runs hold all of them together, at **890e8815**, against the release, **8faa7a69**.

**One target of seven is met.** The busiest publisher's head start fell by about two fifths at p50. A member's hand-over at p99 now stays under 1.1 ms, where it reached 6.7. Its p50 and its cores hardly moved, and a hundred daemons gained nothing that these runs can show.

## The targets

Ranges span three seeds, and pairs are p50 / p99.

| | 8faa7a69 | 890e8815 | Must | Verdict, and what stands in the way |
|---|---|---|---|---|
| A member's hand-over, over the sleeping forwarder's | 1.7-2.0 / 3.3-27 | 1.7-1.8 / 2.4-3.2 | 1.25 / 2 | **Missed.** [Checks on a core that has just woken, and bursts](the-seat.md#what-stands-in-the-way) |
| A clerk's, over that same forwarder's | 1.8-2.0 / 3.1-34 | 1.7-1.9 / 2.6-3.2 | The same | **Missed,** likewise |
| Both ends spinning, us | 59-65 / 539-638 | 59-88 / 360-829 | 35 / 200 | **Missed.** [Decoding and checking](the-seat.md#where-the-time-goes) |
| An uneven 100,000 orders/s, at p99, ms | 5.2-6.4 | 4.8-5.3 | 5 | **Missed** in one run, and the rig was late in all |
| An even 150,000, at p99, ms | No result | 6.4, 100, and no result | 5 | **Missed.** [The core thread is full](what-a-batch-costs.md#what-stands-in-the-way) |
| A member's cores | 1.02-1.06 | 0.97-1.10 | 0.7 | **Missed.** [Wake-ups and writes](the-seat.md#what-stands-in-the-way) |
| The busiest publisher's head start, us | 318-338 / 451-828 | 187-199 / 247-280 | p99 within twice p50 | **Met,** at 1.3 to 1.4 times |
| Its bursts put off | 3.1-4.3% | 0-0.42% | Under 0.5% | **Met.** [The rest wait for the planner](the-busiest-sender.md#what-stands-in-the-way) |
| 100 daemons' cores at 1,000 orders/s | 17.0-18.0 | 17.3-17.8 | 10 | **Missed.** It was not profiled again, and [wake-ups](what-a-wake-up-costs.md) are the likely cost |
| Their head start at 4,000, at p99, ms | 91-240 | 68-231 | 10 | **Missed.** The machine is full, and the lab itself was 4 to 29 ms late |
| Simulated bursts from many members | | Not run here | 5 ms, with nothing refused | **Missed.** [A lower charge met it but for the wave, and was taken back](what-a-batch-costs.md#simulated-bursts) |

## What got worse, and was not traced

- The busiest publisher's own hand-over at p99 was 1.5 to 3.3 ms, against 1.1 to 1.6. It was longer in two pairs of three.
- Among 100 daemons, the added delay at p50 was longer in all six pairs: by 1.4 to 4.1 ms at 1,000 orders/s, and by 7.6 to 14 ms at 4,000.
- Each run of the lab took 7 to 9 s longer.
- With both ends spinning, the p99 was longer in two pairs of three. In one of those the host kept the machine waiting.

## How it ran

The builds ran in turn on a quiet machine of 32 AMD EPYC cores, of family 25 and without IFMA. Both were built alike, without link-time optimisation:

    CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 CARGO_PROFILE_RELEASE_DEBUG=false \
        cargo build --release --locked --bin evencast

The rig of 890e8815 timed both nodes, and each build ran its own lab. The seeds were 20401 to 20403, and there was no warm-up.

    node="$rig bench node --program $build --clerks 31 --seed $seed"
    $node --role ordinary --floor --seconds 7
    $node --role spinning --floor --seconds 5
    $node --role clerk --seconds 7
    $node --role busiest --seconds 4
    timeout 80 taskset -c 0-15 $node --role ordinary --rate 100000 --seconds 3 &
    timeout 80 taskset -c 16-31 $node --role ordinary-even --rate 150000 --seconds 3; wait
    for rate in 1000 4000; do
        TMPDIR=/dev/shm $build lab run --seed $seed --seconds 4 --colluders 0 --nodes 100 --vouch all --pin-subnets --rate $rate
    done

The two large flows shared the machine, since the rig first waits 30 and 45 s for their scripts to be signed. Their orders therefore flowed at different times.

## Every run

In the runs of one node that ended, no order was missing, wrong, refused, unconfirmed or off the tape, and no copy was early or missing. In the labs, no delivery was missing, wrong or doubled. **Four runs at 150,000 did not end within 80 s,** so their orders were not checked, and the cause is unknown. The other two took 63 s.

"Stolen" is the core-seconds for which the host kept the machine waiting, to within one. "Rig" and "lab" are how late those handed over packets, at p99.

### One node at 20,000 orders/s

Times are in microseconds. The forwarder sleeps, but for the role `spinning`.

| Role | Seed | Build | Hand-over | Forwarder | Cores | Own head start | Put off | Rig | Stolen |
|---|---|---|---|---|---|---|---|---|---|
| ordinary | 20401 | 8faa7a69 | 178 / 6,697 | 102 / 245 | 1.02 | 287 / 1,562 | 0 | 40 | 0 |
| | | 890e8815 | 163 / 557 | 97 / 237 | 0.97 | 214 / 449 | 0 | 41 | 0 |
| | 20402 | 8faa7a69 | 197 / 1,019 | 109 / 313 | 1.05 | 327 / 487 | 0 | 52 | 0 |
| | | 890e8815 | 218 / 1,094 | 121 / 339 | 1.10 | 289 / 472 | 0 | 151 | 1 |
| | 20403 | 8faa7a69 | 229 / 2,269 | 114 / 277 | 1.06 | 308 / 594 | 0 | 69 | 0 |
| | | 890e8815 | 203 / 844 | 116 / 284 | 1.02 | 236 / 396 | 0 | 105 | 0 |
| spinning | 20401 | 8faa7a69 | 59 / 638 | 25 / 128 | 1.33 | 302 / 484 | 0 | 52 | 0 |
| | | 890e8815 | 59 / 360 | 25 / 113 | 1.32 | 221 / 441 | 0 | 36 | 0 |
| | 20402 | 8faa7a69 | 61 / 545 | 25 / 98 | 1.32 | 331 / 549 | 0 | 57 | 0 |
| | | 890e8815 | 88 / 829 | 26 / 122 | 1.37 | 397 / 656 | 0 | 230 | 3 |
| | 20403 | 8faa7a69 | 65 / 539 | 25 / 108 | 1.34 | 350 / 923 | 0 | 123 | 0 |
| | | 890e8815 | 64 / 639 | 23 / 92 | 1.34 | 239 / 345 | 0 | 73 | 0 |
| clerk | 20401 | 8faa7a69 | 201 / 8,397 | | 1.16 | 326 / 626 | 0 | 75 | 0 |
| | | 890e8815 | 189 / 706 | | 1.15 | 246 / 426 | 0 | 71 | 0 |
| | 20402 | 8faa7a69 | 198 / 974 | | 1.17 | 328 / 1,440 | 0 | 55 | 0 |
| | | 890e8815 | 207 / 891 | | 1.21 | 241 / 430 | 0 | 79 | 0 |
| | 20403 | 8faa7a69 | 210 / 3,330 | | 1.13 | 309 / 757 | 0 | 80 | 0 |
| | | 890e8815 | 203 / 897 | | 1.14 | 228 / 320 | 0 | 64 | 0 |
| busiest | 20401 | 8faa7a69 | 193 / 1,096 | | 4.92 | 318 / 451 | 3.12% | 42 | 0 |
| | | 890e8815 | 207 / 3,342 | | 5.36 | 196 / 280 | 0 | 59 | 0 |
| | 20402 | 8faa7a69 | 229 / 1,560 | | 5.87 | 338 / 493 | 3.09% | 55 | 1 |
| | | 890e8815 | 200 / 1,487 | | 5.26 | 199 / 262 | 0.16% | 39 | 0 |
| | 20403 | 8faa7a69 | 215 / 1,323 | | 4.78 | 331 / 828 | 4.26% | 50 | 0 |
| | | 890e8815 | 222 / 1,548 | | 4.88 | 187 / 247 | 0.42% | 56 | 0 |

### One node in a large flow

The rig fell far behind in every run. That flattens the bursts, so these flows were not played as written.

| Orders/s | Seed | Build | Hand-over, us | Cores | Own head start, us | Rig, ms | Stolen |
|---|---|---|---|---|---|---|---|
| Uneven 100,000 | 20401 | 8faa7a69 | 459 / 5,210 | 3.33 | 534 / 814 | 59 | 0 |
| | | 890e8815 | 483 / 5,280 | 3.40 | 404 / 1,359 | 86 | 1 |
| | 20402 | 8faa7a69 | 513 / 6,390 | 3.35 | 544 / 1,377 | 28 | 0 |
| | | 890e8815 | 443 / 4,846 | 3.06 | 376 / 641 | 43 | 0 |
| | 20403 | 8faa7a69 | 430 / 5,616 | 3.11 | 538 / 801 | 30 | 0 |
| | | 890e8815 | 448 / 4,788 | 3.09 | 381 / 644 | 74 | 0 |
| Even 150,000 | All three | 8faa7a69 | No result | | | | 0 |
| | 20401 | 890e8815 | 559 / 6,398 | 6.33 | 427 / 731 | 179 | 1 |
| | 20402 | 890e8815 | 49,447 / 99,942 | 6.54 | 441 / 581 | 293 | 0 |
| | 20403 | 890e8815 | No result | | | | 0 |

### A hundred daemons

Times are in milliseconds. The orders offered were 4,000 and 16,000.

| Orders/s | Seed | Build | Cores | Head start | Hand-over | Added delay | Refused | Lab | Stolen |
|---|---|---|---|---|---|---|---|---|---|
| 1,000 | 20401 | 8faa7a69 | 17.3 | 0.49 / 3.8 | 0.80 / 20 | 13.3 / 27 | 0 | 1.3 | 2 |
| | | 890e8815 | 17.7 | 0.54 / 3.0 | 0.80 / 16 | 16.8 / 34 | 0 | 1.5 | 2 |
| | 20402 | 8faa7a69 | 17.0 | 1.3 / 6.9 | 1.4 / 30 | 12.1 / 46 | 0 | 4.4 | 16 |
| | | 890e8815 | 17.3 | 1.2 / 9.6 | 1.2 / 25 | 16.2 / 44 | 0 | 1.9 | 13 |
| | 20403 | 8faa7a69 | 18.0 | 1.0 / 7.9 | 1.4 / 23 | 11.6 / 36 | 0 | 2.0 | 14 |
| | | 890e8815 | 17.8 | 0.57 / 2.8 | 0.90 / 15 | 12.9 / 24 | 0 | 2.0 | 2 |
| 4,000 | 20401 | 8faa7a69 | 22.7 | 0.64 / 91 | 6.6 / 103 | 24.5 / 123 | 0 | 4.4 | 0 |
| | | 890e8815 | 22.5 | 0.63 / 179 | 5.0 / 100 | 39.0 / 179 | 0 | 7.9 | 1 |
| | 20402 | 8faa7a69 | 19.7 | 8.9 / 240 | 27 / 508 | 70.0 / 429 | 2,993 | 14 | 81 |
| | | 890e8815 | 20.9 | 4.7 / 231 | 12 / 152 | 77.6 / 294 | 824 | 6.8 | 32 |
| | 20403 | 8faa7a69 | 22.7 | 1.0 / 121 | 9.9 / 131 | 29.0 / 149 | 373 | 29 | 6 |
| | | 890e8815 | 22.1 | 0.81 / 68 | 6.8 / 90 | 37.4 / 160 | 44 | 27 | 2 |

The release did worse here than in [its own figures](figures-of-0.5.0.md), which had link-time optimisation and another machine. It took 13 to 15 cores at 1,000 orders/s there, and refused nothing at 4,000. So compare only the rows of one pair.
