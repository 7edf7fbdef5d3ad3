# Tests that failed only now and then

## The problem
CI failed once in `a_borrower_names_the_lenders_that_withhold_and_loses_no_order`. `evencast publish` had exited with an error, and the test had thrown its output away.

I looped the suites of real daemons on a machine of 32 cores whose load was 50 to 450, with four kinds of trouble: a preloaded `fsync` that stalls for up to a second in every three, a preloaded clock that stalls each thread
for up to 300 ms in every four seconds, bursts of 200 spinning threads, and two cores. The counts are small, so "none after" is weak evidence wherever the failure was rare.

## What failed

| Failure | Cause | Mend | Before | After |
|---|---|---|---|---|
| `publish` exits with 1 | A disk that stalls for 100 ms makes the node refuse orders as `overloaded` | The command waits, da71cf1 | 9 of 28 trades on the stalling disk | 0 of 27 |
| An honest lender stays `late` | Queues that swap ways feigned a moved clock, which was kept for 35 minutes | [Take it back](post-clocks.md#a-move-that-queues-feign), 7793561 | 154 of 200 simulated busy spells | 0 of 200 |
| A starved peer asks for no bypass | The test's orders came before the peer had timed its neighbours within 3 ms, so it had no relays | The test waits for the group, f17ade2 | 4 of 27 runs | 0 of 11 alone, and none in a suite |
| Two labs draw one port | The tests let their free ports go before the hubs started | A loopback address for each, b11d3c0 | 115 of 10,000 draws; never seen in a test | |
| The checker says that Recovery is broken | A host stalled in the record's last half second, and truly said that it was behind | The record waits up to 10 s for health to clear, aae2136 | 1 of 3 with stalled threads | 0 of 3 |
| The walk-through shows `cannot be checked` | Probably its post dropped out for a moment, after which a node asks afresh | The page trades until both have reported | 1 of 1 with stalled threads | Not run with them again |
| `doctor` hears no router past the second | The running node won all of that router's errors | It counts those too, 220b844 | 2 of 41 | 0 of 114 |
| `doctor` misses dropped source ports | By the code, it retried only the dropped flow, and so never learnt that others get farther | It retries all, a7f6eff | 1 of 69 | 0 of 45 |
| One more client fits than a test expects | By the code, the node had freed a low descriptor meanwhile | The test fills that place | 1 of 27 | 0 of 114 |
| A borrowed order seems to arrive 79 ms before its instant | By the code, a node that was behind read the body after its shares, and stamped the order with the body's arrival | It takes the later of the two | Once, on two crowded cores | A unit test only |

No other test of `lab`, `operate`, `node`, `server`, `host`, the Python client or the examples failed, in 10 to 30 runs of each. The unit and property tests of 15 crates ran nine times each, and none failed.

## The failure in CI
My first guess was a starved core. But 628 trades at a load of 70, some of them on two cores, gave no refusal. Writing 1.5 GB beside the venue spoilt 5 of 19, and no ration was in force.
CI links a release build beside these tests, so the disk is the likeliest cause. CI's own output is lost, so that is not proven, and the mend covers `cut_off` too.

| Option | Catch |
|---|---|
| The node takes orders while its disk stalls | They grow stale unseen, and a `cut_off` or a ration fails the command all the same. Not built. |
| Every client retries a refusal | A program should decide whether it still wants the order. Not built. |
| The command retries, and goes on sending | A line could be published after a later one, with an exit status of 0. Not built. |
| A request that names the order before it | Exact, but it changes the node and three encodings. Not built. |
| **The command sends in rounds, each once the last is accepted, and holds later lines behind a refused one** | Built. A line can wait for one more commit. If a round's later order is taken and an earlier one refused, that refusal stands. |

## Scheduling
The release build ran at full priority, and now runs at nice 10. Lints and simulations ran at nice 19, and now run as idle threads, which give a core up at once. I did not measure either on a whole run.
The lab's hub now asks for short turns. On two busy cores its median lateness fell from 450-1,090 us to 300-420 us, in four runs each.

## What can still fail
- **The tests of posts need a machine that is not starved for minutes on end.** A hub that is always over a millisecond late is a queue in every link, so the fleets rightly say that they are late. Venues that were stuck so went on once the load fell.
  The suite `lab` passed 14 of 16 runs after the mends of the clock and the relays, five of them with bursts and the stalling disk. The two that failed, in three tests of posts and two of relays, shared their cores with compilers: one on two cores, and one on twelve beside six other suites.
  It has not been run on two idle cores since. In the second, a third of the orders were refused, and the tests of relays also missed their 40 relayed batches.
- `hold::neither_the_publisher_nor_its_neighbour_shows_a_held_order` once waited in vain for its peers' anchors, in a full run beside six more venues. It then passed 52 times, 48 of them on a crowded machine, so the cause is not known. The wait now prints the peers.
- `drawn::venues_in_one_city` on seed 5 fails in about one rehearsal in fifty, and more often when the wires lose replies. [Both causes](cuts.md#open-venues-are-still-frail) are the survey's.
- The Python test of a stock WebSocket client takes its one order to be accepted, and its venue draws ports as the labs did. Neither was seen to fail.
