# 182.3: Among held replies, a slower cable passes for a queue (open)

**Found by** a model that gave the venues of `held_replies_and_stalls_leave_listed_venues_fair` twenty lucks each at 8faa7a69. The figures are rehearsed in virtual time.

**How it shows.** In the venue of seed 20002, six lucks of twenty left one sender with a queue of 4.8 ms where there is none. Its copies were then 1.1 to 4.8 ms early under `fair`. The other three venues were fair by every luck.

**Cause.** It was not traced. That sender's routes out cross two unequal cables, so its checks probably settle on the slower one.

**Test.** `held_replies_make_no_slower_cable_pass_for_a_queue` is expected to fail.
