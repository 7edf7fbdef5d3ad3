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
At most every 50 ms, the first sending thread checks that its sockets are empty just before it sends. It then looks every 250 us until they are empty again. A socket that is still charged shows that the link has carried less than
the process has handed over meanwhile, which bounds the rate from above. The charge is in the kernel's own measure, so only its being zero, or falling, is used.

The danger is a rate that is too low. A driver may free its packets on a timer, and ARP holds them for three seconds, and either would make a small burst look like a link of 1 Mbit/s. Both free everything at once, so a queue counts only if it
shrinks at two looks with nothing added, and outlasts the last packet by 1 ms. The quickest of three such queues sets the rate, at three quarters of its bound.

A link that is kept to its rate shows no queue, so nothing would ever raise it. It doubles every ten minutes, which costs three skewed bursts each time on a link that has not changed. Catching up takes half of the measured rate too.

## Not known
This has run only behind `tbf` on a virtual link. No physical network card was at hand, so the guard against late drivers is tested only on made-up readings.
