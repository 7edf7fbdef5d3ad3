# 6.6: the documents contradicted each other

**Found by** a reader of the documents, a model, at 44c44f3, who listed eighteen contradictions. Another model then read today's pages against that list.

Eight had gone with a fix, or with 0.3.0's new figures: the breaches of the long runs and of the overloaded one, a new disk that sticks, a gap from a damaged segment, the cap of posts, the rate of probes, the missing alerts and the "gapless" streams.

| These pages said | But | They now say |
|---|---|---|
| Once covers every resumption | `subscribe --cursor` repeats orders after a crash | It is a condition of Once. Bug 3.12 stands |
| A node takes no order until it knows its distances | It stops waiting | It is a condition of Surveying. Bug 5.5 stands |
| Nothing that a peer does moves its copy earlier | The same page lists what pays | None of the four promises holds in every case |
| Clocks need not agree | Posts and the judging of lateness need them | What needs them |
| A node needs 1.2 GiB | A log keeps 90 s whatever its limit | It needs more if those do not fit |
| An unlisted member earns nothing under `pinned_only` | Posts credit one up to 2 ms | That is only a cap. By the code, a post asks the same estimator, which credits nothing |
| A run counts at 10 ms of added delay | The figures allow posts 25 ms | Both limits are given |

The last was not on the list. Nor was the condition for Numbers, which said "the same" of a row that was no longer above it.

The other four are in the README and the changelog: what forged hops gain on real routers, what posts cost under attack, figures from runs that do not count, and colluders who fill a city.
