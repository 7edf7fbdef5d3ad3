# 180.6: In a busy venue, an outage's orders lose their places although a third of the clerks had them

A tester, a model, found it at 8faa7a69, with seven real clerks and 8,000 batches a second.

**How it showed.** Four clerks were cut off for 3 s, and the other three each lost one datagram in 1,000. Up to 11,893 of 18,953 orders were displaced. A trial fix of the first cause gave mixed results.

**Causes.** The first was seen in a log, and the others were found by reading.

1. A leader dropped reports of over twice the median size. The clerks that return have seen nothing, and set the median.
2. A report may also be far larger than the other witnesses', or have more rows that few others name, since it has late rows too. With just a third left, dropping one report costs every row of the slot.
3. A leader waits for witnesses in vain only once in its term. A wait counted as vain if any row was still short of a third, and one lost datagram leaves such a row. The leader then made the rest of the backlog without the last witness.

**Fix.** Outliers are measured from the witness that is a third from the top, if that is above the median, since an honest one is at least that large. A report may have 16 more rows for each that needs its word. A wait is vain only if no row gains by it, and one for a few rows does not end those for most of a slot.

**What it costs.** A false clerk can make a leader wait twice in a term, and no longer once. Colluders who give one honest clerk many timely batches can have 16 times as many stuffed rows in a proposal.

**Tests.** `so_do_those_of_a_busy_venue_whose_witnesses_lose_a_few_datagrams`, with the real engine, where 14,349 of 15,934 batches were late without the fix, and `no_report_is_dropped_as_an_outlier_if_a_slots_orders_need_its_word`.

**The fix has not been shown on real daemons.** The tester's script needs five free cores, and the machine had none. Its set-up failed in five runs of six. In the other, the benchmark itself was up to 1.7 s late, the clerks dropped tens of thousands of datagrams, and 91% of all orders were displaced, among them all of the outage's. That run says nothing either way.
