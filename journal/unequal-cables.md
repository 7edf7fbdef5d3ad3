# Unequal cables, and a rig that was short of cores

"Rehearsed" means Linux's rules in virtual time, on the networks that `evencast routers` draws.

## The rig
Four venues of 20 had [outrun the rig](odd-replies.md#on-real-routers), and the tape was the suspect. Seed 22003 with `--facts stated`, alone on eight cores of a busy machine, once each:

| | Frames delivered | Over 50 ms behind | The wires' thread, during orders | Verdict |
|---|---|---|---|---|
| 8dbe794's daemons | 89,572 | 0.6% | | Fair |
| With the tape | 501,909 | 71% | 75-92% of a core | 954 us late |
| With the tape, and each flow between nodes routed once | 276,296 | 0.4% | 55% | Fair |

The runs waited 25, 60 and 20 s at most for `fair`, so their counts of frames compare only roughly.

**That was half of it.** Four such venues on the eight cores then did worse than before, with 65 to 99% of frames behind. Twenty clerks use 3.2 cores at 40 orders/s, besides the wires.
The earlier run had given each venue one. A job now waits for its cores, after its review, which needs none. Naming fewer clerks would have been cheaper, but it is not the default that the rig is meant to try.

## Why venues were unfair
A real venue takes minutes, so I sorted the failures of 200 rehearsed ones: seeds 22001-22100, with 8 and 20 members. I worked on those seeds.

| After this step and those above it | Venues with a member 500 us off |
|---|---|
| With watchers | 25 |
| Signers allow for their own branches to a router | 23 |
| A flooded gateway no longer ends the search for a quicker cable | 19, mostly by the luck of other dice |
| A sender tries 600 times for its hop through a flood, and not 350 | 14 |
| The gateway's flows show what the trace's branch adds | 13 |

- **A false slowness.** Linux sends all of a far router's replies by one cable. If that is the slower, the router looks slow, and the signers listed that. Every other sender then made the site late by half.
  A signer's datagrams to that router take both cables on the way out, so it can measure the difference, and now excuses as much. The cost is that a true slowness of no more than that is not listed either.
- **A flooded gateway** answers only echoes. If those took the slower cable too, it seemed to bear out the credit, so no quicker hop was sought. One that was found could not be confirmed through the flood.
- **A slow gateway** caps nothing, but its flows still differ by the branches. That difference now comes off the hop that the trace met.

## Wrong guesses
- **That the difference should come off only where the gateway is late.** Ten more venues had a late member, since a border's tenant has the cables past its hop. And a liar that adds exactly the difference would not have looked late.
  It now comes off wherever the last link is too short to hold it.
- **That a hop which answers sooner than its listed slowness needs none taken off.** It would mend one venue. But a figure that is 1 ms too high would then give a liar the whole slowness from senders in its own site. Not built.

## What is left, of the 13
| Venues | Cause |
|---|---|
| 5 | A sender takes a slow or flooded second hop, or a slower cable, for a queue in its uplink |
| 4 | One sender does not get through a flood to the hop before a gateway |
| 2 | [A listed slowness that this sender's route does not have](bugs/44.1-one-slowness-for-all-routes.md) |
| 1 | Watchers take a cable for a gateway's delay |
| 1 | A liar gains 1.6 ms. Its gateway is flooded, and the sender's probes of two tenants take all the errors of the hop before it |

Two of those were mended afterwards, and the 200 were not run again. Watchers now allow for the spread of a gateway's own flows. And one of the four floods was no flood's doing:
a hop on a branch with a router more had passed for a quicker one, since its gateway was looked for at the depth that its replies suggested.

## On real routers
Seeds 31001-31064 with 8 members and 31001-31032 with 20, on 32 quiet cores with the mended rig, once each. `--patience 60` counts a start after 60 s as none.

| 8dbe794's daemons | Listed, 8 | Listed, 20 | Open, 8 | Open, 20 |
|---|---|---|---|---|
| Fair | 61 of 64 | 23 of 32 | 17 of 64 | 0 of 32 |
| A liar gains | 0 | 0 | 3, by up to 1.3 ms | 0 |
| A member is over 2 ms late under `fair` | 0 | 2 | 3 | 0 |
| No start | 0 | 0 | 41 | 32 |

**There is no sound figure for the mends.** To save time I ran the listed venues at b8fcbaf7 on half of the cores, in two runs whose cores overlapped, beside three large simulations. The host also withheld 1,220 s of CPU.
Only 43 of 64 and 19 of 30 were fair, and 27 of the 32 others had wires that were behind. A liar gained in three, by 1.1 to 4.5 ms: 31038 with 8 members, and 31016 and 31030 with 20. Those need a quiet run first.
