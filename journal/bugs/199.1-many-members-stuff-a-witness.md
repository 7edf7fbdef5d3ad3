# 199.1: Dozens of members can displace an order that only a third of the clerks had (open)

A model found it by reading, while it fixed [194.1](194.1-a-member-makes-a-witness-an-outlier.md). It has not run on real daemons.

**How it shows.** An order is on time at just a third of the clerks. In the same slot, members give those clerks over 4,096 timely batches that few others get. That is 82,000 batches a second, or four times a venue's full rate, and takes 52 members at the pace of 194.1's script. The leader then leaves a witness's report out, and the order is displaced.

**Cause.** A report's signature covers all its rows, so a proposal must carry them all or none. A leader that carried any number would let one false clerk and one member stop the tape.

**State.** It needs a new wire. [stuffed-reports](../stuffed-reports.md) has the options.

**Test.** `nor_can_they_with_four_times_the_venues_full_rate` in `crates/tape` is expected to fail.
