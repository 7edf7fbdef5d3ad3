# A subscriber that spins

**The problem.** A colluder reads off the wire, so each microsecond between the wire and the trader is its lead. In a study of 475c4788, waking the client was the largest part of a hand-over: the node's write took 34 us of 172 at p50, and the client took most of another 42. The bare forwarder went from 113 us to 55 when only its client spun, on a Unix socket. A ring in shared memory saved it just 3 us more, so none was built.

## The design

`Target::spinning()` takes the socket out of the runtime, so the kernel has nobody to wake. The client looks at it with `poll`, and reads only once it has bytes, because a read locks the socket against the node's write.

| Choice | Why |
|---|---|
| It yields after 128 looks, which take about 50 us | The study's trial yielded after a millisecond, which would hold up a publisher on the same thread for as long |
| It works on TCP and TLS too | An option that a socket silently ignored would mislead. The trial had only Unix sockets |
| It is off by default | It takes a whole core, with or without orders |
| Neither Python nor the command has it | A spinning thread would fight the trader's own code for the interpreter, and the command's reader sleeps on a pipe anyway |

Four runs of `timing.py` at 5,000 orders/s, with three nodes on six cores of a busy machine, gave 375 to 484 us at p50. Asleep on the same socket they gave 576 to 624, and the bare forwarder 53 to 60. The tails were 2 to 5 ms either way. The cores that it saves the node were not measured apart.

Before, a trader could keep the runtime awake with a task that always yields. The node's write then still had to notify an epoll set. The rigs used that, and now use this.
