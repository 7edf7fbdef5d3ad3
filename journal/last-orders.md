# A dead publisher's last orders

## The problem
They land a second or more apart, and the measure left them out. It now gives their spread, and testbed/sim/scenarios/dead-publishers.toml kills eight publishers among 1,000 nodes.

## The cause
A publisher sends to the farthest peers first, and to its neighbours up to 150 ms later. If it dies meanwhile, every city within some distance of it lacks its last batches. I read this from the code, and the figures fit it.

- No later batch shows the hole.
- A node's feeders are in its own city, and lack the same batches.
- So the first news is a ping, which compares that chain with a random peer every 1.5 s. A small city waits longest, and must then draw a peer that has the batch.
- The fetch takes another round trip, to the far side of the world.

No design can make these orders land together, since the far copies have left before anything is wrong. The least is the way from a peer that has one, which is up to 150 ms.

## What was tried
About four members of each city followed the digests of a *scout* in another, drawn so that each doubling of the distance's rank was as likely. The commit is "Have a few members of each city follow a peer in another", and the next takes it out.

| Simulated spread, in ms | p50 | p90 | p99 | Worst |
|---|---|---|---|---|
| Seed 7001 | 609 | 915 | 1,117 | 1,457 |
| With scouts | 412 | 670 | 953 | 2,400 |
| Seed 7002 | 404 | 1,034 | 1,512 | 2,400 |
| With scouts | 378 | 741 | 1,310 | 1,316 |

I had expected 300 ms at worst. But a digest and a fetch cross the distance three times, and the very last batch has reached so few that hardly any scout is among them. That gain did not pay for a third kind of neighbour.

| Not built | Catch |
|---|---|
| Digests to random peers | Anyone could then prompt fetches, where now only two chosen feeders can |
| Ask far peers when a busy chain falls silent | Every end of a burst would make 4,000 nodes ask |
| **Push:** a node that has had to fetch from afar gives the batch to one member of each city | It would take about 400 ms in all. But a false publisher could make every node do that, so it needs a budget. It is the next thing to try |
