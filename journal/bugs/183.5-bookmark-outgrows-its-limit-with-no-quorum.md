# 183.5: A bookmark outgrew what a node takes, while the tape had no quorum

A model found it by using 0.5.0 as a trading firm would. With two of four clerks down, 455,000 orders made `save()` 34 to 38 MiB, and no node would resume from it.

A bookmark lists each unconfirmed order, and the node let events of four times its size follow, with no regard to its own limit.

A large bookmark is now replaced sooner, [its size is bounded](../bounded-cursors.md), and a node takes 128 MiB, which is more than any that it writes.

`the_largest_bookmark_of_a_full_venue_resumes_exactly_after_a_minute_with_no_quorum` fails without the fix.
