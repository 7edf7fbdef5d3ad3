# 18.2: A slow way to one peer sets the rate of the whole link

The third fairness tester, a model, found it on real daemons and Linux routers. Its grade is Stuck. It came with the fixes of 15.1 and 15.2: the script passes at 66cc63e.

## The promise

docs/running-a-node.md says that a node goes by the rate that it has measured for its link. One slow peer of four should cost a publisher no more than a dead one does.

## How it shows

A node's link has 100 Mbit/s, and its host shapes what goes to one of four peers to 1 Mbit/s. The node takes the whole link for one of 1 Mbit/s, and confirms under 250 of 3,000 orders that come at 300 a second. It showed in 2 runs of 2, and a third run at a higher load had not recovered after 100 s. In the control that peer is cut off, and every order is confirmed.

A script on real daemons showed it.

## The cause

`Drain::handle` in crates/node/src/sender/drain.rs takes any charge on the sockets as proof that the link is busy. Here only one peer's packets wait, so what the host carries meanwhile is the offered load and not the link's rate. Each rate that is learnt lowers that load, and so the next rate. I read this from the code.

## The outcome

The node [no longer learns a rate](../learning-the-link.md#what-failed), so the code at fault is gone. It only says `degraded` while its copies queue.
