# 165.2: On stalling hosts, a member behind a slow router can read early for seconds (open, no test in CI)

This is the situation of [76.8](76.8-router-turns-slow.md), on real daemons behind Linux routers: in an open venue, the hop before a gateway begins to answer 20 ms late. On starved cores, the member read 10 ms early in four runs of nine. That lasted 3 to 7 s, began 15 to 45 s after the change, and was partly under `fair` in two runs. The runs on less crowded cores passed.

We have not traced it. By the code, a stall renews a subnet's caps, and the first new reply then replaces `former_cap` in `crates/survey/src/track/standing.rs`. If that one reply was held, the cap is too high until the next. The fix to try is to keep the former cap until several replies bear the new one out.

**Only a timing has shown it**, on real daemons and starved cores, so CI has no test of it. No command in the tree plays it either, since the script of 76.8 went with that bug's fix.
