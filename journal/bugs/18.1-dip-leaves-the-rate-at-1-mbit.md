# 18.1: After a short dip in its link's rate, a node refuses most orders for minutes

The third fairness tester, a model, found it on real daemons and Linux routers. Its grade is Stuck. It came with the fixes of 15.1 and 15.2: the script passes at 66cc63e.

## The promise

docs/guarantees.md says under Recovery that once the faults end, every node catches up, and takes and confirms orders again.

## How it shows

A node's link of 100 Mbit/s falls to 1 Mbit/s for about two seconds, while the node publishes 20 orders/s. Ten seconds after the link has recovered, the node confirms 262 to 269 of 3,000 orders that come at 1,000 a second, and says `fair`. It showed in 3 runs of 3. The one run that was watched for longer had reached 2 Mbit/s after 100 s. By the code, the full rate is back after seven minutes. The control confirms every order.

A script on real daemons showed it.

## The cause

`Drain::count_queue` in crates/node/src/sender/drain.rs takes its three queues from any three spells, so one short dip supplies them all. `Drain::mbit_s` then only doubles the rate once a minute, even while orders are refused and no queue shows.

## The outcome

The node [no longer learns a rate](../learning-the-link.md#what-failed), so the code at fault is gone. It only says `degraded` while its copies queue.
