# 126.1: A prober took its own stall for a router's silence

**Found by** tracing five tests that [failed now and then on busy cores](../ci-in-two-halves.md#the-five-tests), among them [77.7](77.7-probe-test-fails-on-a-swamped-machine.md).

**How it showed.** With the command stopped and resumed again and again, `evencast probe` gave no distance for a host, or named another router than its last. `venue review` said that true anchors answered only 19 to 27 pings of 48. No lie was credited in any run.

**Causes.** Both were found by reading, and each has its own test.

- A probe's patience ran from the time at which it was decided on. After a stall, each waiting reply is handled at its own time of arrival, so the probes that it prompts were dated before the stall's end. The next look at the clock expired them, before they had left.
- The two commands read at most 16 replies, and then gave up on every probe whose time had passed, though its reply was waiting in the socket.

**The fix.** `Prober` counts a probe's patience from its departure, so nodes and posts gain that too. The commands read all that has come before they expire anything. A node still reads 16 replies in a turn. It probes without end, and one loss decides nothing there.

A departure that is under 10 ms late moves no deadline. That spares the ordinary probe a second entry in the heap, and leaves the simulator's runs as they were, unless a node is far behind.

**Tests.** `a_probe_that_a_stall_of_this_host_holds_up_has_its_whole_patience` fails without the fix. `an_echo_over_loopback_comes_back_after_it_left` now also wants 50 waiting replies from one call.

| The command is stopped for | Before, in a debug build | 475c4788, in a release build | After, in a debug build |
|---|---|---|---|
| 200 ms in every 1,000 | 0 of 3 runs failed | | |
| 200 ms in every 400 | | 1 of 6 | 0 of 6 |
| 200 ms in every 300 | 2 of 4 | | |
| 1.5 s in every 4.5 | | 0 of 6 | 0 of 6 |
| 1.5 s in every 3 | 2 of 3 | 0 of 6 | 0 of 6 |

**These runs prove little.** The machine's load was 40 to 370, and differed between the columns. The first column's failures all came in one batch, in which twelve rigs and three labs shared ten cores, so its wires were probably late as well. I first took them all for this bug, and the second column did not bear that out.
