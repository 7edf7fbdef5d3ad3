# Withholding a copy

A subscriber that follows the manual of 0.4.0 skips a writer's second copy, and undoes the order when the first is abandoned (111.1). So does a library whose cursor does not say what it has read (102.1).

We had concluded that [the node cannot decide alone](copies-of-an-order.md#why-the-node-cannot-decide-alone), and so that it could do nothing. The second step was wrong. The old rule is right whenever `abandoned` comes before the repeat, and a node can see to that without knowing what the lost order was.

| Option | Result |
|---|---|
| Show the standing copy again after `abandoned` | Not built. The node does not know which copy, and numbers would fall |
| Say `abandoned` early, before the second copy | Not built. It is false whenever the first node returns with its disk, which is the usual case |
| Run the libraries' cursor at the node | Not built. It misses a subscriber that read the first copy at the lost node, which is the reported case |
| Hold the second copy until the first is on the tape or abandoned | Chosen. A program that follows the old manual ends with the tape's orders |

A node counts as a possible first copy each turn that it has shown, and everything before the subscriber's starting positions that the tape lacks. Only nodes that have shared a firm hold each other up, so a stranger cannot. A publisher that has waited catches up from the log by itself, so nothing is queued in memory and the others stay live.

The request `copies` turns this off, except before the positions that it names. The libraries name those that their cursor cannot account for.

The cost is [a wait](bugs/111.3-plain-subscriber-waits-for-a-stopped-node.md) for as long as the first node is down. We had refused that for every subscriber. It is now paid only by those that would otherwise risk a wrong answer. A node also reads the conditions of each writer's order once more for such a subscriber, which was not timed.

Five records of the testers' load ran with this change, on seeds 11701 to 11705. Each had 240 s of faults, writers, late retries and logs of 8 MiB. [The corrected checker](twelve-records.md#a-review-of-the-corrected-checker) found no breach among 313,077 confirmed orders.
