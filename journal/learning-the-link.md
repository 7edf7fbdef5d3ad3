# Learning the link's rate

The calendar spreads a burst by `sender.link_mbit_s`, whose default is 10,000. On a slower link the bodies of a batch were still queued when their timed keys were due, and [peers read milliseconds apart](bugs/5.4-own-queueing.md).

## Options
Only the last was built. It now only sets the verdict, since both attempts to take a rate from it [failed](#what-failed).

| Option | Why not |
|---|---|
| Read the interface's speed | It knows nothing of a shaper, and a virtual interface states any speed or none |
| Sample the queueing discipline's backlog | Under `fq` a paced TCP flow has a backlog on an idle link, and under `htb` so has another class |
| Transmit timestamps | They need an error queue on three kinds of socket, and on the node's own port they would wake the core thread |
| A train of probes | It must outlast a shaper's burst, and under `fq_codel` it is a flow of its own |
| Ask the peers | They can lie, and a rate that is too low refuses orders |
| Watch what the kernel charges the sending sockets | It sees just this node's packets, whatever holds them |

## The rule
At most every 50 ms, the first sending thread follows a group of copies, by a look every 250 us until its sockets are empty. The charge is in the kernel's own measure, which is up to eight times a packet's size.

A driver may free its packets on a timer, and ARP holds them for three seconds, and neither is a queue. Both free everything at once, so a burst counts only if it
shrinks at two looks with nothing added, and outlasts the last packet by 1 ms. A steady flow counts if a charge worth 40 ms stands for 250 ms, and no neighbour is unresolved.
The node then says `degraded` for five seconds.

## What failed
The first version divided the node's own bytes by the time for which they waited, and kept the result for ten minutes a doubling. I had thought of other programs' traffic, and had told myself that the node's share was the right figure.
It is not, since a quiet node's share is whatever it happens to send. [An upload of six seconds](bugs/15.1-upload-leaves-the-rate-at-1-mbit.md) left a node at 1 Mbit/s for an hour, which was worse than the bug. That version also needed an empty socket to begin, so it
[never saw the worst queues](bugs/15.2-steady-flow-hides-a-slow-link.md). A tester found both within twenty minutes.

The second version took three quarters of what all of the host's interfaces carried while copies waited, and doubled that each minute. Behind a shaper of 10 Mbit/s it planned for 7, and the median order was read 0.0 to 0.9 ms apart in six runs, against 6.4.
The next tester broke it in ten minutes. A dip of two seconds left it at 1 Mbit/s for minutes (18.1), and a shaper on the way to one peer set the rate for all (18.2). Each refused nine orders in ten on a healthy link.

Both failures have one root. A wait shows that some packet is held, and says nothing of why, for whom or for how long. A rate that follows waits has to be probed upwards within seconds and kept for each destination, which is congestion control,
and every probe skews an order. Refusing orders on a healthy link is worse than a skew that is reported and that one setting cures, so I took the rate out.

## Not known
This has run only behind `tbf` on a virtual link. No physical network card was at hand, so the guard against late drivers is tested only on made-up readings. A driver that updates its counters once a second gives no reading,
and traffic on a second interface makes the link seem quicker. Either can hide the queue of a steady flow.
