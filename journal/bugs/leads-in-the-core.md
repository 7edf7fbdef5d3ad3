# Three faults in the core that testers noted by reading

The first two core testers, who were models, listed these as leads that they had no time to run.

| The fault | Cause | Fix |
|---|---|---|
| A new disk that restarted before its first word stood by a stray. | A log with batches and no word was taken for one of format 1, in which anything may have been acknowledged. | A node writes a word before its first batch. |
| A thief's refused opening kept out a lower one of the new holder's, at a node that held a stray. | A node keeps only the highest opening that waits for consent. | It drops that opening when the member's keys change. A true one is fetched again. |
| A start could drop an opening, and its accepted orders, for a stray that it had fetched. | It looked for the batch that the opening built on, which retention may have taken. | The hash in the next batch shows as well that a place is in the chain. |

They cost one record for each new disk. `crates/proto/tests/venue/reviews.rs` has a test of the first, and `strays.rs` of the other two.

Two other leads came to less:

- Witnesses may consent to a stale opening after a later promise. They object once they have acknowledged the later opening, and before that nothing which it builds on has been confirmed by it. A node that has followed the stale one goes back when the later one comes.
- A thief can sign a number near 2^53 before its key is revoked, and no new holder can pass it. That is so. Any lower ceiling only moves the place, and one that rises with time would rest on clocks. The member must be removed and admitted under a new id, as after an equivocation, which a thief can also bring about.
