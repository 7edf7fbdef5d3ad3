# Chains in a burst

This follows [bursts](bursts.md) and [the crowded wire](crowded-wire.md). Simulated figures are from single runs of the scenarios in testbed/sim/scenarios, with the commands that those files give.

## The problem
A batch cannot be read before the one that it follows. So whatever holds one batch up at a peer holds up every later one, and in a burst over 1% of the peers were blocked at once. These are the figures of b03e568d on seed 7001, at p99.

| Scenario | Head start | Hand-over | Refused |
|---|---|---|---|
| wave | 337 ms | 16 ms | 0 |
| burst-from-one | 0.19 ms | 0.73 ms | 1,952 |
| full-link | 53 ms | 16 ms | 16,703 |
| burst-from-all | 141 ms | 230 ms | 655 |
| burst-upon-burst | 206 ms | 229 ms | 0 |
| The same with 0.1% loss | 424 ms | 226 ms | 0 |

A study of 475c4788 had found three causes. One lost datagram waited for a repair that crossed several backlogs. A relay's shards waited in its own backlog. And relays refused a wave's shards, because a publisher earned its relaying only as its batches landed.
