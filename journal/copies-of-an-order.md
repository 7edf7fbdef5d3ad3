# The copies of a writer's order

A writer that changes nodes sends its open turns again, so one order can have a copy in two chains. A subscriber must use it once, and undo it only if no copy stands. Testers broke that in five ways: [71.1](bugs/71.1-stale-quotes-hide-a-writers-repeats.md), [74.5](bugs/74.5-confirmed-writers-order-is-undone.md), [74.6](bugs/74.6-change-of-firm-hides-or-doubles-orders.md), [74.7](bugs/74.7-order-shown-twice-after-64-openings.md) and [74.8](bugs/74.8-after-prints-a-writers-order-twice.md). The cursor knew a writer by a name that could change, forgot by count, and did not know which copy had which number.

## Why the node cannot decide alone

We set out to move the decision to the node, and found that it cannot go there. A subscriber reads the first copy at the writer's node, which dies before any peer has it. The subscriber moves to the second node, and reads the second copy. That node has never seen the first, and a position does not say what it was. Only the subscriber knows.

So the node states the facts that need the tape or the roster, and the cursor decides. The two libraries play one file of stories, `crates/client/fixtures/copies.txt`, and the command uses the Rust cursor.

## The design

1. **A writer draws a mark of 24 bits, and puts it in each id.** Name, number and mark are all signed with the order, so no roster or new tape changes them.
2. **The firm only keeps strangers out.** Without it, any member could publish a writer's next turns first, and so hide them. The node gives the firm at the order's instant, which it finds by halving the tape. It adds `other_firms`: those of every node that has shared a firm with the publisher since the writer opened.
3. **The node says [how far the publisher's orders are final](brief-cursors.md).** The cursor keeps the numbers of only the later copies, which is about a second's worth, so a brief cursor is exact too.
4. **An abandonment is divided.** Orders that have another standing copy are `superseded`, and the rest `abandoned`. If the last copy goes later, the superseded ones are `abandoned` then. A program that follows the manual of 0.4.0 ignores the new event, and is right.
5. **A cursor forgets by proof.** It forgets a writer that has been silent for ten leases of the longest kind, and only while its node is caught up and confirming. By then it has been shown all of that writer's orders that count. A copy that comes later is void, and is called a repeat.

## Options that lost

| Option | Why not |
|---|---|
| Show the standing copy again after `abandoned` | The dead node may return after the logs have retired that copy. It also breaks the promise that each publisher's orders come in sequence |
| Hold a repeat back until the first copy's fate is known | That holds up the second node's whole chain for as long as the first is down |
| A new rule in the manual | Every program that follows the old one would stay wrong |
| Remember each order's id and checksum | It needs no firm and no mark. But a copy can wait on a dead node's disk for days, and a brief cursor could not hold it |
| Ids that count up, as ranges | They would be easy to guess, and the example order book drops an id that it has seen |
| The firm at the order's instant, alone | A node that leaves its firm signs a live writer's orders until the writer hears of it. Those are just the orders that are sent again |

## Why an old checker objects to `superseded`

A checker that was written for 0.4.0 asks three things of each *number*. A copy that is not on the tape must be told `abandoned`, and one that is must not. Each publisher's numbers come in sequence. And a program that undoes what is abandoned must end with the order.

Take a first copy whose node is down, and a second that has been shown and confirmed. If the first is lost, it must be `abandoned`, so the program undoes the order, and no number is left under which to show it again. To abandon it sooner is wrong if its node returns with its disk. So the only way to satisfy that checker is the second option above, which stops a live publisher for as long as another is down.

The promise Agreement speaks of orders, and the order does reach every subscriber. What must hold is that a program which has never heard of `superseded` ends with the tape's orders, once each. `clients/python/tests/test_every_client.py` runs such a program.

On a record with 39 such events, that checker counted 39 breaches of sequence and 33 orders undone. Its program undoes every number from an event's `from` on, where the event names only those up to `to`. Until `superseded`, the two readings were the same. A program that undoes the stated range, and ignores the new event, ended right in all 259,181 checks of that record. The changelog warns of the other reading.

A client with no library gets the node's `abandoned` as it is, and so do the libraries of 0.4.0. For them the node [withholds the second copy](withholding-a-copy.md).

## What it costs

Each of a writer's orders takes 4 more bytes on the binary stream. A cursor keeps a range for each stale order whose first copy it never saw. At a node of 0.4.0, which does not say what is final, it keeps the numbers of a publisher's last 262,144 orders, in runs.

A node that leaves a firm is still trusted for the writers that were open then, so a firm that has lost control of a node should open its writers again. A node that started after the tape had retired a writer's opening block cannot tell when that was, and trusts all of the firm's former nodes for that writer.

A fenced order that comes over eight minutes late, from a firm that has opened over 64 writers, can be called a repeat though it was never shown.
