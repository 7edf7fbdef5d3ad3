# 78.5: after a detour, the nearest post never times its neighbour again

**Found by** the fairness tester, a model, on real routers at 971e8a31. It is fixed.

**How it showed.** A detour of 20 s moved a member to a far post with a lopsided leg. It then read 15 ms early for good, under `fair`.

**Cause.** Only the two nearest posts go on timing a peer. Any other post's last figure ruled it out for ever.

**Fix.** Such a post times the peer again whenever the other hosts' present figures allow that it is over 1.5 ms nearer than the best. Those posts take turns in the scout's place, so the budget for probes is as before. A dense fleet has few such peers. Giving every figure a lifetime would have had each of 80 posts time each of 4,000 peers again and again, and the one that matters would have waited minutes for its turn.

**Test.** `a_post_takes_its_neighbour_back_after_a_detour`.
