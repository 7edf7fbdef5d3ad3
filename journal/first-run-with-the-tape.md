# The main job, the first time with the tape

These are single runs of a release build of ef38cd23, from a clean clone, on 32 cores of an AMD EPYC machine that was nearly idle.

## 100 real daemons

```sh
evencast lab run --nodes 100 --rate 1000 --vouch all --pin-subnets --attack host-only --no-twin
```

None of 717,276 deliveries was missing, and no order was refused. The nodes were ready after 27 s.

| | p50 | p99 |
|---|---|---|
| Head start | 663 us | **10.1 ms** |
| Its early side | 167 us | 709 us |
| Floor | 112 us | 30.2 ms |
| Added delay | 15.3 ms | 93.8 ms |
| Hand-over | 815 us | 65 ms |

The run does not count, because of its added delay. The attack includes queues beside publishers, and without those copies the delay was still 65 ms at p99. The nodes, 31 of them clerks, used 22.6 cores, and the lab
handed packets over 561 us late at p99. Earlier single runs of 100 daemons, perhaps under another attack, gave 4.2 and 6.2 ms with no tape, so the clerks may have made it worse. That was not measured in turn. One router got 3,748 probes a second.

## The real-time trials

`cargo test --bench real_time` passed 22 of 22 in 110 s, with the limits and seeds that it had as tests. That was its first run on a quiet machine.

## The demo

On two cores it ended in 30 s. The best liar read 15.2 ms before most members against a ping, and 0 us against Evencast.

## The scripts of earlier bugs

On a release build of 1a24e0cb, beside a run of CI, 161 of 167 passed. Some were copies that had been ported to the new commands.

| Script | Why it fails |
|---|---|
| `admission-stops-confirming`, `first-order-is-never-abandoned` | They are open bugs of the witnesses, which the tape is to replace |
| Two scripts of the example book's cuts | The book now reads the tape, and has no cuts |
| `catch-up-is-too-slow-for-larger-orders` | Its set-up did not reach 20,000 orders a second |
| `log-stays-over-its-limit-after-a-burst` | It adds up the whole data directory, and wants under 16 MiB for a limit of 8. In a second run the log had 5.7 MiB and the tape 1.8, but the clerk's file had 19 MiB, which no setting limits |
