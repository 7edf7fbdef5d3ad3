# Records through removals, outages and an upgrade

A model that had not written the code recorded real clients at 9908af50, for 45 minutes on four busy cores. It added the faults `outage`, `many`, `remove-apart`, `remove-bare`, `restart`, `give-up` and `upgrade` to [the recorder](../tests/record/README.md), and `backlog` and `outage` to `peak.py`. It used the existing checkers, which caught all 64 breaches that were planted in three of its records.

## What broke

- [204.1](bugs/204.1-a-removal-does-not-wait-for-the-log.md): a removal does not wait for the log, so subscribers miss confirmed orders.
- [204.2](bugs/204.2-a-short-partition-lets-a-removal-through.md): a partition of 5 s lets the signers remove the only holders of the history.
- [204.3](bugs/204.3-a-removed-members-chain-is-never-given-up.md): a node then stays at "catching up", and tells of no gap.
- [204.4](bugs/204.4-a-replay-calls-a-losing-version-final.md): a replay calls a losing version final, and its subscriber gets nothing at another node.

## What held

| Part | What was tried |
|---|---|
| Removals and restarts | Three records of 7 to 10 founders had 135,000 confirmed orders. Members were removed during partitions and beside new disks, and many publishers restarted at once, some on new disks. One record had 1 MiB of retention, and one had links of up to 100 ms |
| Writers | One record had outages, changes of firm and removals. In three more runs two clerks of four were killed, paused or cut off for 20 to 45 s. Python's and Rust's writers kept leases of 2 s, every order was confirmed, and subscribers had each within 150 ms |
| Backlogs | Three runs of `peak.py` had partitions of up to 50 s, with up to 3 MB or 5,000 orders a second on offer. Clerks were killed or lost power in the backlog. One run had 1 MiB of retention. The longest recovery took 11 s |
| Large offers | Six publishers restarted with 2.7 MB of accepted orders each, once while clerks restarted and once under new keys. All 4,200 orders came on the tape under their numbers, within 15 s |
| Restarts of the tape | Two records had 14 restarts, 13 of them from an earlier block. The nodes' last tapes agreed, and had every confirmed order once. In seven staged runs the publisher of the given-up orders stayed, was removed, was revoked or lost its disk, and subscribers ended with just the tape's orders |
| The upgrade | Three records began on 8faa7a69 with that commit's Python library and command, one of them with writers. In the longest, seven founders were upgraded among outages, power cuts, revocations and restarts of the tape |

## What looked like a breach

- The series blamed one order's place among its trader's calls. The test had itself replaced that order in a forged second version, and the library's retry came later. `series_check.py` now excuses just the orders that the series replaced.
- The manual says that a later block "is given up with its orders". In fact the publishers' logs put those orders on the new tape, displaced. A plain order then counts, and a writer's is void once its lease has lapsed. A trader that sends such an order anew would double it, so the manual now says so.

## Leads that there was no time for

- A writer's order that ended as fenced in a given-up block may count on the new tape, if its lease is long.
- A removal of a running member may be refused for good beside a node that started while the tape was stopped.
- The guard on removals trusts a node with a small retention, though the leavers hold more.
- The JavaScript library of 8faa7a69 was not in the upgrade, and no run had over ten founders or the full rate.
