# Who judges that an order is on time

## The problem
A node was stopped for 20 s. Its socket kept the orders, with the kernel's times of arrival, so 805 orders of up to 20 s old reached the trader flagged `on_time`.

## Options

| Option | Verdict |
|---|---|
| The core judges by its own clock, and logs that | It misses an order that waits for a slow subscriber. The log would also stop saying how the order reached the host. |
| The server judges as it writes | It covers the node, for every kind of client. It misses a trader whose own program was stopped. |
| The library compares the instant with its own clock | A trader on another host would see its clock's error as lateness. |
| **The server judges, and then the library does, by the node's clock as heartbeats show it** | Chosen. |

The library takes the least lead of its clock over the last one to two minutes of heartbeats. A pause makes heartbeats look old, but never young, so the least is safe. The node now sends a heartbeat with its welcome,
or a trader that stopped at once would have no fresh one to go by. If the trader's clock steps ahead of the node's, orders are called late for up to two minutes, which is the safe side.

The age counts from the earlier of the instant and the arrival. Otherwise a publisher whose clock is ten seconds ahead would have its orders wait that long unnoticed.

In the same trial, all 805 are now `late`.
