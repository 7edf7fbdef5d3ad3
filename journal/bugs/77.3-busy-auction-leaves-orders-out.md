# 77.3: A busy auction leaves out half of its orders

A tester, a model, found it at 971e8a31 on real daemons. It is fixed.

**How it showed.** With auctions a second apart, 140 orders of 1,000 bytes a second and a link of 100 Mbit/s, 53% of the orders were read, and then cleared in the next auction with their answers.

**Cause.** All of an auction's batches name one instant, and leave one after another. The node allowed 30 ms of link for that, counted no second copies, and left out the open draft. The clerks wait 25 ms.

**Fix.** Before it takes an order, a node adds up all that the auction will cost its wire, erring high, and refuses past 15 ms as `overloaded`. I first allowed 20 ms. That held in virtual time, but real daemons on a busy machine still had 428 of 1,360 orders late.

**The cost.** A publisher can use its link for only 15 ms of each auction, so those orders are now refused. Sending sealed bodies all through the step would carry far more. But it would show each peer how much is being bid while there is still time to answer, so I did not try it. Moving the excess to the next auction only builds a backlog.

**Test.** `a_node_takes_no_more_for_an_auction_than_reaches_the_clerks_in_time` in `crates/proto/tests/venue/holds.rs`.
