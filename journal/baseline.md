# The baseline

The baseline is 1ba80397c24a46668d3afcc2dac7fb8ef0f4adc1, the first commit at which `evencast lab run` went from a
cold start to a report with the production daemon and converged estimates. An earlier commit, fc289b0, ran too, but
measured as soon as the nodes called themselves fair. 6% of estimates were still missing then, and its head start was
145 ms.

All with 100 nodes, `clean`, 15% colluding and not attacking. No copy was missing, doubled or wrong.

| Machine | Orders/s | Head start p50 / p99 | Added delay p99 | Orders for each core-second | The lab's lateness p99 |
|---|---|---|---|---|---|
| 12 cores of a shared 32-core Xeon VM, median of 3 | 200 | 319 us / 1.4 ms | 17 ms | 5,591 | 451 us |
| A 32-core AMD VM that waited 49 s for its host | 1,000 | 3.0 ms / 28 ms | 40 ms | 7,747 | 13.5 ms |

The second row measures that machine more than the code. The baseline was never run on the whole Xeon.

Timed alternately against aa5e577 on the 12 cores, the newer commit was no faster, and took 5% more CPU (docs/lab.md).
I had expected better, since it has the fixes in lab.md. Two likely reasons: the baseline already had the faster
signature check and the doubled copies, and the newer lab leaves one of the 12 cores to the disk's interrupts, so its
nodes had seven where the baseline's had eight. Each commit brings its own lab, so this compares the labs too.
