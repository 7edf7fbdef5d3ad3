# 92.3: a borrower says `fair` while its shares do not reach the posts (open, no test in CI)

**Found by** a tester, a model, on real daemons and Linux routers at b88321ad.

**The promise.** A node says `fair` only while it has no reason to doubt that its copies land together (docs/running-a-node.md).

**How it shows.** The borrower's routes to the eastern posts of two of its four lenders are cut. Its three eastern peers, of seven, read by repair and 180 ms late for nearly half a minute. In the first run, it said `fair` throughout 144 such orders. An owner whose post is cut off from its peers said `degraded` after four. Release 971e8a31 needed only two shares, and this cut left its peers within 3 ms.

**Cause, by reading.** The posts no longer answer the borrower's hails, but `Lender::handle_lent` believes an old answer for `NEED_LIFE`, which is 35 s. The audit needs half of the peers to miss a share. The peers' requests for repair do not count.

When those two routes only grew by 50 ms, the same peers were 42 ms late for about 11 s, as posts are hailed every 9 s. The busy machine had the borrower `degraded` in that run, but by the code nothing would have told it.

**Script.** tests/open_bugs/fairness_finds/borrower-is-fair-while-its-shares-are-lost.py.

## State
It is open, and no fix has been tried.
