# 45.1: A sparse fleet stays dense, and makes its far peers late (open, no test in CI)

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
