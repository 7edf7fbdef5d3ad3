# 92.2: a restart with one deaf post drops every credit

**Found by** a tester, a model, on real daemons and Linux routers at b88321ad.

**The promise.** docs/posts.md says that a post whose probes get no answer makes its own peers late, and that all distant peers are late only if the owner starts on a new disk.

**How it shows.** A post's firewall begins to drop ICMP, and its owner restarts with its disk. A member that is 60 ms the other way, and that the post never served, then reads 59 ms after the owner's neighbour. That lasted for the 28 s until the post heard again. The owner says `degraded`. If the post is dead instead, that member is on time. The script and its control each held in 20 runs of 20. Release 971e8a31 passed in its one run, so this probably came with the fix of [78.4](78.4-a-deaf-post-keeps-its-credits.md).

**Cause, by reading.** This is a way round the fix of [78.3](78.3-restart-with-a-dead-post.md). `Search::guess_us` uses `recalled_us` only while the post is not linked. A deaf post is linked and gives no figure, so it may be the nearest host of every peer.

**Script.** Commit b8a038d4 has it, as tests/open_bugs/fairness_finds/restart-with-a-deaf-post.py.

**Fix.** What the owner has saved of a post now counts until that post has timed the peer, whether or not it is heard. It decides only whether the post is a rival. It never keeps the post from trying the peer, or a figure that had gone stale would stand for good.

**Test.** `so_does_one_that_restarts_while_a_post_hears_no_answers`.

## State
It is fixed.
