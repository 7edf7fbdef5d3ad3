# Noticing a cut within a second, in a venue that may be slow

## The problem

[Overload](overload.md) made a node more patient while most peers answer slowly, since a slow node used to take itself for cut off and triple its pings. That patience had no bound, and it
outlasted the slowness. The independent check saw a real daemon tell its traders of a cut after 1.5 s, against a promise of 1 s. The simulated campaign then showed 105 late notices in
2,000 seeds. It had not been run after that change.

## What was tried

| Rule | Commit | Result |
|---|---|---|
| Cut off after five pings with no frame from any peer | 56d1be2 | Real daemons still took 1.85 s. In a one-way cut the node hears everyone |
| The same, but only a pong or an acknowledgement counts | dad807b | 26 of 400 simulated seeds still broke the promise |
| Count from an answer's arrival, less the peer's usual round trip | Not committed | The same seeds broke, by the same milliseconds |
| Count from when the last answered ping was sent, and let no acknowledgement count | f05ad98 | None of the first 130 seeds broke. The slowest notice took 860 ms |

The wrong guess, three times over, was that an acknowledgement shows that a witness hears this node. It does not. A witness can get the orders from a third peer by repair, and acknowledge them
600 ms after the cut. Only the stamp of a ping says when the node was last heard.

## The price

A venue whose priority pings take over half a second now refuses orders as `cut_off`, where it used to wait. That costs time, and the other choice cost a promise. The figures were taken again with this rule, and those for overload are worse.

| Worst of three real runs of 50 daemons on one core | 56d1be2 | f05ad98 |
|---|---|---|
| Age at p99, at twice the capacity | 800 ms | 1,472 ms |
| Shown then, as a share of the capacity | 118% | 93% |
| Honest orders refused beside a slow 15%, and beside stuffers | 0, 1 | 1, 11 |
| Timely share after a spike, a pause and a partition | 81%, 62%, 37% | 108%, 54%, 43% |
| Late notices of a cut: real at 5,000 orders/s, and in 2,000 simulated seeds | 3, 105 | 0, 0 |

These runs are noisy, and the two sets ran on different machines. The rise in refusals is what this rule would cause, but it was not traced.

## One rule

The price was traced later. A roll call had 400 ms to be answered, a hard deadline stood on top of patience, and a second call and `handle_confirmed` patched the false alarms. Real daemons still refused 7 orders as `cut_off` at twice the capacity, and 7 beside stuffers.
Roll calls were also up to a tenth of all datagrams ([where the core went](overload-on-one-core.md)).

`repair/contact.rs` (cd9e26b) has one rule. An unanswered ping is a doubt, and a roll call settles it. The node is cut off once the call's answers have stopped short of a third. Slowness is allowed for only while some peer has heard the node since the doubt began, so total silence is never excused.
The first call goes to six peers, which settles about five doubts in six.

| Tried | Real, beside stuffers |
|---|---|
| A deadline that counts from the doubt | 1 to 5 orders refused as `cut_off`. The log showed that the full call had been put off for slowness, and the deadline had not |
| **A deadline that counts from the full call's last answer** | None |

In 200 simulated seeds 188 nodes were cut off, and the slowest told its traders after 900 ms.
