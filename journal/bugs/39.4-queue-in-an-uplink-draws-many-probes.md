# 39.4: A short queue in an uplink draws over 350 probes a second at one router

A fairness tester, a model, found it in the simulator, and it is open. 8dbe794 has it too.

## The promise

No router is sent over 350 probes a second under attack.

## How it shows

The busiest publisher's uplink holds a queue of 30 ms for 250 ms in every 12 s, in a listed venue with no colluders. These are the most probes in a second at any router, simulated.

| Venue | Seeds | 8dbe794 | Since "Count a late reply only once it recurs" |
|---|---|---|---|
| `crowded`, 40 nodes | 9122, 9123 | 486, 377 | 417, 418 |
| `clean`, 100 nodes | 9122, 9123 | 405, 428 | 409, 432 |

Pulses of 100 ms in every second, each of another depth, gave 422 and 500 among 60 `crowded` nodes.

## The cause

It was not traced, and no fix was tried. A guess is that the senders which share the uplink all check it faster at once, with no budget between them.

`a_short_queue_in_an_uplink_draws_no_storm_of_probes` in tests/attacks/open_bugs.rs is expected to fail.
