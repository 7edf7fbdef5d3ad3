# Giving gossipsub its best case

The comparison means nothing if gossipsub is set up badly, so each choice was tried. The peer serves Evencast's client
protocol, which gives it the same traders, orders, network and meter, with no second harness.

100 nodes at 50 orders/s for 6 s, on 12 shared cores, one run each:

| | Head start p50 / p99 | Last subscriber p50 / p99 | Orders for each core-second |
|---|---|---|---|
| Mesh of 6, TCP, signature checked once | 150 / 237 ms | 158 / 238 ms | 1,827 |
| The same, flood publishing | 145 / 190 ms | 147 / 191 ms | 1,370 |
| Gossipsub's own signing | 154 / 234 ms | 187 / 238 ms | 1,216 |
| Mesh of 4 | 195 / 244 ms | 217 / 282 ms | 2,574 |
| QUIC | 148 / 231 ms | 159 / 233 ms | 1,369 |

- **Signatures.** The library checks every copy that arrives, repeats included. Putting the signature inside the message
  and checking it after repeats are dropped gave half as many orders again for each core. That is the default here.
- **TCP.** In the first runs flood publishing was slower than the mesh (head start p99 326 ms against 226, at 200
  orders/s with the cores saturated), which it cannot be by design. I suspected the first window of ten segments on a 300 ms
  path. The lab's hosts now start with 1,000, and use Reno where this kernel would have used BBR and paced. I lowered the
  rate at the same time, so I do not know how much each did.
- **Degree.** A mesh of 4 is 40% cheaper and reaches the last peer 60 ms later. I kept the library's default of 6.
- **In gossipsub's favour**: it gathers orders for 3 ms as Evencast does, hands them over out of sequence, writes nothing
  to disk, and confirms an order as soon as it is queued.
- **Against it**: its datagrams cannot be opened by the lab's taps, so its reads are timed at the subscriber. That is a
  fraction of a millisecond in a head start of 145 ms. "Last subscriber" is timed at the subscriber for both.

## The comparison at 18cdac4
Three rounds in turn on a 32-core Zen 3 VM, `--vouch all`. The aims were a head start 250 times smaller at p99, at five times the orders for each core.

| 100 nodes, 200 orders/s | Evencast | Gossipsub | Times better |
|---|---|---|---|
| Head start, p50 | 244, 291, 290 us | 155, 153, 155 ms | 634, 526, 533 |
| Head start, p99 | 896, 3,850, 2,252 us | 199, 233, 240 ms | 222, 61, 107 |
| Orders for each core-second | 4,227, 3,900, 3,888 | 1,462, 1,403, 1,417 | 2.9, 2.8, 2.7 |
| Core-seconds that the VM's host took, in the last 15 s | 0.2, 3.1, 3.3 | 1.1, 8.6, 3.0 | |

Both aims are missed. The tail follows the host, whose stalls cannot be seen in 200 ms of gossip: with `direct-ping`, in a run for which the VM hardly waited at
all, p99 was 430 us. For the cores, see [speed](speed.md): most of a small venue's cost is waking.

At 128 nodes and 1,000 orders/s gossipsub needs more cores than there are. Its head start is 4 s at p99 in one round, and in the other two over 1% of orders had
not reached enough peers by the end. Against Evencast's 4.6 to 7.3 ms that is over 500 times, but it measures a queue. Its backlog makes it cheaper, at 4,600 to 4,700
orders for each core-second against 8,550. Each at a load that it can carry, Evencast does six times as many, but those are different loads.
