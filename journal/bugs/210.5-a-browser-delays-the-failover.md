# 210.5: In Chromium, redialling a dead node makes a page's writer lapse

A tester, a model, found it on real daemons of 8faa7a69.

**How it showed.** A page's reader redialled a dead node for 45 s. When the writer's node then died, the writer lapsed, and learnt of it after 1.8 to 7.7 s.

**Cause.** Chromium holds back each new WebSocket of a page by up to 5 s, once its failures far outnumber its successes. The writer dialled only when it had to move, and counted that wait against its patience and against the limit of silence.

**Fix.** A writer with several nodes keeps a greeted connection to another, and moves onto that. Its patience begins once it has a node. In a browser, a connection has 5 s more to open.

| Option | Why not |
|---|---|
| Pause longer between dials | The program's other sockets count too, and a reader would come back that much later. It was not built |
| Dial a live node now and then, to keep up the successes | It depends on one browser's formula, and needs a live node that each reader knows of |

**Cost.** A JavaScript writer takes one idle connection at a second node. In a page that is being held back, the spare comes up to 5 s after the writer has opened or moved, and a failure before then can still end the lease.

**Tests.** `test_a_page_fails_over_with_no_new_connection`. `test_a_hidden_page_fails_over_within_the_default_lease_after_a_minute_of_redialling` has four kills and four freezes, and is too slow for CI.
