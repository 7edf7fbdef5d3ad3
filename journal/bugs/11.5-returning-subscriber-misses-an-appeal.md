# 11.5: A subscriber that is away during an appeal keeps the refused orders, and misses confirmed ones

Found by the third core tester, a model. Its grade is Loss, and it is open. It is a way round the fix for 2.19.

## The promise

A confirmed order reaches every subscriber, and even a dishonest publisher cannot withdraw it (D1, D17). A node that has followed a refused opening tells its subscribers `abandoned` of whatever
came with it, and fetches the true orders (D9).

## How it shows

In a venue of five, node 1 confirms an order while node 5 is cut off. It then runs on an empty disk with a venue file that lists it alone, and node 5 follows that opening. A subscriber at node 5 saves its whole
cursor and leaves. Node 1 stops, the cut heals, and node 5 goes back and fetches the confirmed order. The subscriber resumes at node 5, and is told nothing: no `abandoned`, no `gap` and not the confirmed order.
A subscriber that stays connected is told all. One that reconnects by itself, because its node restarts just then, fares as badly.

It is mended when the publisher signs a later opening. By reading, it lasts for good if the publisher has left.

`tests/open_bugs/core_finds/returning-subscriber-misses-an-appeal.py` shows it.

## The cause

`Tail::rewound` in crates/store/src/tail.rs replays a publisher's records only if the cursor is short of the chain's end. A cursor in the refused epoch is past that end, so the record of the rewind is
never read, and `Feed::read_fork` in crates/api/src/feed.rs never sees it. `Subscription::open` repeats only the forks that are equivocations. Even if it repeated this one, a cursor in a second epoch that was built on the refused
opening would not go back, since a new feed has not led it there.
