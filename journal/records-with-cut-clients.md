# Records with cut clients, and a reading of the libraries

A model recorded the clients of 8faa7a69 under faults, on real daemons and three busy cores, and then read the libraries for ways to break their promises. No record lost or doubled a confirmed order. The reading, and earlier testers' leads, gave eight bugs.

| Bug | What happens |
|---|---|
| [187.8](bugs/187.8-filtered-subscribe-appends-an-order-again.md) | A filtered `subscribe` appends confirmed orders again, some with no `repeat`. |
| [187.1](bugs/187.1-subscriber-from-now-waits-for-a-dead-node.md) | A subscriber that began from now waits for a dead node, in all three libraries. |
| [187.2](bugs/187.2-javascript-backlog-ends-a-lease.md) | Reading a backlog ends a JavaScript writer's lease. |
| [187.3](bugs/187.3-javascript-expires-a-fresh-quote.md) | A JavaScript writer's fresh quotes expire. |
| [187.6](bugs/187.6-javascript-subscriber-is-not-told-its-nodes-health.md) | A JavaScript subscriber is not told that its node is cut off. |
| [187.4](bugs/187.4-javascript-names-the-wrong-first-block.md) | JavaScript's `TooOld` names the wrong block. |
| [187.7](bugs/187.7-restore-waits-for-an-endpoint-that-is-down.md) | `restore` waits for an endpoint that is down. |
| [187.5](bugs/187.5-javascript-never-exits-beside-a-frozen-node.md) | A JavaScript program does not exit. |

## The records

The series had no Rust client, and no fault ever reached a client's connection. It now has `publish`, `publish --writer` and `subscribe --output`, and a step that drops or resets TCP. Rust's library was run only through those commands.

| Series | Its faults | Told as confirmed | Breaches |
|---|---|---:|---|
| 18701 | All kinds, before the commands joined | 4,136 | None |
| 18703 | Cut clients, partitions, power cuts, and lost or old disks | 23,632 | 174.1, twice |
| 18704 | Cut clients, with one token flooding three nodes of a venue that allows each 60 orders a second | 6,905 | None |
| 18705 | Up to 100 ms one way, new keys, auctions and lost disks | 17,545 | 174.1, once |
| 1870600 | The clients' clocks ten minutes behind the nodes', and lost disks | 13,070 | None |
| 18706 | The same, ten minutes ahead | 10,286 | None |
| 18707 | Two versions, two processes with one key, and revocations | 7,139 | None |

The floods and the clocks took a few lines that were not kept. The run with floods did not judge which tokens may be refused as `over_rate`. One more series, 18702, broke Agreement only because the recorder had given the commands a token's file that they did not take, so they read nothing. One run each of `load.py writers=1` among ten nodes, `peak.py` at 5,000 orders a second and `few_clerks.py` held too.

These held when they were tried by hand, once each:

- A cursor from now has every publisher's position, also at a node whose log has wrapped or which has restarted since. At a node that has just lost its disk it has none, and the old orders then come after `live`, marked `replayed`.
- A JavaScript writer kept a lease of 1 s through a burst of 100,000 orders.

## Leads that there was no time for

- The series has no subscriber that begins from now, and no command with a prefix. Those are where 187.1 and 187.8 lay, so add both once they are fixed.
- No record checks that a node takes no order after its timeout, since the record lacks the timeouts.
- A JavaScript writer has no limit of 60 s on a timeout, though subscribers take a writer's copies to be at most 120 s apart.
- A JavaScript subscriber that stays behind for minutes should come to say `on_time` again, since its offset drifts and it never asks the time.
- A writer that moves to a node which is catching up, and whose clock is slow, may be told `too_old` by `Reading::handle_tick`, and end though its lease stands.
- The search of `restore` at a hole in an archive, a second version of another length in the series, and a browser's hidden tab after five minutes are earlier leads that are still not run.
