# The old workload, with the door

## The problem
Recovery from overload had been met only after [the capacity was redefined](starved-tape.md). [The door](bounds.md#the-door) was built since, and never measured. So I put back 28 daemons, all of them clerks, at 4,500 orders a second.

Every figure is real, and from one run. The machine was a VM with 32 virtual cores of an older EPYC than the first runs had, and up to five venues ran side by side. Its host kept it waiting for up to a tenth of the time. The lab itself was often tens or hundreds of milliseconds late at p99, which counts against the timely shares.

## The result
These are from `bench/overload.py --capacity 6000`, on seed 9602, with ten cores for each venue and its lab.

| Trouble | Daemons' cores | Timely before | 9 to 13 s after | The tape's lag 12 s after | The slowest confirmation |
|---|---|---|---|---|---|
| Pause | 4 | 75% | 60% | 2.7 s | 13.3 s |
| Partition | 4 | 72% | 88% | 3.3 s | 10.9 s |
| Spike | 4 | 65% | 64% | 1.9 s | 6.7 s |
| A quarter die | 4 | 56% | 48% | 1.1 s | 6.6 s |
| Pause | 8 | 98% | 53% | 0.7 s | 6.5 s |
| Partition | 8 | 96% | 91% | 1.9 s | 9.2 s |
| Spike | 8 | 95% | 96% | 0.7 s | 4.1 s |
| A quarter die | 8 | 85% | 99.8% | 0.9 s | 3.7 s |

With eight more cores for the lab, on a busier host, 65% were timely after the pause and 76% after the partition, against 99% before.

**The tape no longer runs away.** It had been 16.6 s behind after the partition. No copy was missing. No order was left unknown, except where nodes died for good. The benchmark miscounted that for the two pauses above, but 13 other pauses left none.

**The target of 99% timely is still missed.** Four of these cores cannot carry the flow even with no trouble, and refuse a quarter of it or more. Eight are at their limit.

At 60,000 orders a second from the start, with eight cores each for daemons and lab, the tape was 5.5 s behind at the end and 1.8 s behind 5 s later. But the venue took only 460 orders a second in the last 5 s of that flood. With two cores for the lab, the tape was 10.8 s behind 5 s later, and hardly any order was timely. Neither run left an order unknown.

## What I tried on four cores
The door makes such a venue swing. It lets in 5 s of orders, the tape nearly stands while they flow, and it catches up once the door has shut. Each row is a pause of 4 s in a run of 34 s, on seed 9601. None left an order unknown.

| Change | Orders confirmed | Median confirmation | The tape's lag from 8 to 24 s after |
|---|---|---|---|
| None, in two runs | 74,792 and 79,940 | 6.4 and 8.3 s | 2.7 to 9.3 s |
| A leader rests up to 250 ms between proposals while blocks are late | 89,618 | 6.4 s | 1.3 to 5.4 s |
| That, and a starved tape adds no weight to rations | 78,758 | 9.4 s | 2.1 to 7.7 s |
| The same with 400 ms | 78,102 | 9.3 s | 4.7 to 7.7 s |
| The clerk keeps the core thread's priority | 96,953 | 5.7 s | 2.3 to 5.9 s |
| A door that has shut lets in only 1.5 s of orders for the next 10 s | 59,138 | 7.5 s | 2.1 to 3.9 s |
| The last two | 66,756 | 3.7 s | 1.6 to 2.8 s |
| Those two and the rest | 68,552 | 4.8 s | 0.9 to 3.0 s |

None was kept. The rest did not end the swing, and failed the test of syncs that take 1.5 s. The stricter door steadies the tape, but on eight cores it refused 6 and 11% of the orders, where the plain one refused 2%. The clerk's priority gained about a quarter in one run, but it would take that time from timed copies, and I did not measure that price.

## Wrong guesses
- **That votes were most of the work.** With the rest, the clerks still took 0.94 cores against 1.06. Probably that is because each block still brings a signed report from each clerk.
- **That rations did the refusing.** On four cores they made about a fifth of the refusals at most.

## More daemons
Each had 31 clerks and an even flow. None left an order unknown or broke a promise.

| Daemons | Their cores | Orders a second | Refused, by 4 s | The tape's lag | The slowest confirmation | Marked late |
|---|---|---|---|---|---|---|
| 31 | 20 | 1,000 | 0 | 0.4 to 0.6 s | 1.0 s | Under 0.01% |
| 31 | 12 | 1,000 | 0 | 0.5 to 0.7 s | 1.5 s | 52% |
| 64 | 24 | 20,000 | 19 to 88% | 6.2 s, and 0.5 s after 12 s more | 13.3 s | 99% |
| 128 | 22 | 20,000 | 56 to 87% | 3.1 to 14.8 s | 25.8 s | 97% |
| 50 | 2 | 102 | 45 to 100% | Up to 9.7 s once it had begun | 16.0 s | 87% |
| 50 | 1 | 102 | All | 3.7 to 20.1 s | | |

## What is left
- Among 128, the slowest confirmation came near the libraries' 30 s. The tape's threads took 6.4 cores there, against 2.1 for the clerks. That was not traced.
- A busy venue [marks nearly every order late](bugs/83.5-flooded-publisher-loses-its-place.md).
