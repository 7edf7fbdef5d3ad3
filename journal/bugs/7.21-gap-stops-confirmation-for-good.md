# 7.21: After a long cut, witnesses with a gap keep a publisher from ever confirming again

Found by the second core tester, a model. Its grade is Stuck, and it is fixed. It came with the witness's half of the fix for 1.1.

## The promise

Once the faults end, every node takes and confirms orders again (D15).

## How it shows

In a venue of four, node 1 is cut off just after its last three orders have left, so their acknowledgements are lost. Any cut of a busy publisher
does that. The others' logs wrap, and two members join, one after the other. Each is rightly told a `gap` in node 1's chain, since node 1 is out of reach.
The cut then heals. Node 1 accepts orders, but confirms none, though every node is up and in touch. If the acknowledgements arrive before the cut,
all is right. By reading, only a restart of node 1 mends it, and witnesses that were away or have new disks do the same as joiners.

## The cause

`Witnesses::tally` in crates/proto/src/confirm/witnesses.rs counts a witness only once all before its last gap is confirmed. Here over a third of the
witnesses have a gap that ends past the last confirmed order, so the others are too few to confirm what is in it. The publisher still keeps those
orders, but a witness never goes back for a hole that it has given up. Nothing else raises `confirmed` or `inherited` while the node runs.

## The first fix, and why it was replaced

A witness gives up orders that their publisher still has only when two thirds of a draw of peers have retired them, and the publisher is out of reach. So those orders did spread, and only their
acknowledgements were lost. The first fix counted such witnesses once the orders had waited for 90 s. But an order was then told `confirmed` when fewer than two thirds of the present witnesses had ever had it,
and its publisher retired the last copy. A restart of the publisher did the same at once, since its opening confirmed all before it.

## The fix

The witness fetches the orders after all. A publisher whose confirmation waits sends `Refill` to each witness whose gap reaches past its last confirmed order. The witness fetches the chain backwards, as it
mends damage, and proves each batch by the hash in the one after. Only once those batches are on its disk do its acknowledgements reach back over them. The timer is gone, and the rule has no exception.

After a restart, the publisher asks the same for the unconfirmed batches that its log has kept. Testing that showed one more way: after a power cut that took its hand-overs, a publisher whose peers had retired
those orders took a gap in its own chain, although it had their signed copies. It now hands the copies over as soon as a peer shows a later one.

| Danger | What meets it |
|---|---|
| A dishonest publisher fills a hole slowly, to hold up replays | A refill is no damage. No reader waits for it, and `disk_ok` stays true. |
| It fills the witness's disk | A witness takes at most 128 MiB for each gap. |
| It slips in another version of orders that the witness has | A batch is taken only where the log has nothing. |
| The witness restarts, or the publisher goes away | The witness acknowledges as before until all is there, and the publisher asks again. |

**Cost.** There is a new frame. Confirmation waits while the witnesses fetch, at 64 KiB for each round trip. A subscriber that was told `gap` is not shown those orders, though a later replay is.

A witness that took an order, showed it and has since retired it still counts. That is retention, and no loss: for everybody but the trader, it is the run in which the acknowledgement arrived in time.

These options were weighed on paper, and not built:

| Option | Verdict |
|---|---|
| Tell the traders that the outcome is unknown, and go on | They learn of confirmation by one rising number, so that needs a new message in the client protocol. |
| Have the witness go back to the hole's start | It would drop later orders that it has acknowledged, on the word of their publisher alone. |
| Count the witnesses of the roster under which the order was sent | It does not help if those have new disks. |
| Give up no hole until its orders are known to be confirmed | A new node would not catch up while any busy publisher was down. |

**Tests.** `witnesses_fetch_unconfirmed_orders_from_inside_their_gap_before_they_confirm_them` in `crates/proto/tests/venue/confirmations.rs` shows it, with and without a restart.
`orders_that_the_venue_has_taken_and_retired_do_not_stop_confirmation_for_good` beside it shows the stall, and `crates/store/src/tests/refills.rs` the log's part.
