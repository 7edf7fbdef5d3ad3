# 11.5: A subscriber that is away during an appeal keeps the refused orders, and misses confirmed ones

Found by the third core tester, a model. Its grade is Loss, and it is fixed. It is a way round the fix for 2.19.

## The promise

A confirmed order reaches every subscriber, and even a dishonest publisher cannot withdraw it (D1, D17). A node that has followed a refused opening tells its subscribers `abandoned` of whatever
came with it, and fetches the true orders (D9).

## How it shows

In a venue of five, node 1 confirms an order while node 5 is cut off. It then runs on an empty disk with a venue file that lists it alone, and node 5 follows that opening. A subscriber at node 5 saves its whole
cursor and leaves. Node 1 stops, the cut heals, and node 5 goes back and fetches the confirmed order. The subscriber resumes at node 5, and is told nothing: no `abandoned`, no `gap` and not the confirmed order.
A subscriber that stays connected is told all. One that reconnects by itself, because its node restarts just then, fares as badly.

It is mended when the publisher signs a later opening. By reading, it lasts for good if the publisher has left.

## The cause

`Tail::rewound` in crates/store/src/tail.rs replays a publisher's records only if the cursor is short of the chain's end. A cursor in the refused epoch is past that end, so the record of the rewind is
never read, and `Feed::read_fork` in crates/api/src/feed.rs never sees it. `Subscription::open` repeats only the forks that are equivocations. Even if it repeated this one, a cursor in a second epoch that was built on the refused
opening would not go back, since a new feed has not led it there.

## The fix

A node that goes back writes the refused branch's place, first number and end in its word, which outlives retention. A subscription checks its cursor against that when it opens, and after each rewind that it reads. A position that is on that branch, and past the chain's end, is told `abandoned`.

The proof of the fork would not do, since it does not say where the branch ended. To take back every position past the refused opening would withdraw confirmed orders from a subscriber that comes from a node which is ahead.

The cost is 24 bytes in the words on such a publisher. Only the last refused branch is kept. A subscriber that moves to a node which never followed the branch is told with that publisher's next order or opening, as before.

`a_subscriber_on_a_refused_branch_goes_back_whenever_it_returns` in `crates/api/tests/server/subscribing.rs` shows it.
