# 116: Records of two releases' clients, behind proxies

A tester, a model, ran real daemons of 5e0ff512 on a busy machine. It found 116.1 to 116.3.

## What held

Each record ran once.

- Two records of `tests/record/load.py`, with seeds 1161 and 1162, broke no promise. The first had 55 faults, 51,810 confirmed orders, the WebSocket and an archive. The second had 24 faults, rival writers and auctions.
- Four records with a checker of my own had 63 faults and about 165,000 confirmed orders. Python and the commands of this release and of 0.4.0 ran side by side. Their proxies held bytes up, cut frames short and failed over between nodes. The faults were drawn from kills, pauses, partitions, failing and lost disks, and wrong clocks. That script is not in the repository.
  - Every confirmed order counted once, under its number. Those that were not retried by hand counted in turn. No order counted that ended as refused, not sent or expired. One stale quote counted, which is 116.3.
  - This release's subscribers ended with just the tape's orders, and marked every repeat. They were Python with whole and brief cursors, `--output`, and `--after --json`. The commands were killed or stopped every few seconds.
  - Subscribers of 0.4.0 showed some writers' orders twice, and undid some orders that were on the tape. I take those for 71.1 and 74.5, which that release has, but did not trace each.
- On the WebSocket, terms with `NaN`, a fraction or a misspelt field had their order refused. So did an order that was to follow an invalid one.
- A restart of plain `--after` just after `superseded` kept the writer's confirmed order.

## Leads

- A second `terms` replaces the first in silence, even an invalid one. A client that sends its expiry and `follows` in two messages so publishes with no expiry. I saw that once. It is now [125.3](125.3-second-terms-drop-the-first.md).
- By reading, `--output` learns no `final` from its lines after a crash. A `diverged` just then could withdraw confirmed orders, which would come again as repeats. It is now [125.4](125.4-fork-after-a-crash-withdraws-confirmed-orders.md).
- I did not try TLS, tokens, nginx or HAProxy, a WebSocket behind a proxy, or a step of a client's own clock.
