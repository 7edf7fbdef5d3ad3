# Metrics for the tape, and a dashboard

## The problem

An operator could see that the tape had stopped, but not that it was one clerk from stopping, or that it had grown slow. Nothing showed which roster or release a node ran, or how long its readers could be away.
The alert rules had a test file that nothing ran.

## Choices

| Metric | Options | Choice |
|---|---|---|
| Time to final | From a trader's submission to its confirmation, or from any order's instant to its block | The second. A node that only reads has the figure too, and it leaves out the hold, which is a setting. An order's time on the tape would not do as the start: a late order gets its block's end, so a stall would have looked quick. |
| Clerks up | The signatures on the last certificate, the echoes behind `peers`, or the answers about the time | The last. A certificate needs only a quorum, and there is none when it matters. Echoes visit ten peers a second, which takes minutes in a large venue. Every node already asks each clerk the time every 4 s. |
| Oldest order | Keep a time for each segment, or read the first record | Read it, every 5 s, on the main thread. No stored format changes, and the core thread, which answers `/metrics`, still reads no disk. |

Blocks that a node fetches to catch up do not count towards the time to final, or every restart would show as a slow tape.

The new alert fires when a clerk is down and none is to spare. Without the first condition, every venue of three or fewer would page for ever.

## The test

It runs Debian's Prometheus with the shipped config, against four real nodes, over TLS and with a token for metrics alone. Every query of the dashboard must give a finite number, since a misspelt name gives an empty result and no error.
It then kills a clerk and signs a roster, and the panels and the alert must follow.

## Limits

- Grafana itself has not opened the file. The test fills in its two variables and runs its queries.
- A clerk that answers but does not vote yet counts as up. Its own node shows that in `evencast_clerk_idle`.
- The instant is the publisher's word, so a publisher that backdates its orders raises the time to final at every node.
