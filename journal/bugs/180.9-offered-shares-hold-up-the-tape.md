# 180.9: Colluders who offer their whole shares to a third of the clerks hold up the tape

A tester, a model, found it at 8faa7a69 by reading, and a simulation has since shown it.

**How it shows.** Forty members each offer three of seven clerks 1 MB, and the tape falls 3.9 s behind within 4 s. In `sim tape --scenario shares --nodes 1000 --flow capped`, 150 members each offer 256 KB to 13 of 31 clerks. The tape then stood still for the 7 s that were left of the run. Those clerks were charged so much that they fell behind with no attack too, so that figure is only a lead. None of this has run on real daemons, where each offer also counts against its publisher's rate.

**Cause.** A row counts once a third of the clerks name it, and its block then waits until a quorum has fetched its whole path. An answer has 512 KB at most, and one clerk sends another 5 MB/s.

**Fix.** A report names late rows for only 1 MB of offers, or one publisher's if those are more (crates/tape/src/desk/offers.rs). Half of that goes to the smallest, so an opening waits for nobody, and half by a lot. The lot goes by how far the tape has come, so all desks draw alike, and draw no more while the tape waits. A batch that the node has logged too no longer counts as an offer.

A budget of bytes for each second was weighed, and not built. Colluders could have ten desks admit all their offers slowly, and then give each to a different eleventh.

**What it costs.** While offers of over 1 MB wait, the large ones reach the tape in turn, at about 1 MB for each round of the clerks.

**What is left, by reading.** Members can do the same with timed copies, which is [203.1](203.1-copies-to-a-third-stop-the-tape.md). And with false clerks' votes, one honest desk's turn is enough for a row to count, so colluders who give each honest clerk other offers get a turn from each. [badly-served-batches](../badly-served-batches.md) has the design that would end both, which needs a new wire.

**Tests.** `colluders_that_offer_their_whole_shares_to_a_third_of_the_clerks_do_not_hold_up_the_tape`, where the tape was 3.95 s behind without the fix, and `a_report_names_a_small_offer_at_once_and_large_ones_each_in_turn`.
