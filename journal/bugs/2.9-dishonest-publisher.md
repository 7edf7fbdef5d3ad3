# 2.9 A dishonest publisher could keep its confirmed orders from a late node

**Found by** reading the code, when [confirmed orders were first made to stand](../standing-orders.md). It was recorded there as a limit.

There were three ways, each with its own cause.

| The publisher | Cause | Fix |
|---|---|---|
| Gives the late node an opening that passes over the orders | The node had no reason to doubt it, and afterwards took the true batches for repeats. | It [appeals](../reviews-and-appeals.md) when it meets a peer whose head the opening passes over, and goes back if two thirds of the witnesses object. |
| Equivocates, and so gets itself barred | A node took nothing of a barred chain. | The node treats the member's key as ended, and walks back from the batch that a decisive number of witnesses name. A third would not do, since a third may hold each version. |
| Makes a hole in its own chain | A node that gave up a hole no longer served what lay before it, in case that had been abandoned unseen. | A node that was in touch all along can have missed no abandonment. It notes that in its word, and its log goes on serving the past. |

**Cost.** Each pong may cost one look in the log. A subscriber of a late node can get orders of a barred member after the `fork` that bars it.

**What is left.** A publisher can sign two orders under one number, have the witnesses confirm one, and give the other to a late node first. That node's subscribers have then seen the number with its other meaning, and get `fork`.
To show them the confirmed order too would give one number two meanings without an opening between them, which no cursor can express.

**Tests.** `crates/proto/tests/venue/withdrawals.rs`, which also has the test of the open part, and `what_lies_before_a_gap_is_given_to_peers_if_the_word_says_so` in the store.
