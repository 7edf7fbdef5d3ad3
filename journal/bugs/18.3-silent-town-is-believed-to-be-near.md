# 18.3: A listed site whose routers fall silent loses its credit, and is then called on time

The third fairness tester, a model, found it on real daemons and Linux routers. Its grade is Wrong. It came with the fix of 10.2: at 66cc63e the member reads within 0.2 ms throughout.

## The promise

docs/distance.md says that a node is `degraded` while over a twentieth of its peers cannot be timed, and that `peers` gives the cause for a peer that is late.

## How it shows

No route changes, and nobody lies. A listed site's gateway answers nothing that is sent to its own address, and the routers of its town stop making ICMP. After 20 s its credit falls from 61 ms to 1, and its member reads 60 ms late. Two minutes later the publisher says `fair` again, and `peers` says `on time`, though the member answers every ping from 61 ms away. It lasts until the routers answer again. A failover to a longer way whose routers are silent ended alike, with the member 100 ms late. In the control, the town's first router goes on answering.

tests/open_bugs/fairness_finds/silent-town-is-believed-to-be-near.py shows it.

## The cause

`bury_hop` in crates/distance/src/listed/kept.rs drops the silent hop, and `note_fall` believes the shorter way after `FALL_SETTLES`, whatever the member's echoes say. `handle_scout` in scouts.rs uses an echo only to believe a fall sooner. `drop_hop` also wipes the hint, so `cause` in standing.rs has nothing left to call the way short by.
