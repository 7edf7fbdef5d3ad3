# Testing the seat, large orders and the operator's tools

A model tested 9908af50 for under an hour, on real daemons and four cores of a shared virtual machine. 8faa7a69 ran the same cases as a control where a comparison is given. At times the hypervisor took up to half of those cores, which moved both builds' figures tenfold, so only large differences could show. All links were loopback, so no peer had a credit.

It found two small faults: [a node undoes its pinning](bugs/205.1-a-node-undoes-its-pinning.md), and [an order's time of arrival can be too early](bugs/205.2-an-order-arrives-before-it-was-sent.md). No subscriber read early, and no confirmed order was lost, doubled or out of sequence.

## What held

| Case | Result |
|---|---|
| A node with four sending threads on one, two or four cores, with up to three spinning nodes on them, a busy neighbour, or bursts of 1,000 orders | The two builds did not differ beyond the noise. Neither the clerk nor the tape was starved |
| Three busy processes on a pinned sending thread's core, among 48 nodes | The spread at p99 was 1.7 ms in both runs, against 1.9 and 2.5 ms for 8faa7a69 |
| Orders of 1.5 to 40 KB a burst among 32 nodes, where eight lose every 61st datagram | No copy needed repair, where 8faa7a69 repaired up to a quarter. Through relays, 6 of about 1,750 did |
| Orders of 4 KB among 32 nodes, with 1 to 20% of loss | Every confirmed order came. The publisher said `degraded` |
| Relays among 32 nodes of both builds, with a third killed, paused or cut off, and a publisher killed and wiped | Every confirmed order came once, in sequence |
| `tests/record/load.py` with `seed=2052 nodes=12 link=20 threads=4`, through 27 faults | Every promise held |
| `tests/record/peak.py` with `seed=2051 threads=8 mib=128` | No promise broke, over 1.1 million orders |
| Shares under overload, through restarts and a change of shares | Only the firm with the smaller share was rationed, but for a few orders just after the change. The larger never reached its own limit, so the exact proportion was not tested |
| Five nodes and an archive, upgraded from 8faa7a69, taken back and upgraded again under load and loss, with two new disks | All six gave the same tape |
| The package, installed, reinstalled and purged in a private overlay, with the unit's commands run by hand as its user under a strict umask | Joining, tokens, a reload, the export of a roster, and a restore by `tar` onto an empty disk all worked |
| A config, a venue file and a key, as people and other systems save them | None was misread, and each refusal named its cause |

## A rough edge

The manual says what to back up, but not how to restore it. Files that root copies back without their owner stop the node, which names one unreadable file at each start. Run as root, `validate` and `doctor` pass those same files. That is now [212.2](bugs/212.2-root-passes-files-that-the-service-cannot-read.md).

## Leads that nobody has run

- **Real-time priority was not tested**, since the machine refused to raise that limit. By reading, a core thread that holds its core must run in order to let go. A spinning real-time neighbour on that core could then starve it, where 8faa7a69 would be moved. `keep_apart` also moves its thread while it holds the lock that the chores and `spawn` wait for, and a pinned sender never leaves a taken core. A hold now [lapses](bugs/212.1-a-spinner-starves-the-held-core-thread.md).
- A control group's cores were not changed under a running node, and no processor quota was set. By reading, a node that has held a core does not use cores that are added later.
- systemd did not run, so the units' sandbox and `evencast-roster.path` are still untried.
- With four cores only one sending thread is pinned. A host with many cores, and a venue of over 64 that sends straight onto the link, were not tried.
- No false signature was put into a group of checks.
