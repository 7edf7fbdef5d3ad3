# Timing every interface

`clients/python/tools/interfaces.py` ran b03e568d's release build, with three nodes and all clients on six cores of a busy machine. Each row is one run, and every order was checked. Rates are thousands of orders a second over all clients. Two hundred processes on six cores mostly time themselves, so those rows had fewer orders, and their live times say little.

| Interface | Bytes | Clients | Publish | Replay | Tape | Live, us at p50 and p99 |
|---|---:|---:|---:|---:|---:|---|
| Rust | 20 | 1 | 167 | 2,031 | 3,886 | 324, 609 |
| | 4,096 | 1 | 5.0, and 73% refused | 237 | 114 | 380, 1,256 |
| | 20 | 200 | 86 | 5,040 | 5,670 | 1,996, 7,923 |
| | 4,096 | 200 | 3.4 | 280 | 340 | 2,790, 16,789 |
| WebSocket | 20 | 1 | 295 | 1,161 | 1,332 | 356, 877 |
| | 4,096 | 1 | 6.5, and 55% refused | 88 | 69 | 380, 1,130 |
| | 20 | 200 | 18 | **1,185** | **1,591** | 2,330, 8,506 |
| | 4,096 | 200 | 1.7 | **104** | **95** | 6,765, 137,475 |
| Python | 20 | 1 | **2.5** | 194 | 733 | 553, 2,011 |
| | 4,096 | 1 | 2.5 | 80 | 86 | 779, 3,862 |
| | 20 | 200 | 9.6 | 624 | 756 | 8,055, 23,309 |
| | 4,096 | 200 | 1.5 | 73 | 70 | 9,247, 31,403 |
| Python's writer | 20 | 1 | **3.8** | | | |
| | 4,096 | 1 | 3.4 | | | |
| The commands | 20 | 1 | 113 | 891 | 841 | 563, 928 |
| | 4,096 | 1 | 7.6 | 46 | 60 | 611, 1,196 |
| | 20 | 200 | 13 | 729 | 893 | 8,767, 26,323 |

The commands' row for 200 clients and 4,096 bytes was not recorded.

| The worst, in turn | Its limit | Where it went |
|---|---|---|
| Python publishes a fiftieth of what Rust does | 25 us of the interpreter for each order allows 40,000 a second | [The speed of Python](speed-of-python.md) |
| 200 WebSocket readers together get what one does | One thread encoded for all | [Readers off the server's thread](readers-off-the-server.md) |
| A sleeping subscriber takes the node a wake-up | The bare forwarder halves its time if its client spins | [A subscriber that spins](spinning-subscriber.md) |
| A flood of large orders is refused beyond 20 to 30 MB/s | It is the same through each interface, so it lies in the node's sending. It was not profiled | |

The rates of 200 WebSocket publishers come to about a second for each run, whatever its size, so they probably time the rig's wait and not the node.
