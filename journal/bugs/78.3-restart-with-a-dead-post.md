# 78.3: a restart with one dead post drops every credit

**Found by** the fairness tester, a model, on real routers at 971e8a31. It is fixed.

**How it showed.** After the restart, a near member read 58 ms before a far one that the post had never served. The owner said `degraded`, but `peers` called everyone on time.

**Cause.** A silent post counts as a rival wherever it may be nearest, so that flooding it cannot pay. One that was never heard may be anywhere, so every host was a stand-in.

**Fix.** The owner saves how near each post is to each peer, in `post-estimates`, and goes by that while a post is silent. `peers` now names those whose credit the fleet caps.

| Other option | Why not |
|---|---|
| Ignore a post until it has been heard | A peer that floods its post across the restart gets a lopsided leg in full |
| Save only the post's distance from the owner | In the tester's venue the post is 51 ms east, and the member 61 ms west. By those two figures they may be neighbours |
| Place the post by its listed site | The roster has no distances between sites |

**Cost.** The file has about three bytes for each pair of post and peer. An owner with a new disk has no such file, so its peers are late, and it is `degraded`, until the post is back or revoked.

**Test.** `an_owner_that_restarts_while_a_post_is_down_makes_only_that_posts_peers_late`.

## State
It is fixed, but for [95.1](95.1-new-disk-while-a-post-is-down.md), for which no fix is possible.
