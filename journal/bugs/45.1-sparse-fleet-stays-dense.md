# 45.1: A sparse fleet stays dense, and makes its far peers late (open)

A developer, a model, found it in the simulator. Its grade is Wrong, and it is fixed.

## The promise

docs/posts.md says that a fleet is dense once four peers in five have a host within 5 ms. Only then does it cap long legs.

## How it shows

Among 40 listed `clean` nodes with 4 posts, an owner with 25 of its 39 peers near a post made the other 14 up to 53 ms late, with no attack. It said `degraded`.

## The cause

While a fleet searches, a post that has not timed a peer may be near it, so every fleet starts out dense. It then stayed so down to 64%, a margin that is there so that colluders cannot lift the cap.

## The fix

That margin now holds only once timings or the roster have shown 80%. A member that the roster puts at a post's site counts however far it seems. The test is `a_fleet_that_seemed_dense_only_while_it_searched_caps_no_long_leg`.

A fleet with a post whose site was not listed kept the old rule at first, and was still 53 ms late. Now a member also counts if another at its site has been timed near a post, and the old rule is gone. The test is `nor_does_such_a_fleet_if_the_roster_lists_none_of_its_posts`.

Any threshold can be straddled: liars at sites of their own can keep a fleet that is only just dense from becoming so.

## Why liars cannot be kept from that
In one venue 70% of the members are beside posts, and 30% are honestly far from any. In another, half of those 30% are beside posts too, and have a lie that makes every probe show the same distances as in the first. If a probe could tell, the lie would not pay, and no cap would be needed. The owner must so cap both fleets or neither.

Capping both [was built and measured](5.9-post-clocks.md): the liars won less, but the head start rose from 74 to 121 ms, since whoever sat beside a post read that much before the honest far members. A lower threshold only moves the pair of venues.

`nor_does_it_keep_a_fleet_from_becoming_dense` is expected to fail. In `a_liar_does_not_lift_the_cap_of_a_dense_fleet`, the same lie begins later, and is capped.

## State
The sparse fleet that stayed dense is fixed. No fix is possible for liars who keep a fleet sparse from its start, unless the roster lists them at the sites of its posts.
