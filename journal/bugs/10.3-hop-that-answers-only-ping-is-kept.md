# 10.3: a listed site keeps a hop that answers only pings

**Found by** the second fairness tester, a model, on real daemons and Linux routers. **Fixed.** Its grade is Wrong.

## The promise
docs/distance.md says that a way that has left its hop or its anchor is found by a trace. The threat model allows that some seconds, or minutes behind a flood.

## How it shows
Nobody lies or floods. A site's gateway answers nothing that is sent to its own address. The routers above it answer pings and report expired probes, but drop UDP that is sent to their own addresses, as a common filter does. The route shortens from 60 ms to 5, and loses two routers. The member reads 55 ms early, the publisher says `fair`, and `peers` says `on time`. It was unchanged after 200 s, with and without listed anchors. It showed in 5 runs of 5, and in one more in which those routers ignored pings too. The controls, with and without anchors, read within 0.2 ms.

## The cause
`send_pair` in crates/distance/src/listed/kept.rs asks the kept hop for its witness by a datagram to a closed port, and `handle_second_look` in trace.rs asks an anchor in the same way. A router that filters those never bears witness, so it is kept and its echoes go on setting the credit. A probe to the hop's address that expires on the way would not need its help. The survey's witness is of that kind, and it followed this change.

## The fix
[A kept hop must be met again](../kept-hops.md). When a thousand probes have not met it, the way to the gateway is compared with the way to the router that is timed, which needs no help from that router.
I found three more forms of the fault, and the same change closes them: a new way with as many routers, a flood on the old hop, and a gateway that had once answered and then fell silent, whose hop was never questioned at all.

## Tests
`a_hop_that_answers_only_pings_loses_its_credit`, `a_flood_on_the_old_way_does_not_hide_a_shorter_one` and `a_gateway_that_falls_silent_does_not_hide_a_shorter_way`, in `listed::tests` in crates/distance.
