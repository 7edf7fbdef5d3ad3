# 206.1: The twin that `posts plan` asks for makes other sites late

**Found by** a tester, a model, on real daemons and Linux routers at 8faa7a69.

**How it showed.** An owner's post stood at a member's site, and also served four members 20 ms away. `posts plan` asked for a twin, which was 0.57 ms farther from them. Once that had joined, three or four of the six peers read 20 ms late for good, and the owner said `degraded`.

**Cause.** The search ranks a post among another site's members 800 us worse, so the twin took the peers. But any server that was over 500 us farther than the nearest post counted as a stand-in, with no such handicap, and a stand-in credits only 1 ms.

**Fix.** A twin is held against its rivals with the same handicap by which it was chosen. Adding the handicap for every server, as the tester proposed, would also have let a shared post that is 1.3 ms farther than a failed one credit in full. So any other server is judged as before.

**Cost.** A twin that is up to 1.3 ms farther than the shared post credits its whole leg, where the limit was 0.5 ms. The fix adds nothing to the path of an order.

**Test.** `a_twin_that_takes_a_peer_over_is_no_stand_in` fails without it, and `a_post_that_would_not_have_been_chosen_is_a_stand_in` holds the other side. The tester's script showed the bug before the fix, and passed with it, as did its control. One run of the control failed in its set-up on overloaded cores.
