# Orders that go stale

A maker's node was cut off for 8 s. Its quotes, each sent with a timeout of 0.3 s, arrived after the standby's cancel-all, and four were filled. The timeout bounded only the way to the node. It was also the wait for the outcome, so 77 of 578 orders ended as unknown with no fault.

## The design

1. **An expiry is signed with the order.** The top bit of an order's length says that conditions follow. No released batch has that bit, so old logs open unchanged, and an order with no conditions has the same bytes as before.
2. **An order has expired if its time on the tape is after its expiry.** A block and its batches are enough to tell, so every node, proof and archive agrees.
3. **The publisher is told `expired` in place of `confirmed`.** The core knows only that a sequence number is final. So the API reads the tape backwards from its end, once for all of a connection's orders that wait. That also works for a retry after a restart.
4. **On the binary stream, conditions are a frame before the order**, which an old client skips. The released `subscribe` got every one of 249,653 orders in two runs with writers and faults.

## Options that lost

| Option | Why not |
|---|---|
| Expire by the moment at which the block becomes final | Each node has its own such moment, and worldwide it is 0.6 s after the instant |
| Leave expired orders off the tape | A publisher's chain would have holes, and its later orders build on them |
| Have the core keep the times of its own batches | It loses them in a restart, which is when a trader most needs the answer |

## What a plain order costs

These are the least times for an order of 200 bytes in a batch of 100, in nanoseconds, over three alternating runs. The files were compiled alone at full optimisation, on a busy machine. Hashing such an order takes 58 to 72.

| | Check the batch's form | Encode for a subscriber | Decode in Rust |
|---|---|---|---|
| Before | 1.8 to 1.9 | 34 to 38 | 47 to 56 |
| Conditions parsed inline (66f21fbf) | 6.4 to 6.5 | 47 to 55 | 53 to 60 |
| Conditions in cold functions | 2.2 to 2.5 | 37 to 38 | 51 to 52 |

## Wrong guesses

1. **That a resent order would find its first attempt.** Past its expiry the node refused it without a look, and it ended as unknown. It now says that it is a retry. A starting node also answered before it had read its own orders, and now defers.
2. **That `orders()` could skip what came late.** A node that had been away got confirmed orders after their expiry (60.2).
3. **That a retry could be asked to repeat the expiry.** One that did not was told `confirmed` of a void order (60.8).
