# 101.4: a post whose copies are dropped keeps getting its peers back

**Found by** a tester, a model, on real daemons and Linux routers at 311b138f.

**The promise.** A node says `fair` only while it has no reason to doubt that its copies land together, and it notices a filter or a small MTU on its routes (docs/running-a-node.md).

**How it shows.** A filter drops a post's datagrams of over 1,000 bytes to its three peers, of the owner's seven. They read orders of 2,000 bytes 140 to 170 ms late at the median. From 15 s after the fault began, the owner said `fair` for 29 and 30 of 120 orders in two runs, and all of those were late. Good clocks at the readers made no difference. If the filter drops the small datagrams too, the owner stays `degraded`, and those peers are only 49 ms late.

**Cause, by reading.** The peers tell the owner that their copies do not come. `Fleet::handle_unserved` only has the post be heard anew. Its knock is small, so it serves again at once, and nothing remembers the complaint.

**Script.** Commit 8d7e447d has it, as tests/open_bugs/fairness_finds/owner-is-fair-while-its-posts-copies-are-dropped.py.

**Fix.** This has the cause and the fix of [101.5](101.5-fair-on-a-lossy-route.md). The post's peers still read by repair for as long as the filter stands.

**Test.** `no_publisher_is_fair_while_a_town_misses_many_of_its_copies` in crates/proto/tests/venue/audits.rs. It fails without the fix.

## State
It is fixed. In one run of the script, on a very busy machine, none of 477 orders went under `fair`.
