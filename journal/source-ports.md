# The sender picks the flow

## The problem
ECMP sends a flow by a branch that its addresses and ports pick. At 44c44f3 a sender timed each peer's own branch and credited it. That took thousands of senders hours, and a member that chose its port
gained up to 4 ms on real routers, and 2.8 and 7.2 ms in the simulator.

## Options
| Option | |
|---|---|
| Time each peer's branch, as before | A credit that depends on something that the peer picks |
| Time several source ports at the anchor, by probes that expire there | About five probes for each pair, at routers that make 50 a second: over an hour at 4,000 nodes. Computed, not built |
| **Credit the quickest branch, and let the peer say which port reaches it first** | Built |

The race needs no router and no clock. Eight datagrams leave together, and the peer names the first. It is safe to believe, because the credit does not depend on it: a liar can only pick a slow branch for itself.

## Details that mattered
- **No sockets are bound.** A copy from another port is written whole to the link, or to a raw socket. Nothing is ever sent back to those ports.
- **The port in use leaves 250 us sooner.** Otherwise jitter would move seven peers in eight off the ordinary socket for nothing.
- **Wrong guess: race only where the anchor shows branches.** On real routers the branches lay below the anchor, or were hidden from echoes, and honest members read 4.0 ms late. Small venues and busy senders now
  race every peer, and the rest get to every peer in time.

## Result
Simulated, 1,000 `internet` nodes with no attack, after 400 s: a head start of 43.2 ms at p99, against a floor of 44.8 ms. The floor's sender keeps one port, which is why it can be beaten.

Posts do not race, since they hear nothing from peers. Their legs are short, and so are the branches on them.

## Branches on Linux
With slower branches, 22 of 64 venues on real routers were unfair. The rehearsal ignored ports, so it was first taught to run the races and to judge each copy by its own flow. It then found 151 of 400 venues unfair.

An experiment with two cables showed what Linux 7.3 does, which was not what the documents here had said.

| A router's own packet | Leaves by |
|---|---|
| From the address of one of its cables | That cable |
| An error from any other address | A hash of the probe's ports |
| An echo reply from any other address | One cable for each prober |

Routers farther on hash ICMP by its addresses alone. So a hop that a trace met on the slower cable is timed over that cable for good, by echo and by datagram alike.

| Design | Unfair, of 200 rehearsed venues | |
|---|---|---|
| Datagrams mixed with echoes in one gauge | 66 | A few ways are too few for a census, so two slow flows in a row passed for a change of route |
| Datagrams as a cap of their own, and races until one port keeps winning | 56 | Kept, for venues of under 40 |
| Also let them expire at the hop under any address, if the reply passes as many routers | 47 | **Lost.** In a city with two providers that is another router, and honest members were up to 27 ms late with equal branches |
| Instead send them to each gateway too | 50 | Kept. It mends honest members, and not a liar that slows its gateway |
| With the mends to [admission](slow-hops.md) and to the check of [the uplink](own-uplink.md) | 32 | |

The rehearsal learned the table above between the second row and the third, so those two cannot be compared. The loser was never committed. On 400 venues the last design leaves 67 unfair, against 27 with equal branches. On real routers, three of five small venues that had been unfair became fair.

A node that has seen branches holds back `fair` for up to 22 s while it looks. It takes orders meanwhile, and its copies can be early by a branch.

One wrong guess cost several rounds. A sender that kept failing seemed to have two stations for one private router, which starved each other of errors. Sharing their flows changed nothing, and was dropped. That sender was
checking one doubted way, and I had paused every flow meanwhile. The test of six such venues still turns on chance, since one drawn venue in six is unfair, and a doubted way can hold back `fair` past 30 s.

What is left is mostly a hop that is flooded, or that was met on the slower cable, before a liar or a silent gateway. TCP resets would vary the way back as well, since they have ports. They were not tried: they look like a port scan, and the
rig delays only a slow router's ICMP, so it would have flattered them.
