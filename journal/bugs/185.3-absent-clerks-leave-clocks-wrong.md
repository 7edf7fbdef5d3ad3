# 185.3: While newly named clerks do not run, no node corrects its clock, and a stale quote counts

A tester, a model, found it at 8faa7a69, on real daemons.

**How it shows.** Four clerks are in office, and the signers name four members that have not started. Another member's clock steps 60 s ahead, and is never corrected. Its quote with an expiry of 0.3 s reaches the tape after 4.3 s, and is confirmed.

**Cause.** The keeper reckoned the time from the clerks in office and the named ones together, and needed over half of them. Two siblings had one more cause, that nothing tied taking orders to knowing the time. A node that started with a tape dated its first orders by its own clock. By reading, a node whose clock stepped while half of the clerks had been down for half a minute followed the step, and lengthened every expiry by as much.

**Fix.** `Keeper::timekeepers` gives the clerks in office. A node that is behind, or that hears only the named ones, goes by those. The core signs no opening and takes no order until most timekeepers have been heard, since the start and since the time last jumped by over 10 ms.

| Option | Outcome |
|---|---|
| Hold back the tape's news from the core until the time is known, as an empty disk did for 5 s | A node that restarts alone could no longer show what is confirmed |
| Refuse only orders that have an expiry | An order or an opening that is dated a minute ahead holds up its chain, so the others gain nothing by it |
| Refuse whenever most clerks are unheard | Orders would stop in every long outage, though the clock is still right |
| **Refuse all orders until the time is known** | Built. The empty disk's wait and its 5 s of patience are deleted. It costs a start one round trip. We took a start to need a quorum anyway, [which was wrong](192.4-a-member-that-reaches-half-of-the-clerks-never-starts.md) |

**Tests.** Those in crates/node/src/tape/tests/time.rs, and `a_node_signs_no_opening_and_takes_no_order_while_it_does_not_know_the_time`.
The first four failed without the fix. The tester's script now ends with the quote expired, and its control passes.
