# What the fixes of losses and wrong answers cost

The speed work needs a starting point, and the fixes that came before it might have moved that. Both builds ran alternately on a quiet machine of 32 AMD EPYC cores, three times each. One rig, that of 5fed8109, drove both through `--program`.

    evencast bench venue --clerks 4 --others 1 --flow even --seed 1301
    evencast bench node --clerks 31 --floor --role ordinary --seed 1301 --seconds 6

| Each run in turn | 475c4788 | 5fed8109 |
|---|---|---|
| Four real clerks among 4,000, an even 20,000 orders/s: orders placed `late` | 45%, 14%, 78% | **0, 0, 0** of 239,725 |
| How far the member's tape fell behind, at worst | 9.8, 8.1, 11.5 s | 8.1, 9.0, 1.8 s |
| The busiest clerk's cores | 1.29, 1.42, 1.29 | 1.45, 1.40, 1.51 |
| Its writes to disk, MB/s | 9.7, 16, 10 | 21, 21, 67 |
| An ordinary member's cores | 1.20, 1.15, 1.15 | 1.21, 1.20, 1.16 |
| Its hand-over at p50, us | 230, 204, 212 | 231, 226, 206 |
| At p99, us | 4,147, 1,285, 5,792 | 2,351, 1,704, 3,457 |
| The bare forwarder's, at p50 and p99 | 103-112 and 247-284 | 105-112 and 246-279 |

A member costs what it did, within the spread of the runs. No order lost its place with [the reports' wait](bugs/121.1-a-clerk-reports-before-it-has-read.md), where the same rig on crowded cores had been too noisy to show a gain.

The tape does not keep up at that rate in either build. That is why a clerk's cores and writes are no fair comparison: a tape that stands still writes little, and the one run that nearly kept up wrote 67 MB/s.

In the second run of 475c4788 the rig reported that one daemon had another tape. That was not traced. The daemon may only have been behind when the run ended.
