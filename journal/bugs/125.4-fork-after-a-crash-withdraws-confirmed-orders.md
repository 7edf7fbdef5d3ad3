# 125.4: After a crash of `subscribe`, a fork withdraws confirmed orders

It was [a lead](116-leads.md), and it mattered more once `--output` and `--after` were [the only ways to resume](../exact-ways-to-resume.md).

**Cause.** A new run rebuilds its cursor from the lines, and no line said how far orders were on the tape. With `--after`, the last thing known to be final was the publisher's last `restart`. At `diverged`, the command then said `abandoned` of every order since.

**Fix.** With `--cursor`, the command prints a `final` line, as the WebSocket does, at most twice a second and only for the publishers that have moved. A later run reads those back.

To save the cursor more often would not have served `--after`, whose cursor must not pass what the reader has handled.

**Test.** `test_after_a_crash_a_fork_withdraws_no_confirmed_order` in `clients/python/tests/test_subscribe.py`.
