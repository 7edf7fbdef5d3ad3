# 131.3: A subscriber that began in a lost epoch is told `abandoned` of orders that stand

A model found it by reading [the change that kept only exact ways to resume](../exact-ways-to-resume.md), which had brought it in. It was in no release.

**How it showed.** A subscriber began "now", just after a publisher's restart that was then lost with its disk. The node said `abandoned`, rightly, and then `diverged`. A client with no library lost its connection. The Rust library took that for a fork, said `abandoned` of an earlier order that stood, and then showed that order.

**Cause.** The change relied on a library's subscribing again whenever it undoes a jump, so that it never reads the `diverged`. A subscriber that began after the jump has no record of it.

**Fix.** A node tells a subscription from now no `diverged` over orders from before its start, which also serves clients of 475c4788. A node cannot know that of a subscriber that has reconnected since. So both libraries subscribe again after any abandonment that takes them back by more numbers than can be unconfirmed, which means that it leaves an epoch.

**What is left.** A library of 475c4788 that began in such an epoch, and has reconnected within it, still reads the `diverged`. By its code, it then stops, or withdraws and shows some orders from before its start.

**Tests.** `a_subscription_from_now_outlasts_the_epoch_that_it_began_in` and `a_library_that_began_in_a_lost_epoch_goes_on_and_withdraws_no_order_that_stands` in `crates/api/tests/server/subscribing.rs`, and their twin in `clients/python/tests/test_cursor.py`.
