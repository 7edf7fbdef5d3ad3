# Learning the link's rate

The calendar spreads a burst by `sender.link_mbit_s`, whose default is 10,000. On a slower link the bodies of a batch were still queued when their timed keys were due, and [peers read milliseconds apart](bugs/5.4-own-queueing.md).

## Options
Only the last was built.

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

The danger is a rate that is too low. A driver may free its packets on a timer, and ARP holds them for three seconds, and either would make a small burst look like a link of 1 Mbit/s. Both free everything at once, so a burst counts only if it
shrinks at two looks with nothing added, and outlasts the last packet by 1 ms. A steady flow counts if a charge worth 40 ms stands for 250 ms, and no neighbour is unresolved.
The rate is three quarters of what the host's interfaces carried meanwhile, by the quickest of three such queues.

A link that is kept to its rate shows no queue, so nothing would ever raise it. It doubles each minute, which costs three skewed bursts and five seconds of `degraded` each time, until the setting is mended. Catching up takes half of the measured rate too.

## What failed
The first version divided the node's own bytes by the time for which they waited, and kept the result for ten minutes a doubling. I had thought of other programs' traffic, and had told myself that the node's share was the right figure.
It is not, since a quiet node's share is whatever it happens to send. [An upload of six seconds](bugs/15.1-upload-leaves-the-rate-at-1-mbit.md) left a node at 1 Mbit/s for an hour, which was worse than the bug. That version also needed an empty socket to begin, so it
[never saw the worst queues](bugs/15.2-steady-flow-hides-a-slow-link.md). A tester found both within twenty minutes.

## Not known
This has run only behind `tbf` on a virtual link. No physical network card was at hand, so the guard against late drivers is tested only on made-up readings. A driver that updates its counters once a second gives no reading,
and traffic on a second interface makes the link seem quicker. Either can leave a slow link unmeasured.
