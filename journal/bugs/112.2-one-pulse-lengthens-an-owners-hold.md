# 112.2: one short queue on the way to a post delays its owner's orders for a minute

**Found by** a tester, a model, on real daemons and Linux routers at 876cbb38.

**The promise.** Every publisher holds its orders for the same time (docs/how-it-works.md). A post's host can read them early by about 10 to 15 ms, and by more if its legs are long (docs/posts.md).

**How it shows.** The way to a post took 150 ms longer for 0.3 s, once. For the next minute the owner's hold was 209 ms, where it had been 64. The post had each batch 156 ms before its instant, in three runs of three, and 8 ms before it without the pulse. On a quiet machine the owner said `fair` for 294 of 298 orders. Release 971e8a31 kept a hold of 63 ms.

**Cause.** This is the cost of the fix of [109.2](109.2-owner-forgets-a-queue-to-one-post.md), which the manual leaves out. By the code, anyone who can fill a link on the way to one post for 0.3 s in each minute keeps that owner's orders behind all others, and its verdict does not say so.

**Script.** Commit 1be33baf has it, as tests/open_bugs/fairness_finds/one-pulse-lengthens-an-owners-hold.py.

## State
It is fixed, by taking back the attempt at 109.2 that caused it.
