# 183.4: Eight bookmarks stopped all new subscriptions for minutes

A model found it in a review of 0.5.0, and showed it on real daemons. After eight cursors of 9 MiB whose turns fell, a plain subscriber had no answer in 120 s.

`Copies::stands_among` was quadratic, and ran after the node had stopped watching the time. The pool gave one token all its threads.

Runs are now sorted once. The pool [serves the token that has had least](../bounded-cursors.md), and a token's large bookmarks hold one thread.

`so_do_the_bookmarks_that_once_cost_far_more` has that bookmark, and crates/api/src/pool.rs tests both rules.
