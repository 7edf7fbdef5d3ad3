# 78.2: a busy owner borrows more than its link carries

**Found by** the simulated [run at full size](../signed-legs.md#at-full-size), and traced by a model. It is fixed.

**How it showed.** 2,743 orders were refused, nearly all by the busiest owner.

**Cause.** One impaired post made the owner turn to its lenders. A borrower sends every peer the whole body, which filled a link of 25 Gbit/s.

**Fix.** Every batch is charged what its sealed bodies would cost, whichever way it goes. An owner borrows only while that fits in 30% of its wire. Otherwise it keeps to its own posts, and the ailing post's peers are late. [The options and figures](../posts-under-load.md) are apart.

**Test.** `an_owner_whose_link_cannot_carry_whole_bodies_keeps_to_its_own_posts`.
