# 214.2: A replay is told `gap` as its paused publisher returns

A model found it while it [tested the fix](../testing-the-clients-fixes.md) of [80.7](80.7-gap-while-the-publisher-restarts.md). It breaks Retention, by which a publisher is out of reach only after 90 s.

**How it showed.** Only the publisher still held its first orders, and it was paused for 12 to 21 s. A subscriber resumed at another node, and waited as it should. Within 0.3 s of the publisher's return it was told `gap` over those orders.

It is a race. It showed in 3 of 21 replays, in 2 of 7 venues, on a very busy machine. It did not show in three replays that waited for a publisher that was stopped or killed, nor in three with no pause.

**The cause.** A paused publisher answers all the polls that have queued. In `Backfill::handle_fetched` the first answer made it a holder, and a fetch began. The next poll's answer passed for that fetch's, with nothing in it. The hole had been hopeless since its third second, and any answer ended the wait for the publisher.

My first fix gave a returning publisher three more seconds, and the new test still failed. The end of the true fetch then passed for the next poll's answer, and that poll's answer for the next fetch's. The node stayed one answer behind for as long as it asked, and dropped every batch.

**The fix.** An answer that says that batches were sent is never taken for a poll's. A hole is not given up within 3 s of its publisher's return, unless every peer denies holding it. A false publisher that comes and goes can so hold a replay for about 93 s, where a silent one holds it for 90.

**Tests.** `a_paused_publisher_is_fetched_from_when_it_returns` and `a_publisher_that_comes_and_goes_and_gives_nothing_is_given_up`, in crates/proto/tests/venue/gaps.rs.
