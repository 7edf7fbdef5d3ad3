# 192.4: A member that reaches just half of the clerks takes no order after a start

A model found it while [testing the round's first fixes](../testing-the-first-fixes.md), on real daemons at 0e2476c4.

One of four clerks was down, and the path between another and a member lost everything. The tape went on, and the member traded until it was started again. It then refused every order as `catching_up`, in 2 of 2 runs. Release 0.5.0 traded again within seconds, in 2 of 2 runs, and the control with a working path passed.

**The cause.** Since the fix of [185.3](185.3-absent-clerks-leave-clocks-wrong.md), a node needs the time from over half of the clerks, each by its own path. That fix assumed that a start already needs a quorum. The tape does, but the member need not reach one. By reading, such a member also stops trading if its clock steps by 10 ms.

**The fix.** A tape whose end has been within 1.5 s of the node's own time for 3 s also vouches for that time, since no block is dated ahead. Such a node's clock can still be up to 1.5 s fast, as it could be by any amount in 0.5.0. One that is further ahead refuses orders. Going by a third of the clerks was not built, since a member may reach fewer still.

**Test.** `a_member_that_reaches_half_of_the_clerks_goes_by_the_tape_unless_its_clock_is_far_ahead`, which was not run without the fix. The tester's script failed before, and passed after.
