# A report that is stuffed

**The problem.** A proposal gives every clerk each row that its reports name. A row that under a third name is **lone**, and goes whole, in 42 bytes. A false clerk can make up 11,915 of those in each slot, which a leader of 31 would have to send at 300 MB/s. So leaders left out reports with many lone rows. But members can give an honest clerk lone rows too, and its word was then lost for the orders that needed it ([194.1](bugs/194.1-a-member-makes-a-witness-an-outlier.md)).

Only the chosen option was built. The other figures are arithmetic.

| Option | Why, or why not |
|---|---|
| Never leave a report out | One false clerk stops the tape, since a link between clerks then carried 5 MB/s, or 6,000 whole rows a slot |
| Leave it out only if no row needs it | One false clerk and one member stop the tape. The member gives a batch to just too few honest clerks, and the false one's report is then needed |
| Allow so many lone rows for each row that needs the report | That was the rule. One honest order bought 16, so a member outbid it with 49. Colluders could buy any number for a false clerk |
| Keep it if its writer can give the batches | A false clerk is a member, and signs real ones |
| Count each publisher's rows only up to an honest pace | A false clerk then names 17 for each of 700 publishers |
| Have a desk name fewer of a publisher's batches once some were lone | It learns that only from final blocks, and so not in an outage. It would also displace the orders of an honest publisher that has just been cut off |
| Have a witness sign a second, shorter report | A false leader could choose that one, and displace orders that every clerk had |
| **Keep each report that a row needs, up to 4,096 lone rows in a block** | Chosen. It is 172 KB, which a link carries in 35 ms. A row that several witnesses share counts once |
| Sign a report by the root of a tree of publishers, so that a bundle can leave out a branch | It would end the kind, if a leader can prove that what it leaves out could not count. It needs a new wire |

No rule without a new wire can be right in every case. The 600 members who may collude can fill an honest report to its limit with real batches, and a false clerk can sign the same report. What is left is [199.1](bugs/199.1-many-members-stuff-a-witness.md).

Leaving out a report also mutes its clerk on the slot of the block, if that is a later one. So a leader keeps an early report whose successor a row needs.

The rule on a report's size went too. A row that a third name counts, and its batch is real, so it is carried sooner or later anyway.
