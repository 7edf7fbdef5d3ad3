# CI in two halves

## The problem
CI took 16 to 22 minutes on 32 cores, and refused two of four submissions for tests that had failed by chance. It built everything before it ran anything. Then simulations that fill every core ran beside daemons that keep real time.

## What changed
| Change | Why, and what it gains |
|---|---|
| `new-seeds` left the gate | It could not fail it, and ran last, for up to 900 s |
| The tests start once they are built | They had waited for the lints, the release build and two side workspaces |
| The side workspaces are checked, and not also built | Clippy finds all but an error of linking. They share the lints' directory, and the fuzzers now take the product's lock file, so a library's new release cannot fail CI |
| The lints optimise nothing | They had built every macro and the C of the ciphers at the top level. All four passes now take 13 core-minutes, on a crowded machine. The old ones were not timed |
| Half the cores compute, and half run daemons | `taskset` sets that for each job. With under eight cores, the jobs take turns on all of them |
| The simulations get every core once the daemons are done | The Rust tests in real time take only 35 core-minutes, so their half would then stand idle |
| The Python client's tests run four at a time | One after another, they were the last of the daemons' jobs. Four at a time took 125 s on ten busy cores |
| The disk is synced before the tests | A daemon's sync had waited behind the linker's output. The gain was not measured |

Each job prints its time and its CPU time, and the summary lists each test of over a minute.

**Not taken.** The package could be built in the tests' profile, which would save most of a release build. But then nothing would run the program that is shipped. Daemons could keep their files in memory, but that changes what their tests do.

## The first run
It met a load of up to 890 from other work, and was ended after 23 minutes, so its times say little. The lints took 13 core-minutes, and the package 25. The simulations had not finished.

Nine of the 509 tests in real time failed there, and the five below were not among them. Only one was traced. `a_client_that_is_in_does_not_wait_for_a_flood_of_handshakes` made its TLS greeting after it had connected, and its connection was closed, most likely by the server's limit of 5 s for a greeting. It now makes the greeting first.

## The five tests
No log of their failures had been kept, so I tried to cause them. On 22 cores at a load of 80 to 180, the three on real routers passed 12 runs of 12 each, and the two in the lab 5 of 5. So load alone is seldom enough. I then stopped one part at a time with `SIGSTOP`, at random moments.

| Test | What makes it fail | Mend |
|---|---|---|
| `probe::honest_hosts…`, `review::true_facts…`, `review::a_false_length…` | A stall of the command | [126.1](bugs/126.1-a-stalled-prober-hears-silence.md), in the product |
| The same | A stall of the rig's wires, which are one thread. A reply that comes 50 ms after its stamp is dropped, so to the command that is an outage. Each passed with stalls of 200 ms in every 1,000, and failed with 200 in every 300, and with 1.5 s in every 3 | Cores of their own. A failure now says how many frames were overdue |
| `posts::junk_at_every_post…` | Its flood is 13,000 datagrams a second, and takes about two cores. On ten cores with about 60 runnable threads, each post went `silent` or `too_far` within 2 s of the flood's start. The borrower then rightly split no key, or its shares came late and 76 orders of 100 were repaired | It runs last, and alone |
| `posts::a_borrower_names_the_lenders…` | Stalls of 20 or 30 ms did no harm, in one run each. With 300 ms in every 900, of the hosts or of the hub, posts kept going out, and no order had gone after 65 s | Cores of its own |

`too_far` points to the lab's hub, since only a frame that is handed over 50 ms late loses its stamp. I did not time the hub.

**Wrong guesses.** I thought that a lender which had been `Crowded` once would stay late while no orders flowed. The two runs with short stalls did not show that. I also suspected the kernel's table of neighbours, which had never overflowed.

No test's limits, waits or workload changed. A machine that starves the rig for a third of the time can still fail all five.

## Two tests that waited for `fair` under traffic

Beside a load of 200, `a_rolling_crash_loses_nothing` and `a_venue_rolls_to_the_next_wire_and_every_order_is_on_every_tape_once` each waited 90 s for a restarted node's `status` to succeed. The nodes were taking and confirming orders, and said `degraded`. That was true: their own counters had 12 to 35% of the orders late, and a seventh or more of their bursts.
Recovery allows `degraded`, so both tests now wait for exactly the health that it promises. What they assert of the orders is unchanged. A second reader, a model, pointed out that this alone would pass a node that stayed `degraded` for good. So every node must also say `fair` once the traders have stopped.

## On idle cores

One run of 104ed81e, from nothing on 32 idle cores, passed in 604 s, where 475c4788 took 984 to 1,324 s. The tests were built at 167 s, and those of real daemons had ended by 363 s. The simulations are the longest pole, with 139 core-minutes of 243. Their slowest test alone takes 277 s.
