# 108.1: Senders timed the router of a listed subnet that has no member

A model found it while tracing seed 41004 of [83.23](83.23-listed-members-are-late-on-real-routers.md). Its grade is Wrong. It is fixed.

**How it showed.** A member read 5.0 ms late for 16 senders, under `fair`, with the cause `slow_hop`. We had taken that for [44.1](44.1-one-slowness-for-all-routes.md), but these routes do pass the slow router.

**The cause.** A router that has a listed subnet is never timed as another site's anchor. The signers and the roster's checks count every listed subnet, and senders counted only those with a member.
The signers therefore passed the border router over, and listed the 9.9 ms by which the hop below it is slow. Senders timed the prompt border, and took that slowness off it.
By reading, it was a hole too: once a subnet's last member was removed, senders would time a router that no signer had reviewed, and that the removed host can still load.

**The fix.** Senders count every listed subnet. Among 200 other rehearsed venues of 8, the same 186 were fair before and after.

**Test.** `the_router_of_a_listed_subnet_with_no_member_is_not_timed_as_an_anchor` in the rehearsal. Its venue is 4,968 us late without the fix.
