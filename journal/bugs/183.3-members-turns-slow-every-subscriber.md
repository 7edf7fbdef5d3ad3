# 183.3: A member's turns made each order cost every subscriber 50 times as much

A model found it in a review of 0.5.0, and showed it on real daemons. After 152,000 turns with holes, an order cost `evencast subscribe` 113 us in place of 2.

At its limit, `Runs::add` moved 2 MB for each order. While mending it we found that each part of an abandonment copied all the publisher's pieces, and in Python all its marks too.

A firm's [budget](../bounded-cursors.md) now keeps its lists short, and frees a quarter at once. An abandonment takes from the end of each list.

The tests of 183.2 hold the budget. Python's `test_an_abandonment_in_many_parts_looks_at_each_order_a_few_times` fails without the fix.
