# 2.7 A node with no chain sent no opening

**Found by** the testers of the core and of storage, both models.

**How it showed.** A member's first orders reached one peer, and it then lost its disk. The orders spread to every node but their publisher, and nobody was told `abandoned`. In release 0.2.0,
once the logs had wrapped, every witness refused the member's next opening for good.

**Cause.** A publisher with an empty chain signed no opening until its first order, and meanwhile did not follow its own chain. The second half came from witnesses defending whatever had left their
retention. That was already mended: they now defend only what they have acknowledged.

**Fix.** Such a publisher signs an empty opening as soon as any peer's pong lists a head for its chain. A liar gains one empty batch by that.

An opening at every start was rejected. At the first start of a venue of 4,000 it would be 16 million copies, of use to nobody.

A publisher whose opening is refused for any other reason now [learns of it, and recovers at its next start](../reviews-and-appeals.md#a-publishers-own-opening).

**Cost.** None on the path of an order.

**Tests.** `a_first_order_that_is_lost_with_its_disk_is_settled_though_no_other_follows` in `crates/proto/tests/venue/strays.rs`.
