# 15.1: After an upload, a node takes its link for one of 1 Mbit/s

The tester of senders and posts, a model, found it. Its grade is Stuck. It came with [the measuring of the link](../learning-the-link.md).

## The promise

docs/guarantees.md says under Recovery that once the faults end, every node catches up, and takes and confirms orders again.

## How it shows

A node has a link of 100 Mbit/s, and its setting says so. It takes 1,000 orders/s of 1 KB. One TCP flow on its host, as of a backup, then fills the link for six seconds,
while the node publishes 20 orders/s. The node now plans for 1 Mbit/s. Ten seconds after the upload has ended it confirms under a tenth of the same load, and says `fair`.
By the code, the rate doubles every ten minutes, so it is back after 70 minutes, or after 140 on a link of 10 Gbit/s. A restart mends it. Peers that catch up from the node are held to half of that rate too.
In one run on a link of 1 Gbit/s with the default setting, it planned for 8 Mbit/s, and confirmed 1,221 of 3,000 orders.
No other program is needed. In one run a remote subscriber replayed 21 MB three times over the TCP API, and the node then planned for 3 of its 100 Mbit/s, and confirmed 602 of 3,000 orders.

A remote subscriber's replay did the same, with no other program.

## The cause

`Drain::conclude` in crates/node/src/sender/drain.rs divides this process's bytes by the time for which they waited. Behind another program's packets, that time says nothing
of the link's rate, and the fewer orders the node has, the slower the link seems. The node's packets lie between the other flow's, so they leave one by one, and pass the guard against late drivers.
`Drain::mbit_s` then keeps the result, though the link shows no queue and orders are being refused.

## The fix

A second way of measuring passed the tester's script, and failed others. The node [no longer learns a rate](../learning-the-link.md#what-failed), so the code at fault is gone.
