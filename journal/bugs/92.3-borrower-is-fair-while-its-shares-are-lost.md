# 92.3: a borrower says `fair` while its shares do not reach the posts

**Found by** a tester, a model, on real daemons and Linux routers at b88321ad.

**The promise.** A node says `fair` only while it has no reason to doubt that its copies land together (docs/running-a-node.md).

**How it shows.** The borrower's routes to the eastern posts of two of its four lenders are cut. Its three eastern peers, of seven, read by repair and 180 ms late for nearly half a minute. In the first run, it said `fair` throughout 144 such orders. An owner whose post is cut off from its peers said `degraded` after four. Release 971e8a31 needed only two shares, and this cut left its peers within 3 ms.

**Cause, by reading.** The posts no longer answer the borrower's hails, but `Lender::handle_lent` believes an old answer for `NEED_LIFE`, which is 35 s. The audit needs half of the peers to miss a share. The peers' requests for repair do not count.

When those two routes only grew by 50 ms, the same peers were 42 ms late for about 11 s, as posts are hailed every 9 s. The busy machine had the borrower `degraded` in that run, but by the code nothing would have told it.

**Script.** Commit b8a038d4 has it, as tests/open_bugs/fairness_finds/borrower-is-fair-while-its-shares-are-lost.py.

**Fix.** The audit now [counts the peers that could not open a batch on time](../asking-the-readers.md), whatever the cause. While orders flow, a borrower also hails every post each second. A lender with a post that has left three hails unanswered no longer counts as lending in full, and a longer route is followed after two.

**Tests.** `a_borrower_is_degraded_within_seconds_of_losing_its_way_to_the_posts_of_a_town`, and the two after it in crates/proto/tests/venue/audits.rs.

## State
It is fixed. In the tests the borrower is `degraded` within 2 s.
