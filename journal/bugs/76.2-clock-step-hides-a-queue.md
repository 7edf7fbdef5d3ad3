# 76.2: A step of the publisher's clock gives a neighbour the whole queue

A tester, a model, found it at 971e8a31, on real daemons behind Linux routers. It is fixed.

The publisher's clock was stepped 80 ms forward. A neighbour that then uploaded steadily read every order 40 ms early, under `fair`, in three runs of three.

`Direction` took any rise in other publishers' offsets for a queue that points inward, and its baselines followed at only 200 us a second. So the publisher gave no margin.

[A rise now counts only if it came with the queue](../own-side.md). The test is `a_step_of_the_clock_hides_no_outward_queue_whenever_it_comes`.
