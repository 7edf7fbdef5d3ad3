# 183.8: After a failover, a subscriber with a prefix waited for the dead node

A model found it by testing the clients of 0.5.0 on real daemons. A writer's node took an unwanted order and a wanted one, and died. `subscribe --prefix --after` then got none of the writer's later confirmed orders in 15 of 15 rounds, and a JavaScript subscriber in 8 of 15.

A cursor took every number before its first mark for an order that it had been shown and had no record of. So the node held back the firm's other node, as it must for such a cursor.

`unknown` now goes by `unrecorded` alone, in Rust and Python, and a filter's holes never set that. One rule is gone.

`orders_that_a_filter_left_out_are_not_unknown` fails without the fix, in both libraries.
