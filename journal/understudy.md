# A Python writer's understudy

The manual says that a lease is renewed even if your own code hangs. But one built-in call can hold the interpreter's lock for seconds, and no thread of that process then runs ([79.7](bugs/79.7-python-lease-lapses-in-one-long-call.md)).

## The choice

Each writer starts a second process, and shares a board with it in memory. The board holds each turn that the tape has yet to show, with its bytes. When the writer's thread has not run for a beat, and there is [evidence that its process lives](bugs/122.1-understudy-outlives-a-crash.md), the understudy takes over. It runs the writer's own `Turns` on those, so refusals, timeouts and changes of node have one set of rules.

The only turns that it adds are renewals. The two must never give one number to both an order and a renewal, and the writer can stick at any line. So the writer puts its turn on the board, and the understudy decides which came first. The writer waits only if the understudy is deciding that very number, and ends it if that takes a second.

## The first design

At first the two shared seven numbers, and the understudy sent only renewals after the writer's last order. Those could not count behind a refused order ([99.2](bugs/99.2-unsent-turn-defeats-the-understudy.md)). It also read no tape, so it stayed at a paused node. With leases of 1 and 2 s, a pause of the writer's node during a long call ended the lease in eight trials of eight. It now does so in none of eight.

In a draft of the second design, a writer that woke took any later renewal to mean that its own claim had failed. It would have sent one order in two turns. The board now says where the latest run of renewals begins, and a test stops the writer at each step of a claim.

## Options that lost

| Option | Why not |
|---|---|
| Pass every order through a second process | It puts a hop and a second set of failures in every order's way |
| Renew by repeating the opening, which takes no turn | That was my first hope. The tape allows it only before the first turn |
| Let the node renew while the connection is open | A frozen process keeps its connection, and its lease must lapse |
| Guard the turns with a file lock | Taking one gives up the interpreter's lock, so that is just where the writer's thread would stick |
| Let the understudy fill every turn that the tape lacks | Its renewal could overtake an order at another node, and void it |
| A thread in C | The package has no compiled part |

## What it costs

On a busy machine, an understudy took 0.2 s of processor time to start, 12 MB of its own memory, and 0.2% of a core while idle. The program has one more child process for each writer.

It needs Linux, and a Python interpreter that it can start. The board takes up to 8 MB more. A writer with 7 MB of unconfirmed orders sends no further ones until some are confirmed. A long call sends the open turns again, as a new connection does.
