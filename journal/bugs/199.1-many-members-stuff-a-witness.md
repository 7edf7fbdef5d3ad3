# 199.1: Dozens of members can displace an order that only a third of the clerks had (open)

A model found it by reading, while it fixed [194.1](194.1-a-member-makes-a-witness-an-outlier.md). It has not run on real daemons.

**How it shows.** An order is on time at just a third of the clerks. In the same slot, members give those clerks over 4,096 timely batches that few others get. That is 82,000 batches a second, or four times a venue's full rate, and takes 52 members at the pace of 194.1's script. The leader then leaves a witness's report out, and the order is displaced.

**Cause.** A report's signature covers all its rows, so a proposal must carry them all or none. A leader that carried any number would let one false clerk and one member stop the tape.

**State.** It needs a new wire. [stuffed-reports](../stuffed-reports.md) has the options.

**Why a desk cannot bound each member.** To check a report's signature, every voter needs the hash of each of its rows. A leader with 1 Gbit/s can give 30 voters about 4,900 whole rows in a slot, whoever is to blame for them. So the desks would have to name fewer, and none can know which of its rows the others have.

- An honest publisher has a batch each 3 ms, or 17 in a slot. A desk that named fewer would displace its orders, since a batch that only its successor proves takes that one's time. At 17 each, 241 members reach the bound, which is 6% of 4,000.
- The bound is on the bundle, and a member can make another of its batches timely at each witness. So even at one row each, 600 members give eleven witnesses 6,600 different rows.
- A desk could cut only a report that is too long, at the cost of those who have most. But 600 members could then make every report too long, by giving their batches to all the clerks. That cuts each publisher to about seven rows, and displaces honest orders that every clerk had.
- A desk could cut those whose rows were lone before. It learns that half a second later, or after an outage, and one slot is enough to displace an order.

A cap of 17 would only raise the 52 members to 241, and add a way to displace an honest burst, so it was not built. All of this is arithmetic.

**Test.** `nor_can_they_with_four_times_the_venues_full_rate` in `crates/tape` is expected to fail.
