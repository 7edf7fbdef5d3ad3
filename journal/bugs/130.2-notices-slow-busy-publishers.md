# 130.2: Notices make busy publishers' orders late on slow hosts

A tester, a model, found it as the second reader of the tests that the fix of [83.5](83.5-flooded-publisher-loses-its-place.md) changed.

**How it shows.** Thirty simulated hosts are all clerks, and are offered 1,200 orders a second. Their test wants over 95% of the orders to be timely, and under 1% refused. It passed with a slowdown of 60 while busy publishers sent no notices. The fix of 83.5 made the hosts quicker, so no test showed what had been lost.

| Slowdown | Timely, on three seeds | Refused |
|---|---|---|
| 60 | 82.9%, 82.5%, 83.4% | 0.8 to 1.5% |
| 50 | 87.2%, 92.1%, 91.2% | Up to 0.3% |
| 45 | 98.0%, 96.1%, 97.1% | Up to 0.13% |

**Cause.** Every batch now costs each clerk a notice too. This was not traced further.

**Fix.** On wire 5, notices go to the clerk's own socket and thread, and the core thread never sees them. The simulator charges only the core thread, so this holds for a host that has a core to spare for its clerk. At a slowdown of 60, 95.5% of the orders are now timely, which is only just enough. Wire 4 is as it was.

**Test.** `so_do_they_on_hosts_that_are_a_third_slower` in `testbed/sim/tests/overload.rs`, with its hosts, load and limits unchanged.
