# How colluders are built

## The problem

An attack table is worth only as much as its attacks. They had to run unchanged in the simulator (threads that share nothing) and in the lab (separate processes), have exactly the powers of a host and no more, and be cheap enough that the whole table can be run after every change to the estimator.

## Choices

**One fiction, many tricks.** Almost every path attack is the same machine with other addresses: a list of forged routers, each with a delay, and a subnet that they seem to serve. `Fiction::respond` is a pure function from a packet to a reply, and it keeps every habit of a real router that a prober can see: it answers for its own addresses and for the other end of its link, counts the TTL down both ways, and swallows its broadcast. A trick only picks the addresses and the seat. The same function answers frames from real Linux routers in `tests/real_routers`.

**Forms and sizes are dealt over the coalition.** Gain is the best colluder's, so one run with 75 colluders tries every form of a tactic with six sizes of lie, where a run for each would cost 6 to 36 times as much. The price is that a large win hides a smaller one in the same row. `:form=` and `:lie=` pin them, and the tests run each form alone.

**No shared state.** The coalition is one immutable plan, and the private line is a message that the driver delays. A lock shared between colluders would have been simpler, and would have made a parallel run depend on its threads.

**Steady floods are given to the model as their effect** (a drained budget, a queue, a slow router), not as packets: 100 forged packets a second for each of 500 probers and 75 routers is 3.75 million a second. The exception is `SilenceMidSurvey`, whose whole point is its timing against one surveyor, so it sends real forged packets.

**A rush is planned, not overheard.** A colluder that waited for an honest vote to copy would speak with the honest. So in `rush-panel` it works out each member's gate from a trace, and its panels from the venue file, and sends its notes as each peer comes up. It cannot also cast the false votes of `false-hints`, since a later vote replaces an earlier one; in `all` it rushes.

**Baselines number their probes**, as ping does. With random tags `false-icmp` could beat nothing, and so would prove nothing.

## What went wrong

- The simulator takes read times from the core's hand-over, and the core drops repairs that it did not ask for. So `early-repair`, which asks behind its own core's back, could not have shown a gain even against a publisher that gave everything away. The core now lets a test's conduct take unasked repairs.
- `stuff` first sent three times the venue's rate for one second, on the chain that its own node was also extending. Nothing was cut, and its test said so. It now silences its own node's bursts, so as not to be barred for a fork, starts a chain if it has none, and stuffs for three seconds.
- The first forged hops took any unused address, and the one-block form of `routed-block` took one inside the block. The survey's source showed that a hop is believed if it and the real gateway look like the two ends of a /30, so a liar should take .2. The catalogue's plain attacks all failed against the first estimator; the ones that won from an ordinary subnet (`PastTheFilter`, `SilenceMidSurvey`) came from reading its code.
- The model lets a host forge its own router's address. Stock Linux drops such a packet as a martian, which showed when `traceroute` printed `*` for that hop. The real routers now set `accept_local`, which gives the liar the benefit.
- The best pair in any 10 s is often a single order. With the simulator's sender stalls on, it reached 0.9 to 2.8 ms on `internet` for attacks that touch no estimate. The table runs without stalls and prints the same figure for two honest runs beside it.
- `crowd-victim` has been seen to harm nobody. On 40 nodes, with subnets vouched for or not, and with five sets of the gate, the link's cap, the blind address, the same-path check and the quorum taken away, the most was 38 us. No baseline lets a neighbour's answer set an estimate either, so its row proves nothing yet.

## Does `early-repair` have teeth?

The hold has no switch, and should not have one. So it was checked once by editing the core: the publisher released each batch as it was booked, and peers served a batch as it arrived. On 100 `clean` nodes the best colluder then gained 28.5 ms and the coalition 32.2 ms. With the hold both gain under 10 us.
