# 19.2: Once a member has equivocated, one lost disk or leaver keeps its confirmed orders from half the venue

The fifth core tester, a model, found it. Its grade is Loss, and it is open. It is a way round the fix for 2.9.

## The promise

Even a dishonest publisher cannot withdraw a confirmed order (D17), and an order outlives its publisher's key while under a third of the witnesses have left or lost a disk (D1).
The victim of a key's thief is in the same position. Once the faults end, every node catches up (D15).

## How it shows

In a venue of seven, two processes with node 1's key sign orders under the same numbers. Nodes 6 and 7 are given one version, and nodes 2 to 5 confirm the other. The cut heals, and the member is barred.
Node 2, which is one witness of six, replaces its disk meanwhile.

Nodes 6 and 7 then keep the false version for good. Node 2 gets nothing of the chain at all, not even an earlier confirmed order that all five others hold. No subscriber is told `gap` or `abandoned`.
These nodes say `caught_up` at some times and not at others. If node 2 leaves instead, nodes 6 and 7 stay as they are too. If it keeps its disk, all six have the confirmed orders within seconds.
`tests/open_bugs/core_finds/bar-and-one-lost-disk-hide-confirmed-orders.py` shows it.

## The cause

- `Disputes::put_to_the_vote` in crates/proto/src/confirm/dispute.rs needs two thirds of the witnesses to have acknowledged the true batch. A confirmation leaves no more than that, so one loss is too many. An appeal has the same threshold.
- A new disk would stand by what over a third have acknowledged, but it cannot fetch that. For a barred member, `Inquiry::ask` in confirm/inquiry.rs needs a decisive number, here four, to name one batch.
- `Inquiry::conclude_with_this_jury` goes back by about one batch for each question where two versions overlap, and stops after four. So it never comes to the part that both have in common.
