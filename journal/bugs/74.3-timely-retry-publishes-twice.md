# 74.3: a timely retry put an order on the tape twice

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**How it showed.** An order ended as unknown, and was confirmed. Its node lost its disk, and came back after 115 s, while a retry that had begun after 80 s was waiting. The logs were so small that they held only their least 90 s. Both copies counted. A clean restart did the same.

**Cause.** The libraries let a retry publish for 150 s, since a running node knows ids for 160 s. But a node that starts learns them from its log. Its search of the log then said that the order was absent, though the search had ended at a part that was retired.

**Fix.** A library's id tells when it was made. A retry is now absent only if the core's memory, or an unbroken stretch of the log, reaches back to then. Otherwise it is refused as `old_id`, and ends as unknown. A library whose clock is ahead of the venue's makes ids that look too young, so it lets a retry publish for only 90 s. [The options](../one-outcome.md) include longer logs.

**Test.** `a_retry_is_absent_only_if_the_log_or_the_core_covers_all_the_time_since_its_id_was_made` in `crates/api/src/old_orders.rs`, and the test of a host whose clock is ahead in each library.
