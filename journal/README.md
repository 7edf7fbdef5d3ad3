# The journal

One file for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses. Figures here are those of the time.
Today's are in [docs/figures.md](../docs/figures.md).

Two commits serve as yardsticks. **1ba8039** is [the baseline](baseline.md), the first that ran from a cold start to a report. **fd5f396** is release 0.1.0.

| Subject | Read in this order |
|---|---|
| Distance | [finding-distance](finding-distance.md), [unprovable-distance](unprovable-distance.md), [gates](gates.md), [anchors](anchors.md), [floods](floods.md), [panels](panels.md), [unlisted](unlisted.md), [probe-budget](probe-budget.md), [freshness](freshness.md), [own-uplink](own-uplink.md), [holes](holes.md), [real-routers](real-routers.md), [survey-cost](survey-cost.md), [suggesting-facts](suggesting-facts.md) |
| Sending | [calendar](calendar.md), [sender](sender.md), [relays](relays.md), [bursts](bursts.md), [posts](posts.md), [borrowed-posts](borrowed-posts.md) |
| Delivery | [repair](repair.md), [log](log.md), [lost-disks](lost-disks.md), [keys](keys.md), [standing-orders](standing-orders.md), [checking](checking.md) |
| Peers | [handshake](handshake.md), [admission](admission.md), [venue-file](venue-file.md), [signed-rosters](signed-rosters.md) |
| Speed | [hand-over](hand-over.md), [signature-check](signature-check.md), [speed](speed.md), [gossipsub](gossipsub.md) |
| The daemon | [daemon](daemon.md), [ordinary-hosts](ordinary-hosts.md), [seeing-fairness](seeing-fairness.md) |
| Clients | [retries-and-refusals](retries-and-refusals.md), [saved-cursors](saved-cursors.md), [the-race](the-race.md), [order-book](order-book.md) |
| The test network | [network-model](network-model.md), [built-in-map](built-in-map.md), [routed-profile](routed-profile.md), [colluders](colluders.md), [measures](measures.md), [measuring-recovery](measuring-recovery.md), [scenarios](scenarios.md), [simulator](simulator.md), [lab](lab.md), [machines](machines.md) |
