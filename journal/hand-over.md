# Handing an order to the client

## The problem
The aim is 200 us at p99 from the packet to the trader's code. Waking a blocked thread costs about 50 us on this VM,
counting both sides, and a signature check about 34 us. A server on its own thread makes three wake-ups in a row: the
core, the server, the client.

## Options
1. **A server thread that tails the log.** The plain design: the core appends and rings a bell.
2. **The whole server on the core thread.** No hop, but replays read the disk, and JSON and HTTP from any number of
   clients would run between two timed packets. Not built.
3. **Both.** The server's thread owns each connection, but after appending, the core tries its lock and, if the subscriber
   is level with the log and its socket has room, encodes and writes the records itself. It does that for four subscribers
   at most, and never waits. Anything else wakes the server. Chosen.

Option 1 is the same code with `DIRECT_SUBSCRIBERS` set to 0 in crates/api/src/link.rs, so it has no commit of its own. The
two builds were timed alternately with clients/python/tools/timing.py: Rust client, Unix socket, 3 s a run, 12 cores of
a busy machine. Microseconds, p50 / p99:

| | 200 orders/s | 20,000 orders/s |
|---|---|---|
| server thread | 153 / 320, 148 / 260, 241 / 367 | 162 / 316, 154 / 301, 170 / 337 |
| core writes | 112 / 234, 120 / 270, 167 / 261 | 113 / 231, 116 / 254, 117 / 229 |

That is about 45 us at p50 and 80 us at p99: one wake-up, as expected.

## Where the rest goes
A temporary trace at 20,000 orders/s, where a batch is about 13 KB, gave these (p50 / p99, us):

| Step | |
|---|---|
| kernel timestamp to the flush: waking the core, opening the batch, checking it, appending | 62 / 158 |
| encoding | 5 / 14 |
| the write, which wakes the client | 17 / 46 |
| all of it, at the client | 127 / 256 |

So the API's own work is small, and the tail is in the two wake-ups that remain. A client that spins removes one, and reached
201 us in its best run and 280 us in its worst. The other would take a core thread that spins, which a node with one core
cannot afford. The aim is missed, by 30 to 110 us in most runs with an ordinary client.

## Smaller decisions
- **mio, not Tokio.** A connection that two threads take turns at must be a plain state machine behind a lock. It also leaves an
  idle node with no timer at all, which counts when 4,000 run on one machine.
- **No standing interest in writability.** A Unix socket reports room whenever its reader takes bytes. Registered for that,
  the server would be woken after every hand-over that it had just been spared.
- **The log is the subscriber's queue.** A queue for each subscriber would need a size, and a burst would overflow it
  for a healthy reader. So slowness is judged by time: 5 s without taking a byte, or without drawing level.
- **A full channel to the core stops the reading; it does not refuse.** The server parses faster than the core signs, so
  refusing there would turn away orders that the node could have sent fairly. Only the core knows when it is overloaded.

## No shared memory
The question was whether sockets are what is left. `clients/python/tools/timing.py` has a Rust client that spins, which removes the one wake-up that a ring in
shared memory could. One subscriber on a Unix socket, 100,000 orders/s, p50 / p99 in microseconds, one run of 3 s each:

| | Zen 3 | A busy shared Zen 4 |
|---|---|---|
| The bare forwarder | 91 / 195 | 123 / 218 |
| The Rust client | 263 / 1,186 | 257 / 1,236 |
| The same, spinning | 188 / 1,108 | 212 / 869 |

The forwarder pays for the same socket and the same wake-ups, so all that it takes is the most that a ring could save, and the node is five times that at p99.
A trader that will spin can already have 45 to 75 us of it. The rest is in the node: a batch of 32 KiB comes in over two dozen datagrams, each to be read
and opened, and is hashed and checked before its first order can go, where the forwarder gets one datagram of 20 KB. I did not find what makes the tail.
Keeping the allocator from giving memory back did not move it. On a calmer Zen 4 the Rust client was at 352 us against 204.

## Two gaps that the timing found
- At 1 order/s every interface had one order at 4 to 6 ms. The base point's table was made by the first check that used it. It now comes with the first key's (264b1f2).
- Fifty WebSockets at 100,000 orders/s were at 41 ms in a run of 1.5 s, and in one of 5 s fell 3.5 s behind and missed three fifths of the orders, on only 1.6 cores.
  The writers left any subscriber that was 64 KiB behind to the server's one thread, as the core thread must, so one stall could give it all fifty. They now serve
  whatever is still in memory. With 28 on eight cores, all stopped for 100 ms, the old writers left 8 million of 14 million deliveries unmade. The new left
  none, at 82 ms at p99.
