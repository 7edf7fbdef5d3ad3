# 209.3: A metric shows an order before its instant

A tester, a model, found it in 0.5.0. It breaks "Nothing shows an order before its first timed copy has arrived".

**How it showed.** With `auction_ms = 1000`, `evencast_api_orders_submitted_total` and the same total in `/status` rose 618 to 841 ms before the order's instant. Whoever may read the metrics learnt how many orders the publisher had for an auction, in time to join it.

**Cause.** The totals were held back for the venue's longest delay and 100 ms. That left out the auction's step, and a hold that is longer than that delay.

**The fix.** They are held back for the longer of that delay and the hold with the longest wait for a ration, and then for two of the auction's steps and the 100 ms. With one step the test failed on a busy host, by 0.4 s, since the batch had closed late and missed its auction.

**Elsewhere.** We read every field of `/status`, `/peers` and a post's status, and every log line of the API, the core and the senders. These could move early too, and are now held back:

| Field | Why it moved |
|---|---|
| `orders_submitted`, by up to 2 s | It counted an order that then waited for room. It now counts one when it is answered |
| `tape.bytes_received` and `bytes_sent` | Clerks pass a batch on while it is held |
| `tape.hold_us`, `evencast_hold_seconds` | The hold allows for the delay of the node's latest notice |
| `costs` | They are learnt from the copies to far peers, which leave first |
| A post's `held_us` | A post has its batch before the instant |

No log line depends on an order that is being held.

**What remains.** A disk that stalls for longer than the margin delays an order's copies past its total. Holding the totals until then would freeze them just when an operator needs them. A publisher also checks its uplink more often once it has an order, and a verdict could follow from that. Neither was run.

**The test** is `no_total_counts_an_auctions_order_before_its_instant`.
