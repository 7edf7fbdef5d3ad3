# A Python writer's understudy

The manual says that a lease is renewed even if your own code hangs. But one built-in call can hold the interpreter's lock for seconds, and no thread of that process then runs ([79.7](bugs/79.7-python-lease-lapses-in-one-long-call.md)).

## The choice

Each writer starts a second process, and shares seven numbers with it in memory. When the writer's thread has not run for a beat, and `/proc` says that its process is not stopped, the understudy connects to the writer's node and renews the lease.

It sends only renewals, and only after the writer's last order. Renewals are all alike, so it does not matter who sends one, or whether both do. The two must only never give one turn to both an order and a renewal. Each writes its claim and then reads the other's, which needs no lock.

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

It needs Linux, and a `sys.executable` that is Python. It cannot send a writer's orders again, so the lease still lapses if a node dies with some during the long call.
