# 76.11: A slight queue that is not there lowers some credits

A model found it when a change of dice made `late_replies_make_nobody_early_or_late` fail. It is fixed, and that test holds it. Figures are simulated.

Routers that hold replies now and then pass for a queue of about 0.8 ms in the sender's uplink, for a second. So slight a queue was taken off every round trip, also those that had not met it. Those credits fell by 0.4 ms for about four seconds, and the other peers read that much early.

Only the part of such a queue that stands can now lower a credit. On seeds 1 to 10 of that test's venue, the early side passed 300 us in five runs at 971e8a31, and in three just before the fix. It is now at most 181 us in all ten.
