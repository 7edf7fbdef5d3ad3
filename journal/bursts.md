# Bursts: what a swamped node does first

## The problem
`--scenario bursts-and-faults` takes the flow from 20,000 to 100,000 orders/s, from one node, a few and all, while nodes die and pause. When all nodes burst, nearly every order is
a batch of its own, and each core falls tens of milliseconds behind. That alone moves no read time, which is taken at the interface. But every node is also a relay, and the busy publishers'
shards waited in the same socket. The counters showed it: 63,698 keys came before their bodies, and 194,543 datagrams overflowed.

## Options

| Option | Verdict |
|---|---|
| Publishers that see a backlog send whole copies | The busiest would need 30 Gbit/s. Not built. |
| Publishers space their batches | A node with 25 orders/s has nothing to batch. Not built. |
| A second socket, to which the kernel steers shards | No copy, but the first socket still overflows, and it needs `SO_REUSEPORT` with a filter. Not built. |
| **The driver empties the socket into two queues, and shards from publishers pass the rest** | It copies only while a read fills all 64 buffers. The simulator and the daemon share the queue. |

Simulated, 1,000 nodes, `--estimator direct-ping`, one seed, head start at p99:

| | Whole run | From one | From a few | From all | Keys before their bodies | Overflowed |
|---|---|---|---|---|---|---|
| One queue | 8.7 ms | 450 us | 277 us | 20.8 ms | 63,698 | 194,543 |
| Two queues, strictly in turn | 6.4 ms | 6.5 ms | 295 us | 5.1 ms | 225 | 0 |
| Shards pass, and nothing passes them | 450 us | 450 us | 215 us | 16.8 ms | 101 | 0 |

## A wrong guess
Anyone can mark a datagram as a shard, so I had the two queues take turns. But at a peer with no relays most datagrams are shards, so turns made them the slower queue, and keys overtook their bodies.
I first took the 6.5 ms for late peers. The early side showed that it was the simulator, which stamps a batch with the arrival of the datagram that completes it. So that row's figures are not to be trusted, its best one included.

## What is left
- **From all.** A busy publisher's lost copy blocks its later batches until repair, and repair waits in three backlogs: 46 ms at p50. Only a core that keeps up would mend that.
- **From one.** 85,000 orders/s to 4,000 peers is about 30 Gbit/s even through relays (computed: 500 full batches a second, 62 shards for each of about 60 groups, and whole bodies for the rest). The link has 25, so the node refuses
  orders, and those that it takes stay fair. A second tier of relays between cities would cut the bytes, and add tens of milliseconds. Posts move the bytes to other links.

## At 4,000 nodes
With the product's estimator and every link vouched for, one seed, before the last changes to the estimator: 1.3 ms from one node with 44% refused,
0.59 ms from a few and 0.35 ms from all. On the final code two runs did not finish on a 32 GB machine, and the one whose log was read had run out of memory in the burst from all. So the page of figures has 1,000 nodes,
where one node's link is not the limit.
